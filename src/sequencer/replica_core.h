// A replica without I/O: consensus, the state machine and the services for clients.
//
// Thread: that of its wire::Host.
#pragma once

#include "consensus/replicated_log.h"
#include "sequencer/acknowledger.h"
#include "sequencer/client_service.h"
#include "sequencer/registry_requests.h"

namespace fenceline::sequencer {

class ReplicaCore final : public wire::Endpoint,
                          private consensus::ReplicaListener,
                          private StateObserver {
 public:
  // Copies `config` and `key`. `host` must outlive the core.
  ReplicaCore(wire::Host& host, const config::ClusterConfig& config, ReplicaId id,
              const crypto::PrivateKey& key);

  [[nodiscard]] std::optional<Principal> identify_peer(const crypto::PublicKey& key) const override;
  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  TimePoint poll() override;
  [[nodiscard]] wire::LatencyRole get_latency_role() const override;
  void collect_metrics(Metrics& metrics) const override;

  // Starts a clean shutdown: a leader stops admitting, acknowledges what is in flight and transfers
  // leadership. The host keeps running the core until is_shutdown_complete, at most 1 s later.
  void begin_shutdown();
  [[nodiscard]] bool is_shutdown_complete() const;

  [[nodiscard]] const StateMachine& get_state_machine() const { return state_; }

 private:
  enum class Phase : uint8_t { kRunning, kDraining, kResigned, kStopped };

  void on_restore(uint64_t batch_count, ByteView state) override;
  void on_batch(const consensus::DecidedBatch& batch) override;
  consensus::Snapshot create_snapshot() override;
  void on_term_change(uint64_t term) override;
  void on_leadership_gained() override;
  void on_leadership_lost() override;

  void on_entry(const EntryRecord& record) override;
  void on_session_closed(ClientId client, uint64_t session, CloseCause cause) override;
  void on_read_barrier(ClientId client, const Nonce& nonce) override;
  void on_registry_change(const config::SignedRegistryChange& change) override;
  void on_invalid_signature(uint64_t term) override;

  // Each returns false if the frame is malformed or its sender may not send it.
  bool handle_node_frame(wire::LinkId link, ByteView frame);
  bool handle_replica_frame(ReplicaId sender, ByteView frame);

  void count_commit(uint64_t order_count, wire::CausalPath path);
  TimePoint propose_batches();
  void publish_hint();
  void publish_spare_followers();
  void set_spare(bool is_spare);
  TimePoint advance_shutdown();

  const config::ClusterConfig config_;
  const crypto::PrivateKey key_;
  StateMachine state_;
  Counters counters_;
  const ReplicaContext context_;
  consensus::ReplicatedLog log_;

  ClientTable clients_;
  QueryService queries_;
  AckRelay relay_;
  Acknowledger acknowledger_;
  RegistryRequests registry_requests_;
  LeaderMonitor leader_monitor_;
  ClientService client_service_;
  // Null unless this replica leads an open epoch.
  std::unique_ptr<Admission> admission_;
  uint64_t admission_id_ = 0;
  // Whether the current term's leader has named this replica in SpareFollowers.
  bool is_spare_ = false;

  // The peers of all links that are not clients'.
  absl::flat_hash_map<wire::LinkId, Principal> node_links_;
  std::vector<Entry> decoded_entries_;
  // The path of the batch that is being applied.
  wire::CausalPath batch_path_;
  Phase phase_ = Phase::kRunning;
  TimePoint phase_deadline_;
};

}  // namespace fenceline::sequencer
