#include "history/accept_loss.h"

#include <deque>
#include <thread>

#include "base/error.h"
#include "history/longest_history.h"
#include "history/node_address.h"

namespace fenceline::history {
namespace {

// A store refuses appends while it creates a segment.
constexpr int kMaxAttemptCount = 1000;
constexpr std::chrono::milliseconds kRetryDelay(2);

Result<> send_command(NodeSource& node, const memory::OperatorRequest& request) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<> result = node.reader.send_operator_request(request);
    if (result || result.error().code != ErrorCode::kInvalidArgument ||
        attempt_count == kMaxAttemptCount) {
      return result;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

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

Result<> copy_range(NodeSource& node, SurvivingHistory& history, const GenerationPlan& plan,
                    const SurvivingHistory::CopyRange& range) {
  const uint64_t generation = plan.generation.statement.number;
  FENCELINE_RETURN_IF_ERROR(send_command(
      node,
      {memory::CopyCheckpoint{generation, plan.parent, range.base.certified, range.base.state}}));
  const uint64_t first_tail_batch = plan.start.get_batch_count() - plan.tail.size();
  uint64_t next_batch =
      std::max(node.view.get_checkpoint().batch_count, range.base.get_batch_count());
  uint64_t first_batch = next_batch;
  Bytes run;
  const auto copy_batch = [&](ByteView value) -> Result<> {
    memory::append_register(run, value);
    if (++next_batch == range.end_batch || run.size() >= memory::kMaxRunBytes) {
      FENCELINE_RETURN_IF_ERROR(
          send_command(node, {memory::CopyBatches{generation, first_batch, run}}));
      first_batch = next_batch;
      run.clear();
    }
    return {};
  };
  FENCELINE_RETURN_IF_ERROR(
      history.visit_batches(next_batch, std::min(first_tail_batch, range.end_batch), copy_batch));
  while (next_batch < range.end_batch) {
    FENCELINE_RETURN_IF_ERROR(copy_batch(plan.tail[next_batch - first_tail_batch]));
  }
  return {};
}

Result<> copy_history(NodeSource& node, SurvivingHistory& history, const GenerationPlan& plan) {
  if (!can_enter_generation(node, plan.generation.statement)) {
    return make_error(
        ErrorCode::kHistoryChanged,
        "its checkpoint is not in the surviving history; move its data directory away");
  }
  for (const SurvivingHistory::CopyRange& range : plan.copies) {
    FENCELINE_RETURN_IF_ERROR(copy_range(node, history, plan, range));
  }
  return {};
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

class GenerationChange {
 public:
  explicit GenerationChange(const AcceptLossOptions& options)
      : options_(options), log_(options.log) {
    for (MemoryNodeId id; id.value < options.config.get_memory_node_count(); ++id.value) {
      const Result<> probe = probe_node(id);
      answering_count_ += probe ? 1 : 0;
      nodes_.push_back(probe.and_then([&] { return open_node(id); }));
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
        ClusterSnapshot::create(options_.config, reopen_nodes());
    size_t healthy_count = 0;
    for (const Result<NodeSource>& node : nodes_) {
      if (node) {
        healthy_count += node->view.is_active() && !node->view.is_rejoining() ? 1 : 0;
      }
    }
    // A running cluster can trim a log before the snapshot has checked it.
    const bool is_intact = snapshot ? snapshot->is_complete() : healthy_count >= get_majority();
    return is_intact ? has_lost_batch() : true;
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
    const uint64_t number = choose_number();
    FENCELINE_RETURN_IF_ERROR(check_node_count(get_majority()));
    if (answering_count_ < nodes_.size() && !options_.can_omit_nodes) {
      return make_error(
          ErrorCode::kUnavailable,
          "{} of the memory nodes did not answer, and their disks may hold a longer history; start "
          "them and repeat the command, or give that history up with --absent-disks-are-erased:{}",
          nodes_.size() - answering_count_, describe_failures());
    }
    // Any node that has answered can hold the only copy of a batch, so each must be sealed and
    // read.
    FENCELINE_RETURN_IF_ERROR(check_node_count(answering_count_));
    FENCELINE_RETURN_IF_ERROR(command_nodes({memory::SealGeneration{number}}, answering_count_));
    FENCELINE_RETURN_IF_ERROR(repeat_node_replacements());
    lift_replaced_retention_rules();
    nodes_ = reopen_nodes();
    SurvivingHistory history(options_.config, reopen_nodes());
    const Result<GenerationPlan> plan = read_plan(history, number);
    FENCELINE_RETURN_IF_ERROR(check_node_count(answering_count_));
    FENCELINE_RETURN_IF_ERROR(plan);
    FENCELINE_RETURN_IF_ERROR(run_step(
        [&](NodeSource& node) { return copy_history(node, history, *plan); }, get_majority()));
    FENCELINE_RETURN_IF_ERROR(check_copies_stored(*plan));
    FENCELINE_RETURN_IF_ERROR(options_.save_record(plan->start_change));
    FENCELINE_RETURN_IF_ERROR(options_.save_record(plan->generation));
    FENCELINE_RETURN_IF_ERROR(options_.save_record(
        config::sign_statement(plan->report, options_.config.id, options_.operator_key)));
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

  [[nodiscard]] size_t count_nodes() const {
    return std::ranges::count_if(nodes_, [](const auto& node) { return node.has_value(); });
  }

  // A node refuses an empty read at once, whereas its view waits for its disk.
  [[nodiscard]] Result<> probe_node(MemoryNodeId id) const {
    return options_.open_link(id).and_then([](std::unique_ptr<NodeLink> link) {
      NodeReader reader(std::move(link));
      std::ignore = reader.read_history(0, 0);
      return reader.get_link_status();
    });
  }

  [[nodiscard]] Result<NodeSource> open_node(MemoryNodeId id) const {
    Result<std::unique_ptr<NodeLink>> link = options_.open_link(id);
    FENCELINE_RETURN_IF_ERROR(link);
    NodeReader reader(std::move(*link));
    Result<learner::NodeView> view = reader.read_view();
    FENCELINE_RETURN_IF_ERROR(view);
    const bool is_waiting = !view->is_active();
    return NodeSource{
        .reader = std::move(reader), .view = std::move(*view), .may_lack_writes = is_waiting};
  }

  // Reads the current view of each node that has not failed.
  [[nodiscard]] std::vector<Result<NodeSource>> reopen_nodes() const {
    std::vector<Result<NodeSource>> nodes;
    for (MemoryNodeId id; id.value < nodes_.size(); ++id.value) {
      nodes.push_back(
          nodes_[id.value].and_then([&](const NodeSource& /*previous*/) { return open_node(id); }));
    }
    return nodes;
  }

  // A generation starts with as few as one copy of its older batches, which can be lost before the
  // other nodes have mirrored it.
  [[nodiscard]] Result<bool> has_lost_batch() {
    // An empty node knows of no gap until it has a checkpoint of the generation.
    const auto is_complete = [&](const Result<NodeSource>& node) {
      return node && node->reader.get_generation_report().has_complete_history &&
             node->view.get_checkpoint().prefix.epoch.term >=
                 get_current_generation() * config::kMaxTermsPerSecond;
    };
    if (get_current_generation() == 0 || std::ranges::any_of(nodes_, is_complete)) {
      return false;
    }
    SurvivingHistory history(options_.config, reopen_nodes());
    const Result<bool> is_lost =
        history.has_lost_batch(get_majority(), options_.can_skip_unreadable_data);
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

  [[nodiscard]] uint64_t choose_number() const {
    uint64_t highest = log_.generations.empty() ? 0 : log_.generations.rbegin()->first;
    if (!log_.changes.empty()) {
      highest = std::max(highest, log_.changes.rbegin()->first / config::kMaxTermsPerSecond);
    }
    for (const Result<NodeSource>& node : nodes_) {
      if (node) {
        highest = std::max({highest, get_generation(*node).min_next_number,
                            node->view.get_table().epoch.term / config::kMaxTermsPerSecond});
      }
    }
    const int64_t unix_seconds = options_.now.time_since_epoch() / std::chrono::seconds(1);
    return std::max<uint64_t>(highest + 1,
                              std::max<int64_t>(unix_seconds, config::kMinGenerationNumber));
  }

  [[nodiscard]] std::string describe_failures() const {
    std::string failures;
    for (size_t id = 0; id < nodes_.size(); ++id) {
      failures +=
          nodes_[id] ? "" : fmt::format("\n  memory-{}: {}", id, nodes_[id].error().message);
    }
    return failures;
  }

  [[nodiscard]] Result<> check_node_count(size_t required_count) const {
    if (count_nodes() >= required_count) {
      return {};
    }
    return make_error(ErrorCode::kUnavailable,
                      "the command needs {} memory nodes; resolve these and repeat it:{}",
                      required_count, describe_failures());
  }

  // A node for which `step` fails takes no further part.
  Result<> run_step(const std::function<Result<>(NodeSource&)>& step, size_t required_count) {
    for (Result<NodeSource>& node : nodes_) {
      if (const Result<> result = node.and_then(step); !result) {
        node = tl::make_unexpected(result.error());
      }
    }
    return check_node_count(required_count);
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
        FENCELINE_RETURN_IF_ERROR(command_nodes({change}, count_nodes()));
      }
    }
    return {};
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

  // Excludes every node whose link fails meanwhile.
  Result<GenerationPlan> read_plan(SurvivingHistory& history, uint64_t number) {
    std::deque<Result<ClusterSnapshot>> snapshots;
    const auto take_snapshot = [&](learner::NodeSet nodes) -> Result<ClusterSnapshot>& {
      std::vector<Result<NodeSource>> sources = reopen_nodes();
      exclude_failed_nodes(sources);
      return snapshots.emplace_back(
          create_tail_snapshot(options_.config, std::move(sources), nodes));
    };
    Result<GenerationPlan> plan =
        plan_generation(history, {.config = options_.config,
                                  .operator_key = options_.operator_key,
                                  .log = log_,
                                  .number = number,
                                  .can_skip_unreadable_data = options_.can_skip_unreadable_data,
                                  .take_snapshot = take_snapshot});
    exclude_failed_nodes(history.get_sources());
    for (const Result<ClusterSnapshot>& snapshot : snapshots) {
      if (snapshot) {
        exclude_failed_nodes(snapshot->get_sources());
      }
    }
    return plan;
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
                        first_batch, describe_failures());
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
  // Indexed by node identifier.
  std::vector<Result<NodeSource>> nodes_;
  size_t answering_count_ = 0;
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
