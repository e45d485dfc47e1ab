// The leases of the open sessions, as part of the replicated state. docs/concepts/leases.md
// describes the protocol. All times are values of LogClock::lease_time.
//
// Invariant: a lease exists while it has a session, so the client count bounds the table.
// Thread: that of its owner.
#pragma once

#include "session/client_state.h"

namespace fenceline::session {

// A session closes this long after its opening, or after the last time at which the holder of its
// lease was provably alive, whichever is later. It covers a renewal interval and two P5 waits.
inline constexpr Duration kLeaseDuration = std::chrono::seconds(11);

// A renewal is due this long after the time that the previous one proved.
inline constexpr Duration kRenewalInterval = std::chrono::seconds(1);

struct LeaseTable {
  struct Lease {
    crypto::PublicKey key{};
    // The latest time at which a renewal has proved the holder alive.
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
  // Returns null unless an open session names `key`.
  [[nodiscard]] const Lease* find_lease(const crypto::PublicKey& key) const;
  // An open session names `key`, whose holder was alive at `time`.
  void renew_lease(const crypto::PublicKey& key, Duration time);
  // It visits only the sessions of the leases that lack a current renewal.
  [[nodiscard]] std::vector<ClientId> find_expired_sessions(
      Duration lease_time, const std::vector<ClientState>& clients) const;
};

}  // namespace fenceline::session
