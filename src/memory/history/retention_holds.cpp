#include "memory/history/retention_holds.h"

#include "memory/history/archive_holds.h"

namespace fenceline::memory {
namespace {

// The free space is up to a second old, and the store allocates segments ahead of the log.
constexpr uint64_t kMinAvailableBytes = 1024 * kMiB;
constexpr uint64_t kMinAvailableSegments = 5;

}  // namespace

void RetentionHolds::record_request(wire::LinkId link, const Request& request) {
  const auto* checkpoint = std::get_if<CheckpointRequest>(&request);
  const auto* history = std::get_if<HistoryRequest>(&request);
  if (checkpoint != nullptr && checkpoint->selector == CheckpointSelector::kBatchCountAtLeast) {
    holds_[link] = {std::max<uint64_t>(checkpoint->value, 1) - 1, context_.host.get_time()};
  } else if (history != nullptr && holds_.contains(link)) {
    holds_[link] = {history->first_batch, context_.host.get_time()};
  }
}

void RetentionHolds::apply_holds() {
  uint64_t first_batch = UINT64_MAX;
  for (const auto& [link, hold] : holds_) {
    if (context_.host.get_time() - hold.request_time < kIdleTimeout) {
      first_batch = std::min(first_batch, hold.first_batch);
    }
  }
  const bool is_held = first_batch != UINT64_MAX && has_spare_space();
  context_.state.get_history().set_held_batch(
      std::min(is_held ? first_batch : UINT64_MAX, find_unarchived_batch(context_)));
}

bool RetentionHolds::has_spare_space() const {
  Metrics metrics;
  context_.state.get_store().collect_metrics(metrics);
  return context_.state.get_store().get_fault() == storage::DiskFault::kNone &&
         metrics.get_value("disk_available_bytes") >=
             kMinAvailableBytes + kMinAvailableSegments * context_.config.tuning.segment_bytes;
}

}  // namespace fenceline::memory
