// A follower's check that other replicas can decide what it decides, whichever memory majority they
// reach. They need a node on which a witness quorum has reported the decision. That matters once a
// replica reports starvation, and a correct leader that reaches a witness quorum can bring it
// about. Thread: the core thread.
#pragma once

#include "consensus/lag_meter.h"

namespace fenceline::consensus {

class ReplicationMonitor {
 public:
  explicit ReplicationMonitor(ReplicaContext& context) : context_(context) {}

  void on_term_change();
  // Whether the current leader keeps the decisions from some learners.
  [[nodiscard]] bool poll_suspicion();

 private:
  ReplicaContext& context_;
  DecisionSampler sampler_;
  // Indexed by memory node.
  std::array<LagMeter, kMaxNodeCount> meters_;
  bool is_suspected_ = false;
};

}  // namespace fenceline::consensus
