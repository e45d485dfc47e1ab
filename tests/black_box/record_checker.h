// Checks one record in a single pass, and reduces it to a Summary. It checks the stream itself, and
// passes the other events on to their checkers.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <unordered_map>

#include "feed_checker.h"
#include "history_checker.h"
#include "order_checker.h"
#include "read_checker.h"
#include "record.h"
#include "session_checker.h"
#include "summary.h"

namespace fenceline::black_box {

class RecordChecker {
 public:
  void check_event(const Event& event);
  // Call it once, after the last event.
  Summary finish_summary();

 private:
  // The summary has the digest at the first slot of each such interval of the log's time.
  static constexpr int64_t kDigestIntervalNs = 20'000'000;

  void dispatch_event(const Event& event);
  void stop_client(const Event& event);
  void check_session_event(const Event& event);
  void extend_digest(const Event& event);
  void check_completion();
  void check_slot(const Event& event);
  void check_delivered_order(const Event& event);
  void track_stream_stall(const Event& event);
  OrderChecker& get_order_checker(const Event& event);
  int64_t get_count(EventKind kind) const { return event_counts_[static_cast<size_t>(kind)]; }

  Summary summary_;
  HistoryChecker history_checker_{summary_};
  ReadChecker read_checker_{summary_};
  SessionChecker session_checker_{summary_};
  FeedChecker feed_checker_{summary_};
  std::unordered_map<int64_t, OrderChecker> order_checkers_;
  std::array<int64_t, kEventKindCount> event_counts_{};
  int64_t acknowledged_slot_ = 0;
  Event last_delivery_;
  int64_t last_time_ms_ = 0;
  uint64_t stream_digest_ = 0;
  uint64_t last_slot_digest_ = 0;
  // True from a subscription until its first slot.
  bool can_repeat_session_events_ = false;
  bool is_subscribed_ = false;
  std::optional<int64_t> stream_wait_start_ms_;
};

}  // namespace fenceline::black_box
