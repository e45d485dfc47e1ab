// The replicated state, whose encoding is a checkpoint, and the transitions that all versions of
// the log's format share. The callers decide which entries apply.
//
// Thread: that of its owner.
#pragma once

#include "config/access_registry.h"
#include "session/client_table.h"
#include "session/control_table.h"
#include "session/handover_table.h"
#include "session/lease_table.h"
#include "session/log_clock.h"
#include "session/outcome_keeper.h"
#include "session/replica_signatures.h"
#include "session/retired_keys.h"
#include "session/state_observer.h"

namespace fenceline::session {

struct LogState {
  // The format in which the state is encoded, and whose rules apply. A member that a format lacks
  // must keep its default until this has reached that format. A log starts in format 2, because
  // its first batch may be from any release.
  FormatLevel version = 2;
  EntryPosition last_entry;
  LogClock clock;
  ReplicaKeys replica_keys;
  // One for each replica of the membership: the term in which its unsigned bundles are skipped.
  std::vector<std::optional<uint64_t>> signing_terms;
  uint64_t registry_number = 0;
  crypto::Signature last_change_signature{};
  std::vector<config::SignedRegistryChange> node_replacements;
  ClientTable clients;
  LeaseTable leases;
  // See config/generation.h.
  uint64_t generation = 0;
  // Version 1 only: the latest term with an invalid signature.
  std::optional<uint64_t> invalid_signature_term;
  RetiredKeys retired_keys;
  // The signatures in all batches since format 7 started. It spaces the checkpoints.
  uint64_t signature_count = 0;
  // The batches since format 7 started, heartbeats included. It locates KeptOrders.
  uint64_t batch_count = 0;
  HandoverTable handovers;
  // Whether a session may have opened or closed since the last slot was assigned.
  bool may_have_trailing_event = true;
  ControlTable controls;
  config::AccessRegistry access;
  FENCELINE_FIELDS(version, last_entry, clock, replica_keys, signing_terms, registry_number,
                   last_change_signature, node_replacements, clients, leases, generation,
                   invalid_signature_term, since<7>(retired_keys), since<7>(signature_count),
                   since<7>(batch_count), since<7>(handovers), since<7>(may_have_trailing_event),
                   since<7>(controls), since<7>(access))

  // These two are not encoded. A state that no replica, backup or verification uses needs no
  // outcomes.
  bool should_keep_outcomes = true;
  OutcomeKeeper outcome_keeper;

  // Must follow each decoding.
  void update_outcome_budget();
  // Raises `version` to `format`, if that is higher.
  void enter_format(FormatLevel format);

  // Closes the previous session of `client`. The opening's own entry must follow.
  void open_session(ClientId client, StateObserver& observer);
  // Makes `entry` the next of `session`, with the session digest `digest`, and assigns its slots.
  void append_entry(const Entry& entry, uint64_t session, const crypto::Digest& digest,
                    StateObserver& observer);
  // Does nothing unless the session of `client` is open, or its close is deferred.
  void close_session(ClientId client, CloseCause cause, StateObserver& observer);
  // Closes the sessions whose lease or handover has ended at `clock.lease_time`.
  void close_expired_sessions(StateObserver& observer);

  // Returns the change in `payload` if it has the next number, or starts a generation with a later
  // one up to `max_start_number`. The caller checks its signature.
  [[nodiscard]] std::optional<config::SignedRegistryChange> decode_next_change(
      ByteView payload, uint64_t max_start_number = 0) const;
  void apply_registry_change(const config::SignedRegistryChange& change, StateObserver& observer);
  [[nodiscard]] uint64_t get_membership_number() const {
    return config::get_generation_membership(generation);
  }
  // Forgets the nodes' keys and clocks, before a membership of `replica_count` replicas starts.
  void reset_nodes(size_t replica_count);
  // `key` is authentic.
  void record_node_key(Principal node, const wire::CertifiedKey& key);
  // Returns nullptr if `node` was never replaced.
  [[nodiscard]] const config::NodeConfig* find_replaced_node(Principal node) const;
};

// The state before the first batch.
[[nodiscard]] LogState make_initial_state(const config::ClusterConfig& config);

}  // namespace fenceline::session
