// "depose". Keeps requesting higher terms and claiming epochs that it does not lead. As the leader,
// it also burns the rounds of its own term.
#include "faulty/lie.h"
#include "memory/protocol/protocol.h"

namespace fenceline::faulty {
namespace {

constexpr Duration kRequestInterval = std::chrono::milliseconds(10);

class Deposition final : public Lie {
 public:
  using Lie::Lie;

  TimePoint poll() override {
    if (get_time() >= next_request_time_) {
      next_request_time_ = get_time() + kRequestInterval;
      send_requests();
    }
    return next_request_time_;
  }

 private:
  void send_requests() {
    const Epoch epoch = get_context().epoch;
    const uint64_t near_term =
        epoch.term + 1 + draw_below(get_context().config.get_replica_count());
    const uint64_t term = draw_below(2) == 0 ? near_term : UINT64_MAX;
    const memory::Incarnation incarnation{1 + draw_below(UINT64_MAX)};
    broadcast_lie(Role::kMemoryNode, memory::TermRequest{term});
    const Epoch claimed = is_leader() ? Epoch{epoch.term, epoch.round + 1} : Epoch{term, 1};
    broadcast_lie(Role::kMemoryNode, memory::FenceRequest{claimed, incarnation});
  }

  TimePoint next_request_time_;
};

}  // namespace

std::unique_ptr<Lie> make_deposition(LieContext& context) {
  return std::make_unique<Deposition>(context);
}

}  // namespace fenceline::faulty
