// The total, deterministic function from decided batches to slots, sessions, the log's time and the
// client registry. Replicas, subscribers and history replays all run it.
//
// Invariant: the state, and every observer call, depend only on the initial registry, the sizes of
// the memberships and the batches applied. Each batch is judged under the membership of its
// generation. Any bytes may be applied: a malformed batch assigns no slot. Thread: that of its
// owner.
#pragma once

#include "session/batch_outcome.h"
#include "session/checkpoint_encoder.h"
#include "session/entry_hints.h"

namespace fenceline::session {

class StateMachine {
 public:
  // The state before the first batch. `config` must outlive the state machine.
  explicit StateMachine(const config::ClusterConfig& config);

  // Applies the next decided batch; a heartbeat has no bytes. Returns false for a batch that no
  // correct leader writes: BatchDecoder rejects it, a later format has started, or it has bundles
  // although its clock statements do not start its format.
  bool apply_batch(uint64_t term, ByteView batch, StateObserver& observer);
  // Of the last apply_batch. A partition has no skipped entries in it.
  [[nodiscard]] const BatchOutcome& get_batch_outcome() const { return outcome_; }
  // Like apply_batch, for a batch in the base format or a later one whose `outcome` is known. It
  // only counts the entries of other clients than `clients`, and omits clocks and leases. After it,
  // only the records of `clients` are meaningful, and no apply_batch may follow.
  void replay_batch(uint64_t term, ByteView batch, const BatchOutcome& outcome,
                    const ClientFilter& clients, StateObserver& observer);

  // From now on it skips the entries of all other clients. Its slots are then meaningless.
  void set_partition(ClientPartition partition) { partition_ = partition; }
  // Before any batch or checkpoint: ClientState::outcomes is not maintained, which is faster. Its
  // checkpoints are then only for another such state machine.
  void disable_outcomes() { state_.should_keep_outcomes = false; }
  // `hints` can be null, and must stay valid while batches are applied.
  void set_hints(EntryHints* hints) { hints_ = hints; }

  [[nodiscard]] Bytes encode_checkpoint() const;
  // The encoder yields the present state, even after later batches. It must not be used after the
  // next call of this or of restore_checkpoint.
  [[nodiscard]] CheckpointEncoder create_encoder() { return CheckpointEncoder(state_); }
  // Replaces the state; an empty `checkpoint` is the state before the first batch. Returns false,
  // and changes nothing, if it is malformed or has an unknown format version.
  [[nodiscard]] bool restore_checkpoint(ByteView checkpoint);
  // Whether `checkpoint`, in any format version, describes the current state.
  [[nodiscard]] bool matches_checkpoint(ByteView checkpoint) const;

  // Returns nullptr for an identifier above all that were ever registered. The pointer is valid
  // until the state changes.
  [[nodiscard]] const ClientState* find_client(ClientId client) const {
    return client.value < state_.clients.size() ? &state_.clients[client.value] : nullptr;
  }
  // Indexed by client identifier.
  [[nodiscard]] const std::vector<ClientState>& get_clients() const {
    return state_.clients.get_states();
  }
  [[nodiscard]] const RetiredKeys& get_retired_keys() const { return state_.retired_keys; }
  [[nodiscard]] const ControlTable& get_controls() const { return state_.controls; }
  [[nodiscard]] const config::AccessRegistry& get_access() const { return state_.access; }
  [[nodiscard]] uint32_t get_stream_key_number() const { return state_.access.get_key_number(); }
  // `number` is at most get_stream_key_number().
  [[nodiscard]] const crypto::PublicKey& get_stream_key(uint32_t number) const {
    return state_.access.get_stream_key(config_, number);
  }
  [[nodiscard]] bool may_have_trailing_event() const { return state_.may_have_trailing_event; }
  [[nodiscard]] uint64_t get_last_slot() const { return state_.last_entry.last_slot; }
  [[nodiscard]] uint64_t get_entry_count() const { return state_.last_entry.number; }
  // See LogState::batch_count.
  [[nodiscard]] uint64_t get_batch_count() const { return state_.batch_count; }
  [[nodiscard]] WallTime get_timestamp() const { return state_.clock.time; }
  [[nodiscard]] Duration get_lease_time() const { return state_.clock.lease_time; }
  [[nodiscard]] const LeaseTable& get_leases() const { return state_.leases; }
  [[nodiscard]] const HandoverTable& get_handovers() const { return state_.handovers; }
  // Whether `renewal`, if it is authentic, extends its lease or closes a session.
  [[nodiscard]] bool has_effect(const TimedRenewal& renewal) const;
  // A format from 2 to the base format starts with a batch that holds the clocks of a witness
  // quorum, signed for that version. Liars cannot have written one under an earlier release, which
  // skipped it.
  [[nodiscard]] FormatLevel get_format_version() const;
  // The format in which a correct replica now writes batches and entries.
  [[nodiscard]] FormatLevel get_batch_format() const {
    return std::max(state_.version, wire::kBaseFormat);
  }
  // Fails once a config::ActivateFormat has started a format that this release lacks. No later
  // entry has an effect then, so the caller must stop.
  [[nodiscard]] Result<> validate_format() const;
  [[nodiscard]] bool is_format_supported() const { return state_.version <= wire::kCurrentFormat; }
  // Whether the base format has started.
  [[nodiscard]] bool has_clock_quorum() const { return get_format_version() >= wire::kBaseFormat; }
  [[nodiscard]] bool verify_clock(const ClockStatement& statement,
                                  FormatLevel format_version = wire::kBaseFormat) const;
  [[nodiscard]] bool verify_bundle(const Bundle& bundle) const {
    return state_.replica_keys.verify_bundle(config_, bundle, state_.generation);
  }
  // Whether the unsigned bundles of `ingress` are skipped in `term`.
  [[nodiscard]] bool requires_signed_bundles(ReplicaId ingress, uint64_t term) const {
    return ingress.value < get_replica_count() && state_.signing_terms[ingress.value] == term;
  }
  [[nodiscard]] uint64_t get_generation() const { return state_.generation; }
  [[nodiscard]] uint64_t get_registry_number() const { return state_.registry_number; }
  // Whether `change` is the last registry change that was applied.
  [[nodiscard]] bool is_last_change(const config::SignedRegistryChange& change) const {
    return change.signature == state_.last_change_signature;
  }
  // The latest config::ReplaceNode of each replaced node, in ascending number.
  [[nodiscard]] const std::vector<config::SignedRegistryChange>& get_node_replacements() const {
    return state_.node_replacements;
  }
  // Returns nullptr if `node` was never replaced.
  [[nodiscard]] const config::NodeConfig* find_replaced_node(Principal node) const {
    return state_.find_replaced_node(node);
  }
  // Entries that this object skipped. It is a local statistic, outside the checkpoint.
  [[nodiscard]] uint64_t get_skipped_entry_count() const { return skipped_entry_count_; }
  [[nodiscard]] uint64_t get_signature_count() const { return state_.signature_count; }
  // Of the last batch that had bundles or clock statements.
  [[nodiscard]] size_t get_batch_signature_count() const { return decoder_.get_signature_count(); }

 private:
  // In the membership of the state's generation.
  [[nodiscard]] uint32_t get_replica_count() const { return state_.signing_terms.size(); }
  [[nodiscard]] bool is_clock_quorum(const BatchHeader& header) const;
  bool apply_payload(uint64_t term, ByteView batch, StateObserver& observer);
  void record_skipped_entries(std::span<const Entry> entries);
  void apply_header(const BatchHeader& header, StateObserver& observer);
  [[nodiscard]] bool authenticate_bundle(uint64_t term, const Bundle& bundle);
  void apply_entries(ReplicaId ingress, std::span<const Entry> entries, StateObserver& observer);
  // Up to `end_index` in the entries of the whole batch.
  void prefetch_entries(size_t end_index, StateObserver& observer);
  // Each returns false if it skips the entry.
  bool apply_entry(ReplicaId ingress, const Entry& entry, StateObserver& observer);
  bool apply_registry_change(const Entry& entry, StateObserver& observer,
                             uint64_t max_start_number = 0);
  bool apply_move(ReplicaId ingress, const Entry& entry, StateObserver& observer);
  bool apply_order_number(const Entry& entry, StateObserver& observer);
  bool apply_close(const Entry& entry, StateObserver& observer);
  bool apply_renewal(const Entry& entry, StateObserver& observer);
  bool apply_timed_renewal(const Entry& entry, StateObserver& observer);
  [[nodiscard]] bool is_leased_session(const crypto::PublicKey& lease_key,
                                       const SessionIdentity& session) const;
  void release_sessions(const crypto::PublicKey& lease_key,
                        std::span<const SessionIdentity> sessions, StateObserver& observer);
  void append_session_entry(const Entry& entry, StateObserver& observer);

  const config::ClusterConfig& config_;
  LogState state_;
  BatchDecoder decoder_;
  BatchOutcome outcome_;
  ClientPartition partition_;
  EntryHints* hints_ = nullptr;
  size_t prefetched_entry_count_ = 0;
  uint64_t skipped_entry_count_ = 0;
};

}  // namespace fenceline::session
