#include "verdict.h"

#include <algorithm>
#include <tuple>

#include "operator_checks.h"

namespace fenceline::black_box {
namespace {

using namespace std::chrono_literals;
using checker::ServiceExpectation;
using Periods = std::vector<checker::ServicePeriod>;

// With the 5 s of P5, these give the limits of docs/concepts/leases.md and
// docs/concepts/threat-model.md.
constexpr Duration kLeaseTime = 10s;
constexpr Duration kMaxTimestampLead = 2s;
// Between a recorder's clock and those of the correct replicas.
constexpr Duration kClockTolerance = 500ms;

void merge_summary(const Summary& summary, Verdict& verdict) {
  for (const auto& [promise, lines] : summary.violations.evidence) {
    for (const std::string& line : lines) {
      verdict.violations.add_violation(promise, "{}", line);
    }
  }
  for (const auto& [name, count] : summary.counts) {
    verdict.counts[name] += count;
  }
}

// The history that a generation starts with: its first recorder to start saw nothing else.
int64_t find_start_slot(const std::vector<Summary>& summaries, bool is_restored) {
  int64_t start_slot = INT64_MAX;
  for (const Summary& summary : summaries) {
    if ((summary.generation != 0) == is_restored) {
      start_slot = std::min(start_slot, summary.start_slot);
    }
  }
  return start_slot;
}

void check_agreement(const std::vector<Summary>& summaries, Violations& violations) {
  const int64_t kept_slot = find_start_slot(summaries, /*is_restored=*/true);
  // By generation and slot.
  std::map<std::pair<int64_t, int64_t>, uint64_t> expected_digests;
  for (size_t index = 0; index < summaries.size(); ++index) {
    for (const auto& [slot, digest] : summaries[index].stream_digests) {
      const int64_t generation = slot > kept_slot ? summaries[index].generation : 0;
      if (expected_digests.try_emplace({generation, slot}, digest).first->second != digest) {
        violations.add_violation("P2", "stream {} differs from another at or before slot {}", index,
                                 slot);
        break;
      }
    }
  }
}

// Covers the clients that no recorder drove, and the slots outside a recorder's own load.
void check_origins(const std::vector<Summary>& summaries, Violations& violations) {
  if (const int64_t slot = find_start_slot(summaries, /*is_restored=*/false);
      slot != 0 && slot != INT64_MAX) {
    violations.add_violation("P7", "the log had {} slots before any load", slot);
  }
  // By generation and client.
  std::map<std::pair<int64_t, int64_t>, int64_t> checked_numbers;
  // The generation, client and number of each order that only a longer stream may have.
  std::set<std::tuple<int64_t, int64_t, int64_t>> pending_orders;
  for (const Summary& summary : summaries) {
    for (const auto& [client_id, numbers] : summary.pending_numbers) {
      for (const int64_t number : numbers) {
        pending_orders.emplace(summary.generation, client_id, number);
      }
    }
    for (const auto& [client_id, number] : summary.last_delivered_numbers) {
      if (summary.client_ids.contains(client_id)) {
        checked_numbers[{summary.generation, client_id}] = number;
      }
    }
  }
  for (const Summary& summary : summaries) {
    for (const auto& [client_id, number] : summary.last_delivered_numbers) {
      if (number > checked_numbers[{summary.generation, client_id}] &&
          !pending_orders.contains({summary.generation, client_id, number})) {
        violations.add_violation("P7", "no record accounts for order {} of client {}", number,
                                 client_id);
      }
    }
  }
}

void check_restore(const std::vector<Summary>& summaries, int64_t backup_slot,
                   Violations& violations) {
  const int64_t kept_slot = find_start_slot(summaries, /*is_restored=*/true);
  if ((kept_slot != INT64_MAX) != (backup_slot != 0)) {
    violations.add_violation("restore", "the records' generations contradict backup_slot {}",
                             backup_slot);
  } else if (kept_slot < backup_slot) {
    violations.add_violation("restore", "the history ends at slot {}, but the backup had slot {}",
                             kept_slot, backup_slot);
  }
  for (size_t index = 0; index < summaries.size(); ++index) {
    const Summary& summary = summaries[index];
    if (summary.has_seen_restore != (backup_slot != 0 && summary.generation == 0)) {
      violations.add_violation("restore", "subscriber {} {} a restore", index,
                               summary.has_seen_restore ? "falsely reported" : "missed");
    }
    if (summary.continued_slot > kept_slot) {
      violations.add_violation("restore", "subscriber {} continued after slot {} of {} kept", index,
                               summary.continued_slot, kept_slot);
    }
  }
}

// A running client loses its lease only while it is cut off from a cluster that can commit.
void check_lost_leases(const Summary& summary, const FaultLog& log, Duration max_close_time,
                       Violations& violations) {
  for (const ClientEvent& loss : summary.lost_leases) {
    if (std::none_of(log.faults.begin(), log.faults.end(), [&](const Fault& fault) {
          return fault.effect == "unreachable" &&
                 fault.nodes.size() + log.max_byzantine_replicas >= log.replica_count &&
                 fault.start_ms <= loss.time_ms &&
                 loss.time_ms <= fault.end_ms + max_close_time / 1ms;
        })) {
      violations.add_violation("leases", "the lease of the running client {} expired at {} ms",
                               loss.client_id, loss.time_ms);
    }
  }
}

// An empty `name` reports each operation under its own.
void merge_availability(const checker::AvailabilityVerdict& availability,
                        const std::string& promise, std::string_view name, Verdict& verdict) {
  for (const checker::Violation& violation : availability.violations) {
    verdict.violations.add_violation(promise, "{}", violation.evidence);
  }
  for (const auto& [operation, wait_time] : availability.longest_wait_times) {
    int64_t& longest_ms =
        verdict.longest_waits_ms[std::string(name.empty() ? get_operation_name(operation) : name)];
    longest_ms = std::max(longest_ms, wait_time / 1ms);
  }
}

void check_times(const Summary& summary, const Periods& periods, Duration max_wait_time,
                 Verdict& verdict) {
  merge_availability(check_availability(summary.waits, periods, max_wait_time), "P5", {}, verdict);
  merge_availability(check_availability(summary.feed_waits, periods, max_wait_time), "gateway",
                     "feed", verdict);
  merge_availability(check_availability(summary.close_waits, periods, max_wait_time + kLeaseTime),
                     "leases", "session_close", verdict);
  merge_availability(
      check_availability(summary.timestamp_lags, periods, max_wait_time + kClockTolerance), "time",
      "timestamp_lag", verdict);
  int64_t& lead_ms = verdict.longest_waits_ms["timestamp_lead"];
  lead_ms = std::max(lead_ms, summary.timestamp_lead_ms);
  if (summary.timestamp_lead_ms > (kMaxTimestampLead + kClockTolerance) / 1ms) {
    verdict.violations.add_violation("time", "a timestamp is {} ms ahead",
                                     summary.timestamp_lead_ms);
  }
}

Duration measure_outages(const Periods& periods) {
  Duration duration{};
  for (size_t index = 0; index + 1 < periods.size(); ++index) {
    if (periods[index].expectation != ServiceExpectation::kRequired) {
      duration += periods[index + 1].start_time - periods[index].start_time;
    }
  }
  return duration;
}

bool has_commit_outside_outages(const Summary& summary, const Periods& periods) {
  const auto& commits = summary.waits.first_commits;
  return std::any_of(commits.begin(), commits.end(), [&](const auto& commit) {
    const auto has_started = [&](const checker::ServicePeriod& period) {
      return period.start_time <= commit.second.end_time;
    };
    return std::find_if(periods.rbegin(), periods.rend(), has_started)->expectation ==
           ServiceExpectation::kRequired;
  });
}

}  // namespace

Verdict judge_run(const std::vector<Summary>& summaries, const FaultLog& faults,
                  Duration max_wait_time) {
  const Periods periods = derive_service_periods(faults);
  Verdict verdict{.outage_ms = measure_outages(periods) / 1ms};
  bool has_commit = false;
  for (const Summary& summary : summaries) {
    merge_summary(summary, verdict);
    check_times(summary, periods, max_wait_time, verdict);
    check_lost_leases(summary, faults, max_wait_time + kLeaseTime, verdict.violations);
    check_operator_actions(summary, faults, verdict.violations);
    has_commit = has_commit || has_commit_outside_outages(summary, periods);
  }
  check_agreement(summaries, verdict.violations);
  check_origins(summaries, verdict.violations);
  check_restore(summaries, faults.backup_slot, verdict.violations);
  if (!has_commit) {
    verdict.violations.add_violation(
        "record", "none of {} records has an acknowledgment outside the outages", summaries.size());
  }
  return verdict;
}

}  // namespace fenceline::black_box
