// How the operator and the memory nodes read a mirror, also one that has no source. A summary binds
// the link to the mirror's generation. While the mirror stays in it, it answers the link's
// HistoryRequest and CheckpointRequest messages at once, from all that it stores.
//
// Thread: any; these are values.
#pragma once

#include "config/lost_history.h"
#include "memory/protocol/protocol.h"

namespace fenceline::memory {

struct HistorySummaryRequest {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 11;
  static constexpr FormatLevel kFirstFormat = 7;
};

// Consecutive batches that follow a stored checkpoint.
struct StoredRange {
  config::SurvivingOrigin begin;
  config::SurvivingOrigin end;
  FENCELINE_FIELDS(begin, end)
};

struct HistorySummary {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 12;
  static constexpr FormatLevel kFirstFormat = 7;
  config::SignedGeneration generation;
  // Ascending. The last one ends at the newest checkpoint, and can be empty.
  std::vector<StoredRange> ranges;
  // It includes the batches after the newest checkpoint.
  uint64_t batch_count = 0;
  FENCELINE_FIELDS(generation, ranges, batch_count)

  // The end of the mirror's batches that belong to the history of `other`.
  [[nodiscard]] uint64_t count_shared_batches(const config::Generation& other) const {
    return std::min(batch_count, other.get_shared_prefix(generation.statement.number).batch_count);
  }
  [[nodiscard]] bool holds_batch(const config::Generation& other, uint64_t batch) const {
    return batch < count_shared_batches(other) &&
           std::ranges::any_of(ranges, [&](const StoredRange& range) {
             return range.begin.batch_count <= batch &&
                    (batch < range.end.batch_count || &range == &ranges.back());
           });
  }
};

}  // namespace fenceline::memory
