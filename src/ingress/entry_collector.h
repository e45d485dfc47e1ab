// The entries that wait on the core thread for a bundle: the runs of each shard, and the moves and
// renewals in the core's own scheduler. Under a backlog these sources get equal cost.
//
// Entries that wait here can delay a quiet client, so a backlog stays in the shards' schedulers:
// shards send more only when a bundle can follow, and those with a backlog share that bundle.
//
// Limit: for each shard, kShardWindowCost or else what was bundled in about
// sequencer::kMinTurnaround. The shard observes it.
// Thread: the core thread.
#pragma once

#include "ingress/shard_protocol.h"
#include "ingress/submission_scheduler.h"

namespace fenceline::ingress {

class EntryCollector {
 public:
  EntryCollector(wire::Host& host, size_t shard_count, size_t max_bundle_entries);

  void add_run(uint32_t shard_index, const EntryRun& run, ByteView entries);
  [[nodiscard]] SubmissionScheduler& get_scheduler() { return scheduler_; }
  void fill_bundle(sequencer::BundleBuilder& builder);
  // Call while a further bundle may be submitted.
  void send_window_updates();

  [[nodiscard]] bool is_empty() const { return run_bytes_ == 0 && scheduler_.is_empty(); }
  [[nodiscard]] size_t get_queued_bytes() const {
    return run_bytes_ + scheduler_.get_queued_bytes();
  }
  [[nodiscard]] bool has_blocked_shard() const {
    return std::any_of(sources_.begin(), sources_.end() - 1, std::mem_fn(&Source::is_blocked));
  }
  // Whether a bundle would take only a part of what waits here and in the shards.
  [[nodiscard]] bool can_fill_bundle() const;
  [[nodiscard]] Duration get_round_duration() const { return scheduler_.get_round_duration(); }

 private:
  struct QueuedRun {
    EntryRun header;
    size_t size_bytes = 0;
  };

  struct Source {
    std::deque<QueuedRun> runs;
    // The runs' entries, from `offset`.
    Bytes entries;
    size_t offset = 0;
    // Of the queued runs, and of the bundled ones that no WindowUpdate has covered.
    size_t outstanding_cost = 0;
    size_t bundled_cost = 0;
    // The virtual time from which its first run is due.
    uint64_t start_tag = 0;
    size_t window_cost = kShardWindowCost;

    [[nodiscard]] bool is_blocked() const { return outstanding_cost >= window_cost; }
  };

  // Returns the source whose first run is due first, or nullptr.
  [[nodiscard]] Source* select_source();

  wire::Host& host_;
  SubmissionScheduler scheduler_;
  sequencer::BundleBuilder scheduled_run_;
  // One for each shard, and then that of `scheduler_`.
  std::vector<Source> sources_;
  uint64_t virtual_time_ = 0;
  size_t run_bytes_ = 0;
  // The cost that updates have returned, which decays from `update_time_` on.
  double recent_cost_ = 0;
  TimePoint update_time_;
};

}  // namespace fenceline::ingress
