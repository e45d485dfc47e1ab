#include "session/control_table.h"

#include <algorithm>

namespace fenceline::session {

ClientLimit ControlTable::get_limit(ClientId client) const {
  const auto row = std::ranges::lower_bound(limits, client, {}, &LimitRow::client);
  return row != limits.end() && row->client == client ? row->limit : ClientLimit{};
}

config::ClientSet ControlTable::select_affected_clients(const config::SetSuspension& action) const {
  return action.clients.intersect_with(action.is_suspended ? suspended_clients.get_complement()
                                                           : suspended_clients);
}

void ControlTable::set_limit(const config::SetLimit& action, uint64_t number) {
  if (action.client.value >= config::kMaxClientCount) {
    return;
  }
  auto row = std::ranges::lower_bound(limits, action.client, {}, &LimitRow::client);
  if (row == limits.end() || row->client != action.client) {
    row = limits.insert(row, {action.client});
  }
  row->limit = {number, action.rate};
}

void ControlTable::set_suspension(const config::SetSuspension& action) {
  if (action.clients.is_valid()) {
    suspended_clients = action.is_suspended
                            ? suspended_clients.unite_with(action.clients)
                            : suspended_clients.intersect_with(action.clients.get_complement());
  }
}

}  // namespace fenceline::session
