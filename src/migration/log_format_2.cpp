#include <algorithm>

#include "migration/log_format_2.h"

namespace fenceline::migration::log_format_2 {
namespace {

using StatedClock = LogClock::StatedClock;

constexpr std::string_view kRenewalDomain = "fenceline lease renewal v2";

void record_statement(LogClock& clock, const ClockStatement& statement) {
  if (clock.is_new_statement(statement)) {
    clock.replace_statement(statement, ++clock.statement_count);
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

}  // namespace

void apply_clocks(const session::StateMachine& machine, const BatchHeader& header,
                  uint32_t witness_quorum, session::LogState& state) {
  for (const ClockStatement& statement : header.clocks) {
    if (machine.verify_clock(statement, kFormatVersion)) {
      state.record_node_key(to_principal(statement.replica), statement.signature.key);
      record_statement(state.clock, statement);
    }
  }
  advance_times(state.clock, header, witness_quorum);
}

void discard_statement(LogClock& clock, ReplicaId replica) {
  if (const auto recorded = std::ranges::find(clock.clocks, replica, &StatedClock::replica);
      recorded != clock.clocks.end()) {
    recorded->batch_count = 0;
  }
}

LeaseRenewal sign_renewal(const crypto::PrivateKey& lease_key,
                          const crypto::Digest& previous_digest,
                          std::vector<SessionIdentity> released_sessions) {
  const Bytes message = wire::encode(previous_digest, released_sessions);
  return {std::move(released_sessions), lease_key.sign(kRenewalDomain, message)};
}

bool verify_renewal(const crypto::PublicKey& lease_key, const crypto::Digest& previous_digest,
                    const LeaseRenewal& renewal) {
  return crypto::verify_signature(lease_key, kRenewalDomain,
                                  wire::encode(previous_digest, renewal.released_sessions),
                                  renewal.signature);
}

}  // namespace fenceline::migration::log_format_2

namespace fenceline::session {

// Only release 0.2.0 wrote entries of EntryKind::kLeaseRenewal.
bool StateMachine::apply_renewal(const Entry& entry, StateObserver& observer) {
  ClientState& client = state_.clients.edit_state(entry.client);
  const auto renewal = wire::decode<LeaseRenewal>(entry.payload, decoder_.get_header().version);
  if (!renewal || !client.lease ||
      !migration::log_format_2::verify_renewal(client.lease->key, client.digest, *renewal)) {
    return false;
  }
  const SessionLease lease = *client.lease;
  client.lease->anchor_time = get_lease_time();
  state_.leases.renew_lease(lease.key, lease.anchor_time);
  append_session_entry(entry, observer);
  release_sessions(lease.key, renewal->released_sessions, observer);
  return true;
}

}  // namespace fenceline::session
