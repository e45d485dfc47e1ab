#include "simulation/session_checker.h"

#include <fmt/core.h>

#include "session/lease_table.h"

namespace fenceline::simulation {
namespace {

auto tie_fields(const SessionEvent& event) {
  return std::tie(event.kind, event.client_id, event.session_number, event.timestamp_ns,
                  event.cause);
}

}  // namespace

void SessionChecker::record_start(uint32_t client, bool has_lease) {
  if (!cause_times_.try_emplace(client).second) {
    record_cause(client, SessionCloseCause::kSuperseded);
  }
  if (has_lease) {
    record_cause(client, SessionCloseCause::kLeaseExpired, session::kLeaseDuration);
  }
}

void SessionChecker::record_cause(uint32_t client, SessionCloseCause cause, Duration delay) {
  if (const auto times = cause_times_.find(client); times != cause_times_.end()) {
    times->second[cause].push_back(scheduler_.get_time() + delay);
  }
}

void SessionChecker::record_suspension(const config::ClientSet& clients) {
  for (const auto& [client, times] : cause_times_) {
    if (clients.contains_client({client})) {
      record_cause(client, SessionCloseCause::kSuspended);
    }
  }
}

void SessionChecker::record_event(SessionStream& stream, const SessionEvent& event) {
  EventRun& run = runs_[{stream.generation, event.next_slot}];
  const size_t index = stream.event_count++;
  if (index == run.events.size() && !run.is_complete) {
    run.events.push_back(event);
    if (event.cause) {
      check_cause(stream.generation, event.client_id, *event.cause);
    }
  } else if (index >= run.events.size() || tie_fields(run.events[index]) != tie_fields(event)) {
    report_violation_(fmt::format("P2: subscribers disagree on session event {} before slot {}",
                                  index, event.next_slot));
  }
  const auto [latest, is_first] = stream.latest_events.emplace(event.client_id, event);
  if (!is_first) {
    check_sequence(std::exchange(latest->second, event), event);
  }
}

void SessionChecker::record_order(SessionStream& stream, const DeliveredOrder& order) {
  EventRun& run = runs_[{stream.generation, order.slot}];
  run.is_complete = true;
  if (std::exchange(stream.event_count, 0) != run.events.size()) {
    report_violation_(fmt::format(
        "P2: subscribers disagree on the session event count before slot {}", order.slot));
  }
  const auto latest = stream.latest_events.find(order.client_id);
  if (latest != stream.latest_events.end() && latest->second.cause) {
    report_violation_(fmt::format("P6: slot {} follows the close of the session of client {}",
                                  order.slot, order.client_id));
  }
}

void SessionChecker::check_sequence(const SessionEvent& previous, const SessionEvent& event) const {
  const uint64_t expected_number = previous.session_number + (event.cause ? 0 : 1);
  if (event.kind == previous.kind || event.session_number != expected_number) {
    report_violation_(
        fmt::format("P6: a session event of client {} is missing or repeated before slot {}",
                    event.client_id, event.next_slot));
  }
}

void SessionChecker::check_cause(uint64_t generation, uint32_t client, SessionCloseCause cause) {
  const auto client_times = cause_times_.find(client);
  if (client_times == cause_times_.end() ||
      (cause == SessionCloseCause::kNewGeneration && (generation > 0 || has_promotion_))) {
    return;
  }
  const std::vector<TimePoint>& times = client_times->second[cause];
  const size_t index = close_counts_[{generation, client, cause}]++;
  if (index >= times.size() || scheduler_.get_time() < times[index]) {
    report_violation_(fmt::format("P7: a session of client {} closed with the false cause {}",
                                  client, to_string(cause)));
  }
}

}  // namespace fenceline::simulation
