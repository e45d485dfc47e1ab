// The ranges of batches that no disk held when a generation started. Everything between them is
// mirrored, served, verified and backed up. An archive can still hold a range.
//
// Invariants: the ranges ascend and do not touch. Each ends at a checkpoint, but can begin between
// two.
// Thread: any; this is a value.
#pragma once

#include "config/generation.h"

namespace fenceline::config {

struct LostRange {
  // The end of the batches that survived before the range.
  SurvivingOrigin begin;
  SurvivingOrigin end;
};

class LostHistory {
 public:
  LostHistory() = default;
  explicit LostHistory(const Generation& generation);

  [[nodiscard]] const std::vector<LostRange>& get_ranges() const { return ranges_; }
  // The range that contains `batch`, or null.
  [[nodiscard]] const LostRange* find_range(uint64_t batch) const;
  // The same if the operator has accepted that range as a gap in the history. A range from batch 0
  // is none: it also covers what retention had removed, or `restore --from` had omitted.
  [[nodiscard]] const LostRange* find_accepted_gap(uint64_t batch) const;
  // The first batch from `batch` on that survived.
  [[nodiscard]] uint64_t find_surviving_batch(uint64_t batch) const;
  // The first batch from `batch` on that is lost, or UINT64_MAX.
  [[nodiscard]] uint64_t find_lost_batch(uint64_t batch) const;
  // The end of the last surviving batch below `end_batch`, or 0.
  [[nodiscard]] uint64_t find_surviving_end(uint64_t end_batch) const;
  // Whether a range ends at `batch_count`, so that no replay leads to that checkpoint.
  [[nodiscard]] bool is_range_end(uint64_t batch_count) const;

 private:
  std::vector<LostRange> ranges_;
};

// Stores `ranges` in a generation that has none. The signed encoding has a field only for the last
// bound, so the others become entries of `shared_prefixes` under a number that no generation has.
void store_lost_ranges(const std::vector<LostRange>& ranges, Generation& generation);
// The other entries of `shared_prefixes`.
[[nodiscard]] std::vector<SharedPrefix> list_generation_prefixes(const Generation& generation);

}  // namespace fenceline::config
