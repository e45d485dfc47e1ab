// Judges the leader by what this replica observes itself: the turnaround of the bundles that it has
// submitted, and the log's time. No client has a say.
//
// Invariant: a delay counts only while the term decides batches, and only beyond what this
// replica's round trips to the memory nodes and to its peers, and the work that was decided
// meanwhile, explain. The failure detector handles a stalled log.
// Thread: the core thread.
#pragma once

#include "consensus/replicated_log.h"
#include "sequencer/bundle_sender.h"
#include "sequencer/lease_timer.h"
#include "sequencer/link_rate_probe.h"

namespace fenceline::sequencer {

class LeaderMonitor {
 public:
  LeaderMonitor(const ReplicaContext& context, consensus::ReplicatedLog& log,
                const BundleSender& bundles, const PeerTable& peers, LeaseTimer& lease_timer);

  void on_term_change();
  void on_malformed_batch(uint64_t term);
  TimePoint poll(Duration renewal_delay);

  // Whether the other followers should time this replica's bundles too.
  [[nodiscard]] bool should_relay() const { return should_relay_; }
  // The turnaround that a correct leader may need.
  [[nodiscard]] Duration get_max_turnaround() const { return max_turnaround_; }
  // The bytes per second at which decided work explains a longer one.
  [[nodiscard]] double get_required_rate() const { return required_rate_; }
  // This replica's durable round trip to the memory nodes, or 0 if no bundle was slow for 1 s.
  [[nodiscard]] Duration get_recent_round_trip() const;
  void collect_metrics(Metrics& metrics) const;

 private:
  // Multiplies `duration` by the ratio of Tuning::leader_timeout to its default, if that is
  // above 1.
  [[nodiscard]] Duration scale_duration(Duration duration) const;
  // The turnaround that needs no explanation.
  [[nodiscard]] Duration get_turnaround_floor() const;
  [[nodiscard]] uint32_t count_doublings() const;
  [[nodiscard]] double compute_required_rate() const;
  // By how much the log's clocks trail the local ones, beyond what a correct leader causes.
  [[nodiscard]] Duration get_excess_clock_lag() const;
  [[nodiscard]] bool can_judge_leader() const;
  [[nodiscard]] bool can_vote_on_delay() const;
  void update_suspicions();

  const ReplicaContext& context_;
  consensus::ReplicatedLog& log_;
  const BundleSender& bundles_;
  const PeerTable& peers_;
  LeaseTimer& lease_timer_;
  // Indexed by ingress. With a common one, a liar's timely bundles would hide a victim's late ones.
  std::vector<DelayMeter> bundle_meters_;
  DelayMeter clock_meter_;
  // Counts the time in which any bundle is late unless decided work explains it.
  DelayMeter overload_meter_;
  LinkRateProbe link_rate_probe_;
  Duration max_turnaround_{};
  double required_rate_ = 0;
  TimePoint last_poll_time_;
  TimePoint last_probe_time_ = TimePoint::min();
  // When a level was last above the relay threshold, or the term began.
  TimePoint last_delay_time_;
  // The entries in the log, and when that number last changed or the term began.
  uint64_t entry_count_ = 0;
  TimePoint last_entry_time_;
  // The same for Counters::stalled_submissions, whatever the term.
  uint64_t submission_count_ = 0;
  TimePoint last_submission_time_;
  // Terms in a row that ended while bundles were late. Quiet periods lower it.
  uint32_t slow_term_count_ = 0;
  bool should_relay_ = false;
  bool suspects_censorship_ = false;
  bool suspects_clock_ = false;
  std::optional<uint64_t> malformed_batch_term_;
};

}  // namespace fenceline::sequencer
