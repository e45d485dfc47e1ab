#include "gateway/message_session.h"

#include "gateway/messages.h"

namespace fenceline::gateway {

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
