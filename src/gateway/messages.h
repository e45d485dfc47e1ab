// The fixed parts of the gateway's sequenced messages. Integers are big endian, as in OUCH.
#pragma once

#include <endian.h>

#include <cstdint>
#include <string_view>

#include "fenceline/subscriber_types.h"

namespace fenceline::gateway {

// Order port: the order whose number is the message's sequence number holds `slot`.
struct [[gnu::packed]] AcceptedMessage {
  explicit AcceptedMessage(uint64_t order_slot) : slot(htobe64(order_slot)) {}

  char type = 'A';
  uint64_t slot;
};

// StreamKind::kCombined: the order `order_number` holds the slot.
struct [[gnu::packed]] NumberedAcceptedMessage {
  NumberedAcceptedMessage(uint64_t slot, uint64_t number)
      : accepted(slot), order_number(htobe64(number)) {}

  AcceptedMessage accepted;
  uint64_t order_number;
};

// StreamKind::kCombined: precedes an engine's message.
inline constexpr std::string_view kEngineMessageHeader = "M";

// Order port: that order was refused. Only a library client of the same account can cause this.
inline constexpr std::string_view kRefusedMessage = "J";

// Feed port: 'O', followed by the order, or 'V' for a void slot.
struct [[gnu::packed]] SlotHeader {
  explicit SlotHeader(const DeliveredOrder& order)
      : type(order.is_void ? 'V' : 'O'),
        slot(htobe64(order.slot)),
        timestamp_ns(htobe64(order.timestamp_ns)),
        client(htobe32(order.client_id)) {}

  char type;
  uint64_t slot;
  uint64_t timestamp_ns;
  uint32_t client;
};

// StreamKind::kDropCopy: precedes an order, an engine's message, or the text of a session event.
struct [[gnu::packed]] DropCopyHeader {
  explicit DropCopyHeader(const DeliveredOrder& order)
      : type(order.message ? 'M' : 'O'),
        slot(htobe64(order.slot)),
        timestamp_ns(htobe64(order.timestamp_ns)),
        client(htobe32(order.message ? order.message->recipient_id : order.client_id)),
        number(htobe64(order.message ? order.client_id : order.order_number)) {}
  explicit DropCopyHeader(const SessionEvent& event)
      : type('E'),
        slot(htobe64(event.next_slot)),
        timestamp_ns(htobe64(event.timestamp_ns)),
        client(htobe32(event.client_id)),
        number(htobe64(event.session_number)) {}

  char type;
  uint64_t slot;
  uint64_t timestamp_ns;
  uint32_t client;
  // The order's number, the engine's client, or the session's number.
  uint64_t number;
};

// Returns nullopt unless `message` starts with an AcceptedMessage.
[[nodiscard]] inline std::optional<uint64_t> parse_accepted_slot(std::string_view message) {
  AcceptedMessage accepted(0);
  if (message.size() < sizeof(accepted) || message.front() != accepted.type) {
    return std::nullopt;
  }
  message.copy(reinterpret_cast<char*>(&accepted), sizeof(accepted));
  return be64toh(accepted.slot);
}

template <typename Message>
std::string_view view_message(const Message& message) {
  return {reinterpret_cast<const char*>(&message), sizeof(message)};
}

}  // namespace fenceline::gateway
