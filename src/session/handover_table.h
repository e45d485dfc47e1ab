// The planned stops of gateways, as part of the replicated state. Such a session ends at once, but
// subscribers get its close only once the cause is known: kHandedOver at the client's next opening,
// or else the stated cause at the deadline. See journal/close-causes.md.
//
// Invariants: only a client without an open session has a deferred close. A client has at most one
// handover, which bounds the table. All times are values of LogClock::lease_time.
// Thread: that of its owner.
#pragma once

#include "fenceline/subscriber_types.h"
#include "session/client_state.h"

namespace fenceline::session {

// A member has 10 s to log in again. The rest covers that login and the steps of the lease time.
inline constexpr Duration kHandoverDuration = std::chrono::seconds(12);

struct HandoverTable {
  struct Handover {
    ClientId client;
    Duration deadline{};
    // SeriesEnd::last_entry at the planned stop.
    EntryPosition last_order_entry;
    // Absent while a later session of the client is open.
    std::optional<SessionCloseCause> deferred_cause;
    FENCELINE_FIELDS(client, deadline, last_order_entry, deferred_cause)
  };

  // In ascending client.
  std::vector<Handover> handovers;
  FENCELINE_FIELDS(handovers)

  // The open session of `client` has ended. Returns true if its close is deferred.
  [[nodiscard]] bool record_session_end(ClientId client, const ClientState& state,
                                        SessionCloseCause cause, Duration lease_time);
  // Returns true if `client` had a deferred close, which the caller now reports.
  [[nodiscard]] bool take_deferred_close(ClientId client);
  [[nodiscard]] std::vector<Handover> take_expired_handovers(Duration lease_time);
};

}  // namespace fenceline::session
