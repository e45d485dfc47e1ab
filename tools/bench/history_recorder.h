// Feeds the statistics and each partition of the checker on a thread of its own, so that none
// delays the load. While one of them is kMaxQueuedBatches behind, add_batch waits.
//
// Thread: add_batch is thread-safe; the rest belongs to the owner.
#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <variant>

#include "base/core_claim.h"
#include "bench/order_statistics.h"

namespace fenceline::bench {

struct RecordedHistory {
  OrderStatistics orders;
  Histogram delivery_latency;
  std::vector<Violation> violations;
};

class HistoryRecorder {
 public:
  using Batch = std::variant<ClientBatch, StreamBatch>;

  // Without `checker_options` it only measures.
  HistoryRecorder(const std::optional<CheckerOptions>& checker_options, uint32_t partition_count);

  // Must precede the first ClientBatch.
  void start_statistics(const Workload& workload, TimePoint start_time) {
    statistics_.emplace(workload, start_time);
  }
  void add_batch(Batch batch);
  // Call it once, after all producers have stopped.
  [[nodiscard]] RecordedHistory finish_recording();

 private:
  static constexpr size_t kMaxQueuedBatches = 8192;

  // A thread that passes each added batch to its handler. The destructor waits for all of them.
  class Consumer {
   public:
    explicit Consumer(std::function<void(const Batch&)> handle_batch);

    void add_batch(std::shared_ptr<const Batch> batch);

   private:
    void handle_batches();

    std::function<void(const Batch&)> handle_batch_;
    std::mutex mutex_;
    std::vector<std::shared_ptr<const Batch>> queued_batches_;
    CoreAvoidance core_avoidance_;
    std::jthread thread_;
  };

  std::optional<OrderStatistics> statistics_;
  std::deque<HistoryChecker> checkers_;
  std::deque<Consumer> consumers_;
};

}  // namespace fenceline::bench
