// The plaintext of an entry of orders: the uint64 number of its first order, then each order as a
// uint16 size and its bytes. An addressed message has kRecipientFlag in its size, and a uint32
// recipient before its bytes. The format's version is in the domain of the session key.
#pragma once

#include <string_view>
#include <vector>

#include "crypto/aead.h"
#include "session/entry_record.h"

namespace fenceline::client {

// Consecutive orders that form one entry.
struct OrderRun {
  uint64_t first_order_number = 0;
  uint16_t order_count = 0;
  // The concatenated outputs of encode_order.
  ByteView encoded_orders;

  [[nodiscard]] size_t get_payload_size() const {
    return sizeof(first_order_number) + encoded_orders.size() + crypto::kAeadTagBytes;
  }
};

inline constexpr uint16_t kRecipientFlag = 0x8000;
// How much of an order's buffer is worth a prefetch.
inline constexpr size_t kTypicalOrderBytes = 64;

// An order, or an addressed message if it has a recipient.
struct OrderContent {
  std::string_view payload;
  std::optional<ClientId> recipient;

  [[nodiscard]] size_t get_encoded_size() const {
    return sizeof(uint16_t) + (recipient ? sizeof(ClientId) : 0) + payload.size();
  }
};

void encode_order(const OrderContent& order, MutableByteView output);

// Writes the payload of the entry at `sequence` that follows `previous_digest`. `payload` has
// run.get_payload_size() bytes.
void encrypt_orders(const crypto::AeadKey& key, uint64_t sequence,
                    const crypto::Digest& previous_digest, const OrderRun& run,
                    MutableByteView payload);

// Decrypts entries into a buffer that it reuses. Thread: that of its owner.
class OrderDecryptor {
 public:
  // Returns false if the entry is void: it fails authentication, or its client encrypted something
  // other than `record.order_count` valid orders.
  [[nodiscard]] bool decrypt_entry(const crypto::AeadKey& key, const session::EntryRecord& record);
  // The same, for an entry that is already decrypted. The orders point into `plaintext`.
  [[nodiscard]] bool parse_plaintext(ByteView plaintext, const session::EntryRecord& record);

  // These describe the entry of the last call, if it returned true.
  [[nodiscard]] ByteView get_plaintext() const { return plaintext_; }
  [[nodiscard]] uint64_t get_first_order_number() const { return first_order_number_; }
  [[nodiscard]] std::string_view get_payload(size_t index) const { return orders_[index].payload; }
  [[nodiscard]] std::optional<ClientId> get_recipient(size_t index) const {
    return orders_[index].recipient;
  }

 private:
  Bytes buffer_;
  ByteView plaintext_;
  uint64_t first_order_number_ = 0;
  std::vector<OrderContent> orders_;
};

}  // namespace fenceline::client
