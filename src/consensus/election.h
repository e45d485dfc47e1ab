// Chooses the term that this replica requests from the memory nodes: the current one while it has
// no suspicion, and otherwise the next whose leader is available, reaches a memory majority and
// is not among the last f that were deposed while connected. A node enters a term once a witness
// quorum requests it, so a lone suspicion changes nothing and can be withdrawn. Thread: the core
// thread.
#pragma once

#include "consensus/failure_detector.h"
#include "consensus/replication_monitor.h"
#include "consensus/suspicion.h"
#include "learner/learner.h"

namespace fenceline::consensus {

class Election {
 public:
  Election(ReplicaContext& context, const learner::Learner& learner)
      : context_(context), learner_(learner), detector_(context), replication_monitor_(context) {}

  // Joins the highest term that a memory node has entered. Returns it if it is new.
  [[nodiscard]] std::optional<uint64_t> poll_term();
  // Updates the suspicions and the request.
  TimePoint poll();

  void set_suspicion(Suspicion cause, bool is_suspected) {
    suspicions_[static_cast<size_t>(cause)] = is_suspected;
  }
  // Sends the request if the suspicions have changed it.
  void update_request();
  void restart_timeout() { detector_.restart_timeout(); }
  void record_opening_work() { detector_.record_opening_work(); }
  // Notes for the metric whether the leader has resigned.
  void record_resignation();
  void on_replica_disconnected(ReplicaId replica);
  // Returns false unless `term` is one of the n that follow the current one.
  [[nodiscard]] bool request_transfer(uint64_t term);

  [[nodiscard]] bool has_decided_within(Duration period) const {
    return detector_.get_last_decision_time() > context_.host.get_time() - period;
  }
  void collect_metrics(Metrics& metrics) const;

 private:
  [[nodiscard]] ReplicaId get_leader() const {
    return context_.config.get_leader(context_.remote.get_epoch().term);
  }
  void count_leader_change(uint64_t term);
  void record_deposition(uint64_t next_term);
  void poll_candidacy();
  void update_suspicions();
  [[nodiscard]] bool has_equivocation() const;
  [[nodiscard]] bool poll_stale_term();
  [[nodiscard]] bool poll_exclusion();
  [[nodiscard]] learner::NodeSet select_successors() const;
  [[nodiscard]] uint64_t choose_term() const;

  ReplicaContext& context_;
  const learner::Learner& learner_;
  FailureDetector detector_;
  ReplicationMonitor replication_monitor_;
  // Unset until a memory majority has reported.
  std::optional<uint64_t> term_;
  TimePoint term_start_time_;
  // The ping that precedes this term's Candidacy, until a memory majority has answered it.
  std::optional<uint64_t> candidacy_ping_id_;
  learner::NodeSet pinged_nodes_;
  std::optional<uint64_t> requested_term_;
  // When to send a request for a later term again.
  TimePoint repeat_time_ = kNoDeadline;

  std::bitset<kSuspicionNames.size()> suspicions_;
  // When the link to the current leader closed.
  std::optional<TimePoint> disconnect_time_;
  bool has_leader_resigned_ = false;
  // Since when some restarted memory node has needed a higher round.
  std::optional<TimePoint> exclusion_time_;
  // The batch count at the first decision seen in this term. Its leader wrote all later batches.
  std::optional<uint64_t> first_decided_count_;
  std::optional<uint64_t> transfer_term_;
  // Oldest first, and at most f, so that a correct replica always remains eligible.
  std::vector<ReplicaId> deposed_replicas_;

  // Indexed by Suspicion.
  std::array<uint64_t, kSuspicionNames.size()> leader_change_counts_{};
  // Terms that only other replicas, or the operator, asked for.
  uint64_t joined_term_count_ = 0;
  uint64_t withdrawal_count_ = 0;
  uint64_t equivocation_count_ = 0;
  uint64_t stale_term_count_ = 0;
};

}  // namespace fenceline::consensus
