#include "simulation/read_set_lie.h"

#include "consensus/replica_protocol.h"

namespace fenceline::simulation {
namespace {

class ReadSetLie final : public faulty::Lie {
 public:
  ReadSetLie(faulty::LieContext& context, uint16_t read_set) : Lie(context), read_set_(read_set) {}

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    if (peer.role != Role::kMemoryNode || (read_set_ >> peer.index & 1) != 0) {
      deliver_frame(link, frame);
    }
  }

  TimePoint poll() override {
    const Epoch epoch = get_context().epoch;
    if (is_leader() && std::exchange(requested_epoch_, epoch) != epoch) {
      broadcast_lie(Role::kReplica, consensus::CertifyRequest{epoch, read_set_});
    }
    return kNoDeadline;
  }

 private:
  uint16_t read_set_;
  Epoch requested_epoch_;
};

}  // namespace

void pick_read_set(ReplicaProcess& replica, const ProcessGroup& read_set) {
  uint16_t mask = 0;
  for (const Process* node : read_set) {
    mask |= 1U << node->get_index();
  }
  replica.write_trace(fmt::format("picks the read set {:#b}", mask));
  replica.set_lie(
      [mask](faulty::LieContext& context) { return std::make_unique<ReadSetLie>(context, mask); });
}

}  // namespace fenceline::simulation
