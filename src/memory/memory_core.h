// A memory node without I/O: routes each frame to the part that serves it, by the sender's role.
//
// Invariants: only replicas write, change permissions and trim; only the operator commands; every
// member of the cluster may read. Any other frame is counted and dropped.
// Thread: the memory node's.
#pragma once

#include <map>
#include <memory>

#include "memory/history/backfill.h"
#include "memory/history/retention_holds.h"
#include "memory/history/scrubber.h"
#include "memory/key_attestation_service.h"
#include "memory/operator_service.h"
#include "memory/protocol/access_control.h"
#include "memory/read_service.h"
#include "memory/regions/trim_service.h"
#include "memory/regions/watch_service.h"
#include "memory/regions/write_service.h"
#include "memory/rejoin/peer_exchange.h"

namespace fenceline::memory {

class MemoryCore final : public wire::Endpoint {
 public:
  // Each link can cost a send per write, so a replica's oldest link is closed beyond this number.
  static constexpr size_t kMaxReplicaLinks = 4;

  // Recovers the node from `store` and dials its peers. `host` and `store` must outlive the core,
  // which polls the store and includes its metrics. An offline reader lacks the node's `key`
  // and `store_identity`.
  [[nodiscard]] static Result<std::unique_ptr<MemoryCore>> create(
      wire::Host& host, const config::ClusterConfig& config, MemoryNodeId id, storage::Store& store,
      const crypto::PrivateKey* key = nullptr, storage::StoreIdentity store_identity = {});

  [[nodiscard]] std::optional<Principal> identify_peer(const crypto::PublicKey& key) const override;
  [[nodiscard]] std::optional<Principal> identify_certified_peer(
      const wire::CertifiedKey& key) const override;
  [[nodiscard]] bool is_key_revoked(const crypto::PublicKey& key) const override;
  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  TimePoint poll() override;
  [[nodiscard]] wire::LatencyRole get_latency_role() const override {
    return wire::LatencyRole::kOnCommitPath;
  }
  void collect_metrics(Metrics& metrics) const override;

 private:
  struct Link {
    Principal peer;
    bool is_outgoing;
  };

  MemoryCore(wire::Host& host, const config::ClusterConfig& config, MemoryNodeId id,
             std::unique_ptr<NodeState> state, const crypto::PrivateKey* key,
             storage::StoreIdentity store_identity);

  // These return false for a frame that is malformed or not permitted to its sender.
  [[nodiscard]] bool handle_request(wire::LinkId link, Principal sender, ByteView frame);
  [[nodiscard]] bool handle_peer_message(wire::LinkId link, MemoryNodeId peer, ByteView frame);
  [[nodiscard]] bool handle_mirror_message(wire::LinkId link, MirrorId mirror, ByteView frame);

  // The work that is not tied to one request. It also retries whatever a full disk refused.
  void run_maintenance();
  void maintain_history();
  [[nodiscard]] bool is_healthy() const;
  void report_health();
  // After a change of the generation state, closes all links that carried the previous one.
  void drop_outdated_links();
  void drop_learner_links();
  void apply_node_changes();
  void apply_access_list();
  // Locks the previous key of `node` out.
  void replace_node(Principal node, const config::NodeConfig& replacement);
  // Oldest first.
  [[nodiscard]] std::vector<wire::LinkId> find_links(Principal peer) const;
  // Closes `link` and rejects the frames that the host has already read from it.
  void drop_link(wire::LinkId link);
  void connect_peer(MemoryNodeId peer);

  std::unique_ptr<NodeState> state_;
  NodeContext context_;
  PeerTable peers_;
  Rejoin rejoin_;
  GenerationService generations_;
  StandbyGate standby_{context_, peers_, generations_};
  Permissions permissions_;
  WriteService writes_;
  WatchService watches_;
  ReadService reads_;
  TrimService trims_;
  OperatorService operator_;
  RetentionService retention_;
  RetentionHolds holds_{context_};
  PeerExchange exchange_;
  Backfill backfill_;
  Scrubber scrubber_;
  std::optional<KeyAttestationService> attestations_;
  AccessControl access_{context_.host};

  std::map<wire::LinkId, Link> links_;
  // The generation, and whether it was sealed, when the links were last dropped.
  std::pair<uint64_t, bool> link_generation_{state_->get_generation().get_number(),
                                             state_->get_control().is_sealed()};
  // Of the key with which this process runs.
  uint64_t key_version_ = context_.config.memory_nodes[context_.id.value].key_version;
  TimePoint maintenance_time_;
  size_t applied_change_count_ = 0;
  storage::DiskFault logged_fault_ = storage::DiskFault::kNone;
  uint64_t logged_damage_count_ = 0;
  uint64_t excess_link_count_ = 0;
  uint64_t rejected_frame_count_ = 0;
};

}  // namespace fenceline::memory
