// Turns what only the sequencer can see (censorship, complaints, invalid signatures and clock skew)
// into suspicions of the current leader.
// Thread: the core thread.
#pragma once

#include <bitset>

#include "consensus/replicated_log.h"
#include "sequencer/censorship_monitor.h"
#include "sequencer/clock_monitor.h"
#include "sequencer/complaint_budget.h"
#include "sequencer/read_barrier_monitor.h"
#include "sequencer/registry_requests.h"
#include "sequencer/timeout_complaints.h"

namespace fenceline::sequencer {

class LeaderMonitor {
 public:
  LeaderMonitor(const ReplicaContext& context, consensus::ReplicatedLog& log,
                const RegistryRequests& registry_requests);

  void on_term_change(uint64_t term);
  // `header` is empty for a heartbeat or a malformed batch.
  void on_batch(uint64_t term, const std::optional<BatchHeader>& header);
  void on_escalation(const Escalation& escalation, const std::vector<Entry>& entries) {
    censorship_.on_escalation(escalation, entries);
  }
  void on_escalation_offer(ClientId client, wire::LinkId link) {
    censorship_.on_offer(client, link);
  }
  void on_complaint(ClientId client, const Complaint& complaint);
  void on_read_barrier_retry(const ForwardedReadBarrier& barrier, bool should_time);
  void on_read_barrier(ClientId client, const Nonce& nonce) {
    read_barriers_.remove_barrier(client, nonce);
  }
  // The state is now that of the checkpoint after `batch_count` batches.
  void on_restore(uint64_t batch_count);
  TimePoint poll();

 private:
  struct AwaitedChange {
    uint64_t number = 0;
    Duration start{};
  };

  // Whether the leader has ignored a request that began at the progress time `start`.
  [[nodiscard]] bool poll_overdue(Duration start);
  // Returns the progress time since which the next change has waited; the present if none waits.
  [[nodiscard]] Duration poll_registry_change();
  // Returns true if the suspicion changed.
  bool set_suspicion(consensus::Suspicion cause, bool is_suspected);

  const ReplicaContext& context_;
  consensus::ReplicatedLog& log_;
  const RegistryRequests& registry_requests_;
  uint64_t term_ = 0;
  bool has_restored_ = false;
  // The progress time at which the term began.
  Duration term_start_{};
  AwaitedChange awaited_change_;
  // For the oldest registry change or read barrier.
  ProgressTimer sessionless_timer_;
  ProgressClock progress_clock_;
  CensorshipMonitor censorship_;
  ReadBarrierMonitor read_barriers_{context_.host};
  TimeoutComplaints timeout_complaints_;
  ComplaintBudget complaints_;
  ClockMonitor clock_monitor_;
  // The last decision that advanced the censorship timers.
  memory::LogPrefix counted_decision_;
  std::bitset<consensus::kSuspicionNames.size()> suspicions_;
};

}  // namespace fenceline::sequencer
