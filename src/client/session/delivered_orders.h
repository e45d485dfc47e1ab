// The slots and payload fingerprints of the orders that earlier processes have delivered from
// ClientOptions::first_order_number on. Repeated orders are compared with them.
//
// Invariant: it holds consecutive numbers only. A fingerprint is 64 bits of a MAC under a random
// key, so no choice of payloads makes a false match more likely than 2^-64.
// Limit: 16 bytes for each order that is yet to be repeated. Thread: the core's.
#pragma once

#include <deque>

#include "client/session/order_encoding.h"
#include "crypto/mac.h"
#include "fenceline/result.h"

namespace fenceline::client {

class DeliveredOrders {
 public:
  DeliveredOrders(uint64_t first_order_number, const crypto::Secret& secret)
      : first_order_number_(first_order_number), key_(secret) {}

  // `orders` is the plaintext of `record`. The entries must descend in order number.
  void add_entry(const session::EntryRecord& record, const OrderDecryptor& orders);
  // Returns the slot of `order_number`, which must follow that of the previous call. Fails unless
  // that number was delivered with the contents of `encoded_order`, the output of encode_order.
  [[nodiscard]] Result<uint64_t> take_slot(uint64_t order_number, ByteView encoded_order);

 private:
  struct Order {
    uint64_t slot = 0;
    uint64_t fingerprint = 0;
  };

  [[nodiscard]] uint64_t compute_fingerprint(ByteView encoded_order) const;

  uint64_t first_order_number_;
  crypto::MacKey key_;
  // Ascending from `lowest_number_`.
  std::deque<Order> orders_;
  uint64_t lowest_number_ = 0;
  Bytes buffer_;
};

}  // namespace fenceline::client
