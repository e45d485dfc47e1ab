#include "session_checker.h"

#include <utility>

#include "fenceline/subscriber_types.h"

namespace fenceline::black_box {

void SessionChecker::add_stop(const Event& event) {
  if (Client& client = clients_[event.client_id]; client.close_slot <= event.slot) {
    client.stop = event;
  }
}

bool SessionChecker::is_known_event(const Event& event) {
  const Client& client = clients_[event.client_id];
  return std::pair(event.order_number, event.kind == EventKind::kSessionClosed) <=
         std::pair(client.session_number, !client.is_open);
}

void SessionChecker::check_event(const Event& event, int64_t next_slot) {
  Client& client = clients_[event.client_id];
  const bool is_opened = event.kind == EventKind::kSessionOpened;
  if (event.slot != next_slot || is_opened == client.is_open || is_known_event(event) ||
      (!is_opened && event.order_number != client.session_number)) {
    summary_.violations.add_violation(
        "sessions", "session {} of client {} {} before slot {}, with session {} {} before slot {}",
        event.order_number, event.client_id, is_opened ? "opens" : "closes", event.slot,
        client.session_number, client.is_open ? "open" : "closed", next_slot);
  }
  client.is_open = is_opened;
  client.session_number = event.order_number;
  if (!is_opened) {
    check_close(event, client);
  } else {
    check_opening(event, client);
  }
}

void SessionChecker::check_opening(const Event& event, Client& client) {
  const bool has_expired_unused = !std::exchange(client.has_delivery, false) && client.has_expired;
  if (client.instance_count == 0) {
    return;
  }
  if (client.session_count == client.instance_count && has_expired_unused) {
    // A client opens another session if the first expired before it was confirmed. That client
    // was running, so a fault must justify the expiry.
    summary_.lost_leases.push_back({event.client_id, event.time_ms});
  } else if (++client.session_count > client.instance_count) {
    summary_.violations.add_violation("sessions", "client {} has {} sessions from {} connections",
                                      event.client_id, client.session_count, client.instance_count);
  }
}

void SessionChecker::check_close(const Event& event, Client& client) {
  const auto cause = static_cast<SessionCloseCause>(event.detail);
  client.close_slot = event.slot;
  client.has_expired = cause == SessionCloseCause::kLeaseExpired;
  if (client.stop && event.slot > client.stop->slot) {
    add_wait(summary_.close_waits, Operation::kSession, event.client_id, client.stop->time_ms,
             event.time_ms);
    client.stop.reset();
    ++summary_.counts[fmt::format("stopped_and_{}", to_string(cause))];
  }
  if (to_string(cause).empty()) {
    summary_.violations.add_violation("sessions", "session {} of client {} closes with cause {}",
                                      event.order_number, event.client_id, event.detail);
  }
  if (cause == SessionCloseCause::kSuspended) {
    summary_.suspension_reports.push_back({.client_id = event.client_id, .time_ms = event.time_ms});
  }
  if (client.session_count == 0) {
    return;
  }
  if (cause == SessionCloseCause::kClosedByClient) {
    --client.missing_close_count;
  } else if (cause == SessionCloseCause::kRevoked) {
    summary_.key_refusals.push_back({event.client_id, event.time_ms});
  } else if (cause == SessionCloseCause::kNewGeneration) {
    summary_.generation_closes.push_back({event.client_id, event.time_ms});
    // A client that follows a planned promotion opens another session.
    ++client.instance_count;
  }
}

void SessionChecker::check_completion(std::optional<int64_t> restore_time_ms) {
  for (const auto& [client_id, client] : clients_) {
    if (client.stop && restore_time_ms) {
      add_wait(summary_.close_waits, Operation::kSession, client_id, client.stop->time_ms,
               *restore_time_ms);
    } else if (client.stop) {
      summary_.violations.add_violation("leases", "client {} stopped at {} ms; its session is open",
                                        client_id, client.stop->time_ms);
    }
    if (client.missing_close_count > 0 && !restore_time_ms) {
      summary_.violations.add_violation("sessions", "the stream lacks {} closes by client {}",
                                        client.missing_close_count, client_id);
    }
  }
}

}  // namespace fenceline::black_box
