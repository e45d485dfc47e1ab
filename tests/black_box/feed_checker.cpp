#include "feed_checker.h"

#include <algorithm>

namespace fenceline::black_box {

void FeedChecker::check_slot(const Event& event) {
  if (!is_started_) {
    return;
  }
  if (event.kind == EventKind::kFeedMessage) {
    if (event.slot != last_slot_ + 1 || event.slot != event.detail) {
      summary_.violations.add_violation("gateway", "feed message {} has slot {}, after slot {}",
                                        event.detail, event.slot, last_slot_);
    }
    last_slot_ = event.slot;
    stop_waiting(event.time_ms);
    expect_slot(expected_slot_, event.time_ms);
  }
  if (unmatched_events_.empty() || unmatched_events_.front().kind == event.kind) {
    return unmatched_events_.push_back(event);
  }
  const auto get_content = [](const Event& slot) {
    return std::tuple(slot.client_id, slot.order_number == 0, slot.payload_hash, slot.timestamp_ns);
  };
  if (get_content(event) != get_content(unmatched_events_.front())) {
    summary_.violations.add_violation("gateway", "the feed and the stream differ at slot {}",
                                      event.slot);
  }
  unmatched_events_.pop_front();
}

void FeedChecker::expect_slot(int64_t slot, int64_t time_ms) {
  expected_slot_ = std::max(expected_slot_, slot);
  if (is_started_ && !wait_start_ms_ && last_slot_ < expected_slot_) {
    wait_start_ms_ = time_ms;
  }
}

bool FeedChecker::stop_waiting(int64_t time_ms) {
  if (!wait_start_ms_) {
    return true;
  }
  add_wait(summary_.feed_waits, Operation::kStream, kSubscriberId, *wait_start_ms_, time_ms);
  wait_start_ms_.reset();
  return false;
}

}  // namespace fenceline::black_box
