#include "client/session/delivered_orders.h"

#include <bit>

#include "base/error.h"

namespace fenceline::client {

void DeliveredOrders::add_entry(const session::EntryRecord& record, const OrderDecryptor& orders) {
  for (size_t index = record.order_count; index-- > 0;) {
    const uint64_t order_number = orders.get_first_order_number() + index;
    if (order_number < first_order_number_) {
      return;
    }
    // take_slot fails at a gap, so it never needs the orders above one.
    if (std::exchange(lowest_number_, order_number) != order_number + 1) {
      orders_.clear();
    }
    const OrderContent order{orders.get_payload(index), orders.get_recipient(index)};
    buffer_.resize(order.get_encoded_size());
    encode_order(order, buffer_);
    orders_.push_front({record.get_first_slot() + index, compute_fingerprint(buffer_)});
  }
}

Result<uint64_t> DeliveredOrders::take_slot(uint64_t order_number, ByteView encoded_order) {
  constexpr std::string_view kRemedy =
      "repeat exactly the earlier orders, or give new orders the next unused number";
  if (orders_.empty() || order_number != lowest_number_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "order number {} was used but not delivered, so it cannot be repeated; {}",
                      order_number, kRemedy);
  }
  const Order order = orders_.front();
  if (order.fingerprint != compute_fingerprint(encoded_order)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "order number {} was delivered at slot {} with a different payload; {}",
                      order_number, order.slot, kRemedy);
  }
  orders_.pop_front();
  ++lowest_number_;
  return order.slot;
}

uint64_t DeliveredOrders::compute_fingerprint(ByteView encoded_order) const {
  return std::bit_cast<std::array<uint64_t, 2>>(key_.compute_mac(encoded_order)).front();
}

}  // namespace fenceline::client
