// Verifies, hashes and decrypts the batches that a replay has buffered on worker threads, and
// supplies the results to the subscriber's own state machine. See journal/parallel-replay.md.
//
// Invariant: a result is used only for the bytes, the previous digest and the sequence number from
// which it was computed. Limit: the batches that the learner buffers, and their results.
// Thread: that of its owner.
#pragma once

#include <atomic>
#include <deque>
#include <future>

#include "client/subscriber/partition_decoder.h"
#include "learner/log_listener.h"

namespace fenceline::client {

// Destruction waits for the running tasks, and can discard the others.
class WorkerPool {
 public:
  virtual ~WorkerPool() = default;

  // A power of two.
  [[nodiscard]] virtual uint32_t get_worker_count() const = 0;
  // Runs `task` after the earlier tasks of that worker.
  virtual void post_task(uint32_t worker_index, std::function<void()> task) = 0;
};

// Returns null if no workers are available now.
using WorkerPoolFactory = std::function<std::unique_ptr<WorkerPool>()>;

class ParallelDecoder final : public session::EntryHints {
 public:
  // The workers start from `state`, which precedes batch `first_number`. `keys` gets the results of
  // their key agreements. It and `config` must outlive the decoder.
  ParallelDecoder(const config::ClusterConfig& config, const session::StateMachine& state,
                  uint64_t first_number, SessionKeyCache& keys, std::unique_ptr<WorkerPool> pool);
  ~ParallelDecoder() override;

  // Passes on the batches that are buffered with `batch`, which is the next one, and waits for its
  // results. Returns false if there are none; the decoder is of no further use then.
  [[nodiscard]] bool select_batch(const learner::DecidedBatch& batch);
  // Whether select_batch failed because the workers do not run, as after fork() or during exit().
  [[nodiscard]] bool has_timed_out() const { return has_timed_out_; }

  [[nodiscard]] const crypto::Digest* find_digest(const crypto::Digest& previous,
                                                  const session::Entry& entry) override;
  [[nodiscard]] bool is_verified_opening(const session::Entry& entry) override;
  // For the entry of orders of the last find_digest. The plaintext of a void entry is empty.
  [[nodiscard]] std::optional<ByteView> find_plaintext(const session::EntryRecord& record) const;

 private:
  struct Worker {
    // Only its tasks use it.
    std::unique_ptr<PartitionDecoder> decoder;
    // For `segments_`, other than the selected one.
    std::deque<std::future<DecodedSegment>> pending_results;
    // Of the selected segment.
    DecodedSegment result;
    size_t next_index = 0;
  };

  void submit_batches(const learner::RegisterQueue& batches);
  void submit_segment(const std::shared_ptr<const LogSegment>& segment);
  [[nodiscard]] bool select_next_segment();
  [[nodiscard]] const DecodedEntry* find_entry(const session::Entry& entry);

  SessionKeyCache& keys_;
  std::vector<Worker> workers_;
  std::deque<std::shared_ptr<const LogSegment>> segments_;
  // Of the first batch that no segment has, and the term before it.
  uint64_t next_number_;
  uint64_t term_ = 0;
  std::shared_ptr<const LogSegment> selected_segment_;
  // The selected batch, and its offset in the segment.
  ByteView payload_;
  size_t payload_offset_ = 0;
  // The result of the last find_digest, and its worker.
  const DecodedEntry* found_entry_ = nullptr;
  const Worker* found_worker_ = nullptr;
  bool has_timed_out_ = false;
  std::atomic<bool> is_cancelled_ = false;
  // It is destroyed first, because the tasks use the other members.
  std::unique_ptr<WorkerPool> pool_;
};

}  // namespace fenceline::client
