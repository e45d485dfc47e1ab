#include "history/generation_plan.h"

#include "base/error.h"
#include "learner/formats.h"
#include "session/state_machine.h"

namespace fenceline::history {
namespace {

constexpr auto kByBatchCount = memory::CheckpointSelector::kBatchCountAtMost;

// Applies batches to a checkpoint, to compute a later one as a replica would.
class CheckpointBuilder {
 public:
  explicit CheckpointBuilder(const config::ClusterConfig& config)
      : config_(config), machine_(config) {}

  Result<> restore_checkpoint(const LoadedCheckpoint& base) {
    const auto state = base.state.empty() ? consensus::CheckpointState{}
                                          : consensus::decode_checkpoint_state(base.state);
    if (!state || !machine_.restore_checkpoint(state->listener_state)) {
      return make_error(ErrorCode::kCorrupt,
                        "the checkpoint has an unknown format; use the cluster's release");
    }
    checkpoint_ = base.certified.checkpoint;
    term_ = state->term;
    history_bytes_ = state->history_bytes;
    return {};
  }

  void apply_batch(ByteView value) {
    const consensus::BatchRegister batch = consensus::decode_batch_register(value);
    term_ = std::max(term_, batch.term);
    history_bytes_ += value.size() + memory::kRegisterOverheadBytes;
    ++checkpoint_.batch_count;
    checkpoint_.history_digest = crypto::extend_digest(checkpoint_.history_digest, value);
    sequencer::StateObserver observer;
    machine_.apply_batch(term_, batch.payload, observer);
  }

  // The checkpoint at an opening of `epoch` that no replica has signed.
  [[nodiscard]] LoadedCheckpoint make_checkpoint(Epoch epoch) const {
    const Bytes machine_state = machine_.encode_checkpoint();
    LoadedCheckpoint result{
        {checkpoint_},
        wire::encode(consensus::CheckpointState{
            .term = term_, .history_bytes = history_bytes_, .listener_state = machine_state})};
    memory::Checkpoint& checkpoint = result.certified.checkpoint;
    checkpoint.certificate = wire::encode(consensus::Certificate{
        .opening = {.epoch = epoch, .anchor_batch_count = checkpoint.batch_count}});
    checkpoint.prefix = {
        epoch, 1,
        crypto::extend_digest(memory::compute_log_seed(config_.id, epoch), checkpoint.certificate)};
    checkpoint.state_digest = crypto::compute_digest(result.state);
    checkpoint.seek_key = machine_.get_last_slot();
    checkpoint.timestamp = machine_.get_timestamp();
    return result;
  }

  [[nodiscard]] const sequencer::StateMachine& get_machine() const { return machine_; }
  [[nodiscard]] uint64_t get_batch_count() const { return checkpoint_.batch_count; }

 private:
  const config::ClusterConfig& config_;
  sequencer::StateMachine machine_;
  memory::Checkpoint checkpoint_;
  uint64_t term_ = 0;
  uint64_t history_bytes_ = 0;
};

// A checkpoint from which a replay reaches the one after `batch_count` batches, which no node can
// read. A failed read does not name the previous checkpoint, so the distance doubles.
Result<LoadedCheckpoint> read_earlier_checkpoint(ClusterSnapshot& snapshot, uint64_t batch_count) {
  for (uint64_t distance = 1;; distance *= 2) {
    Result<LoadedCheckpoint> earlier =
        snapshot.read_checkpoint(kByBatchCount, batch_count - std::min(distance, batch_count));
    if (earlier) {
      // A gap would silently shorten the kept history.
      FENCELINE_RETURN_IF_ERROR(
          snapshot.visit_batches(earlier->certified.checkpoint.batch_count, batch_count,
                                 [](ByteView /*batch*/) { return Result<>(); }));
    }
    if (earlier || distance >= batch_count) {
      return earlier;
    }
  }
}

// The newest checkpoint of a node that holds all history below it, or else the oldest of any node.
Result<LoadedCheckpoint> read_base_checkpoint(ClusterSnapshot& snapshot) {
  if (snapshot.get_newest_checkpoint().prefix.length == 0) {
    return LoadedCheckpoint{};
  }
  std::optional<uint64_t> newest_complete;
  uint64_t oldest = snapshot.get_newest_checkpoint().batch_count;
  for (size_t node = 0; node < snapshot.get_views().size(); ++node) {
    const memory::Checkpoint& checkpoint = snapshot.get_views()[node].get_checkpoint();
    if (checkpoint.prefix.length == 0) {
      continue;
    }
    oldest = std::min(oldest, checkpoint.batch_count);
    if (snapshot.get_sources()[node]->reader.get_generation_report().has_complete_history) {
      newest_complete = std::max(newest_complete.value_or(0), checkpoint.batch_count);
    }
  }
  const uint64_t batch_count = newest_complete.value_or(oldest);
  Result<LoadedCheckpoint> base = snapshot.read_checkpoint(kByBatchCount, batch_count);
  return base ? base : read_earlier_checkpoint(snapshot, batch_count);
}

// The oldest checkpoint from which the nodes together hold every batch up to `base`. A node whose
// checkpoint lies beyond `shared_batch_count` does not count, since it cannot enter the generation.
config::SurvivingOrigin find_surviving_origin(ClusterSnapshot& snapshot,
                                              const memory::Checkpoint& base,
                                              uint64_t shared_batch_count) {
  consensus::NodeSet members;
  for (size_t node = 0; node < snapshot.get_views().size(); ++node) {
    members[node] = snapshot.get_views()[node].get_checkpoint().batch_count <= shared_batch_count;
  }
  config::SurvivingOrigin origin{base.batch_count, base.seek_key};
  const auto find_earlier =
      [&](uint64_t max_batch_count,
          consensus::NodeSet nodes) -> std::optional<config::SurvivingOrigin> {
    const auto loaded = snapshot.read_checkpoint(kByBatchCount, max_batch_count, nodes);
    if (!loaded || loaded->certified.checkpoint.batch_count >= origin.batch_count) {
      return std::nullopt;
    }
    return {{loaded->certified.checkpoint.batch_count, loaded->certified.checkpoint.seek_key}};
  };
  // The batches of a node without gaps need not be read.
  const config::SurvivingOrigin& parent_origin =
      snapshot.get_generation().statement.surviving_origin;
  for (size_t node = 0; node < snapshot.get_views().size(); ++node) {
    const Result<NodeSource>& source = snapshot.get_sources()[node];
    if (members[node] && source && source->reader.get_generation_report().has_complete_history &&
        snapshot.get_views()[node].get_checkpoint().batch_count >= base.batch_count) {
      origin =
          find_earlier(parent_origin.batch_count, consensus::NodeSet().set(node)).value_or(origin);
    }
  }
  while (origin.batch_count > 0) {
    const auto earlier = find_earlier(origin.batch_count - 1, members);
    if (!earlier || !snapshot.visit_batches(
                        earlier->batch_count, origin.batch_count,
                        [](ByteView /*batch*/) { return Result<>(); }, members)) {
      break;
    }
    origin = *earlier;
  }
  return origin;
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
  for (const config::SharedPrefix& prefix : parent.shared_prefixes) {
    add_prefix(prefix.generation, prefix, kept);
  }
  for (const auto& [number, generation] : log.generations) {
    for (const config::SharedPrefix& prefix : generation.shared_prefixes) {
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

// The logged changes after `applied_number`. A change without effect consumes the number of each
// lost one, so that no replica can replay a change of the abandoned history out of order.
std::vector<config::RegistryChange> list_missing_changes(const OperatorLog& log,
                                                         uint64_t applied_number,
                                                         LossReport& report) {
  std::vector<config::RegistryChange> changes;
  for (auto entry = log.changes.upper_bound(applied_number); entry != log.changes.end(); ++entry) {
    while (++applied_number < entry->first) {
      changes.push_back({applied_number, config::RevokeClient{{config::kMaxClientCount}}});
      report.lost_change_numbers.push_back(applied_number);
    }
    changes.push_back(entry->second.statement);
    report.repeated_change_count +=
        std::holds_alternative<config::StartGeneration>(changes.back().action) ? 0 : 1;
  }
  return changes;
}

}  // namespace

Result<GenerationPlan> plan_generation(ClusterSnapshot& snapshot, uint64_t number,
                                       const OperatorLog& log,
                                       const crypto::PrivateKey& operator_key) {
  const config::ClusterConfig& config = snapshot.get_config();
  Result<LoadedCheckpoint> base = read_base_checkpoint(snapshot);
  FENCELINE_RETURN_IF_ERROR(base);
  GenerationPlan plan{.parent = snapshot.get_generation(), .base = std::move(*base)};
  CheckpointBuilder builder(config);
  FENCELINE_RETURN_IF_ERROR(builder.restore_checkpoint(plan.base));
  const sequencer::StateMachine& machine = builder.get_machine();

  const config::Generation& parent = snapshot.get_generation().statement;
  config::SharedPrefix decided{parent.number, builder.get_batch_count(), machine.get_last_slot()};
  // The kept history ends at the first batch that no node can serve.
  std::ignore = snapshot.visit_batches(
      builder.get_batch_count(), snapshot.get_preserved_batch_count(), [&](ByteView value) {
        builder.apply_batch(plan.batches.emplace_back(copy_bytes(value)));
        if (builder.get_batch_count() <= snapshot.get_decided_batch_count()) {
          decided = {parent.number, builder.get_batch_count(), machine.get_last_slot()};
        }
        return Result<>();
      });
  const config::SurvivingOrigin origin =
      find_surviving_origin(snapshot, plan.base.certified.checkpoint, decided.batch_count);
  plan.report = {.generation = number,
                 .last_kept_slot = machine.get_last_slot(),
                 .last_decided_slot = decided.last_slot,
                 .last_checkpoint_slot = snapshot.get_newest_checkpoint().seek_key,
                 .incomplete_history_slot = origin.batch_count == 0 ? 0 : origin.last_slot + 1,
                 .last_kept_time = machine.get_timestamp()};

  const uint64_t first_term = number * config::kMaxTermsPerSecond;
  std::vector<config::RegistryChange> changes =
      list_missing_changes(log, machine.get_registry_number(), plan.report);
  changes.push_back(
      {machine.get_registry_number() + changes.size() + 1, config::StartGeneration{number}});
  for (const config::RegistryChange& change : changes) {
    const Bytes batch =
        config::encode_operator_batch(config::sign_statement(change, config.id, operator_key));
    consensus::encode_batch_register({first_term, batch}, plan.batches.emplace_back());
    builder.apply_batch(plan.batches.back());
  }
  plan.start_change = config::sign_statement(changes.back(), config.id, operator_key);
  FENCELINE_CHECK(machine.is_last_change(plan.start_change));
  plan.start = builder.make_checkpoint({first_term, 1});
  plan.generation = config::sign_statement(
      config::Generation{number, first_term, list_shared_prefixes(parent, decided, log), origin},
      config.id, operator_key);
  return plan;
}

}  // namespace fenceline::history
