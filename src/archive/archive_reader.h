// Reads one generation's history from an archive or a backup, as it was when the reader opened.
//
// Invariant: a batch is returned only if its object is intact and continues the caller's history
// digest. A damaged or missing object is kCorrupt, and the message names it.
// Limit: it holds one segment in RAM.
// Thread: one at a time. Every call blocks.
#pragma once

#include "archive/catalog.h"
#include "archive/objects.h"

namespace fenceline::archive {

// The generations that `store` holds, in ascending order.
[[nodiscard]] Result<std::vector<uint64_t>> list_generations(ObjectStore& store);
// The same for those that have a directory under history/.
[[nodiscard]] Result<std::vector<uint64_t>> list_histories(ObjectStore& store);
// Fails if the object belongs to another cluster.
[[nodiscard]] Result<GenerationObject> read_generation(ObjectStore& store,
                                                       const config::ClusterId& cluster_id,
                                                       uint64_t number);
// Also fails unless the operator has signed the generation.
[[nodiscard]] Result<GenerationObject> read_signed_generation(ObjectStore& store,
                                                              const config::ClusterConfig& config,
                                                              uint64_t number);
// Fails with kInvalidArgument if the store's latest generation belongs to another cluster.
[[nodiscard]] Result<> check_store_cluster(ObjectStore& store, const config::ClusterId& cluster_id);

class ArchiveReader {
 public:
  // Opens the latest generation unless `generation` names one. Fails with kNotFound if the store
  // holds none. Generation 0 needs no object if it is named. `store` must outlive the reader.
  [[nodiscard]] static Result<ArchiveReader> open(ObjectStore& store,
                                                  const config::ClusterConfig& config,
                                                  std::optional<uint64_t> generation = {});
  // Opens the history of `generation`, which the store need not have reached.
  [[nodiscard]] static Result<ArchiveReader> open_history(ObjectStore& store,
                                                          const GenerationObject& generation);

  ArchiveReader(ArchiveReader&&) = default;

  [[nodiscard]] ObjectStore& get_store() const { return store_; }
  [[nodiscard]] const GenerationObject& get_generation() const { return generation_; }
  [[nodiscard]] const CheckpointName& get_last_checkpoint() const { return last_checkpoint_; }
  // The end of the decided batches.
  [[nodiscard]] uint64_t get_batch_count() const { return batch_count_; }

  // The first checkpoint with `min_batch_count` to `max_batch_count` batches.
  [[nodiscard]] Catalog::Match<CheckpointName> find_first_checkpoint(
      uint64_t min_batch_count, uint64_t max_batch_count = kMaxBatchCount);
  // The last checkpoint that satisfies `is_early`, which must be false for all later ones.
  [[nodiscard]] Catalog::Match<CheckpointName> find_last_checkpoint(
      const std::function<bool(const CheckpointName&)>& is_early);
  // Checks the state against its digest, but no signature.
  [[nodiscard]] Result<CheckpointObject> read_checkpoint(const CheckpointName& name);
  // Fails if the checkpoint that was archived before `checkpoint` is missing.
  [[nodiscard]] Result<> check_previous_checkpoint(const CheckpointObject& checkpoint);

  // Reads each object in the leaf directories of `batch` that repeats batches or a checkpoint of
  // another one, so that a read of the history may not reach it. Returns the errors of those reads.
  [[nodiscard]] Result<std::vector<Error>> check_overlapping_objects(uint64_t batch);

  // The first batch from `batch` on that an object holds.
  [[nodiscard]] Result<std::optional<uint64_t>> find_stored_batch(uint64_t batch) {
    return catalog_.find_stored_batch(batch);
  }
  // Returns the batch after `position`, and advances that. The view is valid until the next call.
  [[nodiscard]] Result<ByteView> read_batch(Position& position);
  // Whether `batch` is in the segment that was read last.
  [[nodiscard]] bool is_loaded(uint64_t batch) const {
    return batch >= segment_.name.first_batch &&
           batch - segment_.name.first_batch < segment_.batches.size();
  }
  // The position before `batch`, as the object that holds that batch states it.
  [[nodiscard]] Result<Position> read_position(uint64_t batch);

 private:
  struct LoadedSegment {
    SegmentName name;
    Bytes buffer;
    // Those that belong to this history.
    std::vector<ByteView> batches;
    // The history digest before each batch, and after the last.
    std::vector<crypto::Digest> digests;
  };

  ArchiveReader(ObjectStore& store, const GenerationObject& generation)
      : store_(store), generation_(generation), catalog_(store, generation.generation.statement) {}

  // Adds what the store has archived of this history under later generations.
  [[nodiscard]] Result<> add_later_generations(const config::ClusterConfig& config,
                                               const std::vector<uint64_t>& numbers);
  [[nodiscard]] Result<> find_history_end();
  // Loads a segment that holds `batch`, and returns the index of that batch in it.
  [[nodiscard]] Result<size_t> seek_batch(uint64_t batch);
  [[nodiscard]] Result<LoadedSegment> load_segment(const SegmentName& name);
  [[nodiscard]] Error describe_missing_batch(uint64_t batch);

  ObjectStore& store_;
  GenerationObject generation_;
  Catalog catalog_;
  CheckpointName last_checkpoint_;
  uint64_t batch_count_ = 0;
  LoadedSegment segment_;
};

}  // namespace fenceline::archive
