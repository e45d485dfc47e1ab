// The total, deterministic function from decided batches to slots, sessions and the client
// registry. Replicas, subscribers and history replays all run it.
//
// Invariant: the state, and every observer call, depend only on the initial registry and the
// batches applied. Any bytes are a valid batch: a malformed one is empty.
// Thread: that of its owner.
#pragma once

#include <optional>
#include <vector>

#include "config/operator_statements.h"
#include "session/entry.h"

namespace fenceline::sequencer {

// A batch advances the log's time by at most this much, except the first batch of the log.
inline constexpr Duration kMaxTimestampStep = std::chrono::seconds(10);

// The log's time after a batch with timestamp `proposed`: monotonic, and bounded in its step.
[[nodiscard]] WallTime clamp_timestamp(WallTime current, WallTime proposed);

struct ClientState {
  // Its session field is the client's latest session number.
  EntryReference last_entry;
  // The last entry of the session before the latest one.
  EntryReference previous_session_end;
  crypto::Digest digest{};
  Nonce session_nonce{};
  std::optional<uint64_t> signed_through_term;
  OrderNumberBound order_number_bound;
  bool is_session_open = false;
  bool is_registered = false;
  // The number of the registry change that set `key`; 0 for an initial key.
  uint64_t key_number = 0;
  crypto::PublicKey key{};
  FENCELINE_FIELDS(last_entry, previous_session_end, digest, session_nonce, signed_through_term,
                   order_number_bound, is_session_open, is_registered, key_number, key)

  [[nodiscard]] bool has_open_session(uint64_t session) const {
    return is_session_open && last_entry.session == session;
  }
  // Whether the outcome at `sequence` of `session` is final: consumed, or the session has ended.
  [[nodiscard]] bool has_passed(uint64_t session, uint64_t sequence) const {
    return has_open_session(session) ? sequence <= last_entry.sequence
                                     : session <= last_entry.session;
  }
  // Whether `entry` opens the next session or has the next sequence number of the open one.
  [[nodiscard]] bool is_next_entry(const Entry& entry) const;
  // Whether an entry of `kind` needs a signature in a batch of `term`.
  [[nodiscard]] bool requires_signature(EntryKind kind, uint64_t term) const;
};

enum class CloseCause : uint8_t {
  kClosedByClient,
  // The client opened its next session.
  kSuperseded,
  // The operator revoked or replaced the client's key.
  kRevoked
};

// Receives the effects of a batch in log order. It may read the state machine, but not change it.
class StateObserver {
 public:
  virtual ~StateObserver() = default;

  // A hint that an entry of `client` follows shortly, for prefetching. `client` is untrusted.
  virtual void on_upcoming_entry(ClientId /*client*/) {}
  // An entry of a session. `record.payload` points into the batch.
  virtual void on_entry(const EntryRecord& /*record*/) {}
  // Follows the on_entry of a kCloseSession, and precedes that of a superseding kOpenSession.
  virtual void on_session_closed(ClientId /*client*/, uint64_t /*session*/, CloseCause /*cause*/) {}
  virtual void on_read_barrier(ClientId /*client*/, const Nonce& /*nonce*/) {}
  virtual void on_registry_change(const config::SignedRegistryChange& /*change*/) {}
  // The leader of `term` wrote an invalid signature, which a correct leader never does.
  virtual void on_invalid_signature(uint64_t /*term*/) {}
};

class StateMachine {
 public:
  // The state before the first batch. `config` must outlive the state machine.
  explicit StateMachine(const config::ClusterConfig& config);

  // Applies the next decided batch. Returns its header, or nullopt if it is malformed or has no
  // bytes, as a heartbeat does.
  std::optional<BatchHeader> apply_batch(uint64_t term, ByteView batch, StateObserver& observer);

  [[nodiscard]] Bytes encode_checkpoint() const;
  // Replaces the state; an empty `checkpoint` is the state before the first batch. Returns false,
  // and changes nothing, if it is malformed or has another format version.
  [[nodiscard]] bool restore_checkpoint(ByteView checkpoint);
  // Whether `checkpoint` describes the current state.
  [[nodiscard]] bool matches_checkpoint(ByteView checkpoint) const {
    StateMachine restored(config_);
    return restored.restore_checkpoint(checkpoint) &&
           restored.encode_checkpoint() == encode_checkpoint();
  }

  // Returns nullptr for an identifier above all that were ever registered. The pointer is valid
  // until the state changes.
  [[nodiscard]] const ClientState* find_client(ClientId client) const {
    return client.value < state_.clients.size() ? &state_.clients[client.value] : nullptr;
  }
  // Indexed by client identifier.
  [[nodiscard]] const std::vector<ClientState>& get_clients() const { return state_.clients; }
  [[nodiscard]] uint64_t get_last_slot() const { return state_.last_slot; }
  [[nodiscard]] uint64_t get_entry_count() const { return state_.entry_count; }
  [[nodiscard]] WallTime get_timestamp() const { return state_.timestamp; }
  [[nodiscard]] uint64_t get_registry_number() const { return state_.registry_number; }
  [[nodiscard]] bool has_invalid_signature(uint64_t term) const {
    return state_.invalid_signature_term == term;
  }
  // Whether `change` is the last registry change that was applied.
  [[nodiscard]] bool is_last_change(const config::SignedRegistryChange& change) const {
    return change.signature == state_.last_change_signature;
  }
  // The latest config::ReplaceNode of each replaced node, in ascending number.
  [[nodiscard]] const std::vector<config::SignedRegistryChange>& get_node_replacements() const {
    return state_.node_replacements;
  }
  // Returns nullptr if `node` was never replaced.
  [[nodiscard]] const config::NodeConfig* find_replaced_node(Principal node) const;
  // Entries that this object skipped. It is a local statistic, outside the checkpoint.
  [[nodiscard]] uint64_t get_skipped_entry_count() const { return skipped_entry_count_; }

 private:
  static constexpr uint8_t kCheckpointFormatVersion = 1;

  struct State {
    uint8_t version = kCheckpointFormatVersion;
    uint64_t last_slot = 0;
    uint64_t entry_count = 0;
    WallTime timestamp;
    uint64_t registry_number = 0;
    crypto::Signature last_change_signature{};
    // The latest term with an invalid signature. Its further signed entries are skipped unchecked.
    std::optional<uint64_t> invalid_signature_term;
    std::vector<config::SignedRegistryChange> node_replacements;
    std::vector<ClientState> clients;
    FENCELINE_FIELDS(version, last_slot, entry_count, timestamp, registry_number,
                     last_change_signature, invalid_signature_term, node_replacements, clients)
  };

  struct BatchContext {
    uint64_t term;
    StateObserver& observer;
    size_t signature_count = 0;
    // The entry whose session digest was computed together with its predecessor's.
    const Entry* hashed_entry = nullptr;
    crypto::Digest hashed_entry_digest{};
  };

  [[nodiscard]] State make_initial_state() const;
  void prefetch_entry(size_t index, StateObserver& observer) const;
  template <typename Verify>
  bool check_signature(BatchContext& context, const Verify& verify);
  bool apply_entry(const Entry& entry, BatchContext& context);
  bool apply_session_entry(const Entry& entry, BatchContext& context);
  // `entry` is an element of decoded_entries_.
  crypto::Digest compute_session_digest(const Entry& entry, BatchContext& context) const;
  void open_session(const Entry& entry, BatchContext& context);
  void close_session(ClientId client, CloseCause cause, StateObserver& observer);
  bool apply_registry_change(ByteView payload, BatchContext& context);
  void add_client(const config::AddClient& action, StateObserver& observer);
  void revoke_client(ClientId client, StateObserver& observer);
  void record_replacement(const config::SignedRegistryChange& change);

  const config::ClusterConfig& config_;
  State state_;
  std::vector<Entry> decoded_entries_;
  uint64_t skipped_entry_count_ = 0;
};

}  // namespace fenceline::sequencer
