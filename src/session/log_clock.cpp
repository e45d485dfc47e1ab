#include "session/log_clock.h"

#include <algorithm>

namespace fenceline::sequencer {

bool LogClock::is_new_statement(const ClockStatement& statement) const {
  const auto recorded = std::ranges::find(clocks, statement.replica, &StatedClock::replica);
  return recorded == clocks.end() || statement.batch_count > recorded->batch_count;
}

void LogClock::record_statement(const ClockStatement& statement) {
  std::erase_if(clocks,
                [&](const StatedClock& clock) { return clock.replica == statement.replica; });
  const WallTime stated_time = std::min(statement.time, WallTime::max() - kMaxClockLead);
  const auto is_earlier = [&](const StatedClock& clock) { return clock.time < stated_time; };
  clocks.insert(std::ranges::find_if(clocks, is_earlier),
                {statement.replica, statement.batch_count, stated_time, statement.lease_time,
                 ++statement_count});
}

void LogClock::reset_batch_count(ReplicaId replica) {
  if (const auto recorded = std::ranges::find(clocks, replica, &StatedClock::replica);
      recorded != clocks.end()) {
    recorded->batch_count = 0;
  }
}

void LogClock::advance_lease_time(uint32_t witness_quorum) {
  for (const StatedClock& candidate : clocks) {
    const auto has_reached = [&](const StatedClock& clock) {
      return clock.lease_time >= candidate.lease_time;
    };
    if (std::ranges::count_if(clocks, has_reached) >= witness_quorum) {
      lease_time = std::max(lease_time, candidate.lease_time);
    }
  }
}

void LogClock::advance_time(WallTime proposed_time, uint32_t witness_quorum) {
  // A witness quorum is a single replica if f = 0, and its clock can still be wrong. So the time
  // also needs a majority of the running replicas: those in the last two rounds of statements.
  const size_t running_count = std::ranges::count_if(clocks, [&](const StatedClock& clock) {
    return statement_count - clock.statement_number < 2 * clocks.size();
  });
  const size_t quorum = std::max<size_t>(witness_quorum, running_count / 2 + 1);
  const WallTime quorum_time = clocks[quorum - 1].time;
  const WallTime max_time = quorum_time + kMaxClockLead;
  if (!is_bounded) {
    // Liars can set `quorum_time` too low, so a decrease needs a quorum of earlier clocks.
    const WallTime corrected_time = clocks[clocks.size() - quorum].time + kMaxClockLead;
    time = time - kMaxClockLead > corrected_time ? corrected_time : time;
    is_bounded = time <= max_time;
  }
  time = std::max({WallTime{}, time, quorum_time, std::min(proposed_time, max_time)});
}

}  // namespace fenceline::sequencer
