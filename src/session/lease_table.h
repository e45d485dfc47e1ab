// The leases of the open sessions, as part of the replicated state. docs/leases.md describes the
// protocol. All times are values of LogClock::lease_time.
//
// Invariant: a lease exists while it has a session, so the client count bounds the table.
// Thread: that of its owner.
#pragma once

#include "session/client_state.h"

namespace fenceline::sequencer {

// A session closes this long after its opening, or after the last time at which the holder of its
// lease was provably alive, whichever is later. It covers a renewal interval and two P5 waits.
inline constexpr Duration kLeaseDuration = std::chrono::seconds(11);

struct LeaseTable {
  struct Lease {
    crypto::PublicKey key{};
    // The highest SessionLease::anchor_time that a renewal has followed.
    Duration proven_time{};
    std::vector<ClientId> clients;
    FENCELINE_FIELDS(key, proven_time, clients)
  };

  // In ascending key.
  std::vector<Lease> leases;
  FENCELINE_FIELDS(leases)

  // Any client can name any key, so this extends no other session.
  void add_session(const crypto::PublicKey& key, ClientId client);
  void remove_session(const crypto::PublicKey& key, ClientId client);
  // A session with `session_lease` has applied an authentic renewal.
  void renew_lease(const SessionLease& session_lease);
  // It visits only the sessions of the leases that lack a current renewal.
  [[nodiscard]] std::vector<ClientId> find_expired_sessions(
      Duration lease_time, const std::vector<ClientState>& clients) const;
};

}  // namespace fenceline::sequencer
