// Why a session ends, or never opens. Each message states only what the client has observed.
// Thread: any.
#pragma once

#include "base/ids.h"
#include "config/client_controls.h"
#include "fenceline/result.h"

namespace fenceline::client {

[[nodiscard]] Error make_session_closed_error();
[[nodiscard]] Error make_revoked_error(ClientId client);
[[nodiscard]] Error make_suspended_error(ClientId client);
[[nodiscard]] Error make_missed_suspension_error(ClientId client);
[[nodiscard]] Error make_recent_resumption_error(ClientId client);
[[nodiscard]] Error make_limit_timeout_error(ClientId client, const config::RateLimit& limit);
[[nodiscard]] Error make_lease_expired_error(ClientId client);
[[nodiscard]] Error make_superseded_error(ClientId client);
[[nodiscard]] Error make_lost_opening_error(ClientId client, uint64_t session_number);
[[nodiscard]] Error make_later_start_error(ClientId client, uint64_t session_number);
[[nodiscard]] Error make_open_successor_error(ClientId client);
[[nodiscard]] Error make_lost_evidence_error();
[[nodiscard]] Error make_number_gap_error(ClientId client, uint64_t first_order_number,
                                          uint64_t last_order_number);
[[nodiscard]] Error make_unreadable_orders_error(uint64_t first_order_number,
                                                 uint64_t last_order_number, const Error& cause);

}  // namespace fenceline::client
