#include "session/state_machine.h"

#include <algorithm>

#include "base/overloaded.h"
#include "base/prefetch.h"
#include "session/session_crypto.h"

namespace fenceline::sequencer {
namespace {

// Returns nullptr unless `change` replaces `node`.
const config::NodeConfig* find_replacement(const config::SignedRegistryChange& change,
                                           Principal node) {
  const auto* action = std::get_if<config::ReplaceNode>(&change.statement.action);
  return action != nullptr && action->node == node ? &action->replacement : nullptr;
}

}  // namespace

WallTime clamp_timestamp(WallTime current, WallTime proposed) {
  if (proposed <= current) {
    return current;
  }
  return current == WallTime{} ? proposed
                               : current + std::min(proposed - current, kMaxTimestampStep);
}

bool ClientState::is_next_entry(const Entry& entry) const {
  if (entry.kind == EntryKind::kOpenSession) {
    return is_registered && entry.session == last_entry.session + 1;
  }
  return has_open_session(entry.session) && entry.sequence == last_entry.sequence + 1;
}

bool ClientState::requires_signature(EntryKind kind, uint64_t term) const {
  return kind == EntryKind::kOpenSession || kind == EntryKind::kCloseSession ||
         (signed_through_term && term <= *signed_through_term);
}

StateMachine::StateMachine(const config::ClusterConfig& config)
    : config_(config), state_(make_initial_state()) {}

StateMachine::State StateMachine::make_initial_state() const {
  State state;
  for (const crypto::PublicKey& key : config_.initial_client_keys) {
    ClientState& client = state.clients.emplace_back();
    client.is_registered = true;
    client.key = key;
  }
  return state;
}

Bytes StateMachine::encode_checkpoint() const { return wire::encode(state_); }

bool StateMachine::restore_checkpoint(ByteView checkpoint) {
  std::optional<State> state =
      checkpoint.empty() ? make_initial_state() : wire::decode<State>(checkpoint);
  if (!state || state->version != kCheckpointFormatVersion || state->timestamp < WallTime{} ||
      state->clients.size() > config::kMaxClientCount) {
    return false;
  }
  state_ = std::move(*state);
  return true;
}

std::optional<BatchHeader> StateMachine::apply_batch(uint64_t term, ByteView batch,
                                                     StateObserver& observer) {
  const std::optional<BatchHeader> header = decode_batch(batch, decoded_entries_);
  if (!header) {
    return std::nullopt;
  }
  state_.timestamp = clamp_timestamp(state_.timestamp, header->timestamp);
  BatchContext context{term, observer};
  constexpr size_t kPrefetchDistance = 3;
  for (size_t index = 0; index < kPrefetchDistance; ++index) {
    prefetch_entry(index, observer);
  }
  for (size_t index = 0; index < decoded_entries_.size(); ++index) {
    prefetch_entry(index + kPrefetchDistance, observer);
    skipped_entry_count_ += apply_entry(decoded_entries_[index], context) ? 0 : 1;
  }
  return header;
}

void StateMachine::prefetch_entry(size_t index, StateObserver& observer) const {
  if (index >= decoded_entries_.size()) {
    return;
  }
  const ClientId client = decoded_entries_[index].client;
  if (const ClientState* state = find_client(client)) {
    prefetch_object(*state);
  }
  observer.on_upcoming_entry(client);
}

template <typename Verify>
bool StateMachine::check_signature(BatchContext& context, const Verify& verify) {
  if (state_.invalid_signature_term == context.term ||
      context.signature_count == kMaxSignaturesPerBatch) {
    return false;
  }
  ++context.signature_count;
  if (verify()) {
    return true;
  }
  state_.invalid_signature_term = context.term;
  context.observer.on_invalid_signature(context.term);
  return false;
}

bool StateMachine::apply_entry(const Entry& entry, BatchContext& context) {
  if (entry.kind == EntryKind::kRegistryChange) {
    return apply_registry_change(entry.payload, context);
  }
  if (find_client(entry.client) == nullptr) {
    return false;
  }
  if (entry.kind == EntryKind::kReadBarrier) {
    context.observer.on_read_barrier(entry.client,
                                     wire::decode<Nonce>(entry.payload).value_or(Nonce{}));
    return true;
  }
  return apply_session_entry(entry, context);
}

bool StateMachine::apply_session_entry(const Entry& entry, BatchContext& context) {
  ClientState& client = state_.clients[entry.client.value];
  if (!client.is_next_entry(entry)) {
    return false;
  }
  const auto verify = [&] { return verify_entry_signature(client.key, config_.id, entry); };
  if (client.requires_signature(entry.kind, context.term) && !check_signature(context, verify)) {
    return false;
  }
  if (entry.kind == EntryKind::kOpenSession) {
    open_session(entry, context);
  }
  client.order_number_bound.apply_entry(entry);

  state_.last_slot += entry.order_count;
  ++state_.entry_count;
  const EntryRecord record{.attestation = {.entry = {entry.session, entry.sequence,
                                                     state_.entry_count, state_.last_slot},
                                           .term = context.term,
                                           .digest = compute_session_digest(entry, context)},
                           .client = entry.client,
                           .kind = entry.kind,
                           .order_count = entry.order_count,
                           .timestamp = state_.timestamp,
                           .previous = client.last_entry,
                           .previous_digest = client.digest,
                           .session_nonce = client.session_nonce,
                           .key_number = client.key_number,
                           .order_number_bound = client.order_number_bound,
                           .payload = entry.payload};
  client.last_entry = record.attestation.entry;
  client.digest = record.attestation.digest;
  context.observer.on_entry(record);

  if (entry.kind == EntryKind::kCloseSession) {
    close_session(entry.client, CloseCause::kClosedByClient, context.observer);
  }
  return true;
}

crypto::Digest StateMachine::compute_session_digest(const Entry& entry,
                                                    BatchContext& context) const {
  if (&entry == context.hashed_entry) {
    return context.hashed_entry_digest;
  }
  const crypto::Digest& previous = state_.clients[entry.client.value].digest;
  const Entry* next = &entry + 1;
  // Only then is the digest that `next` extends already known.
  const bool is_independent = &entry != &decoded_entries_.back() &&
                              next->kind == EntryKind::kOrders && next->client != entry.client;
  const ClientState* next_client = is_independent ? find_client(next->client) : nullptr;
  if (next_client == nullptr) {
    return extend_session_digest(previous, entry);
  }
  const auto digests = extend_session_digests(previous, entry, next_client->digest, *next);
  context.hashed_entry = next;
  context.hashed_entry_digest = digests[1];
  return digests[0];
}

void StateMachine::open_session(const Entry& entry, BatchContext& context) {
  close_session(entry.client, CloseCause::kSuperseded, context.observer);
  // is_well_formed has checked the payload.
  const auto opening = wire::decode<SessionOpening>(entry.payload).value_or(SessionOpening{});
  ClientState& client = state_.clients[entry.client.value];
  client.is_session_open = true;
  client.previous_session_end = client.last_entry;
  client.session_nonce = opening.nonce;
  client.digest = compute_initial_digest(config_.id, entry.client, entry.session);
  client.signed_through_term = std::min(opening.signed_through_term, std::optional(context.term));
}

void StateMachine::close_session(ClientId client, CloseCause cause, StateObserver& observer) {
  ClientState& state = state_.clients[client.value];
  if (std::exchange(state.is_session_open, false)) {
    observer.on_session_closed(client, state.last_entry.session, cause);
  }
}

bool StateMachine::apply_registry_change(ByteView payload, BatchContext& context) {
  const auto change = wire::decode<config::SignedRegistryChange>(payload);
  if (!change || change->statement.number != state_.registry_number + 1 ||
      !check_signature(context, [&] { return change->is_authentic(config_); })) {
    return false;
  }
  state_.registry_number = change->statement.number;
  state_.last_change_signature = change->signature;
  std::visit(
      Overloaded{[&](const config::AddClient& action) { add_client(action, context.observer); },
                 [&](const config::RevokeClient& action) {
                   revoke_client(action.client, context.observer);
                 },
                 [&](const config::ReplaceNode& /*action*/) { record_replacement(*change); }},
      change->statement.action);
  context.observer.on_registry_change(*change);
  return true;
}

void StateMachine::add_client(const config::AddClient& action, StateObserver& observer) {
  if (action.client.value >= config::kMaxClientCount) {
    return;
  }
  state_.clients.resize(std::max<size_t>(state_.clients.size(), action.client.value + 1));
  ClientState& client = state_.clients[action.client.value];
  if (client.key != action.key) {
    revoke_client(action.client, observer);
    client.key = action.key;
    client.key_number = state_.registry_number;
  }
  client.is_registered = true;
}

void StateMachine::revoke_client(ClientId client, StateObserver& observer) {
  if (client.value < state_.clients.size()) {
    state_.clients[client.value].is_registered = false;
    close_session(client, CloseCause::kRevoked, observer);
  }
}

void StateMachine::record_replacement(const config::SignedRegistryChange& change) {
  const auto& action = std::get<config::ReplaceNode>(change.statement.action);
  const config::NodeConfig* current = find_replaced_node(action.node);
  if (current != nullptr && current->key_version >= action.replacement.key_version) {
    return;
  }
  std::erase_if(state_.node_replacements, [&](const config::SignedRegistryChange& earlier) {
    return find_replacement(earlier, action.node) != nullptr;
  });
  state_.node_replacements.push_back(change);
}

const config::NodeConfig* StateMachine::find_replaced_node(Principal node) const {
  for (const config::SignedRegistryChange& change : state_.node_replacements) {
    if (const config::NodeConfig* replacement = find_replacement(change, node)) {
      return replacement;
    }
  }
  return nullptr;
}

}  // namespace fenceline::sequencer
