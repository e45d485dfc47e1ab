// The leader's side of opening one epoch: fence, recovery read, choice of a plan, certification.
//
// Invariant: it reads only after a memory majority has granted the epoch to this incarnation, so at
// most one process of a replica opens an epoch.
// Thread: the core thread.
#pragma once

#include "consensus/opening_signer.h"
#include "learner/fresh_read.h"

namespace fenceline::consensus {

struct CertifiedOpening {
  learner::Certificate certificate;
  Epoch base_epoch;
  // The certificate, then the tail.
  learner::RegisterQueue registers;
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
  // One CertifyRequest. Its replies count even after later attempts.
  struct Attempt {
    learner::RecoveryPlan plan;
    // Set once this replica has read the tail.
    std::optional<learner::Opening> opening;
    // The verified signatures of other witnesses.
    std::map<ReplicaId, crypto::Signature> signatures;
    // The witnesses that reported all nodes of the read set during the attempt.
    learner::NodeSet expected_witnesses;
  };

  [[nodiscard]] bool is_granted() const;
  void update_plan(learner::NodeSet synced);
  [[nodiscard]] std::vector<learner::RecoveryPlan> rank_plans(learner::NodeSet synced) const;
  [[nodiscard]] bool has_quorum(const Attempt& attempt) const;
  void resume_signed_attempt(learner::NodeSet synced);
  [[nodiscard]] Duration get_attempt_timeout() const;
  // The witnesses that have reported the nodes of an attempt's read set, and not signed it.
  [[nodiscard]] learner::NodeSet select_unresponsive_witnesses() const;
  [[nodiscard]] const learner::RecoveryPlan& select_plan(
      const std::vector<learner::RecoveryPlan>& plans) const;
  // The witnesses that have reported all nodes of `read_set`.
  [[nodiscard]] learner::NodeSet select_witnesses(learner::NodeSet read_set) const;
  [[nodiscard]] Duration get_grace_period(learner::NodeSet synced,
                                          const learner::RecoveryPlan& best) const;
  void request_signatures(const learner::RecoveryPlan& plan);
  void match_replies();
  [[nodiscard]] learner::Certificate assemble_certificate(const CertifyReply& own) const;

  ReplicaContext& context_;
  Epoch epoch_;
  learner::FreshRead read_;
  // When a plan first existed.
  std::optional<TimePoint> first_plan_time_;
  // When to choose a read set, or another one.
  TimePoint next_attempt_time_;
  // The attempts that started with the choice of a read set.
  uint32_t attempt_count_ = 0;
  // The last is that of `signer_`.
  std::vector<Attempt> attempts_;
  // Indexed by witness.
  std::array<learner::NodeSet, kMaxNodeCount> reachable_nodes_{};
  learner::RegisterQueue tail_;
  std::optional<OpeningSigner> signer_;
  // Each witness's last reply, until it matches an attempt.
  std::map<ReplicaId, CertifyReply> replies_;
  // Witnesses that sent a bad signature.
  learner::NodeSet ignored_replicas_;
};

}  // namespace fenceline::consensus
