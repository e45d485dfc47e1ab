#include "history/generation_plan.h"

#include "base/error.h"
#include "history/registry_recovery.h"
#include "learner/formats.h"
#include "session/state_machine.h"

namespace fenceline::history {
namespace {

// The decided batches after the newest checkpoint of any source fill about one checkpoint interval.
constexpr size_t kMaxTailBytes = 512 * kMiB;

// A later attempt may read what this one cannot, so only the operator gives that data up.
Result<> check_read(const Result<>& read_status, const PlanOptions& options) {
  if (read_status || options.can_skip_unreadable_data) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "a part of the stored history is unreadable; repair the disk and repeat the "
                    "command, or give that history up with --skip-unreadable-data: {}",
                    read_status.error().message);
}

// Fails unless every batch that a lost range of `ranges` gives up is on no source.
Result<> check_lost_ranges(const SurvivingHistory::Ranges& ranges, SurvivingHistory& history,
                           const PlanOptions& options) {
  FENCELINE_RETURN_IF_ERROR(ranges.has_new_loss ? history.get_inventory().check_all_read()
                                                : Result<>());
  FENCELINE_RETURN_IF_ERROR(check_read(ranges.read_status, options));
  if (ranges.copy_status || options.can_skip_unreadable_data) {
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable,
      "the generation's memory nodes lack {}, which another source holds, and each has a later "
      "checkpoint, so none can take them. Start one whose history another node also holds with an "
      "empty data directory, or give those slots up with --skip-unreadable-data",
      ranges.copy_status.error().message);
}

// A sealed node may lack writes, but those that replicas made to it are votes.
uint64_t count_decided_batches(const ClusterSnapshot& snapshot) {
  std::vector<learner::NodeView> voters(snapshot.get_views().size());
  for (size_t node = 0; node < voters.size(); ++node) {
    const Result<NodeSource>& source = snapshot.get_sources()[node];
    if (source && source->reader.get_generation_report().has_original_logs) {
      voters[node] = snapshot.get_views()[node];
    }
  }
  return std::max(
      snapshot.get_decided_batch_count(),
      learner::find_decision(snapshot.get_log_config(), voters, {}).position.batch_count);
}

// A SurvivingHistory::TailReader. A damaged register ends the result.
Result<SurvivingHistory::LogTail> read_log_tail(const PlanOptions& options, learner::NodeSet nodes,
                                                uint64_t first_batch) {
  Result<ClusterSnapshot>& snapshot = options.take_snapshot(nodes);
  FENCELINE_RETURN_IF_ERROR(snapshot);
  const uint64_t decided_count = count_decided_batches(*snapshot);
  SurvivingHistory::LogTail tail;
  uint64_t batch = first_batch;
  const Result<> result = snapshot->visit_batches(
      first_batch, std::max(decided_count, snapshot->get_preserved_batch_count()),
      [&](ByteView value) {
        (batch++ < decided_count ? tail.decided : tail.undecided).push_back(copy_bytes(value));
        return Result<>();
      });
  if (!result && result.error().code == ErrorCode::kSystem && !options.can_skip_unreadable_data) {
    return tl::make_unexpected(result.error());
  }
  return tail;
}

// Advances `builder` to the end of the history that is proven decided, and adds its untrimmed
// batches to `tail`. Returns the remaining batches of the longest history.
Result<std::vector<Bytes>> replay_node_history(SurvivingHistory& history,
                                               const PlanOptions& options,
                                               CheckpointBuilder& builder,
                                               std::vector<Bytes>& tail) {
  const auto apply_trimmed_batch = [&](ByteView value) {
    builder.apply_batch(value);
    return Result<>();
  };
  FENCELINE_RETURN_IF_ERROR(check_read(
      history.visit_batches(builder.get_batch_count(), history.get_newest_checkpoint().batch_count,
                            apply_trimmed_batch),
      options));
  std::vector<Bytes> undecided_batches;
  const learner::NodeSet nodes = history.select_tail_nodes(
      history.get_generation().statement.number, builder.get_batch_count());
  if (nodes.none()) {
    return undecided_batches;
  }
  Result<ClusterSnapshot>& snapshot = options.take_snapshot(nodes);
  FENCELINE_RETURN_IF_ERROR(snapshot);
  if (snapshot->get_preserved_batch_count() <= builder.get_batch_count()) {
    return undecided_batches;
  }
  const uint64_t decided_count = count_decided_batches(*snapshot);
  const memory::Checkpoint& checkpoint = snapshot->get_newest_checkpoint();
  // The logs can start before the builder's position, and contradict the decided batches there.
  crypto::Digest digest = checkpoint.history_digest;
  bool is_continuation = false;
  const auto apply_untrimmed_batch = [&](ByteView value) {
    is_continuation |=
        std::exchange(digest, crypto::extend_digest(digest, value)) == builder.get_history_digest();
    if (is_continuation && builder.get_batch_count() < decided_count) {
      builder.apply_batch(tail.emplace_back(copy_bytes(value)));
    } else if (is_continuation) {
      undecided_batches.push_back(copy_bytes(value));
    }
    return Result<>();
  };
  FENCELINE_RETURN_IF_ERROR(check_read(
      snapshot->visit_batches(checkpoint.batch_count, snapshot->get_preserved_batch_count(),
                              apply_untrimmed_batch),
      options));
  return undecided_batches;
}

// The decided batches that the mirrors and archives hold after those of `builder`.
Result<std::vector<Bytes>> read_external_tail(SurvivingHistory& history, const PlanOptions& options,
                                              const CheckpointBuilder& builder) {
  SourceInventory& inventory = history.get_inventory();
  FENCELINE_RETURN_IF_ERROR(
      inventory.check_junction({builder.get_batch_count(), builder.get_history_digest()}));
  std::vector<Bytes> batches;
  size_t byte_count = 0;
  const auto add_batch = [&](ByteView value) -> Result<> {
    byte_count += value.size() + sizeof(Bytes);
    if (byte_count > kMaxTailBytes) {
      return make_error(ErrorCode::kUnavailable,
                        "no checkpoint is readable in the {} MiB after slot {}",
                        kMaxTailBytes / kMiB, builder.get_machine().get_last_slot());
    }
    batches.push_back(copy_bytes(value));
    return {};
  };
  FENCELINE_RETURN_IF_ERROR(check_read(
      history.visit_batches(builder.get_batch_count(), inventory.get_batch_count(), add_batch),
      options));
  return batches;
}

// As replay_node_history, with the batches of the mirrors and archives.
Result<std::vector<Bytes>> replay_decided_history(SurvivingHistory& history,
                                                  const PlanOptions& options,
                                                  CheckpointBuilder& builder,
                                                  std::vector<Bytes>& tail) {
  Result<std::vector<Bytes>> undecided = replay_node_history(history, options, builder, tail);
  FENCELINE_RETURN_IF_ERROR(undecided);
  Result<std::vector<Bytes>> mirrored = read_external_tail(history, options, builder);
  FENCELINE_RETURN_IF_ERROR(mirrored);
  // Undecided batches that contradict decided ones were never committed.
  const auto [mirrored_end, undecided_end] = std::ranges::mismatch(*mirrored, *undecided);
  undecided->erase(undecided->begin(),
                   mirrored_end == mirrored->end() ? undecided_end : undecided->end());
  for (Bytes& batch : *mirrored) {
    builder.apply_batch(tail.emplace_back(std::move(batch)));
  }
  return undecided;
}

// The highest that a node or the report of the kept history's generation knows.
uint64_t find_last_expired_slot(SurvivingHistory& history, const OperatorLog& log) {
  const auto parent = log.reports.find(history.get_generation().statement.number);
  return std::max(history.read_last_expired_slot(),
                  parent == log.reports.end() ? 0 : parent->second.last_expired_slot);
}

std::vector<ClientId> list_registered_clients(const session::StateMachine& machine) {
  std::vector<ClientId> clients;
  for (ClientId id; id.value < machine.get_clients().size(); ++id.value) {
    if (machine.find_client(id)->is_registered) {
      clients.push_back(id);
    }
  }
  return clients;
}

// If the parent generation stored no batch of its own, consumers may never have seen it, and the
// operator may never have seen its report. So `report` also covers the loss before it.
void include_parent_report(const LossReport& parent, uint64_t kept_batch_count,
                           LossReport& report) {
  if (parent.batch_count != kept_batch_count) {
    return;
  }
  report.last_decided_slot = parent.last_decided_slot;
  report.last_checkpoint_slot = parent.last_checkpoint_slot;
  report.dropped_slots = parent.dropped_slots;
  report.revoked_clients = parent.revoked_clients;
  report.repeated_change_count += parent.repeated_change_count;
  report.lost_change_numbers.insert(report.lost_change_numbers.begin(),
                                    parent.lost_change_numbers.begin(),
                                    parent.lost_change_numbers.end());
}

// `kept` is the decided prefix that the new generation keeps of `parent`. Two generations share at
// least what both share with a third, which covers the branches that a restore went back past.
std::vector<config::SharedPrefix> list_shared_prefixes(const config::Generation& parent,
                                                       const config::SharedPrefix& kept,
                                                       const OperatorLog& log) {
  std::map<uint64_t, config::SharedPrefix> shared{{parent.number, kept}};
  const auto add_prefix = [&](uint64_t generation, const config::SharedPrefix& left,
                              const config::SharedPrefix& right) {
    const config::SharedPrefix shorter = left.batch_count < right.batch_count ? left : right;
    if (shorter.batch_count >= shared[generation].batch_count) {
      shared[generation] = shorter;
    }
  };
  for (const config::SharedPrefix& prefix : list_generation_prefixes(parent)) {
    add_prefix(prefix.generation, prefix, kept);
  }
  for (const auto& [number, generation] : log.generations) {
    for (const config::SharedPrefix& prefix : list_generation_prefixes(generation)) {
      add_prefix(number, prefix, shared[prefix.generation]);
    }
  }
  std::vector<config::SharedPrefix> prefixes;
  prefixes.reserve(shared.size());
  for (const auto& [number, prefix] : shared) {
    prefixes.push_back({number, prefix.batch_count, prefix.last_slot});
  }
  return prefixes;
}

Result<GenerationPlan> plan_from_checkpoint(SurvivingHistory& history,
                                            const LoadedCheckpoint& newest,
                                            const PlanOptions& options) {
  const config::ClusterConfig& config = options.config;
  const crypto::PrivateKey& operator_key = options.operator_key;
  const OperatorLog& log = options.log;
  const uint64_t number = options.number;
  GenerationPlan plan{.parent = history.get_generation()};
  CheckpointBuilder builder(config);
  FENCELINE_RETURN_IF_ERROR(builder.restore_checkpoint(newest));
  if (const memory::Checkpoint& own = history.get_newest_checkpoint();
      own.batch_count < newest.get_batch_count()) {
    FENCELINE_RETURN_IF_ERROR(
        history.get_inventory().check_junction(archive::Position::create(own)));
  }
  Result<std::vector<Bytes>> undecided_batches =
      replay_decided_history(history, options, builder, plan.tail);
  FENCELINE_RETURN_IF_ERROR(undecided_batches);
  if (options.requested_end) {
    FENCELINE_RETURN_IF_ERROR(options.requested_end->check_history(
        plan.parent.statement, builder.get_batch_count(),
        builder.get_batch_count() + undecided_batches->size()));
  }
  const config::SharedPrefix decided{plan.parent.statement.number, builder.get_batch_count(),
                                     builder.get_machine().get_last_slot()};
  auto unproven_tail = make_unproven_tail(config, decided.generation, builder, *undecided_batches);
  FENCELINE_RETURN_IF_ERROR(unproven_tail);
  plan.unproven_tail = std::move(*unproven_tail);
  if (!plan.unproven_tail || !options.should_drop_unproven_tail) {
    for (Bytes& batch : *undecided_batches) {
      builder.apply_batch(plan.tail.emplace_back(std::move(batch)));
    }
  }

  config::Generation generation =
      continue_generation(config, number, plan.parent.statement, decided, log);
  Result<SurvivingHistory::Ranges> ranges = history.find_ranges(
      newest.certified.checkpoint, generation, std::bind_front(read_log_tail, std::cref(options)),
      options.should_keep_unproven_ranges);
  FENCELINE_RETURN_IF_ERROR(ranges);
  FENCELINE_RETURN_IF_ERROR(check_lost_ranges(*ranges, history, options));
  plan.unproven_ranges = std::move(ranges->unproven_tails);
  store_lost_ranges(ranges->lost, generation);
  plan.generation = config::sign_statement(generation, config.id, operator_key);

  const session::StateMachine& machine = builder.get_machine();
  plan.kept_registry_number = machine.get_registry_number();
  plan.report = {
      .generation = number,
      .last_kept_slot = machine.get_last_slot(),
      .last_decided_slot = decided.last_slot,
      .last_checkpoint_slot = history.get_newest_checkpoint().seek_key,
      .incomplete_history_slot =
          ranges->lost.empty() ? 0 : generation.surviving_origin.last_slot + 1,
      .last_kept_time = machine.get_timestamp(),
      .last_expired_slot = ranges->lost.empty() ? 0 : find_last_expired_slot(history, log)};
  if (const auto parent = log.reports.find(plan.parent.statement.number);
      parent != log.reports.end()) {
    include_parent_report(parent->second, builder.get_batch_count(), plan.report);
  }

  FENCELINE_RETURN_IF_ERROR(
      append_operator_batches(config, operator_key, log, history, builder, plan));
  plan.copies = std::move(ranges->copies);
  plan.copies.push_back({newest.get_batch_count(), builder.get_batch_count()});
  return plan;
}

}  // namespace

config::Generation continue_generation(const config::ClusterConfig& config, uint64_t number,
                                       const config::Generation& parent,
                                       const config::SharedPrefix& kept, const OperatorLog& log) {
  config::Generation generation = config::make_generation(config, number, parent.number);
  config::inherit_lineages(generation, parent);
  generation.shared_prefixes = list_shared_prefixes(parent, kept, log);
  return generation;
}

Result<> append_operator_batches(const config::ClusterConfig& config,
                                 const crypto::PrivateKey& operator_key, const OperatorLog& log,
                                 BatchSource& history, CheckpointBuilder& builder,
                                 GenerationPlan& plan) {
  const config::Generation& generation = plan.generation.statement;
  const uint64_t number = generation.number;
  const session::StateMachine& machine = builder.get_machine();
  const std::vector<ClientId> registered_clients = list_registered_clients(machine);
  const auto append_change = [&](const config::RegistryChange& change) {
    const Bytes batch =
        config::encode_operator_batch(config::sign_statement(change, config.id, operator_key));
    learner::encode_batch_register({generation.first_term, batch}, plan.tail.emplace_back());
    builder.apply_batch(plan.tail.back());
  };
  std::ranges::for_each(list_missing_changes(log, machine.get_registry_number(), plan.report),
                        append_change);
  const KeptHistory kept{config, history, builder.get_batch_count() - plan.tail.size(), plan.tail};
  std::ranges::for_each(list_displaced_changes(log, machine, kept, plan.report), append_change);
  std::ranges::for_each(list_missing_retirements(list_key_holders(config, log), machine),
                        append_change);
  std::ranges::copy_if(registered_clients, std::back_inserter(plan.report.revoked_clients),
                       [&](ClientId id) { return !machine.find_client(id)->is_registered; });
  config::RegistryChange start_change = config::make_start_change(number);
  start_change.number = std::max(start_change.number, machine.get_registry_number() + 1);
  append_change(start_change);
  plan.start_change = config::sign_statement(start_change, config.id, operator_key);
  FENCELINE_RETURN_IF_ERROR(machine.validate_format());
  FENCELINE_CHECK(machine.is_last_change(plan.start_change));
  plan.start = builder.make_checkpoint({generation.first_term, 1});
  plan.access_list = machine.get_access().list;
  plan.format = machine.get_format_version();
  plan.report.batch_count = builder.get_batch_count();
  return {};
}

namespace {

// It counts the slots that the plan drops.
uint64_t get_last_stored_slot(const GenerationPlan& plan) {
  return plan.unproven_tail ? plan.unproven_tail->last_slot : plan.report.last_kept_slot;
}

bool has_readable_slot(const GenerationPlan& plan) {
  return plan.generation.statement.surviving_origin.last_slot < get_last_stored_slot(plan);
}

}  // namespace

Result<GenerationPlan> plan_generation(SurvivingHistory& history, const PlanOptions& options) {
  Result<GenerationPlan> plan =
      plan_from_checkpoint(history, history.read_checkpoint(UINT64_MAX), options);
  if (!plan || plan->report.last_kept_slot == 0 || has_readable_slot(*plan) ||
      !plan->unproven_ranges.empty() || options.requested_end) {
    return plan;
  }
  // No slot follows the lost batches. If they held none either, a history that ends before them
  // keeps the same slots, and its consumers meet no gap.
  PlanOptions earlier_options = options;
  earlier_options.can_skip_unreadable_data = true;
  Result<GenerationPlan> earlier = plan_from_checkpoint(
      history, history.read_checkpoint(plan->generation.statement.surviving_origin.batch_count - 1),
      earlier_options);
  FENCELINE_RETURN_IF_ERROR(earlier);
  if (get_last_stored_slot(*earlier) == plan->report.last_kept_slot &&
      earlier->kept_registry_number == plan->kept_registry_number && has_readable_slot(*earlier) &&
      history.check_member_majority(earlier->generation.statement)) {
    return earlier;
  }
  return plan;
}

}  // namespace fenceline::history
