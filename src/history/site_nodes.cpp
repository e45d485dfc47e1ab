#include "history/site_nodes.h"

#include "base/error.h"

namespace fenceline::history {
namespace {

// A running cluster can trim a tail before the snapshot has checked it.
constexpr int kMaxSnapshotAttemptCount = 10;

Result<NodeSource> prepare_for_snapshot(NodeSource node, bool must_be_sealed) {
  if (is_sealed(node)) {
    const std::optional<memory::SealedVote>& vote = get_generation_state(node).sealed_vote;
    node.may_lack_writes = !vote;
    if (vote) {
      memory::PermissionTable table = node.view.get_table();
      table.voting_state =
          table.abstention_epoch ? memory::VotingState::kAbstaining : memory::VotingState::kVoting;
      table.unverified_epoch = vote->unverified_epoch;
      node.view.set_table(table);
    }
    return node;
  }
  if (must_be_sealed) {
    return make_error(ErrorCode::kUnavailable, "it is not sealed");
  }
  // Unlike the operator's view, this table shows an unconfirmed store as waiting.
  const Result<memory::PermissionTable> table = node.reader.read_table();
  FENCELINE_RETURN_IF_ERROR(table);
  node.may_lack_writes = table->voting_state == memory::VotingState::kWaiting;
  return node;
}

}  // namespace

SiteNodes::SiteNodes(const config::ClusterConfig& config, const LinkOpener& open_link,
                     const TaskRunner& run_tasks)
    : config_(config),
      open_link_(open_link),
      run_tasks_(run_tasks),
      nodes_(make_unopened_nodes(config.get_memory_node_count())) {
  run_tasks_(nodes_.size(), [&](size_t index) { nodes_[index] = open_node(index); });
}

Result<> SiteNodes::require_majority() const {
  return check_node_count(nodes_, config_.get_quorums().memory_majority)
      .map_error([&](const Error& error) {
        return Error{error.code, fmt::format("at site {}, {}", config_.site, error.message)};
      });
}

void SiteNodes::run_step(const std::function<Result<>(NodeSource&)>& step) {
  run_tasks_(nodes_.size(), [&](size_t index) {
    if (const Result<> result = nodes_[index].and_then(step); !result) {
      nodes_[index] = tl::make_unexpected(result.error());
    }
  });
}

StepRunner SiteNodes::get_step_runner() {
  return [this](const std::function<Result<>(NodeSource&)>& step) {
    run_step(step);
    return require_majority();
  };
}

Result<> SiteNodes::command_majority(const memory::OperatorRequest& request) {
  run_step([&](NodeSource& node) { return send_command(node, request); });
  return require_majority();
}

Result<ClusterSnapshot> SiteNodes::take_snapshot(bool must_be_sealed) {
  for (int attempt_count = 1;; ++attempt_count) {
    NodeSources sources = make_unopened_nodes(nodes_.size());
    run_tasks_(nodes_.size(), [&](size_t index) {
      sources[index] =
          nodes_[index]
              .and_then([&](const NodeSource& /*earlier*/) { return open_node(index); })
              .and_then([&](NodeSource node) {
                return prepare_for_snapshot(std::move(node), must_be_sealed);
              });
      if (!sources[index] && sources[index].error().code == ErrorCode::kTimeout) {
        nodes_[index] = tl::make_unexpected(sources[index].error());
      }
    });
    const bool can_change = !must_be_sealed && count_nodes(sources) > 0;
    Result<ClusterSnapshot> snapshot = ClusterSnapshot::create(config_, std::move(sources));
    if (snapshot || !can_change || attempt_count == kMaxSnapshotAttemptCount) {
      return snapshot;
    }
  }
}

Result<NodeSource> SiteNodes::open_node(size_t index) const {
  Result<std::unique_ptr<NodeLink>> link =
      open_link_(config_, {Role::kMemoryNode, static_cast<uint32_t>(index)});
  FENCELINE_RETURN_IF_ERROR(link);
  NodeReader reader(std::move(*link));
  Result<learner::NodeView> view = reader.read_view();
  FENCELINE_RETURN_IF_ERROR(view);
  return NodeSource{.reader = std::move(reader), .view = std::move(*view)};
}

}  // namespace fenceline::history
