// What the log shows of each ingress. Every replica counts all of them, so an operator can identify
// an ingress that its clients leave without believing that ingress.
// Thread: the core thread.
#pragma once

#include "base/metrics.h"
#include "session/state_machine.h"

namespace fenceline::replica {

class IngressStatistics {
 public:
  IngressStatistics(const session::StateMachine& state, uint32_t replica_count)
      : state_(state), entry_counts_(replica_count), departure_counts_(replica_count) {}

  void record_entries(ReplicaId ingress, uint64_t entry_count) {
    entry_counts_[ingress.value] += entry_count;
  }
  void record_move(ReplicaId ingress, const session::EntryRecord& record);
  void on_restore();
  void collect_metrics(Metrics& metrics) const;

 private:
  const session::StateMachine& state_;
  // Indexed by replica.
  std::vector<uint64_t> entry_counts_;
  std::vector<uint64_t> departure_counts_;
  // Indexed by client: the destination of its last move.
  std::vector<std::optional<ReplicaId>> ingresses_;
};

}  // namespace fenceline::replica
