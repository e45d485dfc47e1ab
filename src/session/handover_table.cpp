#include "session/handover_table.h"

#include <algorithm>

namespace fenceline::session {
namespace {

using Handover = HandoverTable::Handover;

// A member that has missed messages logs in twice, and a login can be given up and repeated.
bool can_precede_another_login(SessionCloseCause cause) {
  return cause == SessionCloseCause::kSuperseded || cause == SessionCloseCause::kDisconnected ||
         cause == SessionCloseCause::kAbandoned;
}

}  // namespace

bool HandoverTable::record_session_end(ClientId client, const ClientState& state,
                                       SessionCloseCause cause, Duration lease_time) {
  auto handover = std::ranges::lower_bound(handovers, client, {}, &Handover::client);
  if (handover != handovers.end() && handover->client == client) {
    if (can_precede_another_login(cause) && handover->last_order_entry == state.series.last_entry) {
      handover->deferred_cause = cause;
      return true;
    }
    handover = handovers.erase(handover);
  }
  if (cause != SessionCloseCause::kGatewayShutdown) {
    return false;
  }
  handovers.insert(handover,
                   {client, lease_time + kHandoverDuration, state.series.last_entry, cause});
  return true;
}

bool HandoverTable::take_deferred_close(ClientId client) {
  const auto handover = std::ranges::lower_bound(handovers, client, {}, &Handover::client);
  return handover != handovers.end() && handover->client == client &&
         std::exchange(handover->deferred_cause, std::nullopt).has_value();
}

std::vector<Handover> HandoverTable::take_expired_handovers(Duration lease_time) {
  const auto is_expired = [&](const Handover& handover) { return handover.deadline <= lease_time; };
  std::vector<Handover> expired_handovers;
  std::ranges::copy_if(handovers, std::back_inserter(expired_handovers), is_expired);
  std::erase_if(handovers, is_expired);
  return expired_handovers;
}

}  // namespace fenceline::session
