#include "session/log_state.h"

#include "base/overloaded.h"
#include "config/generation.h"
#include "migration/log_format_2.h"

namespace fenceline::session {
namespace {

// Returns nullptr unless `change` replaces `node`.
const config::NodeConfig* find_replacement(const config::SignedRegistryChange& change,
                                           Principal node) {
  const auto* action = std::get_if<config::ReplaceNode>(&change.statement.action);
  return action != nullptr && action->node == node ? &action->replacement : nullptr;
}

void revoke_client(LogState& state, ClientId client, StateObserver& observer) {
  if (client.value < state.clients.size()) {
    state.clients.edit_state(client).is_registered = false;
    state.close_session(client, CloseCause::kRevoked, observer);
  }
}

void add_client(LogState& state, const config::AddClient& action, StateObserver& observer) {
  // A key identifies its client in a handshake, and a member can hand in another's public key.
  const std::vector<ClientState>& clients = state.clients.get_states();
  const auto holder = std::ranges::find(clients, action.key, &ClientState::key);
  if (action.client.value >= config::kMaxClientCount ||
      state.retired_keys.contains_key(action.key) ||
      (holder != clients.end() && holder - clients.begin() != action.client.value)) {
    return;
  }
  state.clients.extend_to(action.client);
  ClientState& client = state.clients.edit_state(action.client);
  if (client.key != action.key) {
    revoke_client(state, action.client, observer);
    client.key = action.key;
    client.key_number = state.registry_number;
  }
  client.is_registered = true;
}

void retire_key(LogState& state, const config::RetireClientKey& action, StateObserver& observer) {
  if (state.retired_keys.is_full()) {
    return;
  }
  if (action.replacement) {
    add_client(state, *action.replacement, observer);
  }
  if (std::ranges::count(state.clients.get_states(), action.key, &ClientState::key) == 0) {
    state.retired_keys.add_key(action.key);
  }
}

// It updates the leases in one pass. Removing each session from them would take quadratic time.
void close_sessions(LogState& state, const config::ClientSet& clients, CloseCause cause,
                    StateObserver& observer) {
  for (LeaseTable::Lease& lease : state.leases.leases) {
    std::erase_if(lease.clients, [&](ClientId client) { return clients.contains_client(client); });
  }
  std::erase_if(state.leases.leases,
                [](const LeaseTable::Lease& lease) { return lease.clients.empty(); });
  for (ClientId client; client.value < state.clients.size(); ++client.value) {
    if (clients.contains_client(client)) {
      state.clients.edit_state(client).lease.reset();
      state.close_session(client, cause, observer);
    }
  }
}

void start_generation(LogState& state, uint64_t number, StateObserver& observer) {
  state.generation = number;
  close_sessions(state, {.is_complement = true}, CloseCause::kNewGeneration, observer);
}

void set_suspension(LogState& state, const config::SetSuspension& action, StateObserver& observer) {
  const config::ClientSet previous_clients = state.controls.suspended_clients;
  state.controls.set_suspension(action);
  for (ClientId client; client.value < state.clients.size(); ++client.value) {
    if (previous_clients.contains_client(client) && !state.controls.is_suspended(client)) {
      WallTime& time = state.clients.edit_state(client).resumption_time;
      time = std::max(state.clock.time, time + Duration(1));
    }
  }
  close_sessions(state, state.controls.suspended_clients, CloseCause::kSuspended, observer);
}

// The entries of an unbound session are skipped, so no entry needs a check of its key number.
void update_access(LogState& state, const config::UpdateAccess& action) {
  if (state.access.apply_update(action)) {
    for (ClientId client; client.value < state.clients.size(); ++client.value) {
      state.clients.edit_state(client).ingress.reset();
    }
  }
}

void record_replacement(LogState& state, const config::SignedRegistryChange& change) {
  const auto& action = std::get<config::ReplaceNode>(change.statement.action);
  const config::NodeConfig* current = state.find_replaced_node(action.node);
  const uint64_t key_version = action.replacement.key_version;
  if ((current != nullptr && current->key_version >= key_version) ||
      config::get_key_membership(key_version) != state.get_membership_number()) {
    return;
  }
  std::erase_if(state.node_replacements, [&](const config::SignedRegistryChange& earlier) {
    return find_replacement(earlier, action.node) != nullptr;
  });
  state.node_replacements.push_back(change);
  state.record_node_key(action.node, action.replacement.get_certified_key());
}

}  // namespace

void LogState::enter_format(FormatLevel format) {
  // Up to the base format, a clock statement is valid only in the format for which it was signed.
  if (format > version && version < wire::kBaseFormat) {
    clock.clocks.clear();
  }
  if (version < wire::kBaseFormat && format >= wire::kBaseFormat) {
    may_have_trailing_event = last_entry.number > 0;
  }
  version = std::max(version, format);
  update_outcome_budget();
}

void LogState::update_outcome_budget() {
  if (should_keep_outcomes && version >= wire::kBaseFormat) {
    outcome_keeper.update_budget(clients, std::span(retired_keys.prefixes).size_bytes() +
                                              wire::get_encoded_size(controls, access));
  }
}

void LogState::open_session(ClientId client, StateObserver& observer) {
  ClientState& state = clients.edit_state(client);
  if (state.is_session_open) {
    close_session(client, CloseCause::kSuperseded, observer);
  }
  close_session(client, CloseCause::kHandedOver, observer);
  state.is_session_open = true;
  state.is_lease_expired = false;
  state.is_closed_by_suspension = false;
  state.previous_session_end = state.last_entry;
}

void LogState::append_entry(const Entry& entry, uint64_t session, const crypto::Digest& digest,
                            StateObserver& observer) {
  ClientState& client = clients.edit_state(entry.client);
  last_entry = {last_entry.number + 1, last_entry.last_slot + entry.order_count};
  const bool is_opening = session != client.last_entry.session;
  const EntryRecord record{
      .entry = {session, is_opening ? 0 : client.last_entry.sequence + 1, last_entry},
      .client = entry.client,
      .kind = entry.kind,
      .order_count = entry.order_count,
      .timestamp = clock.time,
      .previous_digest = client.digest,
      .digest = digest,
      .previous = client.last_entry,
      .series = client.series,
      .binding = client.binding,
      .client_key = client.key,
      .payload = entry.payload};
  if (should_keep_outcomes && entry.kind != EntryKind::kMove) {
    outcome_keeper.record_entry(client, record, entry.outcome_count, batch_count);
  }
  client.last_entry = record.entry;
  client.digest = digest;
  if (entry.kind == EntryKind::kOrders) {
    client.series = {last_entry, {client.series.bound.max_value + entry.order_count, false}};
  }
  if (is_opening || entry.order_count > 0) {
    may_have_trailing_event = is_opening || version < wire::kBaseFormat;
  }
  observer.on_entry(record);
}

void LogState::close_session(ClientId client, CloseCause cause, StateObserver& observer) {
  ClientState& state = clients.edit_state(client);
  outcome_keeper.detach_last_orders(client, state);
  state.ingress.reset();
  if (const std::optional<SessionLease> lease = std::exchange(state.lease, std::nullopt)) {
    leases.remove_session(lease->key, client);
  }
  if (std::exchange(state.is_session_open, false)) {
    state.is_lease_expired = cause == CloseCause::kLeaseExpired;
    state.is_closed_by_suspension = cause == CloseCause::kSuspended;
    if (handovers.record_session_end(client, state, cause, clock.lease_time)) {
      return observer.on_close_deferred(client, state.last_entry.session, cause);
    }
  } else if (!handovers.take_deferred_close(client)) {
    return;
  }
  may_have_trailing_event = true;
  observer.on_session_closed(client, state.last_entry.session, cause);
}

void LogState::close_expired_sessions(StateObserver& observer) {
  for (const ClientId client :
       leases.find_expired_sessions(clock.lease_time, clients.get_states())) {
    close_session(client, CloseCause::kLeaseExpired, observer);
  }
  for (const HandoverTable::Handover& handover :
       handovers.take_expired_handovers(clock.lease_time)) {
    if (handover.deferred_cause && handover.client.value < clients.size()) {
      may_have_trailing_event = true;
      observer.on_session_closed(handover.client, clients[handover.client.value].last_entry.session,
                                 *handover.deferred_cause);
    }
  }
}

std::optional<config::SignedRegistryChange> LogState::decode_next_change(
    ByteView payload, uint64_t max_start_number) const {
  auto change =
      wire::decode<config::SignedRegistryChange>(payload, std::max(version, wire::kBaseFormat));
  if (!change) {
    return std::nullopt;
  }
  const uint64_t number = change->statement.number;
  const bool is_start =
      can_skip_numbers(change->statement) && number > registry_number && number <= max_start_number;
  return is_start || number == registry_number + 1 ? change : std::nullopt;
}

void LogState::apply_registry_change(const config::SignedRegistryChange& change,
                                     StateObserver& observer) {
  // `accept-loss` can append a change to a history whose format has no state for it.
  if (version < wire::kBaseFormat &&
      !wire::decode<config::SignedRegistryChange>(wire::encode(change), version)) {
    enter_format(wire::kBaseFormat);
  }
  registry_number = change.statement.number;
  last_change_signature = change.signature;
  std::visit(
      Overloaded{
          [&](const config::AddClient& action) { add_client(*this, action, observer); },
          [&](const config::RevokeClient& action) {
            revoke_client(*this, action.client, observer);
          },
          [&](const config::RetireClientKey& action) { retire_key(*this, action, observer); },
          [&](const config::StartGeneration& action) {
            start_generation(*this, action.number, observer);
          },
          [&](const config::UpdateAccess& action) { update_access(*this, action); },
          [&](const config::ActivateFormat& action) { enter_format(action.format); },
          [&](const config::SetLimit& action) { controls.set_limit(action, registry_number); },
          [&](const config::SetSuspension& action) { set_suspension(*this, action, observer); },
          [&](const config::ReplaceNode& /*action*/) { record_replacement(*this, change); }},
      change.statement.action);
  update_outcome_budget();
  observer.on_registry_change(change);
}

void LogState::reset_nodes(size_t replica_count) {
  clock.clocks.clear();
  replica_keys = {};
  signing_terms.assign(replica_count, std::nullopt);
  node_replacements.clear();
}

void LogState::record_node_key(Principal node, const wire::CertifiedKey& key) {
  const ReplicaId replica{node.index};
  if (node.role == Role::kReplica && node.index < kMaxNodeCount &&
      replica_keys.record_key(replica, key)) {
    if (version == migration::log_format_2::kFormatVersion) {
      migration::log_format_2::discard_statement(clock, replica);
    } else {
      clock.discard_statement(replica);
    }
  }
}

const config::NodeConfig* LogState::find_replaced_node(Principal node) const {
  for (const config::SignedRegistryChange& change : node_replacements) {
    if (const config::NodeConfig* replacement = find_replacement(change, node)) {
      return replacement;
    }
  }
  return nullptr;
}

LogState make_initial_state(const config::ClusterConfig& config) {
  LogState state;
  state.signing_terms.resize(config.get_membership(0).replica_keys.size());
  for (const crypto::PublicKey& key : config.initial_client_keys) {
    state.clients.push_back({.key = key, .is_registered = true});
  }
  return state;
}

}  // namespace fenceline::session
