// Finds out, for monitoring only, what this replica's oldest commit is waiting for, and measures
// each peer's delay. A commit is an own bundle until it has a witness quorum of MACs, or else the
// log's next batch or heartbeat. It is slow after half of Tuning::abort_timeout.
//
// Invariant: it reads no clock, sends nothing and has no deadline. It samples the replica before
// the events of a round, so it sees the state that has held since the previous round, however long
// ago. Thread: the core thread.
#pragma once

#include "consensus/replicated_log.h"
#include "ingress/mac_router.h"
#include "replica/peer_delay_meter.h"
#include "replica/slow_commit_log.h"
#include "sequencer/bundle_sender.h"

namespace fenceline::replica {

class CommitTracer {
 public:
  // The referenced objects outlive the tracer.
  CommitTracer(const sequencer::ReplicaContext& context, consensus::ReplicatedLog& log,
               const sequencer::BundleSender& bundles, const ingress::MacRouter& macs);

  // Call before each event that can change the log or the peers' progress.
  void sample_if_due(TimePoint now) {
    if (now - sample_time_ >= sample_interval_) {
      take_sample(now);
    }
  }
  void on_proposal(TimePoint now);
  void on_batch(TimePoint now, bool is_heartbeat) {
    if (slow_commits_.is_waiting()) {
      check_late_batch(now, is_heartbeat);
    }
    next_batch_time_ = now + heartbeat_interval_;
  }
  void on_term_change(TimePoint now);
  // The state's last entry is of an own bundle.
  void on_own_entries(TimePoint now);
  // `deadline` is what the core's poll returns.
  void on_round_end(TimePoint now, TimePoint deadline) {
    round_time_ = now;
    deadline_ = deadline;
    if (write_delays_.has_marks() || mac_delays_.has_marks()) {
      record_peer_progress(now);
    }
  }
  void collect_metrics(Metrics& metrics) const;

 private:
  // An epoch, and a length of its log.
  using LogPosition = std::pair<Epoch, uint64_t>;

  // A position that a quorum of peers has to reach, and since when.
  template <typename Position>
  struct Goal {
    Position position{};
    TimePoint time;
  };

  struct Wait {
    TimePoint start_time = kNoDeadline;
    WaitTarget target;
  };

  void record_peer_progress(TimePoint now);
  void check_late_batch(TimePoint now, bool is_heartbeat);
  void take_sample(TimePoint now);
  // Each keeps its goal until a quorum has reached it, and then takes the newest one.
  [[nodiscard]] Wait update_mac_wait();
  [[nodiscard]] Wait update_write_wait(TimePoint now);
  [[nodiscard]] WaitTarget find_decision_target() const;
  // The followers that have not echoed an undecided batch of a backup epoch.
  [[nodiscard]] learner::NodeSet find_missing_echoes() const;
  [[nodiscard]] LogPosition get_node_position(uint32_t node_index) const;
  // The end of this leader's writes; the lowest position on a follower.
  [[nodiscard]] LogPosition get_written_position() const;

  // Each round uses the members up to `mac_delays_`.
  const Duration slow_commit_age_;
  const Duration sample_interval_ = slow_commit_age_ / 4;
  const Duration heartbeat_interval_;
  TimePoint sample_time_;
  TimePoint round_time_;
  TimePoint deadline_ = kNoDeadline;
  TimePoint next_batch_time_ = kNoDeadline;
  // Positions of MACs are entry numbers.
  Goal<uint64_t> last_own_entry_;
  PeerDelayMeter<LogPosition> write_delays_;
  PeerDelayMeter<uint64_t> mac_delays_;

  const sequencer::ReplicaContext& context_;
  const consensus::ReplicatedLog& log_;
  const learner::RemoteMemory& remote_;
  const sequencer::BundleSender& bundles_;
  const ingress::MacRouter& macs_;
  const config::Quorums quorums_;

  Goal<uint64_t> mac_goal_;
  Goal<LogPosition> write_goal_;
  // The newest write in the last sample.
  LogPosition sampled_position_;
  // The start of the oldest wait, and the last slot in the first sample that saw it.
  TimePoint wait_start_time_;
  uint64_t wait_slot_ = 0;
  ReplicaId sampled_leader_;
  // The epoch of the last batch, if that was a heartbeat which has ended a slow wait.
  std::optional<Epoch> late_heartbeat_epoch_;
  SlowCommitLog slow_commits_;
};

}  // namespace fenceline::replica
