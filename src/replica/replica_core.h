// A replica without I/O: consensus, the state machine and an ingress.
//
// Thread: that of its wire::Host.
#pragma once

#include "consensus/replicated_log.h"
#include "ingress/ingress.h"
#include "replica/commit_tracer.h"
#include "replica/ingress_statistics.h"
#include "replica/key_attestation_relay.h"
#include "replica/mac_sender.h"
#include "replica/registry_requests.h"
#include "replica/stall_detector.h"
#include "sequencer/clock_recovery.h"
#include "sequencer/leader_monitor.h"
#include "sequencer/link_rate_limiter.h"
#include "sequencer/memory_clock_sampler.h"

namespace fenceline::replica {

class ReplicaCore final : public wire::Endpoint,
                          private learner::ReplicaListener,
                          private session::StateObserver {
 public:
  // Copies `config` and `key`. `host` must outlive the core, and must run shards.
  ReplicaCore(wire::Host& host, const config::ClusterConfig& config, ReplicaId id,
              const crypto::PrivateKey& key);

  [[nodiscard]] std::optional<Principal> identify_peer(const crypto::PublicKey& key) const override;
  [[nodiscard]] uint64_t start_registry_barrier() override { return log_.start_barrier(); }
  [[nodiscard]] bool has_passed_registry_barrier(uint64_t barrier) const override {
    return log_.has_passed_barrier(barrier);
  }
  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  void on_shard_frame(uint32_t shard_index, ByteView frame) override {
    ingress_.on_shard_frame(shard_index, frame);
  }
  TimePoint poll() override;
  [[nodiscard]] wire::LatencyRole get_latency_role() const override;
  void collect_metrics(Metrics& metrics) const override;

  // Starts a clean shutdown: the ingress stops bundling and acknowledges what is in flight, and a
  // leader then transfers leadership. The host keeps running the core until is_shutdown_complete,
  // at most 1 s later.
  void begin_shutdown();
  [[nodiscard]] bool is_shutdown_complete() const;

  [[nodiscard]] const session::StateMachine& get_state_machine() const { return state_; }
  [[nodiscard]] sequencer::MacKeys& get_mac_keys() { return mac_keys_; }

 private:
  enum class Phase : uint8_t { kRunning, kDraining, kResigned, kStopped };

  void on_restore(uint64_t batch_count, ByteView state) override;
  void on_batch(const learner::DecidedBatch& batch) override;
  learner::Snapshot create_snapshot() override;
  uint64_t get_signature_count() const override { return state_.get_signature_count(); }
  uint64_t get_checkpoint_interval_factor() const override;
  void on_term_change(uint64_t term) override;
  void on_leadership_gained() override;
  void on_leadership_lost() override;

  void on_clock_statement(const session::ClockStatement& statement) override;
  void on_bundle_begin(const session::Bundle& bundle) override;
  void on_bundle_end(const session::Bundle& bundle) override;
  void on_upcoming_entry(ClientId client) override;
  void on_entry(const session::EntryRecord& record) override;
  void on_session_closed(ClientId client, uint64_t session, session::CloseCause cause) override;
  void on_close_deferred(ClientId client, uint64_t session, session::CloseCause cause) override;
  void on_registry_change(const config::SignedRegistryChange& change) override;

  // Each returns false if the frame is malformed or its sender may not send it.
  bool handle_node_frame(wire::LinkId link, ByteView frame);
  bool handle_replica_frame(wire::LinkId link, ReplicaId sender, ByteView frame);

  [[nodiscard]] bool handle_mac_run(ReplicaId sender, const sequencer::MacRun& run);
  void send_answer(ReplicaId ingress, const sequencer::PeerAnswer& answer, ByteView encoded);
  void apply_batch(const learner::DecidedBatch& batch);
  void count_commit(uint64_t order_count, wire::CausalPath path);
  [[nodiscard]] bool is_key_replaced() const;
  [[nodiscard]] Duration get_clock_lag() const;
  [[nodiscard]] bool is_time_stale() const;
  // While this holds, the replica withholds each reply after which a peer would sign an entry.
  [[nodiscard]] bool can_leader_backdate() const;
  [[nodiscard]] bool should_ignore_client_frame(ByteView frame);
  TimePoint poll_log();
  [[nodiscard]] bool has_lasting_stall() const;
  void report_stall();
  void publish_access_list();
  TimePoint publish_status();
  TimePoint submit_bundles();
  TimePoint propose_batches();
  TimePoint advance_shutdown();

  const config::ClusterConfig config_;
  const crypto::PrivateKey key_;
  session::StateMachine state_;
  sequencer::Counters counters_;
  const sequencer::ReplicaContext context_;
  consensus::ReplicatedLog log_;

  sequencer::PeerTable peers_;
  sequencer::ProposalQueue proposals_;
  sequencer::LinkRateLimiter rate_limiter_;
  sequencer::BundleSender bundles_;
  sequencer::LeaseTimer lease_timer_;
  sequencer::ClockRecovery clock_recovery_{config_};
  sequencer::MemoryClockSampler memory_clocks_{log_.get_memory_client().get_remote()};
  MacSender mac_sender_{context_.host, peers_};
  sequencer::LeaderMonitor leader_monitor_;
  sequencer::MacKeys mac_keys_;
  query::QueryService query_service_;
  RegistryRequests registry_requests_;
  KeyAttestationRelay attestations_{log_.get_memory_client().get_remote()};

  ingress::ClientTable clients_;
  ingress::QueryRelay query_relay_;
  ingress::Ingress ingress_;
  IngressStatistics statistics_;
  CommitTracer commit_tracer_{context_, log_, bundles_, ingress_.get_macs()};
  StallDetector stall_detector_{config_};
  TimePoint stall_sample_time_;
  std::optional<TimePoint> stall_start_time_;
  bool is_stall_reported_ = false;

  // The peers of all links that are not clients'.
  absl::flat_hash_map<wire::LinkId, Principal> node_links_;
  // Of the batch and the bundle that are being applied.
  uint64_t batch_term_ = 0;
  wire::CausalPath batch_path_;
  ReplicaId bundle_ingress_;
  uint64_t entry_count_before_bundle_ = 0;
  Bytes bundle_macs_;

  // Once `start_barrier_` has passed, every batch above `start_batch_count_` is known to have been
  // decided after `start_time_`. Only a ClockLimiter needs that.
  TimePoint start_time_ = context_.host.get_time();
  std::optional<uint64_t> start_barrier_;
  uint64_t start_batch_count_ = UINT64_MAX;

  uint64_t restore_count_ = 0;
  Phase phase_ = Phase::kRunning;
  TimePoint phase_deadline_;
};

}  // namespace fenceline::replica
