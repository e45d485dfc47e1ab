// A follower's check that other learners can decide what it decides, whichever memory majority they
// reach. On the fast path they need a node with a witness quorum's echoes, which matters once a
// replica reports starvation. On the backup path they need the log on every node of their majority,
// and only the leader writes it.
//
// Invariant: a node that lacks the log counts against at most f leaders between two fast epochs.
// One of any f + 1 leaders is correct and connected, so the node itself is then faulty.
// Thread: the core thread.
#pragma once

#include "consensus/lag_meter.h"

namespace fenceline::consensus {

class ReplicationMonitor {
 public:
  explicit ReplicationMonitor(ReplicaContext& context) : context_(context) {}

  void on_term_change(ReplicaId previous_leader);
  // Whether the current leader keeps the decisions from some learners.
  [[nodiscard]] bool poll_suspicion();

 private:
  struct Sync {
    uint64_t request_id = 0;
    TimePoint deadline;
  };

  struct NodeProgress {
    LagMeter meter;
    std::optional<Sync> sync;
    // The node lags on the backup path, although it has answered a sync in time.
    bool is_skipped = false;
    // The leaders whose terms ended with `is_skipped`.
    NodeSet skipping_leaders;
  };

  [[nodiscard]] uint64_t get_learnable_length(const NodeView& node, Epoch epoch) const;
  void probe_node(MemoryNodeId node, NodeProgress& progress);

  ReplicaContext& context_;
  DecisionSampler sampler_;
  std::array<NodeProgress, kMaxNodeCount> nodes_;
  bool is_suspected_ = false;
};

}  // namespace fenceline::consensus
