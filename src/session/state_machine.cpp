#include "session/state_machine.h"

#include <bitset>

#include "base/error.h"
#include "base/prefetch.h"
#include "config/generation.h"
#include "migration/log_checkpoints.h"
#include "migration/log_format_1.h"
#include "migration/log_format_2.h"
#include "session/move_tokens.h"
#include "session/session_crypto.h"

namespace fenceline::session {
namespace {

// In entries. It covers a load from memory at about 150 ns per entry.
constexpr size_t kPrefetchDistance = 6;
// For what the ClientState points to.
constexpr size_t kOutcomePrefetchDistance = 3;
constexpr size_t kTypicalKeptOrderBytes = 140;

void prefetch_outcomes(const ClientState* client) {
  if (client != nullptr) {
    prefetch_bytes(client->outcomes.last_slots.data(), 2 * sizeof(uint64_t));
    prefetch_bytes(client->outcomes.last_orders.data(), kTypicalKeptOrderBytes);
  }
}

void select_series(ClientState& client, Numbering numbering) {
  if (numbering == Numbering::kRestart) {
    if (!client.suspended_series && client.series.bound.max_value > 0) {
      client.suspended_series = client.series;
    }
    client.series = {};
  } else if (numbering == Numbering::kPermanent && client.suspended_series) {
    client.series = *client.suspended_series;
    client.suspended_series.reset();
  }
}

// In the membership of the generation of `state`.
uint32_t get_witness_quorum(const config::ClusterConfig& config, const LogState& state) {
  const uint64_t number = state.get_membership_number();
  return number == config.get_membership_number()
             ? config.get_quorums().witness
             : config.former_memberships.at(number).get_quorums().witness;
}

bool has_valid_replicas(const LogClock& clock, size_t replica_count) {
  return std::ranges::all_of(clock.clocks, [&](const LogClock::StatedClock& stated) {
    return stated.replica.value < replica_count &&
           std::ranges::count(clock.clocks, stated.replica, &LogClock::StatedClock::replica) == 1;
  });
}

bool has_valid_key_numbers(const LogState& state) {
  return std::ranges::all_of(state.clients.get_states(), [&](const ClientState& client) {
    return client.binding.stream_key_number <= state.access.get_key_number();
  });
}

Bytes encode_state(const LogState& state) {
  Bytes checkpoint = wire::encode(wire::InFormat{state.version, state});
  migration::append_checkpoint_extension(state, checkpoint);
  return checkpoint;
}

std::optional<LogState> decode_checkpoint(const config::ClusterConfig& config, ByteView bytes) {
  if (bytes.empty()) {
    return make_initial_state(config);
  }
  const FormatLevel format = bytes.front();
  if (format < wire::kBaseFormat) {
    return migration::decode_earlier_checkpoint(config, bytes);
  }
  return format <= wire::kCurrentFormat ? wire::decode<LogState>(bytes, format) : std::nullopt;
}

}  // namespace

StateMachine::StateMachine(const config::ClusterConfig& config)
    : config_(config), state_(make_initial_state(config)) {}

Bytes StateMachine::encode_checkpoint() const { return encode_state(state_); }

bool StateMachine::restore_checkpoint(ByteView checkpoint) {
  std::optional<LogState> state = decode_checkpoint(config_, checkpoint);
  if (!state || !std::ranges::is_sorted(state->retired_keys.prefixes) ||
      !state->controls.suspended_clients.is_valid() ||
      !has_valid_replicas(state->clock, state->signing_terms.size()) ||
      state->clock.time < WallTime{} || state->clock.lease_time < Duration::zero() ||
      state->clients.size() > config::kMaxClientCount || !has_valid_key_numbers(*state) ||
      !config_.has_membership(state->get_membership_number())) {
    return false;
  }
  const config::Membership membership = config_.get_membership(state->get_membership_number());
  if (state->signing_terms.size() != membership.replica_keys.size()) {
    return false;
  }
  state->should_keep_outcomes = state_.should_keep_outcomes;
  state_ = std::move(*state);
  state_.update_outcome_budget();
  return true;
}

bool StateMachine::matches_checkpoint(ByteView checkpoint) const {
  const std::optional<LogState> state = decode_checkpoint(config_, checkpoint);
  return state && encode_state(*state) == encode_checkpoint();
}

bool StateMachine::apply_batch(uint64_t term, ByteView batch, StateObserver& observer) {
  state_.batch_count += state_.version >= wire::kBaseFormat ? 1 : 0;
  outcome_.has_bundles = false;
  outcome_.skipped_entries.clear();
  const bool is_well_formed = apply_payload(term, batch, observer);
  outcome_.time = get_timestamp();
  return is_well_formed;
}

void StateMachine::replay_batch(uint64_t term, ByteView batch, const BatchOutcome& outcome,
                                const ClientFilter& clients, StateObserver& observer) {
  state_.clock.time = outcome.time;
  if (const std::optional<ByteView> change = config::decode_operator_batch(term, batch)) {
    apply_registry_change({.payload = *change}, observer, /*max_start_number=*/term);
  } else if (outcome.has_bundles && decoder_.decode_batch(batch, get_replica_count())) {
    visit_applied_entries(decoder_, outcome, [&](ReplicaId ingress, const Entry& entry) {
      if (has_record(entry.kind) && !clients[entry.client.value]) {
        state_.last_entry = {get_entry_count() + 1, get_last_slot() + entry.order_count};
      } else if (entry.kind != EntryKind::kTimedRenewal) {
        apply_entry(ingress, entry, observer);
      }
    });
  }
}

bool StateMachine::apply_payload(uint64_t term, ByteView batch, StateObserver& observer) {
  if (batch.empty() || !is_format_supported()) {
    return true;
  }
  if (const std::optional<ByteView> change = config::decode_operator_batch(term, batch)) {
    // No leader can start a generation that follows its own.
    return apply_registry_change({.payload = *change}, observer, /*max_start_number=*/term);
  }
  if (migration::log_format_1::has_version(batch) && get_format_version() == 1) {
    migration::log_format_1::apply_batch(config_, term, batch, state_, observer);
    return true;
  }
  if (!decoder_.decode_batch(batch, get_replica_count())) {
    return false;
  }
  const std::span<const Bundle> bundles = decoder_.get_bundles();
  const BatchHeader& header = decoder_.get_header();
  // The operator's statement starts a format above the base format. Batches that are in flight
  // then keep their encoding.
  if (header.version < std::min(get_format_version(), wire::kBaseFormat) ||
      header.version > get_batch_format()) {
    return false;
  }
  if (header.version > get_format_version()) {
    if (!is_clock_quorum(header)) {
      return bundles.empty();
    }
    state_.enter_format(header.version);
    state_.clock.clocks.clear();
  }
  if (state_.version >= wire::kBaseFormat) {
    state_.signature_count += decoder_.get_signature_count();
  }
  outcome_.has_bundles = true;
  apply_header(header, observer);
  prefetched_entry_count_ = 0;
  for (size_t index = 0; index < bundles.size() && is_format_supported(); ++index) {
    if (authenticate_bundle(term, bundles[index])) {
      observer.on_bundle_begin(bundles[index]);
      apply_entries(bundles[index].ingress, decoder_.get_entries(index), observer);
      observer.on_bundle_end(bundles[index]);
    } else {
      record_skipped_entries(decoder_.get_entries(index));
    }
  }
  return true;
}

void StateMachine::record_skipped_entries(std::span<const Entry> entries) {
  skipped_entry_count_ += entries.size();
  if (partition_.count > 1 || entries.empty()) {
    return;
  }
  const uint32_t first_index = entries.data() - decoder_.get_entries().data();
  std::vector<EntryRange>& ranges = outcome_.skipped_entries;
  if (ranges.empty() || ranges.back().end_index != first_index) {
    ranges.push_back({first_index});
  }
  ranges.back().end_index = first_index + entries.size();
}

FormatLevel StateMachine::get_format_version() const {
  const bool has_started = state_.version > migration::log_format_2::kFormatVersion ||
                           state_.get_membership_number() > 0 ||
                           state_.clock.clocks.size() >= get_witness_quorum(config_, state_);
  return has_started ? state_.version : 1;
}

Result<> StateMachine::validate_format() const {
  if (is_format_supported()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the log has format {} after slot {}, but this release reads up to format {}; "
                    "upgrade this program, and resume from that position",
                    state_.version, get_last_slot(), wire::kCurrentFormat);
}

bool StateMachine::is_clock_quorum(const BatchHeader& header) const {
  std::bitset<kMaxNodeCount> replicas;
  for (const ClockStatement& statement : header.clocks) {
    if (!migration::is_premature_statement(state_, header.version, statement) &&
        verify_clock(statement, header.version)) {
      replicas.set(statement.replica.value);
    }
  }
  return replicas.count() >= get_witness_quorum(config_, state_);
}

bool StateMachine::verify_clock(const ClockStatement& statement, FormatLevel format_version) const {
  return statement.generation == state_.generation &&
         state_.replica_keys.verify_clock(config_, statement, format_version);
}

void StateMachine::apply_header(const BatchHeader& header, StateObserver& observer) {
  if (header.version == migration::log_format_2::kFormatVersion) {
    migration::log_format_2::apply_clocks(*this, header, get_witness_quorum(config_, state_),
                                          state_);
  } else {
    for (const ClockStatement& statement : header.clocks) {
      if (verify_clock(statement, header.version)) {
        state_.record_node_key(to_principal(statement.replica), statement.signature.key);
        observer.on_clock_statement(statement);
        state_.clock.record_statement(statement);
      }
    }
    state_.clock.advance_times(header, get_witness_quorum(config_, state_));
  }
  if (!header.clocks.empty()) {
    state_.close_expired_sessions(observer);
  }
}

bool StateMachine::authenticate_bundle(uint64_t term, const Bundle& bundle) {
  if (!bundle.signature) {
    return !requires_signed_bundles(bundle.ingress, term);
  }
  if (!verify_bundle(bundle)) {
    return false;
  }
  state_.record_node_key(to_principal(bundle.ingress), bundle.signature->signature.key);
  if (bundle.signature->signing_term == term) {
    state_.signing_terms[bundle.ingress.value] = term;
  }
  return true;
}

void StateMachine::apply_entries(ReplicaId ingress, std::span<const Entry> entries,
                                 StateObserver& observer) {
  for (const Entry& entry : entries) {
    prefetch_entries(&entry - decoder_.get_entries().data() + kPrefetchDistance * partition_.count,
                     observer);
    if (is_format_supported() && !apply_entry(ingress, entry, observer)) {
      record_skipped_entries({&entry, 1});
    }
  }
}

void StateMachine::prefetch_entries(size_t end_index, StateObserver& observer) {
  const std::span<const Entry> entries = decoder_.get_entries();
  for (; prefetched_entry_count_ < std::min(end_index, entries.size()); ++prefetched_entry_count_) {
    const ClientId client = entries[prefetched_entry_count_].client;
    if (const ClientState* state = find_client(client);
        state != nullptr && partition_.contains_client(client)) {
      if (state_.clients.is_unsaved(client)) {
        prefetch_object(*state);
      } else if (state_.should_keep_outcomes) {
        prefetch_bytes(state, kOrderStateBytes);
      } else {
        prefetch_members(*state, state->key_number);
      }
      observer.on_upcoming_entry(client);
    }
    if (state_.should_keep_outcomes && prefetched_entry_count_ >= kOutcomePrefetchDistance) {
      prefetch_outcomes(
          find_client(entries[prefetched_entry_count_ - kOutcomePrefetchDistance].client));
    }
  }
}

bool StateMachine::apply_entry(ReplicaId ingress, const Entry& entry, StateObserver& observer) {
  if (entry.kind == EntryKind::kRegistryChange) {
    return apply_registry_change(entry, observer);
  }
  if (entry.kind == EntryKind::kTimedRenewal) {
    return apply_timed_renewal(entry, observer);
  }
  const ClientState* client = find_client(entry.client);
  if (client == nullptr || !partition_.contains_client(entry.client)) {
    return false;
  }
  if (entry.kind == EntryKind::kMove) {
    return apply_move(ingress, entry, observer);
  }
  if (client->ingress != ingress || entry.previous_tag != get_digest_tag(client->digest)) {
    return false;
  }
  if (entry.kind == EntryKind::kLeaseRenewal) {
    return apply_renewal(entry, observer);
  }
  if (entry.kind == EntryKind::kCloseWithCause) {
    return apply_close(entry, observer);
  }
  if (entry.kind != EntryKind::kOrders) {
    return apply_order_number(entry, observer);
  }
  append_session_entry(entry, observer);
  return true;
}

bool StateMachine::apply_registry_change(const Entry& entry, StateObserver& observer,
                                         uint64_t max_start_number) {
  const auto change = state_.decode_next_change(entry.payload, max_start_number);
  if (!change || !change->is_authentic(config_)) {
    return false;
  }
  if (const auto* start = std::get_if<config::StartGeneration>(&change->statement.action)) {
    const uint64_t number = config::get_generation_membership(start->number);
    if (!config_.has_membership(number)) {
      return false;
    }
    if (number != state_.get_membership_number()) {
      state_.reset_nodes(config_.get_membership(number).replica_keys.size());
    }
  }
  state_.apply_registry_change(*change, observer);
  return true;
}

bool StateMachine::apply_move(ReplicaId ingress, const Entry& entry, StateObserver& observer) {
  ClientState& client = state_.clients.edit_state(entry.client);
  const auto move = wire::decode<SessionMove>(entry.payload, decoder_.get_header().version);
  if (!move || move->number == 0 || move->tokens.size() != get_replica_count() ||
      move->stream_key_number != get_stream_key_number()) {
    return false;
  }
  const SessionAuthorization authorization =
      move->authorization.value_or(SessionAuthorization{client.binding.session_nonce});
  const bool is_opening = client.can_open_session(move->session) &&
                          !state_.controls.is_suspended(entry.client) &&
                          authorization.resumption_time == client.resumption_time;
  const bool is_later_move = client.has_open_session(move->session) &&
                             authorization.nonce == client.binding.session_nonce &&
                             move->number > client.binding.move_number;
  if (!is_opening && !is_later_move) {
    return false;
  }
  const crypto::Digest token_root = compute_token_root(*move, ingress);
  if ((is_opening || token_root != client.token_root) &&
      (hints_ == nullptr || !hints_->is_verified_opening(entry)) &&
      !verify_authorization(client.key, config_.id, entry.client, *move, token_root,
                            state_.generation)) {
    return false;
  }

  state_.outcome_keeper.end_run(entry.client, client);
  if (is_opening) {
    state_.open_session(entry.client, observer);
    select_series(client, authorization.numbering);
    if (authorization.lease_key) {
      client.lease = {.key = *authorization.lease_key, .opening_time = get_lease_time()};
      state_.leases.add_session(*authorization.lease_key, entry.client);
    }
  }
  if (client.lease) {
    client.lease->anchor_time = get_lease_time();
  }
  client.token_root = token_root;
  client.ingress = ingress;
  client.binding = {authorization.nonce, move->number, move->stream_key_number,
                    client.series.last_entry};
  state_.append_entry(
      entry, move->session,
      compute_move_digest(config_.id, entry.client, move->session, authorization.nonce,
                          move->number, move->stream_key_number),
      observer);
  return true;
}

bool StateMachine::apply_order_number(const Entry& entry, StateObserver& observer) {
  ClientState& client = state_.clients.edit_state(entry.client);
  const auto statement =
      wire::decode<OrderNumberStatement>(entry.payload, decoder_.get_header().version);
  if (!statement || statement->previous_digest != client.digest ||
      !verify_order_number(client.key, entry.kind, *statement)) {
    return false;
  }
  append_session_entry(entry, observer);
  const bool is_close = entry.kind == EntryKind::kCloseSession;
  if (statement->order_number) {
    client.series.bound = {*statement->order_number, /*is_exact=*/is_close};
  }
  if (is_close) {
    state_.close_session(entry.client, CloseCause::kClosedByClient, observer);
  }
  return true;
}

bool StateMachine::apply_close(const Entry& entry, StateObserver& observer) {
  ClientState& client = state_.clients.edit_state(entry.client);
  const auto statement = wire::decode<CloseStatement>(entry.payload, decoder_.get_header().version);
  if (!statement || !verify_close(client.key, client.digest, *statement)) {
    return false;
  }
  append_session_entry(entry, observer);
  if (statement->order_number) {
    client.series.bound = {*statement->order_number, /*is_exact=*/true};
  }
  state_.close_session(entry.client, statement->cause, observer);
  return true;
}

bool StateMachine::apply_timed_renewal(const Entry& entry, StateObserver& observer) {
  const auto renewal = wire::decode<TimedRenewal>(entry.payload, decoder_.get_header().version);
  if (!renewal || !has_effect(*renewal) ||
      !verify_timed_renewal(config_.id, state_.generation, *renewal)) {
    return false;
  }
  state_.leases.renew_lease(renewal->lease_key, renewal->lease_time);
  release_sessions(renewal->lease_key, renewal->released_sessions, observer);
  return true;
}

bool StateMachine::has_effect(const TimedRenewal& renewal) const {
  const LeaseTable::Lease* lease = state_.leases.find_lease(renewal.lease_key);
  return lease != nullptr &&
         (renewal.lease_time > lease->proven_time ||
          std::ranges::any_of(renewal.released_sessions, [&](const SessionIdentity& session) {
            return is_leased_session(renewal.lease_key, session);
          }));
}

bool StateMachine::is_leased_session(const crypto::PublicKey& lease_key,
                                     const SessionIdentity& session) const {
  const ClientState* client = find_client(session.client);
  return client != nullptr && client->lease && client->lease->key == lease_key &&
         client->binding.session_nonce == session.nonce;
}

void StateMachine::release_sessions(const crypto::PublicKey& lease_key,
                                    std::span<const SessionIdentity> sessions,
                                    StateObserver& observer) {
  // A replay must give the events that an earlier release gave.
  const CloseCause cause = state_.version >= CloseStatement::kFirstFormat
                               ? CloseCause::kAbandoned
                               : CloseCause::kClosedByClient;
  for (const SessionIdentity& session : sessions) {
    if (is_leased_session(lease_key, session)) {
      state_.close_session(session.client, cause, observer);
    }
  }
}

void StateMachine::append_session_entry(const Entry& entry, StateObserver& observer) {
  const ClientState& client = state_.clients[entry.client.value];
  const crypto::Digest* hint =
      hints_ != nullptr ? hints_->find_digest(client.digest, entry) : nullptr;
  state_.append_entry(entry, client.last_entry.session,
                      hint != nullptr ? *hint : extend_session_digest(client.digest, entry),
                      observer);
}

}  // namespace fenceline::session
