// The history that a promotion keeps if no intact majority of the old site answers: the longest
// that the surviving sources prove decided.
//
// Limit: what the standby's mirrors lack, beyond a gap on the old memory nodes, is held in RAM.
// Thread: one. The functions block.
#pragma once

#include "history/promotion.h"

namespace fenceline::history {

class UnplannedHistory {
 public:
  // The promotion's state. All of it must outlive this object.
  struct Context {
    const PromotionOptions& options;
    // Of the old site's memory nodes. It fails if none answers.
    Result<ClusterSnapshot>& snapshot;
    StandbyHistory& mirrors;
    // The standby's memory nodes.
    const SiteNodes& nodes;
    // The state after the batches that were copied so far.
    const CheckpointBuilder& builder;
    // Applies the next batch to `builder`, and sends it to `nodes`.
    BatchSource::BatchVisitor copy_batch;
  };

  explicit UnplannedHistory(Context context) : context_(std::move(context)) {}

  // Copies what follows the standby's mirrors. The old nodes are sealed, and the mirrors fenced.
  [[nodiscard]] Result<> copy_batches();

  // The copied batches from this one on are in get_tail().
  [[nodiscard]] uint64_t get_first_tail_batch() const { return first_tail_batch_; }
  [[nodiscard]] const std::vector<Bytes>& get_tail() const { return tail_; }

 private:
  [[nodiscard]] Result<> copy_mirrored_tail();
  [[nodiscard]] Result<> copy_remaining_old_batches();

  Context context_;
  // What `read_mirrored_tail` has returned, and the old memory nodes' batches after that.
  std::vector<Bytes> tail_;
  uint64_t first_tail_batch_ = UINT64_MAX;
};

}  // namespace fenceline::history
