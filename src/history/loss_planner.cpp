#include "history/loss_planner.h"

#include <atomic>
#include <deque>

#include <fmt/format.h>

#include "base/error.h"
#include "history/generation_copy.h"
#include "history/longest_history.h"

namespace fenceline::history {
namespace {

// A snapshot of the logs of `nodes` that a replay can reach.
Result<ClusterSnapshot> create_tail_snapshot(const config::ClusterConfig& config,
                                             NodeSources sources, learner::NodeSet nodes) {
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

// A node refuses an empty read at once, whereas its view waits for its disk.
Result<> probe_node(std::unique_ptr<NodeLink> link) {
  NodeReader reader(std::move(link));
  std::ignore = reader.read_history(0, 0);
  return reader.get_link_status();
}

Principal get_principal(size_t index) { return {Role::kMemoryNode, static_cast<uint32_t>(index)}; }

// The registry number at the end of the latest history of `inventory`, as far as it is readable.
uint64_t read_last_registry_number(const config::ClusterConfig& config,
                                   SourceInventory& inventory) {
  inventory.select_history(inventory.find_latest_generation().statement, UINT64_MAX);
  CheckpointBuilder builder(config);
  if (!inventory.read_checkpoint(UINT64_MAX).and_then([&](const LoadedCheckpoint& checkpoint) {
        return builder.restore_checkpoint(checkpoint);
      })) {
    return 0;
  }
  while (const auto run = inventory.read_batches(builder.get_batch_count(), UINT64_MAX)) {
    for (const ByteView batch : *run) {
      builder.apply_batch(batch);
    }
  }
  return builder.get_machine().get_registry_number();
}

// `effect` says what the refusal leaves behind.
auto add_effect(std::string_view effect) {
  return [effect](const Error& error) {
    return Error{error.code, fmt::format("{}, because {}", effect, error.message)};
  };
}

}  // namespace

LossPlanner::LossPlanner(const Context& context)
    : context_(context),
      inventory_(open_inventory()),
      nodes_(make_unopened_nodes(context.config.get_memory_node_count())) {
  std::atomic<size_t> answering_count = 0;
  context_.run_tasks(nodes_.size(), [&](size_t index) {
    const Result<> probe =
        context_.open_link(context_.config, get_principal(index)).and_then(probe_node);
    answering_count += probe ? 1 : 0;
    nodes_[index] =
        probe.and_then([&] { return open_node(context_.config, index, NodeLogs::kAll); });
  });
  answering_count_ = answering_count;
}

NodeSources LossPlanner::reopen_nodes(NodeLogs logs) const {
  NodeSources nodes = make_unopened_nodes(nodes_.size());
  context_.run_tasks(nodes_.size(), [&](size_t index) {
    nodes[index] = nodes_[index].and_then(
        [&](const NodeSource& /*previous*/) { return open_node(context_.config, index, logs); });
  });
  return nodes;
}

// While nodes mirror, the older batches can have as few as one copy.
Result<bool> LossPlanner::check_intact_site(Result<ClusterSnapshot>& snapshot) {
  has_intact_majority_ = true;
  // The batches below these checkpoints were stored before the views that follow are read.
  uint64_t end_batch = 0;
  for (const Result<NodeSource>& node : nodes_) {
    end_batch = std::max(end_batch, node ? node->view.get_checkpoint().batch_count : 0);
  }
  FENCELINE_RETURN_IF_ERROR(snapshot ? check_sources_contained(*snapshot) : Result<>());
  SurvivingHistory history({.config = context_.config,
                            .nodes = reopen_nodes(),
                            .inventory = inventory_,
                            .verified_intervals = verified_intervals_,
                            .is_end_on_nodes = true});
  const Result<bool> is_lost =
      history.has_lost_batch(end_batch, context_.options.can_skip_unreadable_data);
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

uint64_t LossPlanner::find_highest_source_number() const {
  return inventory_.find_latest_generation().statement.number;
}

Result<> LossPlanner::check_plan(uint64_t number) {
  return open_history()
      .and_then([&](SurvivingHistory history) { return make_plan(history, number); })
      .map([](const GenerationPlan& /*plan*/) {})
      .map_error(add_effect("nothing was changed"));
}

Result<GenerationPlan> LossPlanner::copy_plan(uint64_t number, const StepRunner& run_step,
                                              std::string_view effect) {
  // The mirrors and archives may have grown until the seal.
  inventory_ = open_inventory();
  nodes_ = reopen_nodes();
  Result<SurvivingHistory> history = open_history().map_error(add_effect(effect));
  FENCELINE_RETURN_IF_ERROR(history);
  Result<GenerationPlan> plan = make_plan(*history, number).map_error(add_effect(effect));
  FENCELINE_RETURN_IF_ERROR(plan);
  report_warnings(*plan);
  FENCELINE_RETURN_IF_ERROR(copy_history(run_step, *history, *plan));
  return plan;
}

// Nodes that were installed anew start generation 0 again, and then form an intact majority.
Result<> LossPlanner::check_sources_contained(ClusterSnapshot& snapshot) {
  if (const Result<> known = inventory_.check_end_known(); !known) {
    context_.options.report_warning(known.error().message);
  }
  const auto read_position = [&](uint64_t batch) -> Result<archive::Position> {
    const Result<LoadedCheckpoint> start =
        snapshot.read_checkpoint(memory::CheckpointSelector::kBatchCountAtMost, batch);
    FENCELINE_RETURN_IF_ERROR(start);
    if (start->get_batch_count() > batch) {
      return make_error(ErrorCode::kOutOfRetention, "no node retains batch {}", batch);
    }
    archive::Position position = archive::Position::create(start->certified.checkpoint);
    FENCELINE_RETURN_IF_ERROR(
        snapshot.visit_batches(position.batch_count, batch, [&](ByteView value) {
          position.append_batch(value);
          return Result<>();
        }));
    return position;
  };
  inventory_.select_history(snapshot.get_generation().statement, UINT64_MAX);
  return inventory_.check_contained(snapshot.get_preserved_batch_count(), read_position)
      .map_error([](const Error& error) {
        return Error{
            error.code,
            fmt::format("nothing was changed. A majority of the memory nodes votes, but {} holds "
                        "another history than they do. If their hosts were installed anew, stop "
                        "them, save their orders with `fenceline export --offline`, start them "
                        "with empty data directories, and repeat the command",
                        error.message)};
      });
}

Result<NodeSource> LossPlanner::open_node(const config::ClusterConfig& config, size_t index,
                                          NodeLogs logs) const {
  Result<std::unique_ptr<NodeLink>> link = context_.open_link(config, get_principal(index));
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

SourceInventory LossPlanner::open_inventory() const {
  return SourceInventory({context_.next_config, context_.options.skipped_sources, is_promotion(),
                          context_.open_link, context_.run_tasks});
}

Result<SurvivingHistory> LossPlanner::open_history() {
  NodeSources nodes = reopen_nodes();
  const Result<std::optional<RequestedEnd>> requested_end = find_requested_end(nodes);
  FENCELINE_RETURN_IF_ERROR(requested_end);
  requested_end_ = *requested_end;
  FENCELINE_RETURN_IF_ERROR(requested_end_ ? Result<>() : inventory_.check_end_known());
  if (requested_end_ && !context_.options.can_use_incomplete_log) {
    source_registry_number_ = read_last_registry_number(context_.config, inventory_);
  }
  NodeSources standby_nodes =
      make_unopened_nodes(is_promotion() ? context_.next_config.get_memory_node_count() : 0);
  context_.run_tasks(standby_nodes.size(), [&](size_t index) {
    standby_nodes[index] = open_node(context_.next_config, index, NodeLogs::kAll);
  });
  return SurvivingHistory({.config = context_.config,
                           .nodes = std::move(nodes),
                           .standby_nodes = std::move(standby_nodes),
                           .inventory = inventory_,
                           .verified_intervals = verified_intervals_,
                           .is_end_on_nodes = requested_end_.has_value()});
}

Result<GenerationPlan> LossPlanner::make_plan(SurvivingHistory& history, uint64_t number) {
  std::deque<Result<ClusterSnapshot>> snapshots;
  const auto take_snapshot = [&](learner::NodeSet nodes) -> Result<ClusterSnapshot>& {
    NodeSources sources = reopen_nodes();
    exclude_failed_nodes(sources);
    return snapshots.emplace_back(create_tail_snapshot(context_.config, std::move(sources), nodes));
  };
  const PlannerOptions& options = context_.options;
  Result<GenerationPlan> plan = plan_generation(
      history, {.config = context_.next_config,
                .operator_key = context_.operator_key,
                .log = context_.log,
                .number = number,
                .can_skip_unreadable_data = options.can_skip_unreadable_data,
                .should_drop_unproven_tail =
                    options.unproven_action == UnprovenAction::kDrop && !has_intact_majority_,
                .should_keep_unproven_ranges = options.unproven_action == UnprovenAction::kKeep,
                .requested_end = requested_end_,
                .take_snapshot = take_snapshot});
  // A read that got no reply says nothing about the data, whatever the plan has made of it.
  exclude_failed_nodes(history.get_sources());
  for (const Result<ClusterSnapshot>& snapshot : snapshots) {
    if (snapshot) {
      exclude_failed_nodes(snapshot->get_sources());
    }
  }
  FENCELINE_RETURN_IF_ERROR(check_node_count(nodes_, answering_count_));
  FENCELINE_RETURN_IF_ERROR(inventory_.check_links());
  FENCELINE_RETURN_IF_ERROR(plan);
  FENCELINE_RETURN_IF_ERROR(check_log(history, *plan));
  FENCELINE_RETURN_IF_ERROR(history.check_member_majority(plan->generation.statement));
  FENCELINE_RETURN_IF_ERROR(resolve_unproven_slots(*plan));
  return plan;
}

Result<> LossPlanner::check_log(const SurvivingHistory& history, const GenerationPlan& plan) const {
  if (context_.options.can_use_incomplete_log) {
    return {};
  }
  const OperatorLog& log = context_.log;
  if (const uint64_t number = plan.parent.statement.number;
      number > history.get_node_generation_number() && !log.generations.contains(number)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "neither operator-log nor a memory node knows generation {}, which is that "
                      "of {}. If it is from a rehearsal, give those sources up. Otherwise run the "
                      "command in the directory with the complete log, or pass "
                      "--allow-incomplete-operator-log",
                      number, inventory_.describe_sources(number));
  }
  if (const uint64_t number = std::max(plan.kept_registry_number, source_registry_number_);
      number > log.get_registry_number()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "operator-log is an outdated copy: it ends with registry change {}, and the "
                      "surviving history with change {}. A later revocation or key replacement "
                      "would be undone. Run the command in the directory with the complete log, or "
                      "pass --allow-incomplete-operator-log and make those changes again",
                      log.get_registry_number(), number);
  }
  return {};
}

Result<> LossPlanner::resolve_unproven_slots(GenerationPlan& plan) const {
  const PlannerOptions& options = context_.options;
  std::vector<UnprovenTail> tails = plan.unproven_ranges;
  if (plan.unproven_tail && !has_intact_majority_) {
    tails.push_back(*plan.unproven_tail);
  }
  if (tails.empty() || options.unproven_action == UnprovenAction::kKeep) {
    return {};
  }
  if (options.unproven_action == UnprovenAction::kStop) {
    std::vector<std::string> ranges;
    for (const UnprovenTail& tail : tails) {
      options.list_unproven_orders(tail);
      ranges.push_back(fmt::format("{} to {}", tail.get_first_slot(), tail.last_slot));
    }
    const bool can_vote_from_disk =
        is_promotion() && std::ranges::count_if(nodes_, [](const Result<NodeSource>& node) {
                            return node && node->reader.get_generation_report().has_original_logs;
                          }) >= context_.config.get_quorums().memory_majority;
    return make_error(
        ErrorCode::kInvalidArgument,
        "no surviving disk proves that slots {} were committed. Their clients may have been told "
        "that these orders were committed, or refused. Ask them, and repeat the command with "
        "--keep-unproven to deliver the orders, or with --drop-unproven to save them to a file "
        "instead{}",
        fmt::join(ranges, " and "),
        can_vote_from_disk ? ". If `fenceline status` names `admin vote-from-disk` for the old "
                             "site, run that first: the promotion then loses nothing"
                           : "");
  }
  for (const UnprovenTail& tail : tails) {
    const Result<std::string> file_name = options.save_dropped_orders(tail);
    if (!file_name) {
      return make_error(file_name.error().code, "the unproven orders cannot be saved: {}",
                        file_name.error().message);
    }
    plan.report.dropped_slots.push_back({tail.get_first_slot(), tail.last_slot, *file_name});
  }
  return {};
}

void LossPlanner::report_warnings(const GenerationPlan& plan) const {
  const PlannerOptions& options = context_.options;
  for (size_t id = 0; id < nodes_.size(); ++id) {
    if (!nodes_[id]) {
      options.report_warning(
          fmt::format("the history is kept without memory-{}: {}", id, nodes_[id].error().message));
    }
  }
  for (const std::string& name : inventory_.list_skipped_sources()) {
    options.report_warning(fmt::format("the history is kept without {}", name));
  }
  for (const UnprovenTail& tail : plan.unproven_ranges) {
    if (options.unproven_action == UnprovenAction::kKeep) {
      options.report_warning(fmt::format(
          "slots {} to {}, before a lost range, are kept but not proven committed. A consumer that "
          "has read other orders in these slots gets no error; reconcile them with their clients",
          tail.get_first_slot(), tail.last_slot));
    }
  }
  if (!has_intact_majority_) {
    options.report_warning(fmt::format(
        "operator-log ends with registry change {}. If this directory is an older copy, any later "
        "revocation or key replacement is undone; make it again",
        context_.log.get_registry_number()));
  }
}

// A node that a snapshot omits for its history can still enter the next generation.
void LossPlanner::exclude_failed_nodes(const NodeSources& sources) {
  for (size_t id = 0; id < nodes_.size(); ++id) {
    const Result<> status = sources[id].and_then(
        [](const NodeSource& source) { return source.reader.get_link_status(); });
    if (!status && status.error().code != ErrorCode::kHistoryChanged) {
      nodes_[id] = tl::make_unexpected(status.error());
    }
  }
}

}  // namespace fenceline::history
