// When acknowledgments arrived, in 24 bytes per millisecond. Records may be added in any order. A
// gap of at least one millisecond is exact.
//
// Thread: one.
#pragma once

#include <deque>

#include "bench/history.h"

namespace fenceline::bench {

class AckTimeline {
 public:
  explicit AckTimeline(TimePoint start_time) : start_time_(start_time) {}

  void add_order(const OrderRecord& order);

  // The intervals with orders due and no acknowledgment.
  [[nodiscard]] std::vector<Wait> list_gaps() const;
  [[nodiscard]] Duration find_longest_gap() const;

 private:
  // The orders that ended in one millisecond.
  struct Bucket {
    TimePoint first_end_time = TimePoint::max();
    TimePoint first_scheduled_time = TimePoint::max();
    TimePoint last_ack_time;
  };

  TimePoint start_time_;
  std::deque<Bucket> buckets_;
};

}  // namespace fenceline::bench
