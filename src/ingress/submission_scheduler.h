// Queues of submitted entries, one per client, served round robin so that backlogged
// clients get equal cost (see bundle_limits.h). An entry may exceed its client's quantum. The
// client then waits as many rounds as it has used, even if its queue empties in between.
//
// Limits: enqueue_entries fails above kClientQueueLimitBytes, and for a client with any backlog
// while all queues together exceed kTotalQueueLimitBytes.
// Invariant: a client is in the rotation while its queue is not empty, and at most once.
// Thread: that of its owner.
#pragma once

#include <deque>

#include "ingress/entry_queue.h"
#include "sequencer/bundle_builder.h"

namespace fenceline::ingress {

// Above a correct client's window of unacknowledged entries.
inline constexpr size_t kClientQueueLimitBytes = 384 * kKiB;
inline constexpr size_t kTotalQueueLimitBytes = 64 * kMiB;

class SubmissionScheduler {
 public:
  // `run` must have passed decode_entries, and hold at least one entry, all of a known `client`.
  [[nodiscard]] bool enqueue_entries(ClientId client, ByteView run, wire::CausalPath path);
  // Like enqueue_entries, for one move.
  [[nodiscard]] bool enqueue_move(ClientId client, ByteView move, wire::CausalPath path);
  // Removes a move with `payload` from the end of the queue, so that the moves of a long outage do
  // not accumulate.
  void remove_move(ClientId client, ByteView payload);
  void discard_entries(ClientId client);
  void fill_bundle(sequencer::BundleBuilder& builder, TimePoint now);

  [[nodiscard]] bool is_empty() const { return rotation_.empty(); }
  [[nodiscard]] bool has_backlog(ClientId client) const {
    return !is_empty() && client.value < queues_.size() &&
           !queues_[client.value].entries.is_empty();
  }
  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_; }
  // The time between two visits to a backlogged client; 0 without a standing backlog. It is the
  // shorter of the last two rounds, so that a single stall of the log does not count.
  [[nodiscard]] Duration get_round_duration() const { return std::ranges::min(round_durations_); }

 private:
  struct ClientQueue {
    EntryQueue entries;
    // The client is served while this is below `granted_cost_`.
    uint64_t used_cost = 0;
    wire::CausalPath path;
    // The size of the entry that was queued last if it is a move, otherwise 0.
    uint32_t last_move_bytes = 0;
    bool is_in_rotation = false;
  };

  void start_round(TimePoint now);
  // Returns false if the bundle is full.
  bool serve_queue(ClientId client, sequencer::BundleBuilder& builder);
  void recycle_buffer(EntryQueue& entries);

  std::vector<ClientQueue> queues_;
  std::deque<ClientId> rotation_;
  // The clients at the front of `rotation_` that belong to the current round.
  size_t round_client_count_ = 0;
  // In this round: the cost of the clients whose queues it emptied, and the number of the others.
  uint64_t drained_cost_ = 0;
  uint64_t undrained_count_ = 0;
  // Grows by one quantum per round.
  uint64_t granted_cost_ = 0;
  uint64_t max_used_cost_ = 0;
  std::optional<TimePoint> round_start_time_;
  std::array<Duration, 2> round_durations_{};
  // Buffers of emptied queues. Reuse avoids allocation and keeps the buffers in the CPU cache.
  std::vector<EntryQueue> free_buffers_;
  size_t free_bytes_ = 0;
  size_t queued_bytes_ = 0;
};

}  // namespace fenceline::ingress
