// How the parts of a QueryService name an applied entry, and read the decided log.
// Thread: the core thread.
#pragma once

#include <functional>

#include "learner/log_listener.h"
#include "query/entry_cache.h"

namespace fenceline::query {

// An entry, named by its number and last slot, or by one of its slots if `number` is 0.
struct EntryLocation {
  uint64_t number = 0;
  uint64_t slot = 0;

  friend bool operator==(EntryLocation, EntryLocation) = default;

  // Whether the log holds this entry once it has reached `position`. Comparing slots too bounds a
  // replay when a client names a number that does not fit its slot.
  [[nodiscard]] bool is_reached_at(session::EntryPosition position) const {
    return number == 0 ? position.last_slot >= slot
                       : position.number >= number || position.last_slot > slot;
  }
  [[nodiscard]] bool names_record(const session::EntryRecord& record) const {
    return number == 0 ? record.contains_slot(slot) : record.entry.position.number == number;
  }
  // Returns nullopt on a miss. A record of `payload_client` must have its payload.
  [[nodiscard]] std::optional<session::EntryRecord> find_record(
      const EntryCache& cache, std::optional<ClientId> payload_client = std::nullopt) const;
};

// Makes a bounded number of its listener's callbacks, and returns the time of its next call.
using HistoryReader = std::function<TimePoint()>;

struct HistorySource {
  // Starts reading the decided log at the newest checkpoint whose last slot is below `slot`.
  std::function<HistoryReader(uint64_t slot, learner::LearnerListener& listener)> create_reader;
  // The last slot that a loss or the retention rule has removed, or 0.
  std::function<uint64_t()> get_last_removed_slot = [] { return 0; };
  // Whether the entries after `slot` are stored although a loss has removed later ones.
  std::function<bool(uint64_t slot)> is_before_loss = [](uint64_t /*slot*/) { return false; };
  // As create_reader, at the newest checkpoint that covers at most `batch_count` batches.
  std::function<HistoryReader(uint64_t batch_count, learner::LearnerListener& listener)>
      create_reader_at_batch;
  // Reads the batches with these two numbers and those between them, without a checkpoint.
  std::function<HistoryReader(uint64_t first_batch, uint64_t last_batch,
                              learner::LearnerListener& listener)>
      create_range_reader;

  [[nodiscard]] bool is_removed_after(uint64_t slot) const {
    return slot < get_last_removed_slot() && !is_before_loss(slot);
  }
};

}  // namespace fenceline::query
