#include "bench/ack_timeline.h"

#include <algorithm>

namespace fenceline::bench {

using namespace std::chrono_literals;

void AckTimeline::add_order(const OrderRecord& order) {
  const size_t index = (order.end_time - start_time_) / 1ms;
  if (index >= buckets_.size()) {
    buckets_.resize(index + 1);
  }
  Bucket& bucket = buckets_[index];
  bucket.first_end_time = std::min(bucket.first_end_time, order.end_time);
  bucket.first_scheduled_time = std::min(bucket.first_scheduled_time, order.scheduled_time);
  if (order.result == OrderResult::kAcknowledged) {
    bucket.last_ack_time = std::max(bucket.last_ack_time, order.end_time);
  }
}

std::vector<Wait> AckTimeline::list_gaps() const {
  // Element i: since when an order that ends in bucket i or later has been outstanding.
  std::vector<TimePoint> outstanding_since(buckets_.size() + 1, TimePoint::max());
  for (size_t index = buckets_.size(); index-- > 0;) {
    outstanding_since[index] =
        std::min(outstanding_since[index + 1], buckets_[index].first_scheduled_time);
  }
  std::vector<Wait> gaps;
  TimePoint last_ack_time;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    const Bucket& bucket = buckets_[index];
    if (bucket.first_end_time != TimePoint::max()) {
      gaps.push_back({.operation = Operation::kProgress,
                      .start_time = std::max(last_ack_time, outstanding_since[index]),
                      .end_time = bucket.first_end_time});
      last_ack_time = std::max(last_ack_time, bucket.last_ack_time);
    }
  }
  return gaps;
}

Duration AckTimeline::find_longest_gap() const {
  Duration longest_gap{};
  for (const Wait& gap : list_gaps()) {
    longest_gap = std::max(longest_gap, gap.get_duration());
  }
  return longest_gap;
}

}  // namespace fenceline::bench
