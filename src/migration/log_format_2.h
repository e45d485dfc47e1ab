// Where format version 2, whose batches stored histories still hold, differs from later ones.
//
// Invariant: the rules here never change. Thread: any.
#pragma once

#include "session/state_machine.h"

namespace fenceline::migration::log_format_2 {

using session::BatchHeader;
using session::ClockStatement;
using session::LeaseRenewal;
using session::LogClock;
using session::SessionIdentity;

inline constexpr FormatLevel kFormatVersion = 2;

// Records the statements of `header` in `state`, which is that of `machine`, and advances its
// times.
void apply_clocks(const session::StateMachine& machine, const BatchHeader& header,
                  uint32_t witness_quorum, session::LogState& state);
// Replaces LogClock::discard_statement.
void discard_statement(LogClock& clock, ReplicaId replica);

// The payload of a kLeaseRenewal entry that follows `previous_digest`.
[[nodiscard]] LeaseRenewal sign_renewal(const crypto::PrivateKey& lease_key,
                                        const crypto::Digest& previous_digest,
                                        std::vector<SessionIdentity> released_sessions);
[[nodiscard]] bool verify_renewal(const crypto::PublicKey& lease_key,
                                  const crypto::Digest& previous_digest,
                                  const LeaseRenewal& renewal);

}  // namespace fenceline::migration::log_format_2
