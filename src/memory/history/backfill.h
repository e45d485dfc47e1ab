// Copies from peers what this node lacks: a checkpoint whose trim it missed, and history that it
// never had or cannot read. It reads suspect data again first, and copies only what fails again.
//
// After a promotion, the mirrors of the site follow the peers as sources.
//
// It works from the newest gap backwards: it fetches the peer's last checkpoint before the end of
// the gap, which splits off one interval, and then that interval's batches.
// Invariant: one request is in flight. A task that fails on every peer is retried later.
// Thread: the memory node's.
#pragma once

#include <map>
#include <variant>

#include "memory/history/interval_copy.h"
#include "memory/history/mirror_links.h"
#include "memory/history/retention_service.h"

namespace fenceline::memory {

class Backfill {
 public:
  // How long a peer's newer checkpoint is left to arrive through an ordinary trim.
  static constexpr Duration kTrimTimeout = std::chrono::milliseconds(250);
  // The first timeout for a reply. It doubles on each expiry, up to a limit, until a task succeeds.
  static constexpr Duration kReplyTimeout = std::chrono::milliseconds(500);

  Backfill(NodeContext& context, const PeerTable& peers, const RetentionService& retention)
      : context_(context),
        peers_(peers),
        retention_(retention),
        mirrors_(context),
        source_(context.id) {
    select_next_source();
  }

  [[nodiscard]] MirrorLinks& get_mirrors() { return mirrors_; }
  void handle_reply(const CheckpointReply& reply);
  void handle_reply(const HistoryReply& reply);

  void poll();
  // The completion of a disk request can advance it.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  void collect_metrics(Metrics& metrics) const;

 private:
  struct FetchNewest {};
  struct RepairCheckpoint {
    uint64_t batch_count;
    bool has_read_disk = false;
  };
  struct SplitInterval {
    uint64_t end_batch;
  };
  using Goal = std::variant<FetchNewest, RepairCheckpoint, SplitInterval, IntervalCopy>;
  struct Task {
    Goal goal;
    // Since the task last made progress: the peers tried, those that answered without the data, and
    // those of them whose history does not include it.
    uint32_t failure_count = 0;
    uint32_t refusal_count = 0;
    uint32_t absence_count = 0;
  };
  // A peer's trim point that this node has not reached, and when it was first seen.
  struct TrimLag {
    LogPrefix trim_point;
    TimePoint start_time;
  };

  [[nodiscard]] std::optional<Goal> select_goal();
  [[nodiscard]] bool has_missed_trim();
  void start_task(Goal goal);
  void start_copy(uint64_t end_batch);
  void end_task(Duration delay);

  void continue_task(Goal& goal);
  void continue_repair(RepairCheckpoint& repair);
  void continue_split(SplitInterval split);
  void continue_copy(IntervalCopy& copy);
  void verify_local_batches(IntervalCopy& copy, const Extent& extent);
  // Copies what is still readable of a damaged extent, where no peer can supply it.
  void copy_local_batches(IntervalCopy& copy, const Extent& extent);
  void suspend_copy(IntervalCopy& copy);
  // The task stays unchanged until the disk's callback ends the request.
  void start_disk_request();
  [[nodiscard]] bool is_reachable(const Peer& peer) const;
  void request_checkpoint(uint64_t max_batch_count);
  // The index of `source_` among the mirrors, if it is one.
  [[nodiscard]] std::optional<size_t> find_source_mirror() const;
  // The link to `source_`, unless it is known that it cannot supply `batch`.
  [[nodiscard]] std::optional<wire::LinkId> find_source_link(uint64_t batch) const;
  // `request` reads up to `last_batch`.
  template <typename Message>
  void send_request(Message request, uint64_t last_batch);
  // Ends the request in flight, so that the next poll continues the task.
  void end_request();

  void apply_checkpoint(const Goal& goal, const std::optional<StoredCheckpoint>& stored);
  // `status` is the peer's answer, or nullopt if it gave none.
  void fail_request(std::optional<ReadStatus> status);
  void abandon_task(Task& task);
  // Names the unreachable mirrors, once no source has supplied anything for a while.
  void report_stall();
  void abandon_repair(const Task& task, uint64_t batch_count);
  [[nodiscard]] bool is_refused_by_majority(const Task& task) const;
  void select_next_source();

  NodeContext& context_;
  const PeerTable& peers_;
  const RetentionService& retention_;
  MirrorLinks mirrors_;
  // A peer. The values from the node count on stand for the mirrors.
  MemoryNodeId source_;
  // No source had a checkpoint within the interval that is being copied. A mirror has them, so a
  // copy from it would only make the interval permanent.
  bool is_interval_unsplit_ = false;
  std::optional<Task> task_;
  // Copies that no peer could continue, by end batch. They resume instead of storing their batches
  // again.
  std::map<uint64_t, IntervalCopy> suspended_copies_;
  // Of the request in flight to a peer; 0 if there is none.
  uint64_t request_id_ = 0;
  uint64_t request_count_ = 0;
  // The timeout of the request in flight, or else the time of the next step.
  TimePoint deadline_;
  Duration reply_timeout_ = kReplyTimeout;
  std::optional<TrimLag> trim_lag_;
  // Gaps and checkpoints from here on were tried in this sweep, so one that no peer can supply does
  // not block the older ones.
  uint64_t sweep_batch_ = UINT64_MAX;

  // When report_stall next writes to the log. It is absent unless the last task was abandoned.
  std::optional<TimePoint> stall_report_time_;

  uint64_t copied_bytes_ = 0;
  uint64_t repair_count_ = 0;
  uint64_t fetched_trim_count_ = 0;
  uint64_t failed_request_count_ = 0;
  uint64_t mismatch_count_ = 0;
};

}  // namespace fenceline::memory
