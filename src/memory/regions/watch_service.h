// Standing reads: reports what is published and new to each watcher. Those on the commit path get
// their reports at once, and the others in batches; see journal/report-pacing.md.
//
// Invariant: a watch is a cursor and queues nothing. A slow watcher falls behind, and skips what a
// trim removes in the meantime.
// Thread: the memory node's.
#pragma once

#include <vector>

#include "memory/regions/permissions.h"

namespace fenceline::memory {

class WatchService {
 public:
  // How long the echoes of a fast epoch wait for registers to share a frame with.
  static constexpr Duration kLazyEchoDelay = std::chrono::milliseconds(2);
  // A subscriber with ReportPace::kAutomatic gets batched reports unless it is among the first this
  // many, which are usually a matching engine and its standby.
  static constexpr size_t kMaxFavoredSubscribers = 2;

  WatchService(NodeContext& context, const Permissions& permissions)
      : context_(context), permissions_(permissions) {}

  void handle_watch(wire::LinkId link, Principal watcher, const WatchRequest& request);
  // Does nothing on a link without a watch.
  void handle_sync(wire::LinkId link, const SyncRequest& request);
  void remove_link(wire::LinkId link);

  // Sends the reports that are due and returns the time of the next.
  TimePoint send_reports();
  void collect_metrics(Metrics& metrics) const;

 private:
  struct PendingSync {
    uint64_t request_id = 0;
    // The reply waits until the store has committed this.
    storage::Position position = 0;
  };

  struct Watch {
    wire::LinkId link;
    Principal watcher;
    WatchMode mode = WatchMode::kTableOnly;
    bool should_show_withheld_logs = false;
    ReportPace requested_pace = ReportPace::kAutomatic;
    bool is_batched = false;
    // The registers up to here are reported as digests, whatever the mode.
    LogPrefix digests_end;
    std::optional<PendingSync> sync;
    // The next register to report.
    Epoch epoch;
    uint64_t index = 0;
    // What the watcher has been sent.
    uint64_t echo_version = 0;
    uint64_t table_version = 0;
    size_t node_change_count = 0;
    LogPrefix trim_point;
    LogPrefix last_replacement;
    // The sum of the table and region versions when nothing was left to send.
    uint64_t complete_version = 0;
    TimePoint echo_deadline = kNoDeadline;
    TimePoint last_report_time;

    void move_cursor(Epoch next_epoch, uint64_t next_index);
  };

  [[nodiscard]] Watch* find_watch(wire::LinkId link);
  void close_incomplete_watches();
  void arrange_watches(ReplicaId leader);
  [[nodiscard]] bool can_defer_reports(const Watch& watch) const;
  // Returns the time of the watch's next report.
  TimePoint serve_watch(Watch& watch, uint64_t version, TimePoint now);
  // These return false if the link's backlog stopped them.
  [[nodiscard]] bool report_control(Watch& watch);
  [[nodiscard]] bool report_logs(Watch& watch);
  [[nodiscard]] bool report_epoch(Watch& watch, const EpochRegions& regions, bool is_sealed);
  void report_checkpoint(Watch& watch, const Checkpoint& checkpoint);
  void report_next_run(Watch& watch, const EpochRegions& regions);
  // Sends `run` with the echoes that report_ holds.
  void send_log_report(Watch& watch, const LogRun& run);

  NodeContext& context_;
  const Permissions& permissions_;
  // One per link, in the order in which their frames leave.
  std::vector<Watch> watches_;
  std::optional<ReplicaId> arranged_for_leader_;
  // The abstention under which the current watches have run.
  std::optional<Epoch> watched_abstention_;
  // Reused, so that a report does not allocate.
  LogReport report_;
  uint64_t overtaken_count_ = 0;
};

}  // namespace fenceline::memory
