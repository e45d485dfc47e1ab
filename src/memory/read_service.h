// Answers one-off reads: summaries, registers, checkpoints and history.
//
// Summaries, and registers that are in RAM, are answered at once. Other requests wait in a queue
// per link, of at most kMaxQueuedReads. A link has one disk read in flight, and none while its
// backlog is high, so a reader gets history no faster than it consumes it.
// If the checkpoint that kBatchCountAtLeast selects is unreadable, the reply has a checkpoint with
// only its batch_count and seek_key, so that the reader can ask for the next one. A mirror gets
// no answer from beyond a gap, which can hide an earlier checkpoint.
// Thread: the memory node's.
#pragma once

#include <deque>
#include <map>
#include <variant>

#include "memory/history/read_pacer.h"
#include "memory/regions/permissions.h"

namespace fenceline::memory {

// The number of retained checkpoints up to and including the one that `request` selects.
[[nodiscard]] size_t count_candidates(const HistoryIndex& history,
                                      const CheckpointRequest& request);

class ReadService {
 public:
  ReadService(NodeContext& context, const Permissions& permissions)
      : context_(context), permissions_(permissions) {}

  void handle_request(wire::LinkId link, const SummaryRequest& request);
  void handle_request(wire::LinkId link, const ReadRequest& request);
  void handle_request(wire::LinkId link, Role role, const CheckpointRequest& request);
  void handle_request(wire::LinkId link, const HistoryRequest& request);
  // While `is_paced`, the link's reads of history yield to commits.
  void set_link_paced(wire::LinkId link, bool is_paced);
  void remove_link(wire::LinkId link);

  // Returns the time at which a paced read is due.
  TimePoint serve_queues();
  void collect_metrics(Metrics& metrics) const;

 private:
  using QueuedRequest = std::variant<ReadRequest, CheckpointRequest, HistoryRequest>;
  struct Queue {
    std::deque<QueuedRequest> requests;
    bool is_reading_disk = false;
    // The reader takes a checkpoint after missing batches for the start of the history.
    bool is_mirror = false;
    // The store's append position at the start of the last read of the history.
    std::optional<storage::Position> history_read_position;
  };

  template <typename Message>
  void enqueue_request(wire::LinkId link, const Message& request);
  // Each of these answers the request or starts a disk read for it.
  void serve_request(wire::LinkId link, const ReadRequest& request);
  void serve_request(wire::LinkId link, const CheckpointRequest& request);
  void serve_request(wire::LinkId link, const HistoryRequest& request);
  // `is_end` says that `run` ends the requested registers, or the log.
  void send_registers(wire::LinkId link, ReadRequest request, const LogRun& run, bool is_end);
  void read_evicted_registers(wire::LinkId link, const ReadRequest& request, const LogRegion& log,
                              const LogRun& run);
  void read_retired_batches(wire::LinkId link, const HistoryRequest& request);
  void send_batches(wire::LinkId link, HistoryRequest request, const ValueRun& run);
  // Each of these answers without data.
  void send_status(wire::LinkId link, const ReadRequest& request, ReadStatus status);
  void send_status(wire::LinkId link, const CheckpointRequest& request, ReadStatus status);
  void send_status(wire::LinkId link, const HistoryRequest& request, ReadStatus status);
  // Blocks the link's queue, and returns a disk callback that unblocks it and passes a successful
  // result to `send_reply`.
  template <typename Message, typename Function>
  auto make_disk_callback(wire::LinkId link, const Message& request, Function send_reply);
  // Returns null unless `link` is paced.
  [[nodiscard]] ReadPacer* find_pacer(wire::LinkId link);
  [[nodiscard]] storage::Position get_append_position() const {
    return context_.state.get_store().get_append_position();
  }

  NodeContext& context_;
  const Permissions& permissions_;
  // Only links with unanswered requests have an entry.
  std::map<wire::LinkId, Queue> queues_;
  std::map<wire::LinkId, ReadPacer> pacers_;
  uint64_t history_bytes_ = 0;
  uint64_t evicted_read_count_ = 0;
  uint64_t overflow_count_ = 0;
};

}  // namespace fenceline::memory
