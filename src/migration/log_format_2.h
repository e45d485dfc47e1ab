// Where format version 2, whose batches stored histories still hold, differs from later ones.
//
// Invariant: the rules here never change. Thread: any.
#pragma once

#include "session/log_clock.h"

namespace fenceline::migration::log_format_2 {

using session::BatchHeader;
using session::ClockStatement;
using session::LogClock;

inline constexpr FormatLevel kFormatVersion = 2;

// Each replaces the LogClock method of the same name.
void record_statement(LogClock& clock, const ClockStatement& statement);
void discard_statement(LogClock& clock, ReplicaId replica);
void advance_times(LogClock& clock, const BatchHeader& header, uint32_t witness_quorum);

}  // namespace fenceline::migration::log_format_2
