#include "sequencer/read_barrier_monitor.h"

namespace fenceline::sequencer {
namespace {

constexpr Duration kResendInterval = std::chrono::milliseconds(200);

}  // namespace

void ReadBarrierMonitor::add_barrier(const ForwardedReadBarrier& barrier) {
  if (!barriers_.contains(barrier.client) &&
      waiting_nonces_.insert_or_assign(barrier.client, barrier.nonce).second) {
    waiting_clients_.push_back(barrier.client);
  }
}

void ReadBarrierMonitor::start_timers(Duration now) {
  while (!waiting_clients_.empty() && barriers_.size() < kMaxTimedBarriers &&
         timed_budget_.has_token(host_.get_time())) {
    const auto waiting = waiting_nonces_.extract(waiting_clients_.front());
    waiting_clients_.pop_front();
    if (waiting.mapped()) {
      timed_budget_.take_token(host_.get_time());
      barriers_[waiting.key()] = {*waiting.mapped(), now, now};
    }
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
  if (const auto found = waiting_nonces_.find(client);
      found != waiting_nonces_.end() && found->second == nonce) {
    found->second.reset();
  }
}

void ReadBarrierMonitor::clear_barriers() {
  barriers_.clear();
  waiting_clients_.clear();
  waiting_nonces_.clear();
}

Duration ReadBarrierMonitor::forward_barriers(std::optional<wire::LinkId> leader_link,
                                              Duration now) {
  start_timers(now);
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
