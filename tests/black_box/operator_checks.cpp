#include "operator_checks.h"

#include <algorithm>
#include <stdexcept>

namespace fenceline::black_box {
namespace {

// What an ingress admits beyond a limit; see docs/guides/limits.md.
constexpr double kRateTolerance = 1.02;
constexpr int64_t kBurstMs = 200;

void check_keys(const Summary& summary, const std::vector<KeyReplacement>& replacements,
                Violations& violations) {
  for (const ClientEvent& refusal : summary.key_refusals) {
    if (std::none_of(replacements.begin(), replacements.end(), [&](const auto& replacement) {
          return replacement.client_id == refusal.client_id &&
                 replacement.start_ms <= refusal.time_ms;
        })) {
      violations.add_violation("keys", "the valid key of client {} was refused at {} ms",
                               refusal.client_id, refusal.time_ms);
    }
  }
  for (const KeyReplacement& replacement : replacements) {
    for (const ClientInstance& instance : summary.instances) {
      if (instance.client_id == replacement.client_id &&
          instance.connect_ms < replacement.start_ms &&
          instance.submission_ms > replacement.end_ms) {
        violations.add_violation("keys", "client {} traded with a replaced key at {} ms",
                                 instance.client_id, instance.submission_ms);
      }
    }
  }
}

void check_suspensions(const Summary& summary, const std::vector<Suspension>& suspensions,
                       Violations& violations) {
  for (const SuspensionReport& report : summary.suspension_reports) {
    if (std::none_of(suspensions.begin(), suspensions.end(), [&](const Suspension& suspension) {
          return suspension.client_ids.contains(report.client_id) &&
                 suspension.start_ms <= report.time_ms && report.connect_ms <= suspension.end_ms;
        })) {
      violations.add_violation("suspension", "the active client {} was suspended at {} ms",
                               report.client_id, report.time_ms);
    }
  }
  // A session that opened before the resumption is closed for good by the suspension.
  for (const Suspension& suspension : suspensions) {
    for (const ClientInstance& instance : summary.instances) {
      if (suspension.client_ids.contains(instance.client_id) &&
          instance.ready_ms < suspension.certain_end_ms &&
          instance.submission_ms > suspension.certain_start_ms) {
        violations.add_violation(
            "suspension", "client {} traded at {} ms in a session from before its resumption",
            instance.client_id, instance.submission_ms);
      }
    }
  }
}

// The orders between two samples were submitted after the first and acknowledged by the second.
void check_rate_limit(const Summary& summary, const RateLimit& limit, Violations& violations) {
  if (limit.client_id >= Summary::kSampledClientCount) {
    throw std::invalid_argument(fmt::format("a rate limit has client_id {}; expected less than {}",
                                            limit.client_id, Summary::kSampledClientCount));
  }
  const auto entry = summary.commit_samples.find(limit.client_id);
  if (entry == summary.commit_samples.end()) {
    return;
  }
  const std::vector<CommitSample>& samples = entry->second;
  for (auto first = samples.begin(); first != samples.end(); ++first) {
    if (first->submission_ms <= limit.certain_start_ms) {
      continue;
    }
    for (auto last = first; last != samples.end() && last->commit_ms < limit.certain_end_ms;
         ++last) {
      const int64_t order_count = last->commit_count - first->commit_count;
      const int64_t duration_ms = last->commit_ms - first->submission_ms;
      if (order_count > kRateTolerance * limit.orders_per_second * (duration_ms + kBurstMs) / 1e3) {
        return violations.add_violation(
            "limits", "client {} committed {} orders in {} ms from {} ms, with a limit of {}/s",
            limit.client_id, order_count, duration_ms, first->submission_ms,
            limit.orders_per_second);
      }
    }
  }
}

void check_rotations(const SharedKeyEnd& end, const std::vector<Rotation>& rotations,
                     Violations& violations) {
  if (end.is_refused && std::none_of(rotations.begin(), rotations.end(), [&](const auto& rotation) {
        return rotation.start_ms <= end.time_ms;
      })) {
    violations.add_violation("rotation", "the valid shared key was refused at {} ms", end.time_ms);
  }
  for (const Rotation& rotation : rotations) {
    if (end.last_slot > rotation.last_slot) {
      violations.add_violation("rotation", "the shared key read slot {}, after a rotation by {}",
                               end.last_slot, rotation.last_slot);
    } else if (!end.is_refused) {
      violations.add_violation("rotation", "the shared key was not refused by {} ms", end.time_ms);
    }
  }
}

// Each planned promotion closes at most one session of a client.
void check_promotions(const Summary& summary, const std::vector<Promotion>& promotions,
                      Violations& violations) {
  std::map<int64_t, int64_t> close_counts;
  for (const ClientEvent& close : summary.generation_closes) {
    if (++close_counts[close.client_id] >
        std::count_if(promotions.begin(), promotions.end(), [&](const Promotion& promotion) {
          return promotion.start_ms <= close.time_ms;
        })) {
      violations.add_violation("sessions",
                               "a session of client {} closes with new_generation at {} ms, "
                               "without a promotion",
                               close.client_id, close.time_ms);
    }
  }
}

}  // namespace

void check_operator_actions(const Summary& summary, const FaultLog& log, Violations& violations) {
  check_keys(summary, log.key_replacements, violations);
  check_suspensions(summary, log.suspensions, violations);
  for (const RateLimit& limit : log.rate_limits) {
    check_rate_limit(summary, limit, violations);
  }
  for (const SharedKeyEnd& end : summary.shared_key_ends) {
    check_rotations(end, log.rotations, violations);
  }
  check_promotions(summary, log.promotions, violations);
}

}  // namespace fenceline::black_box
