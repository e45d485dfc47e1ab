#include "order_checker.h"

#include <algorithm>

namespace fenceline::black_box {

void OrderChecker::start_instance(int64_t time_ms) {
  time_pending_orders(time_ms);
  connect_ms_ = time_ms;
  instance_index_.reset();
  start_waiting(time_ms);
}

void OrderChecker::stop_instance(int64_t time_ms) {
  time_pending_orders(time_ms);
  stop_waiting(Operation::kProgress, time_ms);
}

void OrderChecker::time_pending_orders(int64_t time_ms) {
  if (std::exchange(pending_count_, 0) == 0) {
    return;
  }
  for (const auto& [number, order] : orders_) {
    if (order.state == State::kPending) {
      return add_wait(summary_.waits, Operation::kOrder, client_id_, order.submission_time_ms,
                      time_ms);
    }
  }
}

void OrderChecker::start_waiting(int64_t time_ms) {
  wait_start_ms_ = wait_start_ms_.value_or(time_ms);
}

void OrderChecker::stop_waiting(Operation operation, int64_t time_ms) {
  add_wait(summary_.waits, operation, client_id_, wait_start_ms_.value_or(time_ms), time_ms);
  wait_start_ms_.reset();
}

void OrderChecker::check_resumption(const Event& event) {
  const int64_t known_number = std::max(last_committed_number_, last_delivered_number_);
  if (event.order_number < known_number) {
    report_violation("P6", known_number,
                     fmt::format("is committed, but on_ready reported {}", event.order_number));
  }
  // The new instance reuses these numbers with other payloads, which exposes a late commit.
  orders_.erase(orders_.upper_bound(event.order_number), orders_.end());
  for (auto& [number, order] : orders_) {
    if (order.state == State::kPending) {
      order.state = number == event.order_number ? State::kReportedDelivered : State::kAbandoned;
    }
  }
  const auto last = orders_.find(event.order_number);
  if (event.order_number > known_number &&
      (last == orders_.end() || last->second.state == State::kRefused)) {
    report_violation("P6", event.order_number, "was not pending, but on_ready reported it");
  }
  last_submitted_number_ = last_committed_number_ = event.order_number;
  ready_ms_ = event.time_ms;
  stop_waiting(Operation::kSession, event.time_ms);
}

void OrderChecker::check_submission(const Event& event, int64_t acknowledged_slot) {
  if (event.order_number != last_submitted_number_ + 1) {
    report_violation("P6", event.order_number,
                     fmt::format("was submitted after order {}", last_submitted_number_));
  }
  last_submitted_number_ = event.order_number;
  highest_number_ = std::max(highest_number_, event.order_number);
  orders_[event.order_number] = {event.payload_hash, event.time_ms, acknowledged_slot};
  ++pending_count_;
  start_waiting(event.time_ms);
}

void OrderChecker::check_outcome(const Event& event) {
  const auto iterator = orders_.find(event.order_number);
  if (iterator == orders_.end() || iterator->second.state != State::kPending) {
    report_violation("P6", event.order_number, "got a final outcome while it was not pending");
    return;
  }
  Order& order = iterator->second;
  --pending_count_;
  order.state = event.kind == EventKind::kCommitted ? State::kCommitted : State::kRefused;
  order.committed_slot = event.slot;
  if (order.state == State::kCommitted) {
    if (event.order_number <= last_committed_number_) {
      report_violation("P6", event.order_number,
                       fmt::format("was acknowledged after order {}", last_committed_number_));
    }
    if (event.slot <= order.preceding_slot) {
      report_violation(
          "P4", event.order_number,
          fmt::format("has slot {}, but slot {} was acknowledged before its submission", event.slot,
                      order.preceding_slot));
    }
    last_committed_number_ = event.order_number;
    if (!instance_index_) {
      instance_index_ = summary_.instances.size();
      summary_.instances.push_back({client_id_, connect_ms_, ready_ms_});
    }
    summary_.instances[*instance_index_].submission_ms = order.submission_time_ms;
    sample_commit(order.submission_time_ms, event.time_ms);
    summary_.waits.add_commit({Operation::kOrder, client_id_,
                               to_time_point(order.submission_time_ms),
                               to_time_point(event.time_ms)});
  } else {
    add_wait(summary_.waits, Operation::kOrder, client_id_, order.submission_time_ms,
             event.time_ms);
  }
  // The client's timer also covers a series of refusals, which is not progress.
  if (order.state == State::kCommitted || pending_count_ == 0) {
    stop_waiting(Operation::kProgress, event.time_ms);
  }
  if (pending_count_ > 0) {
    start_waiting(event.time_ms);
  }
  compare_outcome_with_delivery(iterator);
}

void OrderChecker::sample_commit(int64_t submission_ms, int64_t commit_ms) {
  if (client_id_ >= Summary::kSampledClientCount) {
    return;
  }
  ++commit_count_;
  std::vector<CommitSample>& samples = summary_.commit_samples[client_id_];
  if (samples.empty() || commit_ms >= samples.back().commit_ms + Summary::kSampleIntervalMs) {
    samples.push_back({submission_ms, commit_ms, commit_count_});
  }
}

void OrderChecker::check_history(const Event& event) {
  const bool is_listed = event.kind == EventKind::kHistoryEntry;
  const auto iterator = orders_.find(event.order_number);
  if (iterator == orders_.end() ||
      iterator->second.state == (is_listed ? State::kRefused : State::kReportedDelivered)) {
    report_violation(
        "P6", event.order_number,
        is_listed ? "must not be in the order history" : "is missing from the order history");
    return;
  }
  iterator->second.state = is_listed ? State::kCommitted : State::kRefused;
  iterator->second.committed_slot = event.slot;
  compare_outcome_with_delivery(iterator);
}

void OrderChecker::check_delivery(const Event& event) {
  last_delivered_number_ = event.order_number;
  const auto iterator = orders_.find(event.order_number);
  if (iterator == orders_.end() || iterator->second.payload_hash != event.payload_hash) {
    report_violation("P7", event.order_number,
                     fmt::format("at slot {} matches no submission that can commit", event.slot));
    return;
  }
  iterator->second.delivered_slot = event.slot;
  add_wait(summary_.timestamp_lags, Operation::kOrder, client_id_, event.timestamp_ns / 1'000'000,
           iterator->second.submission_time_ms);
  compare_outcome_with_delivery(iterator);
}

void OrderChecker::compare_outcome_with_delivery(Orders::iterator iterator) {
  const auto& [number, order] = *iterator;
  if (order.delivered_slot == 0 ||
      (order.state != State::kCommitted && order.state != State::kRefused)) {
    return;
  }
  if (order.state == State::kRefused) {
    report_violation("P6", number,
                     fmt::format("was refused, but delivered at slot {}", order.delivered_slot));
  } else if (order.committed_slot != order.delivered_slot) {
    report_violation("P1", number,
                     fmt::format("was acknowledged at slot {}, but delivered at slot {}",
                                 order.committed_slot, order.delivered_slot));
  }
  orders_.erase(iterator);
}

void OrderChecker::check_completion(int64_t last_slot) {
  if (wait_start_ms_) {
    summary_.violations.add_violation("P5", "client {} has waited since {} ms, with {} orders",
                                      client_id_, *wait_start_ms_, pending_count_);
  }
  for (const auto& [number, order] : orders_) {
    if (order.state == State::kPending && pending_count_ > 0) {
      summary_.pending_numbers[client_id_].insert(number);
    }
    const int64_t slot = order.state == State::kCommitted ? order.committed_slot : INT64_MAX;
    if (order.delivered_slot == 0 && slot <= last_slot &&
        (order.state == State::kCommitted || order.state == State::kReportedDelivered)) {
      report_violation(
          "P1", number,
          fmt::format("was acknowledged at slot {}, but not delivered", order.committed_slot));
    }
  }
}

void OrderChecker::report_violation(const char* promise, int64_t order_number,
                                    std::string_view description) {
  summary_.violations.add_violation(promise, "order {} of client {} {}", order_number, client_id_,
                                    description);
}

}  // namespace fenceline::black_box
