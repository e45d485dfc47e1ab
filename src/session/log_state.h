// The replicated state, whose encoding is a checkpoint, and the transitions that all versions of
// the log's format share. The callers decide which entries apply.
//
// Thread: that of its owner.
#pragma once

#include "session/lease_table.h"
#include "session/replica_signatures.h"
#include "session/retired_keys.h"
#include "session/state_observer.h"
#include "session/version2.h"

namespace fenceline::session {

struct LogState {
  // It rises with the first batch of a later format that takes effect. The layout is the same.
  uint8_t version = version2::kFormatVersion;
  EntryPosition last_entry;
  LogClock clock;
  ReplicaKeys replica_keys;
  // Indexed by replica: the term in which its unsigned bundles are skipped.
  std::vector<std::optional<uint64_t>> signing_terms;
  uint64_t registry_number = 0;
  crypto::Signature last_change_signature{};
  std::vector<config::SignedRegistryChange> node_replacements;
  std::vector<ClientState> clients;
  LeaseTable leases;
  // See config/generation.h.
  uint64_t generation = 0;
  // Version 1 only: the latest term with an invalid signature.
  std::optional<uint64_t> invalid_signature_term;
  FENCELINE_FIELDS(version, last_entry, clock, replica_keys, signing_terms, registry_number,
                   last_change_signature, node_replacements, clients, leases, generation,
                   invalid_signature_term)

  // The checkpoint's extension. It follows the fields above and is omitted while it is empty, so a
  // history without a config::RetireClientKey keeps the encoding of its certified checkpoints.
  RetiredKeys retired_keys;

  void append_extension(Bytes& checkpoint) const;
  // Returns false unless `extension` is a result of append_extension.
  [[nodiscard]] bool decode_extension(ByteView extension);

  // Closes the previous session of `client`. The opening's own entry must follow.
  void open_session(ClientId client, StateObserver& observer);
  // Makes `entry` the next of `session`, with the session digest `digest`, and assigns its slots.
  void append_entry(const Entry& entry, uint64_t session, const crypto::Digest& digest,
                    StateObserver& observer);
  // Does nothing unless the session of `client` is open.
  void close_session(ClientId client, CloseCause cause, StateObserver& observer);

  // Returns the change in `payload` if it has the next number, or starts a generation with a later
  // one up to `max_start_number`. The caller checks its signature.
  [[nodiscard]] std::optional<config::SignedRegistryChange> decode_next_change(
      ByteView payload, uint64_t max_start_number = 0) const;
  void apply_registry_change(const config::SignedRegistryChange& change, StateObserver& observer);
  // `key` is authentic.
  void record_node_key(Principal node, const wire::CertifiedKey& key);
  // Returns nullptr if `node` was never replaced.
  [[nodiscard]] const config::NodeConfig* find_replaced_node(Principal node) const;
};

// The state before the first batch.
[[nodiscard]] LogState make_initial_state(const config::ClusterConfig& config);

}  // namespace fenceline::session
