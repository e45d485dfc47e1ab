#include "cli/record_registry.h"

#include "base/error.h"
#include "cli/output.h"
#include "history/stored_registry.h"

namespace fenceline::cli {
namespace {

// The state comes from the memory nodes, because a replica can lie.
Result<history::StoredRegistry> read_registry(const std::filesystem::path& directory,
                                              history::StateReplay& replay) {
  Result<history::ClusterSnapshot> snapshot = history::ClusterSnapshot::take({directory});
  FENCELINE_RETURN_IF_ERROR(snapshot);
  if (!snapshot->is_complete()) {
    return make_error(
        ErrorCode::kUnavailable,
        "the command needs an intact majority of the memory nodes; see `fenceline status`");
  }
  return history::read_stored_registry(*snapshot, replay);
}

// By client: the number of its revocation, if `log` does not register it again afterwards.
std::map<ClientId, uint64_t> list_logged_revocations(const history::OperatorLog& log) {
  std::map<ClientId, uint64_t> numbers;
  for (const auto& [number, change] : log.changes) {
    if (const auto* action = std::get_if<config::RevokeClient>(&change.statement.action)) {
      numbers[action->client] = number;
    } else if (const config::AddClient* addition = change.statement.find_addition()) {
      numbers.erase(addition->client);
    }
  }
  return numbers;
}

// One run of `record-registry`.
struct RegistryRecorder {
  const OperatorClient& client;
  const std::filesystem::path& directory;
  history::OperatorLog log;
  const history::StoredRegistry& stored;
  const session::StateMachine& state;
  uint64_t last_number = state.get_registry_number();
  size_t added_count = 0;

  // Logs what the history has applied. The state supplies the keys and limits whose changes are not
  // retained.
  Result<> log_applied_changes() {
    std::vector<config::SignedRegistryChange> changes = stored.changes;
    std::ranges::copy(state.get_node_replacements(), std::back_inserter(changes));
    for (ClientId id; id.value < state.get_clients().size(); ++id.value) {
      if (const session::ClientState& current = *state.find_client(id); current.key_number > 0) {
        changes.push_back(config::sign_statement(
            config::RegistryChange{current.key_number, config::AddClient{id, current.key}},
            client.get_config().id, client.get_key()));
      }
    }
    for (const auto& [id, limit] : state.get_controls().limits) {
      changes.push_back(config::sign_statement(
          config::RegistryChange{limit.number, config::SetLimit{id, limit.rate}},
          client.get_config().id, client.get_key()));
    }
    for (const config::SignedRegistryChange& change : changes) {
      if (log.changes.try_emplace(change.statement.number, change).second) {
        FENCELINE_RETURN_IF_ERROR(history::save_operator_record(directory, change));
        ++added_count;
      }
    }
    return {};
  }

  // The state holds the number neither of a revocation nor of a registration that kept the key. So
  // where the log and the state disagree, a new change replaces the unknown one.
  Result<> reconcile_revocations() {
    const std::map<ClientId, uint64_t> revocations = list_logged_revocations(log);
    for (ClientId id; id.value < state.get_clients().size(); ++id.value) {
      const session::ClientState& current = *state.find_client(id);
      const auto revocation = revocations.find(id);
      const bool is_logged =
          revocation != revocations.end() && revocation->second > current.key_number;
      if (current.is_registered && is_logged) {
        FENCELINE_RETURN_IF_ERROR(resolve_revocation(id, revocation->second));
      } else if (!current.is_registered && !is_logged && current.key != crypto::PublicKey{}) {
        FENCELINE_RETURN_IF_ERROR(submit_change(config::RevokeClient{id}));
      }
    }
    return {};
  }

  // For a client that is registered, although change `number` of the log revokes it.
  Result<> resolve_revocation(ClientId id, uint64_t number) {
    if (number > stored.last_unknown_number) {
      write_output(
          fmt::format("Client {} is being revoked, because the history never applied change {} of "
                      "the operator's log.\n",
                      id.value, number));
      return submit_change(config::RevokeClient{id});
    }
    write_output(fmt::format(
        "Client {} is registered, although change {} of the operator's log revoked it, and the "
        "history of that change is gone. It stays registered; to lock it out, run "
        "`revoke-client`.\n",
        id.value, number));
    return submit_change(config::AddClient{id, state.find_client(id)->key});
  }

  // The state holds the number of each limit, but not those of the suspensions. So if the log's
  // suspensions differ from the state's, two new changes restate all of them.
  Result<> reconcile_suspensions() {
    session::ControlTable logged;
    for (const config::RegistryChange& change : history::list_last_controls(log)) {
      if (const auto* action = std::get_if<config::SetSuspension>(&change.action)) {
        logged.set_suspension(*action);
      }
    }
    const config::ClientSet& clients = state.get_controls().suspended_clients;
    if (logged.suspended_clients == clients) {
      return {};
    }
    FENCELINE_RETURN_IF_ERROR(submit_change(config::SetSuspension{clients, true}));
    return submit_change(config::SetSuspension{clients.get_complement(), false});
  }

  Result<> retire_replaced_keys() {
    history::KeyHolders holders = history::list_key_holders(client.get_config(), log);
    holders.insert(stored.checkpoint_keys.begin(), stored.checkpoint_keys.end());
    // The log can hold another history's change under the same number.
    for (const config::SignedRegistryChange& change : stored.changes) {
      if (const config::AddClient* addition = change.statement.find_addition()) {
        holders[addition->key] = addition->client;
      }
    }
    for (const config::RegistryChange& change : history::list_missing_retirements(holders, state)) {
      FENCELINE_RETURN_IF_ERROR(submit_change(change.action));
    }
    return {};
  }

  // The state holds no number of an access change, so a repetition without effect replaces it.
  Result<> repeat_access_changes() {
    const config::AccessRegistry& current = state.get_access();
    config::AccessRegistry logged;
    for (const auto& [number, change] : log.changes) {
      if (const auto* action = std::get_if<config::UpdateAccess>(&change.statement.action)) {
        logged.apply_update(*action);
      }
    }
    if (logged.rotation_version < current.rotation_version) {
      config::AccessList list = current.list.statement;
      list.version = current.rotation_version;
      FENCELINE_RETURN_IF_ERROR(submit_change(config::UpdateAccess{
          config::sign_statement(list, client.get_config().id, client.get_key()),
          config::Rotation{current.rotated_keys.back(), current.grants}}));
    }
    return std::max(logged.list.statement.version, current.rotation_version) <
                   current.list.statement.version
               ? submit_change(config::UpdateAccess{current.list})
               : Result<>();
  }

  // The replicas refuse it if the registry has changed since `state`.
  Result<> submit_change(const OperatorClient::RegistryAction& action) {
    FENCELINE_RETURN_IF_ERROR(client.change_registry(action, last_number++));
    ++added_count;
    return {};
  }
};

}  // namespace

Result<> record_registry(const OperatorClient& client, const std::filesystem::path& directory) {
  const config::ClusterConfig& config = client.get_config();
  Result<history::OperatorLog> log = history::load_operator_log(directory, config);
  FENCELINE_RETURN_IF_ERROR(log);
  history::StateReplay replay(config);
  const Result<history::StoredRegistry> stored = read_registry(directory, replay);
  FENCELINE_RETURN_IF_ERROR(stored);

  RegistryRecorder recorder{client, directory, std::move(*log), *stored, replay.get_state()};
  FENCELINE_RETURN_IF_ERROR(recorder.log_applied_changes());
  FENCELINE_RETURN_IF_ERROR(recorder.reconcile_revocations());
  FENCELINE_RETURN_IF_ERROR(recorder.reconcile_suspensions());
  FENCELINE_RETURN_IF_ERROR(recorder.retire_replaced_keys());
  FENCELINE_RETURN_IF_ERROR(recorder.repeat_access_changes());
  FENCELINE_RETURN_IF_ERROR(
      history::save_log_baseline(directory, config, client.get_key(), recorder.last_number));
  write_output(
      fmt::format("Registry changes added to the operator's log: {}.\n", recorder.added_count));
  return {};
}

}  // namespace fenceline::cli
