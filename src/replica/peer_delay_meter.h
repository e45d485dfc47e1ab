// Measures how long each peer takes to reach a position, such as the end of a write. `Position` is
// totally ordered. It times one position in kMarkInterval, and costs one comparison in between.
//
// Limit: kMaxMarkCount positions. A peer that is further behind gets no sample for the older ones.
// Thread: the core thread.
#pragma once

#include <deque>

#include "base/latency_histogram.h"

namespace fenceline::replica {

template <typename Position>
class PeerDelayMeter {
 public:
  static constexpr Duration kMarkInterval = std::chrono::milliseconds(5);
  static constexpr size_t kMaxMarkCount = 2048;

  explicit PeerDelayMeter(size_t peer_count) : next_indexes_(peer_count), delays_(peer_count) {}

  [[nodiscard]] bool is_mark_due(TimePoint now) const { return now >= next_mark_time_; }
  // The peers could not have begun to work towards `position` before `now`.
  void add_mark(const Position& position, TimePoint now) {
    marks_.push_back({position, now});
    ++end_index_;
    next_mark_time_ = now + kMarkInterval;
  }

  [[nodiscard]] bool has_marks() const { return first_index_ < end_index_; }
  // `get_position` maps a peer's index to the position that it has reached.
  template <typename PositionGetter>
  void record_progress(const PositionGetter& get_position, TimePoint now) {
    uint64_t min_index = end_index_;
    for (uint32_t peer = 0; peer < next_indexes_.size(); ++peer) {
      uint64_t& index = next_indexes_[peer];
      for (index = std::max(index, first_index_);
           index < end_index_ && marks_[index - first_index_].position <= get_position(peer);
           ++index) {
        delays_[peer].record_sample(now - marks_[index - first_index_].time);
      }
      min_index = std::min(min_index, index);
    }
    for (; first_index_ < min_index || end_index_ - first_index_ > kMaxMarkCount; ++first_index_) {
      marks_.pop_front();
    }
  }

  [[nodiscard]] const LatencyHistogram& get_delay(size_t peer) const { return delays_[peer]; }

 private:
  struct Mark {
    Position position;
    TimePoint time;
  };

  TimePoint next_mark_time_;
  // The indexes of `marks_`.
  uint64_t first_index_ = 0;
  uint64_t end_index_ = 0;
  std::deque<Mark> marks_;
  // Both are indexed by peer.
  std::vector<uint64_t> next_indexes_;
  std::vector<LatencyHistogram> delays_;
};

}  // namespace fenceline::replica
