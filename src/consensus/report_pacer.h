// Decides whether this replica is a spare follower, which gets the memory nodes' reports in batches
// and does not poll. An acknowledgment needs f + 1 MACs, so the leader and its first f available
// successors suffice. See journal/report-pacing.md.
//
// Invariant: a spare still decides and acknowledges everything, at most memory::kReportInterval
// later. So a wrong choice, or a lie, costs no more than that. Thread: the core thread.
#pragma once

#include "consensus/replica_context.h"

namespace fenceline::consensus {

class ReportPacer {
 public:
  explicit ReportPacer(ReplicaContext& context) : context_(context) {}

  // `sender` has sent this ingress its MACs up to entry `last_entry_number`. A sender whose MACs
  // keep arriving among the first f gets an UrgencyRequest.
  void record_macs(ReplicaId sender, uint64_t last_entry_number);
  void on_urgency_request();
  // It has no deadline: without events there is no report to delay.
  void poll();

  [[nodiscard]] bool is_spare() const { return is_spare_; }

 private:
  struct MacSource {
    uint64_t last_entry_number = 0;
    // Since when all of its MACs have arrived among the first f.
    std::optional<TimePoint> needed_since;
    TimePoint next_request_time;
  };

  [[nodiscard]] bool is_leader_or_first_successor() const;

  ReplicaContext& context_;
  std::array<MacSource, kMaxNodeCount> sources_{};
  TimePoint urgency_end_time_;
  bool is_spare_ = false;
};

}  // namespace fenceline::consensus
