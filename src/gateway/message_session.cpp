#include "gateway/message_session.h"

#include "gateway/messages.h"

namespace fenceline::gateway {

bool MessageSession::on_stream_start(const StreamStart& start) {
  if (client_) {
    return OrderSession::on_stream_start(start);
  }
  close_stream();
  if (validate_generation(start.generation)) {
    open_session();
  }
  return false;
}

// A new answer without an acknowledgment for this session can belong to a newer connection, which
// reuses the numbers of this one's uncommitted orders.
size_t MessageSession::count_sendable_bytes(std::string_view packets) const {
  if (context_.login.stream != StreamKind::kCombined) {
    return packets.size();
  }
  const uint64_t max_slot = std::max(get_start()->last_slot, last_committed_slot_);
  size_t size = 0;
  while (const std::optional<Packet> packet = parse_packet(packets.substr(size))) {
    if (parse_accepted_slot(packet->payload).value_or(0) > max_slot) {
      break;
    }
    size += packet->encoded_size;
  }
  return size;
}

void MessageSession::on_packets_queued(std::string_view packets, uint64_t /*end_number*/) {
  while (const std::optional<Packet> packet = parse_packet(packets)) {
    last_answered_slot_ = parse_accepted_slot(packet->payload).value_or(last_answered_slot_);
    packets.remove_prefix(packet->encoded_size);
  }
}

bool MessageSession::is_drained() const {
  return OrderSession::is_drained() &&
         (context_.login.stream != StreamKind::kCombined || !is_stream_open() ||
          last_answered_slot_ >= last_committed_slot_);
}

}  // namespace fenceline::gateway
