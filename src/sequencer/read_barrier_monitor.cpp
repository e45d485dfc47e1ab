#include "sequencer/read_barrier_monitor.h"

namespace fenceline::sequencer {
namespace {

constexpr Duration kResendInterval = std::chrono::milliseconds(200);

}  // namespace

void ReadBarrierMonitor::add_barrier(const ForwardedReadBarrier& barrier, Duration now) {
  if (barriers_.size() < kMaxTimedBarriers && !barriers_.contains(barrier.client) &&
      timed_budget_.take_token(host_.get_time())) {
    barriers_[barrier.client] = {barrier.nonce, now, now};
  }
}

void ReadBarrierMonitor::forward_once(wire::LinkId leader_link,
                                      const ForwardedReadBarrier& barrier) {
  if (untimed_budget_.take_token(host_.get_time())) {
    host_.send(leader_link, barrier);
  }
}

void ReadBarrierMonitor::remove_barrier(ClientId client, const Nonce& nonce) {
  if (const auto found = barriers_.find(client);
      found != barriers_.end() && found->second.nonce == nonce) {
    barriers_.erase(found);
  }
}

Duration ReadBarrierMonitor::forward_barriers(std::optional<wire::LinkId> leader_link,
                                              Duration now) {
  Duration oldest_start = now;
  for (auto& [client, barrier] : barriers_) {
    oldest_start = std::min(oldest_start, barrier.start);
    if (leader_link && now >= barrier.next_send) {
      barrier.next_send = now + kResendInterval;
      host_.send(*leader_link, ForwardedReadBarrier{client, barrier.nonce});
    }
  }
  return oldest_start;
}

}  // namespace fenceline::sequencer
