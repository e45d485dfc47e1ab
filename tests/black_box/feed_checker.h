// Checks that a gateway's feed equals the subscriber's stream, and that it makes progress.
#pragma once

#include <deque>
#include <optional>

#include "record.h"
#include "summary.h"

namespace fenceline::black_box {

class FeedChecker {
 public:
  explicit FeedChecker(Summary& summary) : summary_(summary) {}

  // Takes kFeedMessage or kDelivered. The feed's record starts before the first of either.
  void check_slot(const Event& event);
  // `slot` is that of an order that this recorder's clients were acknowledged.
  void expect_slot(int64_t slot, int64_t time_ms);
  void start_feed() { is_started_ = true; }
  // Ends the wait for the next message. Returns false if there was one.
  bool stop_waiting(int64_t time_ms);

 private:
  Summary& summary_;
  bool is_started_ = false;
  // The slots that only one of the two has shown so far.
  std::deque<Event> unmatched_events_;
  int64_t last_slot_ = 0;
  int64_t expected_slot_ = 0;
  std::optional<int64_t> wait_start_ms_;
};

}  // namespace fenceline::black_box
