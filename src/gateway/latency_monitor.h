// The latencies of one Worker. They start at the kernel's receive timestamp, so they include the
// time in which the gateway was paused or had no core.
//
// Thread: the Worker's records, and any thread reads.
#pragma once

#include <mutex>

#include "base/latency_histogram.h"
#include "gateway/log.h"

namespace fenceline::gateway {

struct LatencyHistograms {
  // Until the gateway reads a member's data.
  LatencyHistogram read_delay;
  // Until it has an order's acknowledgment, and serves that member again.
  LatencyHistogram order_latency;
};

class LatencyMonitor {
 public:
  explicit LatencyMonitor(LogWriter write_log) : write_log_(std::move(write_log)) {}

  // Also logs a long delay, at most once a second.
  void record_read(WallTime arrival_time);
  void record_acknowledgment(WallTime arrival_time);
  void add_samples_to(LatencyHistograms& sum) const;

 private:
  LogWriter write_log_;
  TimePoint next_log_time_;
  mutable std::mutex mutex_;
  LatencyHistograms histograms_;
};

}  // namespace fenceline::gateway
