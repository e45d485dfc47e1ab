// The checkpoint states of log formats 1 to 3, which releases 0.1.0 to 0.3.0 wrote. Their digests
// are certified, so they cannot be rewritten.
//
// Invariant: the encodings here never change. Thread: any.
#pragma once

#include "session/log_state.h"

namespace fenceline::migration {

// Whether an earlier release wrote batches in `format`, with today's header.
[[nodiscard]] inline bool is_earlier_batch_format(FormatLevel format) {
  return format == 2 || format == 3;
}

// A replica that has started beside a running cluster of release 0.3.0 has learned no batch. Liars
// could write its statement into that cluster's log, which skips it, so it must start no `format`.
[[nodiscard]] inline bool is_premature_statement(const session::LogState& state, FormatLevel format,
                                                 const session::ClockStatement& statement) {
  return format == wire::kBaseFormat && statement.batch_count == 0 &&
         state.clock.time != WallTime{};
}

// `checkpoint` states a format below wire::kBaseFormat. Returns nullopt if it is malformed.
[[nodiscard]] std::optional<session::LogState> decode_earlier_checkpoint(
    const config::ClusterConfig& config, ByteView checkpoint);

// Appends what follows the fields of `state` in formats 2 and 3: its retired keys, if it has any.
void append_checkpoint_extension(const session::LogState& state, Bytes& checkpoint);

}  // namespace fenceline::migration
