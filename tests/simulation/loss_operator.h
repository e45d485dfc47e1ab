// The operator of a simulated cluster that has lost a memory majority. It runs the production code
// of `restore` and `accept-loss`, and checks each subscriber's reaction to the new generation.
#pragma once

#include "history/accept_loss.h"
#include "simulation/simulation.h"

namespace fenceline::simulation {

class LossOperator {
 public:
  explicit LossOperator(Simulation& simulation) : simulation_(simulation) {}

  [[nodiscard]] history::OperatorLog& get_log() { return log_; }
  // `hook` runs before each frame that accept_loss sends, and may inject faults.
  void set_frame_hook(std::function<void()> hook) { frame_hook_ = std::move(hook); }

  // Each later accept_loss is killed after `effect_count` commands to nodes and logged records.
  void set_effect_limit(uint64_t effect_count) { effect_limit_ = effect_count; }
  void skip_unreadable_data() { can_skip_unreadable_data_ = true; }
  // By default accept_loss gives up all mirrors and archives.
  void set_skipped_sources(const history::SkippedSources& sources) { skipped_sources_ = sources; }
  void set_unproven_action(history::UnprovenAction action) { unproven_action_ = action; }
  // The last tail that accept_loss has listed or saved.
  [[nodiscard]] const std::optional<history::UnprovenTail>& get_unproven_tail() const {
    return unproven_tail_;
  }

  [[nodiscard]] std::unique_ptr<history::NodeLink> open_link(Principal server);
  [[nodiscard]] std::unique_ptr<history::NodeLink> open_link(MemoryNodeId id) {
    return open_link(to_principal(id));
  }
  // `backup` is a snapshot of any node's disk.
  void restore_node(MemoryProcess& node, const SimulatedDisk::Snapshot& backup);
  [[nodiscard]] Result<std::optional<history::LossReport>> accept_loss(bool can_omit_nodes = false);
  // Reports a violation unless exactly the subscribers that have passed the shared history fail.
  // So must every client. Restarts all of them, the subscribers from `first_slot` or, if that is
  // lost, from a later slot. Returns that slot.
  uint64_t resume_consumers(uint64_t first_slot = 1);

 private:
  void count_effect();

  Simulation& simulation_;
  history::OperatorLog log_;
  std::function<void()> frame_hook_ = [] {};
  uint64_t effect_limit_ = UINT64_MAX;
  uint64_t effect_count_ = 0;
  history::SkippedSources skipped_sources_{.are_all_skipped = true};
  bool can_skip_unreadable_data_ = false;
  history::UnprovenAction unproven_action_ = history::UnprovenAction::kKeep;
  std::optional<history::UnprovenTail> unproven_tail_;
  // The generation at the last resume_consumers.
  uint64_t consumer_generation_ = 0;
  // Each subscriber's next slot when the first generation after that one was signed.
  std::vector<uint64_t> next_slots_;
};

// Under load, damages a random memory majority and recovers by the runbook, with crashes and stalls
// during `accept-loss`. The history before `first_retained_slot` may be out of retention. Returns
// the first retained slot afterwards.
[[nodiscard]] uint64_t run_random_loss(
    Simulation& simulation, uint64_t first_retained_slot,
    const std::vector<config::SignedRegistryChange>& logged_changes);

}  // namespace fenceline::simulation
