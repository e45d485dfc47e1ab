#include "history/accept_loss.h"

#include <thread>

#include "base/error.h"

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

const memory::GenerationState& get_generation(const NodeSource& node) {
  return node.reader.get_generation_report().generation;
}

Result<> copy_history(NodeSource& node, const GenerationPlan& plan) {
  const config::Generation& generation = plan.generation.statement;
  const uint64_t stored_count = node.view.get_checkpoint().batch_count;
  if (stored_count > generation.get_shared_prefix(get_generation(node).get_number()).batch_count) {
    return make_error(
        ErrorCode::kHistoryChanged,
        "its checkpoint is not in the surviving history; move its data directory away");
  }
  const uint64_t base_count = plan.base.certified.checkpoint.batch_count;
  FENCELINE_RETURN_IF_ERROR(
      send_command(node, {memory::CopyCheckpoint{generation.number, plan.parent,
                                                 plan.base.certified, plan.base.state}}));
  for (size_t index = std::max(stored_count, base_count) - base_count;
       index < plan.batches.size();) {
    const uint64_t first_batch = base_count + index;
    Bytes run;
    while (index < plan.batches.size() && run.size() < memory::kMaxRunBytes) {
      memory::append_register(run, plan.batches[index++]);
    }
    FENCELINE_RETURN_IF_ERROR(
        send_command(node, {memory::CopyBatches{generation.number, first_batch, run}}));
  }
  return {};
}

class GenerationChange {
 public:
  explicit GenerationChange(const AcceptLossOptions& options)
      : options_(options), log_(options.log) {
    for (MemoryNodeId id; id.value < options.config.get_memory_node_count(); ++id.value) {
      nodes_.push_back(open_node(id));
    }
  }

  // False if the nodes can open an epoch as they are, and no earlier attempt left one sealed.
  [[nodiscard]] bool is_needed() const {
    const Result<ClusterSnapshot> snapshot =
        ClusterSnapshot::create(options_.config, reopen_nodes());
    uint64_t generation = 0;
    uint64_t min_next_number = 0;
    size_t healthy_count = 0;
    for (const Result<NodeSource>& node : nodes_) {
      if (node) {
        generation = std::max(generation, get_generation(*node).get_number());
        min_next_number = std::max(min_next_number, get_generation(*node).min_next_number);
        healthy_count += node->view.is_active() && !node->view.is_rejoining() ? 1 : 0;
      }
    }
    // A running cluster can trim a log before the snapshot has checked it.
    const bool is_intact = snapshot ? snapshot->is_complete() : healthy_count >= get_majority();
    return !is_intact || min_next_number > generation;
  }

  Result<LossReport> start_generation() {
    const uint64_t number = choose_number();
    FENCELINE_RETURN_IF_ERROR(check_node_count(get_read_quorum()));
    FENCELINE_RETURN_IF_ERROR(command_nodes({memory::SealGeneration{number}}, get_read_quorum()));
    FENCELINE_RETURN_IF_ERROR(repeat_node_replacements());
    const Result<GenerationPlan> plan = read_plan(number);
    FENCELINE_RETURN_IF_ERROR(plan);
    FENCELINE_RETURN_IF_ERROR(
        run_step([&](NodeSource& node) { return copy_history(node, *plan); }, get_majority()));
    FENCELINE_RETURN_IF_ERROR(options_.save_record(plan->start_change));
    FENCELINE_RETURN_IF_ERROR(options_.save_record(plan->generation));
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
  [[nodiscard]] size_t get_read_quorum() const {
    return options_.can_omit_nodes ? get_majority() : nodes_.size();
  }

  [[nodiscard]] size_t count_nodes() const {
    return std::ranges::count_if(nodes_, [](const auto& node) { return node.has_value(); });
  }

  [[nodiscard]] Result<NodeSource> open_node(MemoryNodeId id) const {
    Result<std::unique_ptr<NodeLink>> link = options_.open_link(id);
    FENCELINE_RETURN_IF_ERROR(link);
    NodeReader reader(std::move(*link));
    Result<consensus::NodeView> view = reader.read_view();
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

  [[nodiscard]] uint64_t choose_number() const {
    uint64_t highest = log_.generations.empty() ? 0 : log_.generations.rbegin()->first;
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

  [[nodiscard]] Result<> check_node_count(size_t required_count) const {
    if (count_nodes() >= required_count) {
      return {};
    }
    std::string failures;
    for (size_t id = 0; id < nodes_.size(); ++id) {
      failures +=
          nodes_[id] ? "" : fmt::format("\n  memory-{}: {}", id, nodes_[id].error().message);
    }
    if (count_nodes() >= get_majority()) {
      return make_error(
          ErrorCode::kUnavailable,
          "{} of the memory nodes did not answer, and their disks may hold a longer history; start "
          "them and repeat the command, or give that history up with --absent-disks-are-erased:{}",
          nodes_.size() - count_nodes(), failures);
    }
    return make_error(ErrorCode::kUnavailable,
                      "the command needs {} memory nodes; resolve these and repeat it:{}",
                      required_count, failures);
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
        FENCELINE_RETURN_IF_ERROR(command_nodes({change}, get_read_quorum()));
      }
    }
    return {};
  }

  // Fails unless every sealed node is read to the end, since any of them can hold the only copy of
  // a batch.
  Result<GenerationPlan> read_plan(uint64_t number) {
    const size_t sealed_count = count_nodes();
    nodes_ = reopen_nodes();
    std::vector<Result<NodeSource>> sources = reopen_nodes();
    exclude_failed_nodes(sources);
    FENCELINE_RETURN_IF_ERROR(check_node_count(sealed_count));
    Result<ClusterSnapshot> snapshot = ClusterSnapshot::create(options_.config, std::move(sources));
    FENCELINE_RETURN_IF_ERROR(snapshot);
    Result<GenerationPlan> plan = plan_generation(*snapshot, number, log_, options_.operator_key);
    exclude_failed_nodes(snapshot->get_sources());
    FENCELINE_RETURN_IF_ERROR(check_node_count(sealed_count));
    return plan;
  }

  // A snapshot also rejects the nodes of an earlier generation, which can still enter the next.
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
};

}  // namespace

Result<std::optional<LossReport>> accept_loss(const AcceptLossOptions& options) {
  GenerationChange change(options);
  if (!change.is_needed()) {
    return std::nullopt;
  }
  return change.start_generation();
}

}  // namespace fenceline::history
