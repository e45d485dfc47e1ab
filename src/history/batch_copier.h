// Sends consecutive batches to the memory nodes of a site that are sealed for one generation.
//
// Thread: one. The functions block.
#pragma once

#include "history/site_nodes.h"

namespace fenceline::history {

class BatchCopier {
 public:
  BatchCopier(StepRunner run_step, uint64_t generation, uint64_t first_batch)
      : run_step_(std::move(run_step)), generation_(generation), first_batch_(first_batch) {}
  // `nodes` must outlive this object.
  BatchCopier(SiteNodes& nodes, uint64_t generation, uint64_t first_batch)
      : BatchCopier(nodes.get_step_runner(), generation, first_batch) {}

  // Both fail unless a majority of the nodes remains.
  [[nodiscard]] Result<> add_batch(ByteView batch);
  // Even without a new batch, it removes the nodes that have failed, restarted or been sealed by
  // another command.
  [[nodiscard]] Result<> flush_batches();

  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  StepRunner run_step_;
  uint64_t generation_;
  uint64_t first_batch_;
  uint64_t buffered_count_ = 0;
  size_t byte_count_ = 0;
  Bytes run_;
};

}  // namespace fenceline::history
