#include "history/accept_loss.h"

#include <deque>

#include "base/error.h"
#include "history/generation_copy.h"
#include "history/longest_history.h"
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

// A snapshot of the logs of `nodes` that a replay can reach.
Result<ClusterSnapshot> create_tail_snapshot(const config::ClusterConfig& config,
                                             std::vector<Result<NodeSource>> sources,
                                             learner::NodeSet nodes) {
  std::vector<learner::NodeView> views(sources.size());
  for (size_t id = 0; id < sources.size(); ++id) {
    if (!nodes[id]) {
      sources[id] = make_error(ErrorCode::kHistoryChanged, "its logs continue another history");
    } else if (sources[id]) {
      std::swap(views[id], sources[id]->view);
    }
  }
  remove_unreachable_logs(views);
  for (size_t id = 0; id < sources.size(); ++id) {
    if (sources[id]) {
      std::swap(views[id], sources[id]->view);
    }
  }
  return ClusterSnapshot::create(config, std::move(sources));
}

enum class NodeLogs : uint8_t {
  // Those with which the node votes.
  kVoting,
  // Those that it shows once sealed. It then counts as a node that may lack writes.
  kAll
};

class GenerationChange {
 public:
  explicit GenerationChange(const AcceptLossOptions& options)
      : options_(options), log_(options.log), unproven_action_(options.unproven_action) {
    for (MemoryNodeId id; id.value < options.config.get_memory_node_count(); ++id.value) {
      const Result<> probe = probe_node(id);
      answering_count_ += probe ? 1 : 0;
      nodes_.push_back(probe.and_then([&] { return open_node(id, NodeLogs::kAll); }));
    }
    for (const auto& [id, mirror] : options.config.mirrors) {
      if (options.open_mirror_link && !mirror.site.empty() && mirror.site == options.config.site) {
        site_mirrors_.add_mirror(id, options.open_mirror_link(id));
      }
    }
  }

  [[nodiscard]] uint64_t get_current_generation() const {
    uint64_t generation = 0;
    for (const Result<NodeSource>& node : nodes_) {
      generation = std::max(generation, node ? get_generation(*node).get_number() : 0);
    }
    return generation;
  }

  // False if the nodes can open an epoch and complete their history as they are.
  [[nodiscard]] Result<bool> is_needed() {
    const Result<ClusterSnapshot> snapshot =
        ClusterSnapshot::create(options_.config, reopen_nodes(NodeLogs::kVoting));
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
    // An intact majority shows every refusal, so keeping the whole tail contradicts no outcome.
    unproven_action_ = UnprovenAction::kKeep;
    return has_lost_batch();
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
        options_.config, find_highest_number(log_, nodes_), options_.now);
    FENCELINE_RETURN_IF_ERROR(chosen_number);
    const uint64_t number = *chosen_number;
    FENCELINE_RETURN_IF_ERROR(check_node_count(nodes_, get_majority()));
    if (answering_count_ < nodes_.size() && !options_.can_omit_nodes) {
      return make_error(
          ErrorCode::kUnavailable,
          "{} of the memory nodes did not answer, and their disks may hold a longer history; start "
          "them and repeat the command, or give that history up with --absent-disks-are-erased:{}",
          nodes_.size() - answering_count_, describe_failures(nodes_));
    }
    // Any node that has answered can hold the only copy of a batch, so each must be sealed and
    // read.
    FENCELINE_RETURN_IF_ERROR(check_node_count(nodes_, answering_count_));
    FENCELINE_RETURN_IF_ERROR(options_.can_use_incomplete_log ? Result<>()
                                                              : check_log_baseline(log_));
    FENCELINE_RETURN_IF_ERROR(preview_unproven_tail(number));
    FENCELINE_RETURN_IF_ERROR(
        run_step([&](NodeSource& node) { return seal_node(node, number); }, answering_count_));
    FENCELINE_RETURN_IF_ERROR(repeat_node_replacements());
    FENCELINE_RETURN_IF_ERROR(place_settings());
    lift_replaced_retention_rules();
    nodes_ = reopen_nodes();
    SurvivingHistory history(options_.config, reopen_nodes());
    history.add_site_mirrors(site_mirrors_);
    Result<GenerationPlan> plan = read_history(history, number, plan_generation);
    FENCELINE_RETURN_IF_ERROR(plan);
    FENCELINE_RETURN_IF_ERROR(
        resolve_unproven_tail(plan->unproven_tail, "the memory nodes stay sealed", plan->report));
    FENCELINE_RETURN_IF_ERROR(run_step(
        [&](NodeSource& node) { return copy_history(node, history, *plan); }, get_majority()));
    FENCELINE_RETURN_IF_ERROR(check_copies_stored(*plan));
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

  // A node refuses an empty read at once, whereas its view waits for its disk.
  [[nodiscard]] Result<> probe_node(MemoryNodeId id) const {
    return options_.open_link(id).and_then([](std::unique_ptr<NodeLink> link) {
      NodeReader reader(std::move(link));
      std::ignore = reader.read_history(0, 0);
      return reader.get_link_status();
    });
  }

  [[nodiscard]] Result<NodeSource> open_node(MemoryNodeId id, NodeLogs logs) const {
    Result<std::unique_ptr<NodeLink>> link = options_.open_link(id);
    FENCELINE_RETURN_IF_ERROR(link);
    NodeReader reader(std::move(*link));
    if (logs == NodeLogs::kAll) {
      reader.show_withheld_logs();
    }
    Result<learner::NodeView> view = reader.read_view();
    FENCELINE_RETURN_IF_ERROR(view);
    const bool may_lack_writes = logs == NodeLogs::kAll || !view->is_active();
    return NodeSource{
        .reader = std::move(reader), .view = std::move(*view), .may_lack_writes = may_lack_writes};
  }

  // Reads the current view of each node that has not failed.
  [[nodiscard]] std::vector<Result<NodeSource>> reopen_nodes(NodeLogs logs = NodeLogs::kAll) const {
    std::vector<Result<NodeSource>> nodes;
    for (MemoryNodeId id; id.value < nodes_.size(); ++id.value) {
      nodes.push_back(nodes_[id.value].and_then(
          [&](const NodeSource& /*previous*/) { return open_node(id, logs); }));
    }
    return nodes;
  }

  // While nodes mirror, the older batches can have as few as one copy.
  [[nodiscard]] Result<bool> has_lost_batch() {
    // The batches below these checkpoints were stored before the views that follow are read.
    uint64_t end_batch = 0;
    for (const Result<NodeSource>& node : nodes_) {
      end_batch = std::max(end_batch, node ? node->view.get_checkpoint().batch_count : 0);
    }
    SurvivingHistory history(options_.config, reopen_nodes());
    history.add_site_mirrors(site_mirrors_);
    const Result<bool> is_lost =
        history.has_lost_batch(end_batch, options_.can_skip_unreadable_data);
    exclude_failed_nodes(history.get_sources());
    if (!is_lost) {
      return make_error(ErrorCode::kUnavailable,
                        "nothing was changed, but the only copy of a part of the history is "
                        "unreadable ({}); repair the disk, or give that history up with "
                        "--skip-unreadable-data",
                        is_lost.error().message);
    }
    return *is_lost;
  }

  // Sealing cannot be undone, so the operator sees the tail, or has its file, before that.
  Result<> preview_unproven_tail(uint64_t number) {
    if (unproven_action_ == UnprovenAction::kKeep) {
      return {};
    }
    SurvivingHistory history(options_.config, reopen_nodes());
    const auto tail = read_history(history, number, find_unproven_tail);
    FENCELINE_RETURN_IF_ERROR(tail);
    LossReport ignored;
    return resolve_unproven_tail(*tail, "nothing was changed", ignored);
  }

  // `effect` says what a stop leaves behind.
  Result<> resolve_unproven_tail(const std::optional<UnprovenTail>& tail, std::string_view effect,
                                 LossReport& report) const {
    if (!tail || unproven_action_ == UnprovenAction::kKeep) {
      return {};
    }
    if (unproven_action_ == UnprovenAction::kStop) {
      options_.list_unproven_orders(*tail);
      return make_error(
          ErrorCode::kInvalidArgument,
          "no surviving disk proves that slots {} to {} were committed, so {}. Their clients may "
          "have been told that these orders were committed, or refused. Ask them, and repeat the "
          "command with --keep-unproven to deliver the orders, or with --drop-unproven to save "
          "them to a file instead",
          tail->get_first_slot(), tail->last_slot, effect);
    }
    const Result<std::string> file_name = options_.save_dropped_orders(*tail);
    if (!file_name) {
      return make_error(file_name.error().code, "the unproven orders cannot be saved, so {}: {}",
                        effect, file_name.error().message);
    }
    report.dropped_slots.push_back({tail->get_first_slot(), tail->last_slot, *file_name});
    return {};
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

  // Runs `read`, which is a function of generation_plan.h. Fails if a node's link fails meanwhile.
  template <typename Value>
  Result<Value> read_history(SurvivingHistory& history, uint64_t number,
                             Result<Value> (&read)(SurvivingHistory&, const PlanOptions&)) {
    std::deque<Result<ClusterSnapshot>> snapshots;
    const auto take_snapshot = [&](learner::NodeSet nodes) -> Result<ClusterSnapshot>& {
      std::vector<Result<NodeSource>> sources = reopen_nodes();
      exclude_failed_nodes(sources);
      return snapshots.emplace_back(
          create_tail_snapshot(options_.config, std::move(sources), nodes));
    };
    Result<Value> result =
        read(history, {.config = options_.config,
                       .operator_key = options_.operator_key,
                       .log = log_,
                       .number = number,
                       .can_skip_unreadable_data = options_.can_skip_unreadable_data,
                       .should_drop_unproven_tail = unproven_action_ == UnprovenAction::kDrop,
                       .take_snapshot = take_snapshot,
                       .read_mirrored_tail = options_.read_mirrored_tail});
    exclude_failed_nodes(history.get_sources());
    for (const Result<ClusterSnapshot>& snapshot : snapshots) {
      if (snapshot) {
        exclude_failed_nodes(snapshot->get_sources());
      }
    }
    FENCELINE_RETURN_IF_ERROR(check_node_count(nodes_, answering_count_));
    return result;
  }

  // A node takes only the batches after its checkpoint, and some node must have taken all.
  [[nodiscard]] Result<> check_copies_stored(const GenerationPlan& plan) const {
    const uint64_t first_batch = plan.copies.front().base.get_batch_count();
    const auto has_all_copies = [&](const Result<NodeSource>& node) {
      return node && node->view.get_checkpoint().batch_count <= first_batch;
    };
    if (plan.copies.size() > 1 && std::ranges::none_of(nodes_, has_all_copies)) {
      return make_error(ErrorCode::kUnavailable,
                        "no memory node stored the batches from {} on; repeat the command:{}",
                        first_batch, describe_failures(nodes_));
    }
    return {};
  }

  // A node that a snapshot omits for its history can still enter the next generation.
  void exclude_failed_nodes(const std::vector<Result<NodeSource>>& sources) {
    for (size_t id = 0; id < sources.size(); ++id) {
      const Result<> status = sources[id].and_then(
          [](const NodeSource& source) { return source.reader.get_link_status(); });
      if (!status && status.error().code != ErrorCode::kHistoryChanged) {
        nodes_[id] = tl::make_unexpected(status.error());
      }
    }
  }

  const AcceptLossOptions& options_;
  OperatorLog log_;
  UnprovenAction unproven_action_;
  // Indexed by node identifier.
  std::vector<Result<NodeSource>> nodes_;
  size_t answering_count_ = 0;
  StandbyHistory site_mirrors_;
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
