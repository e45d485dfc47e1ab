// The leader's side of opening one epoch: fence, recovery read, choice of a plan, certification.
//
// Invariant: it reads only after a memory majority has granted the epoch to this incarnation, so at
// most one process of a replica opens an epoch.
// Thread: the core thread.
#pragma once

#include <unordered_set>

#include "consensus/opening_signer.h"
#include "learner/fresh_read.h"

namespace fenceline::consensus {

struct CertifiedOpening {
  Certificate certificate;
  Epoch base_epoch;
  // The certificate, then the tail.
  RegisterQueue registers;
};

class EpochOpener {
 public:
  // Sends the fence.
  EpochOpener(ReplicaContext& context, Epoch epoch);
  EpochOpener(const EpochOpener&) = delete;
  EpochOpener& operator=(const EpochOpener&) = delete;

  void on_reply(ReplicaId sender, const CertifyReply& reply);
  void on_report(ReplicaId sender, const ReachabilityReport& report);
  // Returns the result once a witness quorum has signed.
  [[nodiscard]] std::optional<CertifiedOpening> poll_opening();
  [[nodiscard]] TimePoint get_deadline() const;

 private:
  struct Reply {
    CertifyReply message;
    bool is_verified = false;
  };

  [[nodiscard]] bool is_granted() const;
  void update_plan(NodeSet synced);
  [[nodiscard]] std::vector<RecoveryPlan> rank_plans(NodeSet synced) const;
  void record_missing_replies();
  [[nodiscard]] const RecoveryPlan& select_plan(const std::vector<RecoveryPlan>& plans) const;
  // The witnesses that have reported all nodes of `read_set`.
  [[nodiscard]] NodeSet select_witnesses(NodeSet read_set) const;
  [[nodiscard]] Duration get_grace_period(NodeSet synced, const RecoveryPlan& best) const;
  void request_signatures(const RecoveryPlan& plan);
  [[nodiscard]] std::optional<Certificate> assemble_certificate(const CertifyReply& own);

  ReplicaContext& context_;
  Epoch epoch_;
  FreshRead read_;
  // When a plan first existed.
  std::optional<TimePoint> first_plan_time_;
  // When to choose a read set, or another one.
  TimePoint next_attempt_time_;
  uint32_t attempt_count_ = 0;
  NodeSet read_set_;
  std::unordered_multiset<NodeSet> attempted_read_sets_;
  // Indexed by witness.
  std::array<NodeSet, kMaxNodeCount> reachable_nodes_{};
  // Witnesses that reported the nodes of an attempt's read set, and did not sign in time.
  NodeSet unresponsive_replicas_;
  RegisterQueue tail_;
  std::optional<OpeningSigner> signer_;
  // Each witness's last reply.
  std::map<ReplicaId, Reply> replies_;
  // Witnesses that sent a bad signature.
  NodeSet ignored_replicas_;
};

}  // namespace fenceline::consensus
