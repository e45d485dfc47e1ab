#include "history_checker.h"

namespace fenceline::black_box {

void HistoryChecker::add_request(const Event& event) {
  const auto entry = requests_.try_emplace(event.client_id, Request{event.time_ms}).first;
  entry->second.last_call_ms = event.time_ms;
}

void HistoryChecker::check_timeout(const Event& event) {
  const int64_t elapsed_ms = event.time_ms - requests_[event.client_id].last_call_ms;
  if (elapsed_ms < kMinTimeoutMs) {
    summary_.violations.add_violation(
        "P5", "read_order_history of client {} timed out after {} ms, but its timeout is {} ms",
        event.client_id, elapsed_ms, kReadTimeout.count());
  }
}

void HistoryChecker::add_failure(const Event& event) {
  requests_[event.client_id].error_hash = event.payload_hash;
}

void HistoryChecker::finish_request(const Event& event) {
  const auto node = requests_.extract(event.client_id);
  if (node.empty()) {
    return;
  }
  const Request& request = node.mapped();
  add_wait(summary_.waits, Operation::kRead, event.client_id, request.first_call_ms, event.time_ms);
  if (!request.error_hash) {
    return;
  }
  if (event.kind != EventKind::kConnecting && request.error_hash == event.payload_hash) {
    ++summary_.counts["cancelled_history_reads"];
  } else {
    summary_.violations.add_violation(
        "P5", "read_order_history of client {} from {} ms failed with an unexpected error",
        event.client_id, request.last_call_ms);
  }
}

void HistoryChecker::check_completion() {
  for (const auto& [client_id, request] : requests_) {
    summary_.violations.add_violation(
        "P5", "read_order_history of client {} from {} ms {}", client_id, request.first_call_ms,
        request.error_hash ? "failed with an unexpected error" : "has no result");
  }
}

}  // namespace fenceline::black_box
