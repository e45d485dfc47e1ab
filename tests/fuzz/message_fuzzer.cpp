// Every message decoder. A frame that decodes must be the canonical encoding of its message.
#include "consensus/operator_protocol.h"
#include "consensus/replica_protocol.h"
#include "memory/protocol/protocol.h"
#include "memory/rejoin/peer_protocol.h"
#include "sequencer/peer_protocol.h"
#include "session/client_protocol.h"

namespace fenceline {
namespace {

template <typename Messages>
void check_round_trip(ByteView frame) {
  if (const std::optional<Messages> message = wire::decode_message<Messages>(frame)) {
    const Bytes encoding = std::visit(
        [](const auto& alternative) { return wire::encode_message(alternative); }, *message);
    FENCELINE_CHECK(encoding == copy_bytes(frame));
  }
}

}  // namespace
}  // namespace fenceline

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace fenceline;
  const ByteView frame(data, size);
  check_round_trip<std::variant<wire::StatusRequest, wire::StatusReply>>(frame);
  check_round_trip<memory::Request>(frame);
  check_round_trip<memory::NodeMessage>(frame);
  check_round_trip<memory::PeerMessage>(frame);
  check_round_trip<consensus::PeerMessage>(frame);
  check_round_trip<session::ClientMessage>(frame);
  check_round_trip<session::ReplicaMessage>(frame);
  check_round_trip<sequencer::PeerMessage>(frame);
  check_round_trip<std::variant<session::RegistryChangeRequest, session::OperatorReply,
                                consensus::TransferLeadership, consensus::TransferLeadershipReply>>(
      frame);
  return 0;
}
