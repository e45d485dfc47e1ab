// Chooses the history that a generation keeps after a loss, and copies it to the generation's
// memory nodes. `accept-loss` and the unplanned promotion both use it.
//
// Invariants: every memory node that has answered, and every mirror and archive that the operator
// has not given up, is read. check_plan makes every refusal that copy_plan would make of the same
// sources, so the caller runs it before the seal.
// Thread: one. The functions block.
#pragma once

#include "history/generation_plan.h"

namespace fenceline::history {

// What to do with an UnprovenTail.
enum class UnprovenAction : uint8_t { kStop, kKeep, kDrop };

// What only the operator can decide.
struct PlannerOptions {
  SkippedSources skipped_sources;
  // Whether to give up the data that a source fails to read, and the end of the history if it
  // cannot be replayed.
  bool can_skip_unreadable_data = false;
  // Whether to start a generation although the operator's log may lack changes.
  bool can_use_incomplete_log = false;
  UnprovenAction unproven_action = UnprovenAction::kStop;
  // Shows the orders to the operator before the command stops.
  std::function<void(const UnprovenTail&)> list_unproven_orders;
  // Saves the orders durably, and returns DroppedSlots::file_name.
  std::function<Result<std::string>(const UnprovenTail&)> save_dropped_orders;
  std::function<void(const std::string&)> report_warning = [](const std::string& /*warning*/) {};
};

enum class NodeLogs : uint8_t {
  // Those with which the node votes.
  kVoting,
  // Those that it shows once sealed. It then counts as a node that may lack writes.
  kAll
};

class LossPlanner {
 public:
  // All of it must outlive the planner.
  struct Context {
    // That of the site which had the loss.
    const config::ClusterConfig& config;
    // That of the site which runs the generation: `config`, or its standby.
    const config::ClusterConfig& next_config;
    const crypto::PrivateKey& operator_key;
    const OperatorLog& log;
    const PlannerOptions& options;
    const LinkOpener& open_link;
    const TaskRunner& run_tasks;
  };

  // Opens the mirrors and archives, and reads the view of each memory node of `context.config`.
  explicit LossPlanner(const Context& context);

  // The memory nodes of `config`. One that fails takes no further part.
  [[nodiscard]] NodeSources& get_nodes() { return nodes_; }
  // Including those whose disk then failed to supply the view.
  [[nodiscard]] size_t get_answering_count() const { return answering_count_; }
  // Reads the current view of each node that has not failed.
  [[nodiscard]] NodeSources reopen_nodes(NodeLogs logs = NodeLogs::kAll) const;

  // For a site whose intact majority votes: whether a retained batch is on none of its nodes and
  // mirrors. Such a majority shows every refusal, so a plan then keeps the whole tail. Fails if
  // a mirror or an archive holds another history than `snapshot`, which is later than this object.
  [[nodiscard]] Result<bool> check_intact_site(Result<ClusterSnapshot>& snapshot);

  // The highest generation number that a mirror or an archive shows to be in use.
  [[nodiscard]] uint64_t find_highest_source_number() const;
  // As SourceInventory::list_archive_starts.
  [[nodiscard]] std::vector<memory::ArchiveHold> list_archive_starts() const {
    return inventory_.list_archive_starts(context_.next_config);
  }
  // Plans generation `number`, changes no node, and fails if the operator must decide something.
  [[nodiscard]] Result<> check_plan(uint64_t number);
  // Plans it again from the sealed nodes, and copies the plan to the nodes of `run_step`, which are
  // sealed for `number`. `effect` says what a refusal leaves behind.
  [[nodiscard]] Result<GenerationPlan> copy_plan(uint64_t number, const StepRunner& run_step,
                                                 std::string_view effect);

 private:
  [[nodiscard]] bool is_promotion() const { return &context_.config != &context_.next_config; }
  [[nodiscard]] Result<NodeSource> open_node(const config::ClusterConfig& config, size_t index,
                                             NodeLogs logs) const;
  [[nodiscard]] Result<> check_sources_contained(ClusterSnapshot& snapshot);
  [[nodiscard]] SourceInventory open_inventory() const;
  [[nodiscard]] Result<SurvivingHistory> open_history();
  // Fails if a source stops answering meanwhile, or if the operator must decide something.
  [[nodiscard]] Result<GenerationPlan> make_plan(SurvivingHistory& history, uint64_t number);
  [[nodiscard]] Result<> check_log(const SurvivingHistory& history,
                                   const GenerationPlan& plan) const;
  [[nodiscard]] Result<> resolve_unproven_slots(GenerationPlan& plan) const;
  void report_warnings(const GenerationPlan& plan) const;
  void exclude_failed_nodes(const NodeSources& sources);

  Context context_;
  SourceInventory inventory_;
  NodeSources nodes_;
  size_t answering_count_ = 0;
  bool has_intact_majority_ = false;
  // As of the last open_history.
  std::optional<RequestedEnd> requested_end_;
  // With a requested end: that of the mirrors and archives, which can hold later changes.
  uint64_t source_registry_number_ = 0;
  VerifiedIntervals verified_intervals_;
};

}  // namespace fenceline::history
