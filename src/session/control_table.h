// The clients' rate limits and suspensions, as part of the replicated state. Both belong to the
// client's identifier, so they outlast a change of its key. The state machine enforces a
// suspension, and the ingresses a limit. See journal/rate-limits.md.
//
// Thread: that of its owner.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::session {

struct ClientLimit {
  // Of the registry change that set `rate`; 0 if the client never had a limit.
  uint64_t number = 0;
  config::RateLimit rate;
  FENCELINE_FIELDS(number, rate)

  friend bool operator==(const ClientLimit&, const ClientLimit&) = default;
};

struct ControlTable {
  struct LimitRow {
    ClientId client;
    ClientLimit limit;
    FENCELINE_FIELDS(client, limit)
  };

  config::ClientSet suspended_clients;
  // In ascending client. A lifted limit keeps its row.
  std::vector<LimitRow> limits;
  FENCELINE_FIELDS(suspended_clients, limits)

  [[nodiscard]] bool is_suspended(ClientId client) const {
    return suspended_clients.contains_client(client);
  }
  [[nodiscard]] ClientLimit get_limit(ClientId client) const;
  // The clients that `action` would suspend or resume.
  [[nodiscard]] config::ClientSet select_affected_clients(
      const config::SetSuspension& action) const;

  // These two ignore an action with an invalid client identifier.
  void set_limit(const config::SetLimit& action, uint64_t number);
  void set_suspension(const config::SetSuspension& action);
};

}  // namespace fenceline::session
