// The leader's queues of submitted entries, one per client, served by deficit round robin so that
// backlogged clients get equal bytes. Entries that need a signature check wait in a second
// rotation, which is rate limited.
//
// Limits: above kClientQueuePauseBytes, or with any backlog while all queues together exceed
// kTotalQueuePauseBytes, the client's links are not read. Above kClientQueueLimitBytes, which only
// frames that were already read can reach, enqueue_entries fails.
// Invariant: a client is in exactly one rotation while its queue is not empty, and in none
// otherwise.
// Thread: the core thread. It lives for one period of leadership.
#pragma once

#include <deque>

#include "sequencer/batch_builder.h"
#include "sequencer/client_table.h"
#include "sequencer/entry_queue.h"

namespace fenceline::sequencer {

inline constexpr size_t kClientQueuePauseBytes = 256 * kKiB;
inline constexpr size_t kClientQueueLimitBytes = 16 * kMiB;
inline constexpr size_t kTotalQueuePauseBytes = 32 * kMiB;

class SubmissionScheduler {
 public:
  SubmissionScheduler(const ReplicaContext& context, ClientTable& clients);

  // Resumes reading from every paused client.
  void resume_clients();

  // `run` must have passed decode_session_run. Returns false if the client's queue is full.
  [[nodiscard]] bool enqueue_entries(ClientId client, ByteView run, wire::CausalPath path);
  // `opening` is the client's next kOpenSession entry. It replaces the client's queued entries.
  void enqueue_opening(ClientId client, ByteView opening, wire::CausalPath path);
  void fill_batch(BatchBuilder& builder);

  // The time from which fill_batch makes progress.
  [[nodiscard]] TimePoint get_ready_time() const;
  [[nodiscard]] size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  static constexpr int kSignatureBurst = 64;

  struct ClientQueue {
    EntryQueue entries;
    // The bytes that the client may still send in its turn. Its last entry may overdraw them.
    int32_t deficit_bytes = 0;
    wire::CausalPath path;
    bool is_paused = false;
    TokenBucket signature_budget{std::chrono::milliseconds(2), 4};
  };

  enum class TurnResult : uint8_t { kEnded, kNeedsSignature, kBatchFull };

  void serve_unsigned_rotation(BatchBuilder& builder);
  TurnResult serve_turn(ClientQueue& queue, BatchBuilder& builder);
  void serve_signed_rotation(BatchBuilder& builder);
  void pop_entry(ClientQueue& queue, const QueuedEntry& front);
  void end_turn(ClientId client);

  const ReplicaContext& context_;
  ClientTable& clients_;
  std::vector<ClientQueue> queues_;
  std::deque<ClientId> unsigned_rotation_;
  std::deque<ClientId> signed_rotation_;
  // Every learner repeats each check, which takes about 50 microseconds. The burst sustains the
  // rate at a saturated leader, which builds batches only every 10 to 30 ms.
  TokenBucket signature_budget_{std::chrono::microseconds(250), kSignatureBurst};
  // The number of batches in a row that ended before the unsigned rotation.
  size_t signed_batch_count_ = 0;
  // No client of the signed rotation has a token of its own before this time.
  TimePoint signed_ready_time_;
  // Buffers of emptied queues. Reuse avoids allocation and keeps the buffers in the CPU cache.
  std::vector<EntryQueue> spare_queues_;
  size_t spare_bytes_ = 0;
  size_t queued_bytes_ = 0;
};

}  // namespace fenceline::sequencer
