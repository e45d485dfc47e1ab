// Turns a recovery plan into a signed opening, by reading the plan's tail from the memory nodes.
// The leader and the other witnesses use it alike. Thread: the core thread.
#pragma once

#include "consensus/replica_context.h"
#include "consensus/replica_protocol.h"
#include "learner/log_reader.h"

namespace fenceline::consensus {

class OpeningSigner {
 public:
  // `plan` must come from a recovery read for `epoch`. The tail is appended to `tail` unless it is
  // null.
  OpeningSigner(ReplicaContext& context, Epoch epoch, const learner::RecoveryPlan& plan,
                learner::RegisterQueue* tail)
      : context_(context),
        epoch_(epoch),
        plan_(plan),
        reader_(context.remote, plan.base.prefix, plan.get_tail_length(), tail) {}

  // Returns nullopt until the tail has been read.
  [[nodiscard]] const std::optional<CertifyReply>& poll_signature();
  [[nodiscard]] const learner::RecoveryPlan& get_plan() const { return plan_; }
  [[nodiscard]] uint64_t get_unread_count() const { return reader_.get_unread_count(); }
  // Whether `plan` leads to the same opening.
  [[nodiscard]] bool covers(const learner::RecoveryPlan& plan) const {
    return plan.base == plan_.base && plan.anchor == plan_.anchor;
  }

 private:
  ReplicaContext& context_;
  Epoch epoch_;
  learner::RecoveryPlan plan_;
  learner::TailReader reader_;
  std::optional<CertifyReply> signed_opening_;
};

}  // namespace fenceline::consensus
