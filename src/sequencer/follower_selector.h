// Finds the followers whose MACs a loaded leader does not need. Such a spare follower gets its
// reports from the memory nodes in bulk and sleeps in between, which shortens every memory node's
// round and frees a core. It still decides and acknowledges everything, so when a selected follower
// fails, acknowledgments are late by kSpareReportInterval until the next selection. See
// journal/spare-followers.md.
//
// Thread: the core thread.
#pragma once

#include "session/client_protocol.h"

namespace fenceline::sequencer {

inline constexpr Duration kSpareReportInterval = std::chrono::milliseconds(1);

class FollowerSelector {
 public:
  static constexpr Duration kWindowDuration = std::chrono::milliseconds(20);
  // All followers compete for this many loaded windows before a selection.
  static constexpr uint32_t kTrialWindowCount = 10;

  // A window is loaded if it has `min_rate` acknowledgments per second. With 0, none is.
  FollowerSelector(ReplicaId leader, uint32_t replica_count, uint64_t min_rate);

  // Counts an acknowledgment that carried the MACs of `replicas`.
  void record_acknowledgment(ReplicaMask replicas);
  // Returns the spare followers if they have changed. An acknowledgment has `witness_quorum` MACs.
  [[nodiscard]] std::optional<ReplicaMask> poll_selection(TimePoint now, uint32_t witness_quorum);

 private:
  [[nodiscard]] ReplicaMask select_spares(uint32_t witness_quorum);
  [[nodiscard]] bool is_spare_needed(uint32_t acknowledgment_count) const;

  const uint64_t min_rate_;
  std::vector<ReplicaId> followers_;
  // Empty during a trial.
  ReplicaMask spares_ = 0;
  uint32_t trial_window_count_ = 0;
  TimePoint window_end_;
  uint32_t acknowledgment_count_ = 0;
  // Each replica's relayed MACs in this trial, or else in this window.
  std::array<uint32_t, kMaxNodeCount> mac_counts_{};
};

}  // namespace fenceline::sequencer
