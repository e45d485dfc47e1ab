// Collects the decided batches that a live learner has yet to deliver, for a listener that can work
// on them in parallel. It is inactive while the listener keeps up without that. See
// journal/parallel-replay.md.
//
// Limit: kStartBytes and one batch. Thread: the core thread.
#pragma once

#include "learner/log_reader.h"

namespace fenceline::learner {

class BatchLookahead {
 public:
  // Of undelivered batches. Starting the workers takes as long as about this many, and a stall of
  // 30 ms at 300,000 orders/s must not reach it.
  static constexpr size_t kStartBytes = 3 * kMiB;
  // It becomes inactive once less than kBusyBytes were undelivered for kIdleDuration.
  static constexpr size_t kBusyBytes = 48 * kKiB;
  static constexpr Duration kIdleDuration = std::chrono::seconds(2);

  // The next batch follows `delivered_count` others, and is register `index` of the decided
  // `prefix`. Returns a value for DecidedBatch::buffered_batches.
  [[nodiscard]] const RegisterQueue* collect_batches(const LogReader& reader,
                                                     const memory::LogPrefix& prefix,
                                                     uint64_t index, uint64_t delivered_count,
                                                     TimePoint now);

 private:
  RegisterQueue batches_;
  TimePoint end_time_;
};

}  // namespace fenceline::learner
