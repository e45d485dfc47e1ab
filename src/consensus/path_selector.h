// Tells the leader when to raise the round, and whether the next epoch is fast or backup. No choice
// here affects safety. Thread: the core thread.
#pragma once

#include "consensus/lag_meter.h"

namespace fenceline::consensus {

enum class RoundCause : uint8_t {
  // Aborts: fewer nodes than a fast quorum are connected, or keep up with the majority.
  kDisconnected,
  kTimeout,
  // An abort: a replica cannot decide, because too few followers echo on a fast quorum.
  kFollowerLag,
  // A fast quorum keeps up again, and the hold-down is over.
  kFastReturn,
  // A connected node cannot take part in the current epoch.
  kReadmission,
};

class PathSelector {
 public:
  explicit PathSelector(ReplicaContext& context) : context_(context) {}

  // The epoch to fence next: at the start of a term, or because of `cause`.
  [[nodiscard]] Epoch start_epoch(std::optional<RoundCause> cause);
  // A reason to leave the epoch that was started last.
  [[nodiscard]] std::optional<RoundCause> poll_cause();
  [[nodiscard]] TimePoint get_deadline() const { return lag_ ? lag_->deadline : kNoDeadline; }
  void collect_metrics(Metrics& metrics) const;

 private:
  // A prefix that a majority stores, and the time by which a fast quorum must store it too.
  struct LagSample {
    uint64_t length = 0;
    TimePoint deadline;
    bool is_extended = false;
  };

  [[nodiscard]] bool has_fast_quorum() const;
  [[nodiscard]] bool has_excluded_node() const;
  // Whether a fast quorum met the deadline of the sample that just ended, if one did.
  [[nodiscard]] std::optional<bool> poll_lag_sample();
  [[nodiscard]] Duration poll_follower_lag();

  ReplicaContext& context_;
  Epoch epoch_;
  TimePoint start_time_;
  std::optional<LagSample> lag_;
  DecisionSampler sampler_;
  LagMeter follower_meter_;
  // Since when every sample of this epoch has been met.
  std::optional<TimePoint> timely_since_;
  // Indexed by RoundCause.
  std::array<uint64_t, 5> cause_counts_{};
};

}  // namespace fenceline::consensus
