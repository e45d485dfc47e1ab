#include "learner/read_barrier.h"

namespace fenceline::learner {

void ReadBarrier::poll(uint64_t delivered_count) {
  while (last_passed_ < last_started_) {
    if (!round_) {
      round_ = Round{FreshRead(memory_.get_remote()), last_started_, {}, {}};
    }
    if (!poll_round(*round_, delivered_count)) {
      return;
    }
    last_passed_ = round_->last_barrier;
    round_.reset();
  }
}

bool ReadBarrier::poll_round(Round& round, uint64_t delivered_count) {
  const RemoteMemory& remote = memory_.get_remote();
  const NodeSet synced = round.read.poll_synced_nodes();
  if (synced != round.synced) {
    const auto plans =
        list_recovery_plans(remote.get_config(), remote.get_views(), synced, kMaxEpoch);
    if (!plans.empty()) {
      round.synced = synced;
      // Every read set's base suffices, and the lowest is the first to be decided.
      if (!round.target || plans.back().base.is_before(*round.target)) {
        round.target = plans.back().base;
      }
    }
  }
  if (!round.target) {
    return false;
  }
  // A later epoch extends all that was decided in the target's, but can drop the rest of it.
  const Position& decided = memory_.get_decision().position;
  if (decided.prefix.epoch > round.target->prefix.epoch &&
      decided.batch_count < round.target->batch_count) {
    round.target = decided;
  }
  return delivered_count >= round.target->batch_count;
}

}  // namespace fenceline::learner
