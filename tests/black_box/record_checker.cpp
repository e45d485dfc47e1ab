#include "record_checker.h"

#include <algorithm>
#include <functional>
#include <string_view>

namespace fenceline::black_box {

void RecordChecker::check_event(const Event& event) {
  ++event_counts_[static_cast<size_t>(event.kind)];
  last_time_ms_ = std::max(last_time_ms_, event.time_ms);
  dispatch_event(event);
  track_stream_stall(event);
}

void RecordChecker::dispatch_event(const Event& event) {
  switch (event.kind) {
    case EventKind::kConnecting:
      history_checker_.finish_request(event);
      read_checker_.cancel_requests(event);
      session_checker_.add_instance(event);
      return get_order_checker(event).start_instance(event.time_ms);
    case EventKind::kStopped:
      session_checker_.add_stop(event);
      return stop_client(event);
    case EventKind::kReady:
      return get_order_checker(event).check_resumption(event);
    case EventKind::kSubmitted:
      return get_order_checker(event).check_submission(event, acknowledged_slot_);
    case EventKind::kCommitted:
    case EventKind::kRefused:
      get_order_checker(event).check_outcome(event);
      feed_checker_.expect_slot(event.slot, event.time_ms);
      [[fallthrough]];
    case EventKind::kPeerCommitted:
      acknowledged_slot_ = std::max(acknowledged_slot_, event.slot);
      return;
    case EventKind::kHistoryRequested:
      return history_checker_.add_request(event);
    case EventKind::kHistoryTimedOut:
      return history_checker_.check_timeout(event);
    case EventKind::kHistoryFailed:
      return history_checker_.add_failure(event);
    case EventKind::kHistoryReceived:
      return history_checker_.finish_request(event);
    case EventKind::kCloseCompleted:
      session_checker_.add_requested_close(event);
      return history_checker_.finish_request(event);
    case EventKind::kLeaseLost:
      summary_.lost_leases.push_back({event.client_id, event.time_ms});
      return history_checker_.finish_request(event);
    case EventKind::kKeyRefused:
      summary_.key_refusals.push_back({event.client_id, event.time_ms});
      return history_checker_.finish_request(event);
    case EventKind::kSuspended:
      summary_.suspension_reports.push_back(
          {event.client_id, get_order_checker(event).get_connect_ms(), event.time_ms});
      return stop_client(event);
    case EventKind::kSharedKeyEnded:
      return summary_.shared_key_ends.push_back({event.slot, event.time_ms, event.detail != 0});
    case EventKind::kOldKeyAccepted:
      return summary_.violations.add_violation(
          "keys", "a replaced key of client {} opened a session at {} ms", event.client_id,
          event.time_ms);
    case EventKind::kHistoryContinued:
      summary_.continued_slot = last_delivery_.slot;
      [[fallthrough]];
    case EventKind::kHistoryChanged:
      summary_.has_seen_restore |= event.client_id == kSubscriberId;
      return history_checker_.finish_request(event);
    case EventKind::kLoadStarted:
      summary_.generation = event.detail;
      summary_.start_slot = last_delivery_.slot;
      return;
    case EventKind::kFeedStarted:
      return feed_checker_.start_feed();
    case EventKind::kFeedMessage:
      return feed_checker_.check_slot(event);
    case EventKind::kHistoryEntry:
    case EventKind::kHistoryOmission:
      return get_order_checker(event).check_history(event);
    case EventKind::kReadIssued:
      return read_checker_.add_request(event, acknowledged_slot_);
    case EventKind::kLatestSlotRead:
    case EventKind::kSlotRead:
    case EventKind::kSlotNotFound:
    case EventKind::kReadFailed:
      return read_checker_.check_reply(event);
    case EventKind::kSubscribed:
    case EventKind::kUnsubscribed:
      can_repeat_session_events_ = is_subscribed_ = event.kind == EventKind::kSubscribed;
      return read_checker_.cancel_requests(event);
    case EventKind::kDelivered:
      check_slot(event);
      check_delivered_order(event);
      session_checker_.add_delivery(event);
      feed_checker_.check_slot(event);
      return read_checker_.check_delivery(event);
    case EventKind::kSessionOpened:
    case EventKind::kSessionClosed:
      return check_session_event(event);
    case EventKind::kUnexpectedError:
      return summary_.violations.add_violation("P5", "client {} got an unexpected error at {} ms",
                                               event.client_id, event.time_ms);
    case EventKind::kOldKeyTried:
    case EventKind::kHeld:
    case EventKind::kSkipped:
    case EventKind::kUnknown:
    case EventKind::kRecordingFinished:
      return;
  }
}

void RecordChecker::stop_client(const Event& event) {
  history_checker_.finish_request(event);
  read_checker_.cancel_requests(event);
  get_order_checker(event).stop_instance(event.time_ms);
}

void RecordChecker::check_session_event(const Event& event) {
  if (!can_repeat_session_events_ || !session_checker_.is_known_event(event)) {
    session_checker_.check_event(event, last_delivery_.slot + 1);
    extend_digest(event);
  }
}

void RecordChecker::extend_digest(const Event& event) {
  const std::array words = {static_cast<int64_t>(stream_digest_),
                            static_cast<int64_t>(event.kind),
                            event.client_id,
                            event.order_number,
                            event.payload_hash,
                            event.timestamp_ns,
                            event.detail};
  stream_digest_ =
      std::hash<std::string_view>{}({reinterpret_cast<const char*>(words.data()), sizeof(words)});
}

void RecordChecker::check_slot(const Event& event) {
  if (event.slot != last_delivery_.slot + 1 || event.timestamp_ns < last_delivery_.timestamp_ns) {
    summary_.violations.add_violation("P4", "slot {} at {} ns follows slot {} at {} ns", event.slot,
                                      event.timestamp_ns, last_delivery_.slot,
                                      last_delivery_.timestamp_ns);
  }
  summary_.timestamp_lead_ms =
      std::max(summary_.timestamp_lead_ms, event.timestamp_ns / 1'000'000 - event.time_ms);
  extend_digest(event);
  last_slot_digest_ = stream_digest_;
  if (event.timestamp_ns / kDigestIntervalNs != last_delivery_.timestamp_ns / kDigestIntervalNs) {
    summary_.stream_digests[event.slot] = stream_digest_;
  }
  last_delivery_ = event;
  can_repeat_session_events_ = false;
}

void RecordChecker::check_delivered_order(const Event& event) {
  if (event.order_number == 0) {
    ++summary_.counts["void_slots"];
    return;
  }
  int64_t& last_number = summary_.last_delivered_numbers[event.client_id];
  if (!session_checker_.has_open_session(event.client_id)) {
    summary_.violations.add_violation("P6", "slot {} is outside the sessions of client {}",
                                      event.slot, event.client_id);
  }
  if (event.order_number <= last_number) {
    summary_.violations.add_violation("P6", "slot {} delivers order {} of client {} after order {}",
                                      event.slot, event.order_number, event.client_id, last_number);
    return;
  }
  last_number = event.order_number;
  if (const auto entry = order_checkers_.find(event.client_id); entry != order_checkers_.end()) {
    entry->second.check_delivery(event);
  }
}

void RecordChecker::track_stream_stall(const Event& event) {
  if (stream_wait_start_ms_ && (event.kind == EventKind::kDelivered || !is_subscribed_)) {
    add_wait(summary_.waits, Operation::kStream, kSubscriberId, *stream_wait_start_ms_,
             event.time_ms);
    stream_wait_start_ms_.reset();
  }
  if (!stream_wait_start_ms_ && is_subscribed_ && last_delivery_.slot < acknowledged_slot_) {
    stream_wait_start_ms_ = event.time_ms;
  }
}

OrderChecker& RecordChecker::get_order_checker(const Event& event) {
  auto entry = order_checkers_.find(event.client_id);
  if (entry == order_checkers_.end()) {
    const int64_t inherited_number = summary_.last_delivered_numbers[event.client_id];
    entry =
        order_checkers_.try_emplace(event.client_id, event.client_id, inherited_number, summary_)
            .first;
  }
  return entry->second;
}

// After a restore, pending requests count as waits, and the end of the history is not delivered.
void RecordChecker::check_completion() {
  const bool is_restored = summary_.has_seen_restore;
  if (!is_restored && get_count(EventKind::kHistoryChanged) > 0) {
    summary_.violations.add_violation("restore", "only clients saw the history change");
  }
  for (auto& [client_id, checker] : order_checkers_) {
    if (is_restored) {
      stop_client({.kind = EventKind::kStopped, .client_id = client_id, .time_ms = last_time_ms_});
      int64_t& last_number = summary_.last_delivered_numbers[client_id];
      last_number = std::max(last_number, checker.get_highest_number());
    }
    checker.check_completion(is_restored ? last_delivery_.slot : INT64_MAX);
    summary_.client_ids.insert(client_id);
  }
  history_checker_.check_completion();
  read_checker_.check_completion();
  session_checker_.check_completion(is_restored ? std::optional(last_time_ms_) : std::nullopt);
  if (!feed_checker_.stop_waiting(last_time_ms_) && !is_restored) {
    summary_.violations.add_violation("gateway", "the feed ends before an acknowledged order");
  }
}

Summary RecordChecker::finish_summary() {
  if (get_count(EventKind::kRecordingFinished) != 1) {
    summary_.violations.add_violation("record", "the record is truncated after slot {}",
                                      last_delivery_.slot);
  }
  check_completion();
  summary_.stream_digests[last_delivery_.slot] = last_slot_digest_;
  summary_.counts.insert({
      {"scheduled", get_count(EventKind::kSubmitted) + get_count(EventKind::kHeld) +
                        get_count(EventKind::kSkipped)},
      {"held_by_back_pressure", get_count(EventKind::kHeld)},
      {"skipped_without_session", get_count(EventKind::kSkipped)},
      {"submitted", get_count(EventKind::kSubmitted)},
      {"committed", get_count(EventKind::kCommitted)},
      {"refused", get_count(EventKind::kRefused)},
      {"unknown", get_count(EventKind::kUnknown)},
      {"sessions", get_count(EventKind::kReady)},
      {"history_entries", get_count(EventKind::kHistoryEntry)},
      {"history_timeouts", get_count(EventKind::kHistoryTimedOut)},
      {"peer_acknowledgments", get_count(EventKind::kPeerCommitted)},
      {"latest_slot_reads", get_count(EventKind::kLatestSlotRead)},
      {"slot_reads", get_count(EventKind::kSlotRead) + get_count(EventKind::kSlotNotFound)},
      {"failed_reads", get_count(EventKind::kReadFailed)},
      {"feed_messages", get_count(EventKind::kFeedMessage)},
      {"lost_leases", get_count(EventKind::kLeaseLost)},
      {"suspensions", get_count(EventKind::kSuspended)},
      {"shared_key_ends", get_count(EventKind::kSharedKeyEnded)},
      {"generation_closes", std::ssize(summary_.generation_closes)},
      {"old_keys_tried", get_count(EventKind::kOldKeyTried)},
      {"subscriptions", get_count(EventKind::kSubscribed)},
      {"deliveries", get_count(EventKind::kDelivered)},
  });
  return std::move(summary_);
}

}  // namespace fenceline::black_box
