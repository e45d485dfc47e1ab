// Copies from peers what this node lacks: a checkpoint whose trim it missed, and history that it
// never had or found damaged.
//
// It works from the newest gap backwards: it fetches the peer's last checkpoint before the end of
// the gap, which splits off one interval, and then that interval's batches.
// Invariant: one request is in flight. A task that fails on every peer is retried later.
// Thread: the memory node's.
#pragma once

#include <map>
#include <variant>

#include "memory/interval_copy.h"
#include "memory/node_context.h"
#include "memory/peer_table.h"

namespace fenceline::memory {

class Mirror {
 public:
  // How long a peer's newer checkpoint is left to arrive through an ordinary trim.
  static constexpr Duration kTrimTimeout = std::chrono::milliseconds(250);
  // The first timeout for a reply. It doubles on each expiry, up to a limit, until a task succeeds.
  static constexpr Duration kReplyTimeout = std::chrono::milliseconds(500);

  Mirror(NodeContext& context, const PeerTable& peers)
      : context_(context), peers_(peers), source_(context.id) {
    select_next_source();
  }

  void handle_reply(const CheckpointReply& reply);
  void handle_reply(const HistoryReply& reply);

  TimePoint poll();
  void collect_metrics(Metrics& metrics) const;

 private:
  struct FetchNewest {};
  struct RepairCheckpoint {
    uint64_t batch_count;
  };
  struct SplitInterval {
    uint64_t end_batch;
  };
  using Goal = std::variant<FetchNewest, RepairCheckpoint, SplitInterval, IntervalCopy>;
  struct Task {
    Goal goal;
    // Since the task last made progress: the peers tried, and those that answered without the data.
    uint32_t failure_count = 0;
    uint32_t refusal_count = 0;
    uint32_t out_of_retention_count = 0;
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

  void continue_task(const Goal& goal);
  void continue_copy(const IntervalCopy& copy);
  void read_local_batches(const Extent& extent, uint64_t end_batch);
  template <typename Message>
  void send_request(Message request);
  // Ends the request in flight, so that the next poll continues the task.
  void end_request();

  void apply_checkpoint(const Goal& goal, const std::optional<StoredCheckpoint>& stored);
  // `status` is the peer's answer, or nullopt if it gave none.
  void fail_request(std::optional<ReadStatus> status);
  void abandon_task(const Task& task);
  void select_next_source();

  NodeContext& context_;
  const PeerTable& peers_;
  MemoryNodeId source_;
  std::optional<Task> task_;
  // Copies that no peer could continue, by end batch. They resume instead of storing their batches
  // again. They are valid while the origin of the history is `suspension_origin_`, because
  // retention can delete records that the index does not name yet.
  std::map<uint64_t, IntervalCopy> suspended_copies_;
  uint64_t suspension_origin_ = 0;
  // Of the request in flight, to a peer or to the local disk; 0 if there is none.
  uint64_t request_id_ = 0;
  uint64_t request_count_ = 0;
  // The timeout of the request in flight, or else the time of the next step.
  TimePoint deadline_;
  Duration reply_timeout_ = kReplyTimeout;
  std::optional<TrimLag> trim_lag_;
  // Gaps and checkpoints from here on were tried in this sweep, so one that no peer can supply does
  // not block the older ones.
  uint64_t sweep_batch_ = UINT64_MAX;

  uint64_t copied_bytes_ = 0;
  uint64_t repair_count_ = 0;
  uint64_t fetched_trim_count_ = 0;
  uint64_t failed_request_count_ = 0;
  uint64_t mismatch_count_ = 0;
};

}  // namespace fenceline::memory
