// Where format version 2, whose batches stored histories still hold, differs from version 3.
//
// Invariant: the rules here never change. Thread: any.
#pragma once

#include "session/log_clock.h"

namespace fenceline::session::version2 {

inline constexpr uint8_t kFormatVersion = 2;
inline constexpr std::string_view kClockDomain = "fenceline clock v2";

[[nodiscard]] inline bool has_known_kind(const Entry& entry) {
  return entry.kind <= EntryKind::kLeaseRenewal;
}

// Each replaces the LogClock method of the same name.
void record_statement(LogClock& clock, const ClockStatement& statement);
void discard_statement(LogClock& clock, ReplicaId replica);
void advance_times(LogClock& clock, const BatchHeader& header, uint32_t witness_quorum);

}  // namespace fenceline::session::version2
