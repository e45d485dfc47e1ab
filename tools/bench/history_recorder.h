// Feeds the checker and the statistics on a thread of its own, so that neither delays the load.
// While kMaxQueuedBatches are queued, add_batch waits.
//
// Thread: add_batch is thread-safe; the rest belongs to the owner.
#pragma once

#include <mutex>
#include <optional>
#include <thread>
#include <variant>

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
  explicit HistoryRecorder(const std::optional<CheckerOptions>& checker_options);

  // Must precede the first ClientBatch.
  void start_statistics(const Workload& workload, TimePoint start_time) {
    statistics_.emplace(workload, start_time);
  }
  void add_batch(Batch batch);
  // Call it once, after all producers have stopped.
  [[nodiscard]] RecordedHistory finish_recording();

 private:
  static constexpr size_t kMaxQueuedBatches = 16384;

  void process_batches();

  std::optional<OrderStatistics> statistics_;
  std::optional<HistoryChecker> checker_;
  std::mutex mutex_;
  std::vector<Batch> queued_batches_;
  std::jthread thread_;
};

}  // namespace fenceline::bench
