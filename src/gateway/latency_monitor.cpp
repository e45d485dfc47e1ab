#include "gateway/latency_monitor.h"

#include <fmt/core.h>

namespace fenceline::gateway {
namespace {

constexpr std::chrono::milliseconds kMinLoggedDelay(100);
constexpr std::chrono::seconds kMinLogInterval(1);

// The wall clock can step back.
Duration get_elapsed_time(WallTime start_time) {
  return std::max<Duration>(std::chrono::system_clock::now() - start_time, Duration::zero());
}

}  // namespace

void LatencyMonitor::record_read(WallTime arrival_time) {
  const Duration delay = get_elapsed_time(arrival_time);
  if (delay >= kMinLoggedDelay && std::chrono::steady_clock::now() >= next_log_time_) {
    next_log_time_ = std::chrono::steady_clock::now() + kMinLogInterval;
    write_log_(LogLevel::kWarning,
               fmt::format("a member's data waited {} ms for this gateway, which was paused or "
                           "overloaded",
                           delay / std::chrono::milliseconds(1)));
  }
  const std::lock_guard lock(mutex_);
  histograms_.read_delay.record_sample(delay);
}

void LatencyMonitor::record_acknowledgment(WallTime arrival_time) {
  const std::lock_guard lock(mutex_);
  histograms_.order_latency.record_sample(get_elapsed_time(arrival_time));
}

void LatencyMonitor::add_samples_to(LatencyHistograms& sum) const {
  const std::lock_guard lock(mutex_);
  sum.read_delay.add_samples(histograms_.read_delay);
  sum.order_latency.add_samples(histograms_.order_latency);
}

}  // namespace fenceline::gateway
