// When a client started, on the replicas' clock. This orders two processes of one identifier while
// the earlier one has nothing in the log.
//
// Each status bounds that time: it is a stated time minus the client's age at the statement. The
// host's wall clock only selects a value within the bounds. They include those of a correct
// replica, so liars cannot shift a correct value. Thread: the core's.
#pragma once

#include <algorithm>

#include "wire/endpoint.h"

namespace fenceline::client {

class StartTime {
 public:
  StartTime(const wire::Host& host, std::optional<TimePoint> local_time)
      : host_(host),
        local_time_(std::min(local_time.value_or(kNoDeadline), host.get_time())),
        local_wall_time_(host.get_wall_time() - (host.get_time() - local_time_)),
        time_(local_wall_time_) {}

  // A quorum has stated times from `min_time` to `max_time` to a query that began at `query_time`.
  void record_status(TimePoint query_time, WallTime min_time, WallTime max_time) {
    ++status_count_;
    latency_ = get_age() - (query_time - local_time_);
    lower_bound_ = std::max(min_time, WallTime{}) - get_age();
    upper_bound_ = std::max(max_time, WallTime{}) - (query_time - local_time_);
    time_ = std::min(std::max(time_, lower_bound_), upper_bound_);
  }

  // Whether a faster status could reverse the order with `other_time`, or correct a wrong clock.
  [[nodiscard]] bool needs_another_status(WallTime other_time) const {
    const bool is_order_uncertain = other_time > std::max(lower_bound_, time_ - latency_) &&
                                    other_time < std::min(upper_bound_, time_ + latency_);
    const bool is_imprecise = time_ != local_wall_time_ && latency_ > kMaxPreciseLatency;
    return status_count_ < kMaxStatusCount && (is_order_uncertain || is_imprecise);
  }

  [[nodiscard]] WallTime get_time() const { return time_; }
  // An upper bound: the monotonic time omits a suspension of the host, and the current round.
  [[nodiscard]] Duration get_age() const {
    return std::max(host_.get_time() - local_time_, host_.get_wall_time() - local_wall_time_);
  }

 private:
  static constexpr Duration kMaxPreciseLatency = std::chrono::milliseconds(100);
  static constexpr uint64_t kMaxStatusCount = 3;

  const wire::Host& host_;
  TimePoint local_time_;
  WallTime local_wall_time_;
  WallTime time_;
  uint64_t status_count_ = 0;
  // These three are of the last status.
  Duration latency_{};
  WallTime lower_bound_;
  WallTime upper_bound_;
};

}  // namespace fenceline::client
