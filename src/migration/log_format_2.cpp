#include <algorithm>

#include "migration/log_format_2.h"

namespace fenceline::migration::log_format_2 {

using StatedClock = LogClock::StatedClock;

void record_statement(LogClock& clock, const ClockStatement& statement) {
  if (clock.is_new_statement(statement)) {
    clock.replace_statement(statement, ++clock.statement_count);
  }
}

void discard_statement(LogClock& clock, ReplicaId replica) {
  if (const auto recorded = std::ranges::find(clock.clocks, replica, &StatedClock::replica);
      recorded != clock.clocks.end()) {
    recorded->batch_count = 0;
  }
}

void advance_times(LogClock& clock, const BatchHeader& header, uint32_t witness_quorum) {
  const size_t running_count = std::ranges::count_if(clock.clocks, [&](const StatedClock& stated) {
    return clock.statement_count - stated.record_position < 2 * clock.clocks.size();
  });
  clock.advance_time(header.timestamp, clock.clocks,
                     std::max<size_t>(witness_quorum, running_count / 2 + 1));
  if (!header.clocks.empty()) {
    clock.advance_lease_time(clock.clocks, witness_quorum);
  }
}

}  // namespace fenceline::migration::log_format_2
