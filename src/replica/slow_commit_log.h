// Sums what a slow commit has waited for, and reports the largest part in metrics and in a log
// line. Commits that are slow at the same time count as one.
//
// Limit: one line in kMinLineInterval, for the slowest commit since the previous line.
// Thread: the core thread.
#pragma once

#include <map>

#include "base/metrics.h"
#include "base/time.h"
#include "learner/node_view.h"

namespace fenceline::replica {

enum class WaitCause : uint8_t { kSelf, kCatchUp, kLeader, kMemoryNodes, kEchoes, kMacs };

struct WaitTarget {
  WaitCause cause = WaitCause::kSelf;
  // Memory nodes for kMemoryNodes, and otherwise replicas.
  learner::NodeSet nodes;
};

class SlowCommitLog {
 public:
  static constexpr Duration kMinLineInterval = std::chrono::seconds(1);
  // A wait that does not end is reported this often.
  static constexpr Duration kMaxWaitDuration = std::chrono::seconds(10);

  SlowCommitLog(size_t replica_count, size_t memory_node_count)
      : replica_waits_(replica_count), memory_node_waits_(memory_node_count) {}

  // The oldest commit is `age` old, and has waited for `target` during the last `duration`.
  // `last_slot` was the last applied slot when its wait began.
  void record_wait(const WaitTarget& target, Duration duration, Duration age, uint64_t last_slot);
  // What the current commit has waited for `cause` counts for `target` instead.
  void reassign_waits(WaitCause cause, const WaitTarget& target);
  // Forgets what the current commit has waited for `cause`, and returns that duration.
  Duration discard_waits(WaitCause cause);
  [[nodiscard]] bool is_waiting() const { return !durations_.empty(); }
  // No commit is slow any more.
  void end_wait();
  [[nodiscard]] bool is_line_due(TimePoint now) const {
    return slowest_.has_value() && now >= next_line_time_;
  }
  // Requires is_line_due(now).
  [[nodiscard]] std::string take_line(TimePoint now);
  void collect_metrics(Metrics& metrics) const;

 private:
  struct SlowCommit {
    uint64_t last_slot = 0;
    Duration latency{};
    WaitTarget target;
  };

  // The current one. `durations_` is empty while there is none.
  SlowCommit commit_;
  std::map<std::pair<WaitCause, uint64_t>, Duration> durations_;
  Duration total_duration_{};

  // Since the last line.
  std::optional<SlowCommit> slowest_;
  uint64_t unreported_count_ = 0;
  TimePoint next_line_time_;

  std::array<uint64_t, static_cast<size_t>(WaitCause::kMacs) + 1> commit_counts_{};
  std::vector<Duration> replica_waits_;
  std::vector<Duration> memory_node_waits_;
};

}  // namespace fenceline::replica
