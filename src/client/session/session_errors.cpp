#include "client/session/session_errors.h"

#include <fmt/format.h>

#include "session/lease_table.h"

namespace fenceline::client {
namespace {

constexpr std::string_view kRefusalRemedy =
    "This process sent no order. Stop the other process, check what it has delivered, and connect "
    "again; with a first order number, repeating its work is always safe";

}  // namespace

Error make_session_closed_error() {
  return {ErrorCode::kUnavailable, "close_session ended the session; connect again"};
}

Error make_revoked_error(ClientId client) {
  return {
      ErrorCode::kUnauthorized,
      fmt::format("the key of client {} is revoked; ask the operator for a new one", client.value)};
}

Error make_suspended_error(ClientId client) {
  return {ErrorCode::kSuspended,
          fmt::format("the operator has suspended client {}; its key stays valid, so connect again "
                      "after `fenceline admin resume-client`",
                      client.value)};
}

Error make_missed_suspension_error(ClientId client) {
  return {ErrorCode::kSuspended,
          fmt::format("the operator suspended and resumed client {} before this process could open "
                      "its session, so its waiting orders are stale and refused; connect again",
                      client.value)};
}

Error make_recent_resumption_error(ClientId client) {
  return {ErrorCode::kSuspended,
          fmt::format("the operator has just resumed client {}, and the orders from before its "
                      "session opened may be older than that, so none was sent; submit those that "
                      "are still current again, once the client is ready",
                      client.value)};
}

Error make_limit_timeout_error(ClientId client, const config::RateLimit& limit) {
  return {ErrorCode::kTimeout,
          fmt::format("orders wait for the operator's limit of {} on client {}; "
                      "submit more slowly, or use a longer timeout",
                      config::describe_limit(limit), client.value)};
}

Error make_lease_expired_error(ClientId client) {
  return {ErrorCode::kTimeout,
          fmt::format("the lease of client {} expired: its Poller was not polled or could not "
                      "reach the cluster for {} s; connect again",
                      client.value, session::kLeaseDuration / std::chrono::seconds(1))};
}

Error make_superseded_error(ClientId client) {
  return {ErrorCode::kUnavailable,
          fmt::format("another process opened a session as client {}; give each process its own "
                      "client identifier",
                      client.value)};
}

Error make_lost_opening_error(ClientId client, uint64_t session_number) {
  return {ErrorCode::kUnavailable,
          fmt::format("another process opened session {} of client {} while this one tried to. {}",
                      session_number, client.value, kRefusalRemedy)};
}

Error make_later_start_error(ClientId client, uint64_t session_number) {
  return {ErrorCode::kUnavailable,
          fmt::format("another process opened session {} of client {}, and the clocks, which can "
                      "be wrong, date its start after this one's. {}",
                      session_number, client.value, kRefusalRemedy)};
}

Error make_open_successor_error(ClientId client) {
  return {ErrorCode::kUnavailable,
          fmt::format("another process opened a session as client {}, which is still open, and the "
                      "clocks date its start after this one's. This process sent no order; to take "
                      "over, connect again with the same first order number",
                      client.value)};
}

Error make_lost_evidence_error() {
  return {ErrorCode::kOutOfRetention,
          "the retention rule removed entries before they were acknowledged; look up the unknown "
          "orders in a backup, and connect again"};
}

Error make_number_gap_error(ClientId client, uint64_t first_order_number,
                            uint64_t last_order_number) {
  return {
      ErrorCode::kInvalidArgument,
      fmt::format("the first order number is {}, but the next unused number of client {} is {}; "
                  "start at that number or below",
                  first_order_number, client.value, last_order_number + 1)};
}

Error make_unreadable_orders_error(uint64_t first_order_number, uint64_t last_order_number,
                                   const Error& cause) {
  return {cause.code,
          fmt::format("order numbers {} to {} are used, and not all of them can be read to compare "
                      "their payloads: {}. The next unused number is {}",
                      first_order_number, last_order_number, cause.message, last_order_number + 1)};
}

}  // namespace fenceline::client
