// What a planned promotion keeps of the history before its first checkpoint. The standby's memory
// nodes get that from the standby's mirrors afterwards, and from this class where those lack it.
//
// Invariant: a range counts as absent only if the old site's generation has lost it, its retention
// rule has removed it, or the operator has given it up. A mirror that does not answer holds
// nothing. Thread: one. The functions block.
#pragma once

#include "history/promotion.h"
#include "history/standby_history.h"

namespace fenceline::history {

class RetainedHistory {
 public:
  // The arguments must outlive this object. `old_site` holds a snapshot during each call, and
  // `nodes` are the standby's.
  RetainedHistory(const PromotionOptions& options, Result<ClusterSnapshot>& old_site,
                  StandbyHistory& mirrors, SiteNodes& nodes)
      : options_(options), old_site_(old_site), mirrors_(mirrors), nodes_(nodes) {}

  // Returns the checkpoint after which the caller copies all batches to the nodes, which are sealed
  // for `generation`. A mirror that lacks retained history can lose more, so the nodes get all
  // intervals from the first such batch on.
  [[nodiscard]] Result<LoadedCheckpoint> copy_missing_history(uint64_t generation);

  // The ranges that the standby lacks, by the mirrors' last summaries. Fails if the old site
  // retains a part of them.
  [[nodiscard]] Result<std::vector<config::LostRange>> list_absent_ranges();
  // A retention rule has removed the slots up to this one from a node of the old site.
  [[nodiscard]] uint64_t get_last_expired_slot() const { return last_expired_slot_; }

 private:
  [[nodiscard]] Result<LoadedCheckpoint> copy_to_base(uint64_t generation,
                                                      config::SurvivingOrigin installed);
  // The ranges before `end_` that the standby lacks, and that are neither lost nor given up.
  [[nodiscard]] std::vector<config::LostRange> list_unexplained_ranges() const;
  // Returns the last slot that a majority of the old site's nodes can have removed.
  uint64_t read_expired_slots();
  [[nodiscard]] Result<LoadedCheckpoint> copy_intervals(uint64_t generation,
                                                        LoadedCheckpoint start);
  [[nodiscard]] Result<> copy_interval(uint64_t generation, const memory::Checkpoint& start,
                                       const memory::Checkpoint& end, uint64_t end_batch);
  // Whether a node of the standby stores the interval at `first_batch`, or can still take it.
  [[nodiscard]] bool can_hold_interval(uint64_t first_batch);
  // Fails unless `range`, which `error` keeps from being copied, has expired or may be given up.
  [[nodiscard]] Result<> skip_range(const config::LostRange& range, const Error& error);

  const PromotionOptions& options_;
  Result<ClusterSnapshot>& old_site_;
  StandbyHistory& mirrors_;
  SiteNodes& nodes_;
  // Every node of the standby gets the batches from this checkpoint on from the caller.
  config::SurvivingOrigin end_;
  std::vector<memory::StoredRange> copied_ranges_;
  std::vector<memory::StoredRange> abandoned_ranges_;
  uint64_t last_expired_slot_ = 0;
};

}  // namespace fenceline::history
