#include "cli/record_registry.h"

#include "base/error.h"
#include "cli/output.h"
#include "history/cluster_snapshot.h"
#include "history/registry_recovery.h"
#include "history/state_replay.h"

namespace fenceline::cli {
namespace {

// The state comes from the memory nodes, because a replica can lie.
Result<> replay_current_state(const std::filesystem::path& directory,
                              history::StateReplay& replay) {
  Result<history::ClusterSnapshot> snapshot = history::ClusterSnapshot::take({directory});
  FENCELINE_RETURN_IF_ERROR(snapshot);
  if (!snapshot->is_complete()) {
    return make_error(
        ErrorCode::kUnavailable,
        "the command needs an intact majority of the memory nodes; see `fenceline status`");
  }
  const auto checkpoint =
      snapshot->read_checkpoint(memory::CheckpointSelector::kBatchCountAtMost, UINT64_MAX);
  FENCELINE_RETURN_IF_ERROR(checkpoint);
  FENCELINE_RETURN_IF_ERROR(replay.restore_checkpoint(*checkpoint));
  return snapshot->visit_batches(replay.get_batch_count(), snapshot->get_decided_batch_count(),
                                 [&](ByteView batch) {
                                   replay.apply_batch(batch);
                                   return replay.get_state().validate_format();
                                 });
}

bool has_revocation_after(const history::OperatorLog& log, ClientId client, uint64_t number) {
  return std::any_of(log.changes.upper_bound(number), log.changes.end(), [&](const auto& entry) {
    const auto* action = std::get_if<config::RevokeClient>(&entry.second.statement.action);
    return action != nullptr && action->client == client;
  });
}

}  // namespace

Result<> record_registry(const OperatorClient& client, const std::filesystem::path& directory) {
  const config::ClusterConfig& config = client.get_config();
  const Result<history::OperatorLog> log = history::load_operator_log(directory, config);
  FENCELINE_RETURN_IF_ERROR(log);
  history::StateReplay replay(config);
  FENCELINE_RETURN_IF_ERROR(replay_current_state(directory, replay));

  size_t added_count = 0;
  uint64_t last_number = replay.get_state().get_registry_number();
  std::vector<config::SignedRegistryChange> changes = replay.get_state().get_node_replacements();
  const std::vector<session::ClientState>& clients = replay.get_state().get_clients();
  for (ClientId id; id.value < clients.size(); ++id.value) {
    const session::ClientState& state = clients[id.value];
    if (state.key_number > 0) {
      changes.push_back(config::sign_statement(
          config::RegistryChange{state.key_number, config::AddClient{id, state.key}}, config.id,
          client.get_key()));
    }
    // The state does not hold the number of a revocation, so a new one replaces it.
    const bool is_revoked = !state.is_registered && state.key != crypto::PublicKey{};
    if (is_revoked && !has_revocation_after(*log, id, state.key_number)) {
      FENCELINE_RETURN_IF_ERROR(client.change_registry(config::RevokeClient{id}, last_number++));
      ++added_count;
    }
  }
  for (const config::SignedRegistryChange& change : changes) {
    if (!log->changes.contains(change.statement.number)) {
      FENCELINE_RETURN_IF_ERROR(history::save_operator_record(directory, change));
      ++added_count;
    }
  }
  for (const config::RegistryChange& change :
       history::list_missing_retirements(config, *log, replay.get_state())) {
    FENCELINE_RETURN_IF_ERROR(client.change_registry(change.action, last_number++));
    ++added_count;
  }
  write_output(fmt::format("Registry changes added to the operator's log: {}.\n", added_count));
  return {};
}

}  // namespace fenceline::cli
