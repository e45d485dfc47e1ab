// Finds the objects of one generation's history by their names, without reading any. That history
// is what was archived under the generation, and the shared prefix of each other one.
//
// Limit: a search lists a number of directories that is logarithmic in the batch count. Listings
// are cached until clear_cache, at most kMaxCachedListings of them.
// Thread: one at a time. Every call blocks.
#pragma once

#include <functional>
#include <map>

#include "archive/object_names.h"
#include "archive/object_store.h"
#include "config/generation.h"

namespace fenceline::archive {

class Catalog {
 public:
  template <typename Name>
  using Match = Result<std::optional<Name>>;

  // `store` must outlive the catalog.
  Catalog(ObjectStore& store, const config::Generation& generation);

  // Includes the first `shared_batch_count` batches of a later generation.
  void add_generation(uint64_t generation, uint64_t shared_batch_count);
  void clear_cache() { listings_.clear(); }

  // The segments that hold `batch`, by descending get_usable_end.
  [[nodiscard]] Result<std::vector<SegmentName>> list_segments(uint64_t batch);
  // The end of those batches of `segment` that belong to this history.
  [[nodiscard]] uint64_t get_usable_end(const SegmentName& segment) const;
  // The first batch from `batch` on that a segment holds.
  [[nodiscard]] Result<std::optional<uint64_t>> find_stored_batch(uint64_t batch);
  // The end of the last stored batch, or 0.
  [[nodiscard]] Result<uint64_t> find_end_batch();

  // The last checkpoint with at most `max_batch_count` batches.
  [[nodiscard]] Match<CheckpointName> find_last_checkpoint(uint64_t max_batch_count);
  // The one of the highest epoch among the first checkpoints with at least `min_batch_count`.
  [[nodiscard]] Match<CheckpointName> find_first_checkpoint(uint64_t min_batch_count);
  // Those with the batch count and the digest of `name`, of any generation and epoch.
  [[nodiscard]] Result<std::vector<CheckpointName>> list_equal_checkpoints(
      const CheckpointName& name);
  [[nodiscard]] Result<bool> has_checkpoint(const CheckpointName& name);

  // The segments or the checkpoints in the leaf directories of `batch`, by ascending batch number.
  template <typename Name>
  [[nodiscard]] Result<std::vector<Name>> list_names(uint64_t batch);

 private:
  static constexpr size_t kMaxCachedListings = 256;

  enum class Direction : uint8_t { kAtMost, kAtLeast };

  [[nodiscard]] Result<std::vector<std::string>> list_directory(const std::string& directory);
  // In ascending order.
  template <typename Name>
  [[nodiscard]] Result<std::vector<Name>> list_leaf(uint64_t generation,
                                                    const std::string& directory);
  // The name of `generation` whose batch number is nearest to `batch`.
  template <typename Name>
  [[nodiscard]] Match<Name> find_nearest(uint64_t generation, uint64_t batch, Direction direction);
  template <typename Name>
  [[nodiscard]] Match<Name> search_directory(uint64_t generation, uint64_t batch,
                                             Direction direction, const std::string& directory,
                                             size_t depth);

  ObjectStore& store_;
  // By generation: how many of its batches belong to this history.
  std::map<uint64_t, uint64_t> shared_batch_counts_;
  std::map<std::string, std::vector<std::string>> listings_;
};

// Returns the last checkpoint that satisfies `is_early`, which must be false for all later ones.
// `find_last` returns the last one with at most the given batch count, for a type with a member
// `batch_count`.
template <typename Checkpoint>
[[nodiscard]] Result<std::optional<Checkpoint>> bisect_checkpoints(
    uint64_t max_batch_count,
    const std::function<Result<std::optional<Checkpoint>>(uint64_t)>& find_last,
    const std::function<bool(const Checkpoint&)>& is_early) {
  std::optional<Checkpoint> best;
  // The candidates have batch counts in [first, end).
  for (uint64_t first = 0, end = max_batch_count + 1; first < end;) {
    const uint64_t middle = first + (end - first) / 2;
    Result<std::optional<Checkpoint>> found = find_last(middle);
    if (!found) {
      return found;
    }
    if (*found && !is_early(**found)) {
      end = std::min(middle, (*found)->batch_count);
    } else {
      best = *found ? *found : best;
      first = middle + 1;
    }
  }
  return best;
}

}  // namespace fenceline::archive
