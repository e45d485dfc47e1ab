#include "replica/stall_detector.h"

#include <bit>

#include "memory/protocol/permission_table.h"
#include "sequencer/per_client.h"

namespace fenceline::replica {

bool StallDetector::UnansweredPeriod::add_sample(TimePoint now, uint64_t request_count,
                                                 uint64_t answer_count) {
  const bool has_request = std::exchange(request_count_, request_count) != request_count;
  const bool has_answer = std::exchange(answer_count_, answer_count) != answer_count;
  if (has_answer || now - last_time_ > kEvidenceLifetime) {
    clear_period();
  }
  if (has_request && !has_answer) {
    first_time_ = first_time_.value_or(now);
    last_time_ = now;
  }
  return first_time_ && last_time_ - *first_time_ > memory::kActivityWindow;
}

void StallDetector::update_order_period(ClientId client, session::EntryKind kind) {
  sampled_traders_[client.value] = kind == session::EntryKind::kOrders;
  OrderPeriod& period = sequencer::get_or_create(order_periods_, client);
  if (kind == session::EntryKind::kOrders) {
    period.first_time = std::min(period.first_time, sample_time_);
    period.last_time = sample_time_;
    accepted_move_time_ = std::max(accepted_move_time_, period.move_time);
  } else {
    period = {.move_time = kind == session::EntryKind::kMove ? sample_time_ : TimePoint::min()};
  }
}

// A client that gets no valid acknowledgment moves its session.
bool StallDetector::has_trading_client(TimePoint now) const {
  const TimePoint window_start = now - memory::kActivityWindow;
  return accepted_move_time_ > window_start ||
         std::ranges::any_of(order_periods_, [&](const OrderPeriod& period) {
           return period.first_time <= window_start && period.last_time > window_start;
         });
}

bool StallDetector::may_serve_trading_client(TimePoint now) const {
  return std::popcount(running_replicas_) > 1 && has_trading_client(now);
}

bool StallDetector::add_sample(TimePoint now, session::ReplicaMask running_replicas,
                               std::optional<TimePoint> oldest_bundle_time,
                               sequencer::Counters& counters) {
  sample_time_ = now;
  sampled_traders_.reset();
  // A replica that has returned may supply the missing MACs.
  const session::ReplicaMask returned_replicas =
      running_replicas & ~std::exchange(running_replicas_, running_replicas);
  if (returned_replicas != 0) {
    std::erase_if(rejection_times_, [&](const auto& rejection) {
      return (rejection.first & returned_replicas) != 0;
    });
    entries_.clear_period();
    status_queries_.clear_period();
  }
  const bool lacks_entry_macs =
      entries_.add_sample(now, counters.awaited_acknowledgments,
                          counters.relayed_acknowledgments + counters.rejected_acknowledgments) &&
      (now - entries_.get_last_time() <= memory::kActivityWindow || !has_trading_client(now));
  const bool lacks_status_macs =
      status_queries_.add_sample(now, counters.forwarded_status_queries, counters.relayed_statuses);

  auto& rejected_sets = counters.rejected_mac_sets;
  for (session::ReplicaMask replicas = 0; rejected_sets.any(); rejected_sets.reset(replicas++)) {
    if (rejected_sets[replicas] &&
        std::cmp_less_equal(std::popcount(replicas), config_.max_byzantine_replicas)) {
      rejection_times_[replicas] = now;
    }
  }
  // Without any rejection, a witness quorum must still be running.
  rejection_times_[0] = now;
  const auto prevents_quorum = [&](const auto& rejection) {
    const session::ReplicaMask remaining = running_replicas & ~rejection.first;
    return now - rejection.second <= kEvidenceLifetime && rejection.second >= accepted_move_time_ &&
           std::cmp_less(std::popcount(remaining), config_.get_quorums().witness) &&
           (rejection.first == 0 || !has_trading_client(now));
  };
  return lacks_entry_macs || lacks_status_macs ||
         std::ranges::any_of(rejection_times_, prevents_quorum) ||
         now - oldest_bundle_time.value_or(now) > memory::kActivityWindow;
}

}  // namespace fenceline::replica
