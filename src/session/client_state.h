// One client's part of the replicated state. Value types, usable on any thread.
#pragma once

#include "session/entry_record.h"

namespace fenceline::session {

// The lease of an open session. Its times are values of LogClock::lease_time.
struct SessionLease {
  crypto::PublicKey key{};
  Duration opening_time{};
  // When the session's latest move or renewal was applied. The client signs a renewal only after
  // that entry's acknowledgment, so the next renewal proves that it was alive at this time.
  Duration anchor_time{};
  FENCELINE_FIELDS(key, opening_time, anchor_time)
};

// The last entry of a *run*, which is the entries of a session between two moves.
struct RunEnd {
  uint64_t session = 0;
  uint64_t sequence = 0;
  crypto::Digest digest{};
  FENCELINE_FIELDS(session, sequence, digest)
};

// What a client may still need to know of its last entries; see OutcomeKeeper.
struct LastOutcomes {
  // EntryPosition::last_slot of the last entries of the latest run, oldest first.
  std::vector<uint64_t> last_slots;
  // The last entry of orders, in the keeper's encoding, or empty.
  Bytes last_orders;
  // The last entry of that run, once a move has followed it.
  std::optional<RunEnd> run_end;
  FENCELINE_FIELDS(last_slots, last_orders, run_end)
};

// An entry of orders reads only this prefix of a ClientState: five cache lines.
inline constexpr size_t kOrderStateBytes = 320;

struct alignas(64) ClientState {
  // Its session field is the client's latest session number.
  EntryReference last_entry;
  crypto::Digest digest{};
  // The series of the latest session.
  SeriesEnd series;
  SessionBinding binding;
  // The only replica whose bundles extend the session. Empty unless the session is open, and
  // has moved since the last rotation of the stream key.
  std::optional<ReplicaId> ingress;
  crypto::PublicKey key{};
  // The number of the registry change that set `key`; 0 for an initial key.
  uint64_t key_number = 0;
  LastOutcomes outcomes;

  // An entry of orders needs none of the fields below.
  bool is_session_open = false;
  bool is_registered = false;
  // The last entry of the session before the latest one.
  EntryReference previous_session_end;
  crypto::Digest token_root{};
  // The permanent series, while `series` is another one.
  std::optional<SeriesEnd> suspended_series;
  std::optional<SessionLease> lease;
  // Whether the latest session ended with its lease.
  bool is_lease_expired = false;
  // Whether the latest session ended with a suspension, which may since have been lifted.
  bool is_closed_by_suspension = false;
  // The log's time at which the last suspension was lifted, or 0. Each resumption raises it.
  WallTime resumption_time;
  // Version 1 only: every entry of the session needs a signature up to this term.
  std::optional<uint64_t> signed_through_term;
  FENCELINE_FIELDS(last_entry, digest, series, binding, ingress, key, key_number, is_session_open,
                   is_registered, previous_session_end, token_root, suspended_series, lease,
                   is_lease_expired, signed_through_term, since<7>(outcomes),
                   since<7>(is_closed_by_suspension), since<7>(resumption_time))

  [[nodiscard]] bool has_open_session(uint64_t session) const {
    return is_session_open && last_entry.session == session;
  }
  [[nodiscard]] bool can_open_session(uint64_t session) const {
    return is_registered && session == last_entry.session + 1;
  }
  // Whether the outcome at `sequence` of `session` is final: consumed, or the session has ended.
  [[nodiscard]] bool has_passed(uint64_t session, uint64_t sequence) const {
    return has_open_session(session) ? sequence <= last_entry.sequence
                                     : session <= last_entry.session;
  }
};
static_assert(offsetof(ClientState, is_session_open) <= kOrderStateBytes);

}  // namespace fenceline::session
