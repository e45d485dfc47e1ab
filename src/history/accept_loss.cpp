#include "history/accept_loss.h"

#include "base/error.h"
#include "history/generation_copy.h"
#include "history/node_address.h"
#include "history/operator_settings.h"

namespace fenceline::history {
namespace {

Result<> check_logged_addresses(const config::ClusterConfig& config, const OperatorLog& log) {
  std::map<Principal, const config::ReplaceNode*> latest_actions;
  for (const auto& [number, change] : log.changes) {
    if (const auto* action = std::get_if<config::ReplaceNode>(&change.statement.action)) {
      latest_actions[action->node] = action;
    }
  }
  for (const auto& [node, action] : latest_actions) {
    FENCELINE_RETURN_IF_ERROR(check_node_address(config, *action, "the operator's log"));
  }
  return {};
}

const memory::GenerationState& get_generation(const NodeSource& node) {
  return node.reader.get_generation_report().generation;
}

class GenerationChange {
 public:
  explicit GenerationChange(const AcceptLossOptions& options)
      : options_(options),
        log_(options.log),
        planner_({options.config, options.config, options.operator_key, log_, options.planner,
                  options.open_link, options.run_tasks}) {}

  [[nodiscard]] uint64_t get_current_generation() const {
    uint64_t generation = 0;
    for (const Result<NodeSource>& node : nodes_) {
      generation = std::max(generation, node ? get_generation(*node).get_number() : 0);
    }
    return generation;
  }

  // False if the nodes can open an epoch and complete their history as they are.
  [[nodiscard]] Result<bool> is_needed() {
    Result<ClusterSnapshot> snapshot =
        ClusterSnapshot::create(options_.config, planner_.reopen_nodes(NodeLogs::kVoting));
    size_t healthy_count = 0;
    for (const Result<NodeSource>& node : nodes_) {
      if (node) {
        healthy_count += node->view.is_active() && !node->view.is_rejoining() ? 1 : 0;
      }
    }
    // A running cluster can trim a log before the snapshot has checked it.
    if (!(snapshot ? snapshot->is_complete() : healthy_count >= get_majority())) {
      return true;
    }
    return planner_.check_intact_site(snapshot);
  }

  // Fails if an interrupted command has sealed a node, which then never votes in this generation.
  [[nodiscard]] Result<> check_no_node_sealed() const {
    for (size_t id = 0; id < nodes_.size(); ++id) {
      if (nodes_[id] && get_generation(*nodes_[id]).min_next_number > get_current_generation()) {
        return make_error(
            ErrorCode::kUnavailable,
            "a majority of the memory nodes is intact, so nothing was changed, but an "
            "interrupted `accept-loss` has sealed memory-{}; stop that node, move its data "
            "directory away and start it again",
            id);
      }
    }
    return {};
  }

  Result<LossReport> start_generation() {
    FENCELINE_RETURN_IF_ERROR(check_logged_addresses(options_.config, log_));
    const Result<uint64_t> chosen_number = config::choose_generation_number(
        options_.config,
        std::max(find_highest_number(log_, nodes_), planner_.find_highest_source_number()),
        options_.now);
    FENCELINE_RETURN_IF_ERROR(chosen_number);
    const uint64_t number = *chosen_number;
    FENCELINE_RETURN_IF_ERROR(check_node_count(nodes_, get_majority()));
    const size_t answering_count = planner_.get_answering_count();
    if (answering_count < nodes_.size() && !options_.can_omit_nodes) {
      return make_error(
          ErrorCode::kUnavailable,
          "{} of the memory nodes did not answer, and their disks may hold a longer history; start "
          "them and repeat the command, or give that history up with --absent-disks-are-erased:{}",
          nodes_.size() - answering_count, describe_failures(nodes_));
    }
    // Any node that has answered can hold the only copy of a batch, so each must be sealed and
    // read.
    FENCELINE_RETURN_IF_ERROR(check_node_count(nodes_, answering_count));
    FENCELINE_RETURN_IF_ERROR(options_.planner.can_use_incomplete_log ? Result<>()
                                                                      : check_log_baseline(log_));
    FENCELINE_RETURN_IF_ERROR(planner_.check_plan(number));
    FENCELINE_RETURN_IF_ERROR(
        run_step([&](NodeSource& node) { return seal_node(node, number); }, answering_count));
    FENCELINE_RETURN_IF_ERROR(repeat_node_replacements());
    FENCELINE_RETURN_IF_ERROR(place_settings());
    lift_replaced_retention_rules();
    const Result<GenerationPlan> plan = planner_.copy_plan(
        number, [&](const auto& step) { return run_step(step, get_majority()); },
        "the memory nodes stay sealed");
    FENCELINE_RETURN_IF_ERROR(plan);
    FENCELINE_RETURN_IF_ERROR(
        save_plan(*plan, options_.config, options_.operator_key, options_.save_record));
    FENCELINE_RETURN_IF_ERROR(
        command_nodes({memory::EnterGeneration{plan->generation, plan->start.certified.checkpoint,
                                               plan->start.state}},
                      get_majority()));
    return plan->report;
  }

 private:
  [[nodiscard]] size_t get_majority() const {
    return options_.config.get_quorums().memory_majority;
  }

  // A node for which `step` fails takes no further part.
  Result<> run_step(const std::function<Result<>(NodeSource&)>& step, size_t required_count) {
    for (Result<NodeSource>& node : nodes_) {
      if (const Result<> result = node.and_then(step); !result) {
        node = tl::make_unexpected(result.error());
      }
    }
    return check_node_count(nodes_, required_count);
  }

  Result<> command_nodes(const memory::OperatorRequest& request, size_t required_count) {
    return run_step([&](NodeSource& node) { return send_command(node, request); }, required_count);
  }

  // Locks out every key that the operator's log or any node knows to be replaced.
  Result<> repeat_node_replacements() {
    for (const Result<NodeSource>& node : nodes_) {
      if (node) {
        for (const memory::NodeChange& entry : node->view.get_changes()) {
          log_.changes.emplace(entry.change.statement.number, entry.change);
        }
      }
    }
    for (const auto& [number, change] : log_.changes) {
      if (std::holds_alternative<config::ReplaceNode>(change.statement.action)) {
        FENCELINE_RETURN_IF_ERROR(command_nodes({change}, count_nodes(nodes_)));
      }
    }
    return {};
  }

  Result<> place_settings() {
    OperatorSettings settings(options_.config, log_);
    FENCELINE_RETURN_IF_ERROR(run_step(
        [&](NodeSource& node) { return settings.read_node(node.reader).map([](const auto&) {}); },
        count_nodes(nodes_)));
    settings.add_archive_starts(planner_.list_archive_starts());
    return run_step([&](NodeSource& node) { return settings.place_on_node(node.reader); },
                    count_nodes(nodes_));
  }

  // A survivor can have missed the last `set-retention`, and every node that knew better can be
  // lost. A node with the last rule refuses the command, and passes that rule on.
  void lift_replaced_retention_rules() {
    for (Result<NodeSource>& node : nodes_) {
      if (node && log_.retention_number > 0) {
        std::ignore = node->reader.send_operator_request(
            {memory::ConfirmRetention{.number = log_.retention_number - 1}});
      }
    }
  }

  const AcceptLossOptions& options_;
  OperatorLog log_;
  LossPlanner planner_;
  NodeSources& nodes_ = planner_.get_nodes();
};

}  // namespace

Result<std::optional<LossReport>> accept_loss(const AcceptLossOptions& options) {
  GenerationChange change(options);
  const Result<bool> is_needed = change.is_needed();
  FENCELINE_RETURN_IF_ERROR(is_needed);
  if (*is_needed) {
    return change.start_generation();
  }
  FENCELINE_RETURN_IF_ERROR(change.check_no_node_sealed());
  const auto report = options.log.reports.find(change.get_current_generation());
  return report == options.log.reports.end() ? std::nullopt : std::optional(report->second);
}

}  // namespace fenceline::history
