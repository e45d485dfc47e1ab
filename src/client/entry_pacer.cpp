#include "client/entry_pacer.h"

#include <algorithm>
#include <utility>

namespace fenceline::client {
namespace {

// While the oldest entry is older than kAgeThreshold, a new entry follows the previous one after
// that age divided by kEntriesPerAge.
constexpr Duration kAgeThreshold = std::chrono::milliseconds(4);
constexpr int kEntriesPerAge = 2;
// A full entry gains nothing by waiting. Its threshold only keeps the latency of a bulk sender far
// below the escalation timeout.
constexpr Duration kFullEntryAgeThreshold = std::chrono::milliseconds(32);

// A standing latency above escalation_timeout / kTargetDivisor is congestion. Entries that are not
// full then follow each other after kIntervalPerExcess times the excess.
constexpr int kTargetDivisor = 10;
constexpr int kIntervalPerExcess = 5;

}  // namespace

void EntryPacer::record_confirmation(size_t entry_bytes, TimePoint append_time, TimePoint now) {
  record_bytes(entry_bytes, now);
  if (append_time >= round_trip_start_) {
    round_trip_start_ = now;
    record_round_trip(now - append_time);
  }
}

void EntryPacer::record_bytes(size_t entry_bytes, TimePoint now) {
  if (now >= period_end_) {
    previous_period_bytes_ = now < period_end_ + escalation_timeout_ ? period_bytes_ : 0;
    period_bytes_ = 0;
    period_end_ = now + escalation_timeout_;
  }
  period_bytes_ += entry_bytes;
}

void EntryPacer::record_round_trip(Duration latency) {
  // The cap limits the interval to twice the escalation timeout.
  latency = std::min(latency, escalation_timeout_ / 2);
  const Duration sample = std::min(latency, std::exchange(previous_latency_, latency));
  // A sample far below the target shows that the queues are empty.
  standing_latency_ = sample < get_target_latency() / 2 ? sample : (standing_latency_ + sample) / 2;
}

Duration EntryPacer::get_interval(Duration age, bool is_full) const {
  const Duration threshold = is_full ? kFullEntryAgeThreshold : kAgeThreshold;
  const Duration age_interval = age < threshold ? Duration{} : age / kEntriesPerAge;
  const Duration excess = standing_latency_ - get_target_latency();
  return is_full ? age_interval : std::max(age_interval, kIntervalPerExcess * excess);
}

size_t EntryPacer::get_max_run_bytes(TimePoint now) const {
  const size_t recent_bytes =
      now < period_end_ ? std::max(period_bytes_, previous_period_bytes_) : 0;
  return std::clamp(recent_bytes, kMinRunBytes, kMaxRunBytes);
}

Duration EntryPacer::get_target_latency() const { return escalation_timeout_ / kTargetDivisor; }

}  // namespace fenceline::client
