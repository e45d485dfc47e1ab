#include "memory/rejoin/generation_service.h"

namespace fenceline::memory {
namespace {

constexpr Duration kEnterCommandTimeout = std::chrono::seconds(1);

ControlState make_sealed_control(ControlState control) {
  control.is_waiting = true;
  control.disk_trust = DiskTrust::kSealed;
  return control;
}

}  // namespace

GenerationService::GenerationService(NodeContext& context, const PeerTable& peers)
    : context_(context), peers_(peers) {
  leave_former_membership();
}

void GenerationService::follow_peers() {
  leave_former_membership();
  const auto newest = std::ranges::max_element(
      peers_, {}, [](const auto& entry) { return entry.second.status.generation.get_number(); });
  if (newest == peers_.end()) {
    return;
  }
  const config::SignedGeneration& generation = newest->second.status.generation.current;
  const uint64_t number = generation.statement.number;
  const GenerationState& own = context_.state.get_generation();
  if (number > own.get_number() && (number == own.min_next_number || seal_generation({number}))) {
    join_generation(generation);
  }
}

Result<> GenerationService::seal_generation(const SealGeneration& command, bool is_from_operator) {
  GenerationState generation = context_.state.get_generation();
  if (command.expected_number.value_or(generation.get_number()) != generation.get_number()) {
    return make_error(ErrorCode::kHistoryChanged,
                      "another command has meanwhile moved the node to history generation {}",
                      generation.get_number());
  }
  if (command.next_number <= generation.min_next_number) {
    return make_error(ErrorCode::kInvalidArgument,
                      "another command has sealed the node for generation {}",
                      generation.min_next_number);
  }
  generation.min_next_number = command.next_number;
  if (is_from_operator && generation.first_operator_seal == 0) {
    generation.first_operator_seal = command.next_number;
  }
  if (const ControlState& control = context_.state.get_control();
      !control.is_waiting && !context_.is_store_unconfirmed) {
    generation.sealed_vote = SealedVote{control.get_unverified_epoch()};
  }
  if (!context_.state.write_generation(generation,
                                       make_sealed_control(context_.state.get_control()))) {
    return make_disk_full_error();
  }
  restart_copy();
  const bool is_promotion = config::get_generation_membership(command.next_number) >
                            config::get_generation_membership(generation.get_number());
  if (command.next_number % config::kGenerationsPerMembership == 0) {
    context_.host.write_log(wire::LogLevel::kInfo,
                            "waiting for the promotion of this site, or for peers that vote");
    return {};
  }
  if (!context_.config.has_membership(config::get_generation_membership(command.next_number))) {
    context_.host.write_log(wire::LogLevel::kWarning,
                            fmt::format("the standby site takes over with history generation {}; "
                                        "this node never votes again",
                                        command.next_number));
    return {};
  }
  context_.host.write_log(
      wire::LogLevel::kWarning,
      fmt::format("history generation {} is sealed; if no generation from {} on "
                  "starts, run `fenceline admin {}`",
                  generation.get_number(), command.next_number,
                  is_promotion ? "promote" : "accept-loss"));
  return {};
}

Result<> GenerationService::copy_checkpoint(const CopyCheckpoint& command) {
  NodeState& state = context_.state;
  // A copy starts with this command, so it can follow a restart.
  if (!copy_ && state.get_control().is_sealed()) {
    restart_copy();
  }
  FENCELINE_RETURN_IF_ERROR(validate_copy(command.generation));
  const Checkpoint& checkpoint = command.certified.checkpoint;
  if (state.get_trim_point().is_before(checkpoint.prefix)) {
    // After an interrupted command, the copy must not pass for history of the node's older
    // generation.
    const GenerationState generation{
        .current = command.parent,
        .min_next_number = command.generation,
        .first_operator_seal = state.get_generation().first_operator_seal};
    const StoredCheckpoint stored{command.certified, command.state};
    ControlState control = state.get_control();
    control.enter_epoch(checkpoint.prefix.epoch);
    // The trim removes the logs from which the batches may have been read, so one record does both.
    const bool is_stored =
        copy_->extent.batches.is_empty()
            ? state.write_generation(generation, control) &&
                  state.install_checkpoint(checkpoint, wire::encode(stored))
            : state.install_generation(generation, control, stored, copy_->extent);
    if (!is_stored) {
      return make_disk_full_error();
    }
  }
  restart_copy();
  return {};
}

Result<> GenerationService::copy_batches(const CopyBatches& command) {
  FENCELINE_RETURN_IF_ERROR(validate_copy(command.generation));
  const PackedRegisters batches{command.batches};
  if (!batches.count_registers() || command.first_batch > copy_->extent.batches.end) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the batches from {} on are malformed or do not include the next batch, {}",
                      command.first_batch, copy_->extent.batches.end);
  }
  uint64_t number = command.first_batch;
  for (const ByteView batch : batches) {
    if (number++ < copy_->extent.batches.end) {
      continue;
    }
    if (!context_.state.append_mirrored_batch(batch, copy_->extent)) {
      return make_disk_full_error();
    }
    copy_->history_digest = crypto::extend_digest(copy_->history_digest, batch);
  }
  return {};
}

Result<> GenerationService::enter_generation(const EnterGeneration& command) {
  const config::Generation& generation = command.generation.statement;
  if (!command.generation.is_authentic(context_.config)) {
    return make_error(ErrorCode::kUnauthorized,
                      "generation {} is not signed with this cluster's operator key",
                      generation.number);
  }
  if (command.generation.signature == context_.state.get_generation().current.signature) {
    return {};
  }
  FENCELINE_RETURN_IF_ERROR(validate_copy(generation.number));
  FENCELINE_RETURN_IF_ERROR(config::validate_membership(context_.config, generation));
  const Checkpoint& checkpoint = command.checkpoint;
  if (generation.first_term <= context_.state.get_control().epoch.term ||
      checkpoint.prefix.epoch.term != generation.first_term ||
      checkpoint.batch_count != copy_->extent.batches.end ||
      checkpoint.history_digest != copy_->history_digest) {
    return make_error(ErrorCode::kCorrupt,
                      "the first checkpoint of generation {} does not continue this node's "
                      "history; move its data directory away",
                      generation.number);
  }
  if (!context_.state.install_generation(
          {command.generation, generation.number},
          make_unsealed_control({generation.first_term + 1, 0}, /*should_abstain=*/false),
          {{checkpoint}, command.state}, copy_->extent)) {
    return make_disk_full_error();
  }
  if (!command.site_mirrors.empty()) {
    context_.site_mirrors = command.site_mirrors;
  }
  finish_entry();
  return {};
}

// `restore` marks a disk as damaged. The node clears that when it rejoins, and then abstains from
// the epochs that the disk held.
GenerationReport GenerationService::make_report() const {
  NodeState& state = context_.state;
  const auto is_after_restart = [&](const auto& entry) {
    return state.get_control().abstention_epoch < entry.first;
  };
  const bool is_damaged = state.get_store().get_condition() == storage::DiskCondition::kDamaged;
  GenerationReport report{
      .generation = state.get_generation(),
      .has_complete_history = state.get_history().is_complete(),
      .has_original_logs =
          !is_damaged && std::ranges::all_of(state.get_regions().get_epochs(), is_after_restart)};
  if (is_damaged) {
    report.generation.sealed_vote.reset();
  }
  return report;
}

void GenerationService::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("history_generation", context_.state.get_generation().get_number());
  metrics.add_gauge("sealed", is_sealed() ? 1 : 0);
  metrics.add_gauge("standby", is_standby());
}

// An empty disk, or one from a backup, is in a generation that other nodes ran. This membership
// could otherwise start generation 0 again, or continue a log without the former quorums.
void GenerationService::leave_former_membership() {
  seal_at_least(context_.config.get_membership_number() * config::kGenerationsPerMembership);
}

void GenerationService::seal_at_least(uint64_t number) {
  NodeState& state = context_.state;
  if (state.get_generation().min_next_number < number) {
    state.override_control(make_sealed_control(state.get_control()));
    std::ignore = seal_generation({number});
  }
}

// The node's logs may hold abandoned batches. It abstains from them until a trim removes them.
void GenerationService::join_generation(const config::SignedGeneration& generation) {
  // Joining discards the copied batches, which the operator counts as stored here.
  if (copy_ && !copy_->extent.batches.is_empty()) {
    const TimePoint now = context_.host.get_time();
    copy_->deadline = std::min(copy_->deadline, now + kEnterCommandTimeout);
    if (now < copy_->deadline) {
      return;
    }
  }
  NodeState& state = context_.state;
  // Statuses and reports pair the applied generation with the published control state, so the
  // generation may change only while that state is the seal.
  if (state.get_published_control_version() != state.get_control_version()) {
    return;
  }
  const uint64_t number = generation.statement.number;
  const config::SharedPrefix shared =
      generation.statement.get_shared_prefix(state.get_generation().get_number());
  if (state.get_checkpoint() && state.get_checkpoint()->batch_count > shared.batch_count) {
    if (!std::exchange(has_reported_divergence_, true)) {
      context_.host.write_log(
          wire::LogLevel::kError,
          fmt::format("this disk holds history of generation {} that generation {} abandoned after "
                      "slot {}; stop the node, move its data directory away and start it again",
                      shared.generation, number, shared.last_slot));
    }
    return;
  }
  uint32_t voting_count = 0;
  Epoch epoch;
  for (const auto& [id, peer] : peers_) {
    if (peer.status.generation.get_number() == number && peer.status.is_active()) {
      ++voting_count;
      epoch = std::max(epoch, peer.status.control.epoch);
    }
  }
  if (voting_count >= context_.config.get_quorums().memory_majority &&
      state.write_generation({generation, number},
                             make_unsealed_control(epoch, /*should_abstain=*/true))) {
    finish_entry();
  }
}

void GenerationService::restart_copy() {
  const Checkpoint checkpoint = context_.state.get_checkpoint().value_or(Checkpoint{});
  copy_ = {{.batches = {checkpoint.batch_count, checkpoint.batch_count},
            .location = {.first_index = checkpoint.batch_count}},
           checkpoint.history_digest};
}

Result<> GenerationService::validate_copy(uint64_t generation) const {
  if (!copy_ || generation != context_.state.get_generation().min_next_number) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the node has restarted or is not sealed for generation {}", generation);
  }
  return {};
}

ControlState GenerationService::make_unsealed_control(Epoch epoch, bool should_abstain) const {
  ControlState control = context_.state.get_control();
  control.enter_epoch(epoch);
  // Rejoin ends the wait, once the peers have stored the node's rejoin count.
  control.is_waiting = should_abstain;
  control.rejoin_counts.clear();
  control.disk_trust = DiskTrust::kOutdated;
  control.lost_epoch = should_abstain ? std::optional(control.epoch) : std::nullopt;
  control.abstention_epoch = control.lost_epoch;
  control.restart_epoch = control.lost_epoch;
  // A node that is formatted from now on has lost its disk.
  control.met_nodes = (1U << context_.config.get_memory_node_count()) - 1;
  return control;
}

void GenerationService::finish_entry() {
  copy_.reset();
  context_.state.renew_mark(context_.host.generate_random<uint64_t>() | 1);
  context_.host.write_log(
      wire::LogLevel::kInfo,
      fmt::format("entered history generation {}", context_.state.get_generation().get_number()));
}

}  // namespace fenceline::memory
