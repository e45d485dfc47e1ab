#include "session/log_clock.h"

#include <algorithm>

#include "base/check.h"

namespace fenceline::session {
namespace {

using StatedClock = LogClock::StatedClock;

// The record position of a statement until the lease time of its batch is known.
constexpr uint64_t kPendingPosition = UINT64_MAX;

// Copies the statements that have not expired into `buffer`.
std::span<const StatedClock> select_current_clocks(const LogClock& clock,
                                                   std::array<StatedClock, kMaxNodeCount>& buffer) {
  const uint64_t min_position = std::max(clock.lease_time - kStatementLifetime, Duration{}).count();
  size_t count = 0;
  for (const StatedClock& stated : clock.clocks) {
    if (stated.record_position >= min_position) {
      buffer.at(count++) = stated;
    }
  }
  return std::span(buffer).first(count);
}

}  // namespace

bool LogClock::is_new_statement(const ClockStatement& statement) const {
  const auto recorded = std::ranges::find(clocks, statement.replica, &StatedClock::replica);
  return recorded == clocks.end() || statement.batch_count > recorded->batch_count;
}

void LogClock::record_statement(const ClockStatement& statement) {
  if (is_new_statement(statement)) {
    replace_statement(statement, kPendingPosition);
  }
}

void LogClock::discard_statement(ReplicaId replica) {
  std::erase_if(clocks, [&](const StatedClock& clock) { return clock.replica == replica; });
}

void LogClock::advance_times(const BatchHeader& header, uint32_t witness_quorum) {
  const Duration previous_lease_time = lease_time;
  const WallTime min_time = is_bounded ? time : WallTime::min();
  std::array<StatedClock, kMaxNodeCount> buffer;
  if (!header.clocks.empty()) {
    advance_lease_time(select_current_clocks(*this, buffer), witness_quorum);
    for (StatedClock& clock : clocks) {
      clock.record_position = std::min<uint64_t>(clock.record_position, lease_time.count());
    }
  }
  // A witness quorum is a single replica if f = 0, and its clock can still be wrong. So the time
  // also needs a majority of the running replicas.
  const std::span<const StatedClock> current = select_current_clocks(*this, buffer);
  if (current.size() >= witness_quorum) {
    advance_time(header.timestamp, current,
                 std::max<size_t>(witness_quorum, current.size() / 2 + 1));
  }
  FENCELINE_CHECK(time >= min_time);
  FENCELINE_CHECK(lease_time >= previous_lease_time);
}

void LogClock::replace_statement(const ClockStatement& statement, uint64_t record_position) {
  discard_statement(statement.replica);
  const WallTime stated_time = std::min(statement.time, WallTime::max() - kMaxClockLead);
  const auto is_earlier = [&](const StatedClock& clock) { return clock.time < stated_time; };
  clocks.insert(std::ranges::find_if(clocks, is_earlier),
                {statement.replica, statement.batch_count, stated_time, statement.lease_time,
                 record_position});
}

void LogClock::advance_lease_time(std::span<const StatedClock> voters, uint32_t witness_quorum) {
  for (const StatedClock& candidate : voters) {
    const auto has_reached = [&](const StatedClock& clock) {
      return clock.lease_time >= candidate.lease_time;
    };
    if (std::ranges::count_if(voters, has_reached) >= witness_quorum) {
      lease_time = std::max(lease_time, candidate.lease_time);
    }
  }
}

void LogClock::advance_time(WallTime proposed_time, std::span<const StatedClock> voters,
                            size_t quorum) {
  FENCELINE_CHECK(quorum >= 1 && quorum <= voters.size());
  const WallTime quorum_time = voters[quorum - 1].time;
  const WallTime max_time = quorum_time + kMaxClockLead;
  if (!is_bounded) {
    // Liars can set `quorum_time` too low, so a decrease needs a quorum of earlier clocks.
    const WallTime corrected_time = voters[voters.size() - quorum].time + kMaxClockLead;
    time = time - kMaxClockLead > corrected_time ? corrected_time : time;
    is_bounded = time <= max_time;
  }
  time = std::max({WallTime{}, time, quorum_time, std::min(proposed_time, max_time)});
}

}  // namespace fenceline::session
