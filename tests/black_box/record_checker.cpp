#include "record_checker.h"

#include <algorithm>
#include <functional>
#include <string_view>

namespace fenceline::black_box {

void RecordChecker::check_event(const Event& event) {
  ++event_counts_[static_cast<size_t>(event.kind)];
  dispatch_event(event);
  track_stream_stall(event);
}

void RecordChecker::dispatch_event(const Event& event) {
  switch (event.kind) {
    case EventKind::kConnecting:
      history_checker_.finish_request(event);
      read_checker_.cancel_requests(event);
      return get_order_checker(event).start_waiting(event.time_ms);
    case EventKind::kReady:
      return get_order_checker(event).check_resumption(event);
    case EventKind::kSubmitted:
      return get_order_checker(event).check_submission(event, acknowledged_slot_);
    case EventKind::kCommitted:
    case EventKind::kRefused:
      get_order_checker(event).check_outcome(event);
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
    case EventKind::kCloseCompleted:
      return history_checker_.finish_request(event);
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
      is_subscribed_ = event.kind == EventKind::kSubscribed;
      return read_checker_.cancel_requests(event);
    case EventKind::kDelivered:
      check_slot(event);
      check_delivered_order(event);
      return read_checker_.check_delivery(event);
    case EventKind::kSessionOpened:
    case EventKind::kSessionClosed:
      stream_clients_[event.client_id].has_open_session = event.kind == EventKind::kSessionOpened;
      return;
    case EventKind::kUnexpectedError:
      return summary_.violations.add_violation("P5", "client {} got an unexpected error at {} ms",
                                               event.client_id, event.time_ms);
    case EventKind::kHeld:
    case EventKind::kSkipped:
    case EventKind::kUnknown:
    case EventKind::kRecordingFinished:
      return;
  }
}

void RecordChecker::check_slot(const Event& event) {
  if (event.slot != last_delivery_.slot + 1 || event.timestamp_ns < last_delivery_.timestamp_ns) {
    summary_.violations.add_violation("P4", "slot {} at {} ns follows slot {} at {} ns", event.slot,
                                      event.timestamp_ns, last_delivery_.slot,
                                      last_delivery_.timestamp_ns);
  }
  last_delivery_ = event;
  const std::array words = {static_cast<int64_t>(stream_digest_), event.client_id,
                            event.order_number, event.payload_hash, event.timestamp_ns};
  stream_digest_ =
      std::hash<std::string_view>{}({reinterpret_cast<const char*>(words.data()), sizeof(words)});
  if (event.slot % kDigestIntervalSlots == 0) {
    summary_.stream_digests[event.slot] = stream_digest_;
  }
}

void RecordChecker::check_delivered_order(const Event& event) {
  if (event.order_number == 0) {
    ++summary_.counts["void_slots"];
    return;
  }
  StreamClient& client = stream_clients_[event.client_id];
  if (!client.has_open_session) {
    summary_.violations.add_violation("P6", "slot {} is outside the sessions of client {}",
                                      event.slot, event.client_id);
  }
  if (event.order_number <= client.last_order_number) {
    summary_.violations.add_violation("P6", "slot {} delivers order {} of client {} after order {}",
                                      event.slot, event.order_number, event.client_id,
                                      client.last_order_number);
    return;
  }
  client.last_order_number = event.order_number;
  if (const auto entry = order_checkers_.find(event.client_id); entry != order_checkers_.end()) {
    entry->second.check_delivery(event);
  }
}

void RecordChecker::track_stream_stall(const Event& event) {
  if (stream_wait_start_ms_ && (event.kind == EventKind::kDelivered || !is_subscribed_)) {
    summary_.add_wait(Operation::kStream, kSubscriberId, *stream_wait_start_ms_, event.time_ms);
    stream_wait_start_ms_.reset();
  }
  if (!stream_wait_start_ms_ && is_subscribed_ && last_delivery_.slot < acknowledged_slot_) {
    stream_wait_start_ms_ = event.time_ms;
  }
}

OrderChecker& RecordChecker::get_order_checker(const Event& event) {
  return order_checkers_.try_emplace(event.client_id, event.client_id, summary_).first->second;
}

Summary RecordChecker::finish_summary() {
  if (get_count(EventKind::kRecordingFinished) != 1) {
    summary_.violations.add_violation("record", "the record is truncated after slot {}",
                                      last_delivery_.slot);
  }
  history_checker_.check_completion();
  read_checker_.check_completion();
  for (auto& [client_id, checker] : order_checkers_) {
    checker.check_completion();
    summary_.client_ids.insert(client_id);
  }
  for (const auto& [client_id, client] : stream_clients_) {
    summary_.last_delivered_numbers[client_id] = client.last_order_number;
  }
  summary_.stream_digests[last_delivery_.slot] = stream_digest_;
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
      {"subscriptions", get_count(EventKind::kSubscribed)},
      {"deliveries", get_count(EventKind::kDelivered)},
  });
  return std::move(summary_);
}

}  // namespace fenceline::black_box
