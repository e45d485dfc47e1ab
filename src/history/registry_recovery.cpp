#include "history/registry_recovery.h"

#include <set>

#include "base/overloaded.h"
#include "history/state_replay.h"

namespace fenceline::history {
namespace {

std::optional<Principal> get_subject(const config::RegistryChange& change) {
  const Overloaded get_principal{
      [](const config::ReplaceNode& action) { return action.node; },
      [](const config::StartGeneration& /*action*/) { return std::nullopt; },
      [](const config::ActivateFormat& /*action*/) { return std::nullopt; },
      [](const config::SetLimit& /*action*/) { return std::nullopt; },
      [](const config::SetSuspension& /*action*/) { return std::nullopt; },
      // Each list replaces all earlier ones, but only a rotation replaces a rotation.
      [](const config::UpdateAccess& action) {
        return Principal{Role::kSubscriber, action.rotation ? 1U : 0U};
      },
      [](const config::RetireClientKey& action) {
        return action.replacement ? std::optional(to_principal(action.replacement->client))
                                  : std::nullopt;
      },
      [](const auto& action) { return to_principal(action.client); }};
  return std::visit<std::optional<Principal>>(get_principal, change.action);
}

bool is_control(const config::RegistryChange& change) {
  return std::holds_alternative<config::SetLimit>(change.action) ||
         std::holds_alternative<config::SetSuspension>(change.action);
}

// Also true if a later change has replaced the key of the same client or node.
bool is_in_effect(const config::RegistryChange& change, const session::StateMachine& machine) {
  const auto is_added = [&](const config::AddClient& action) {
    const session::ClientState* client = machine.find_client(action.client);
    return client != nullptr && (client->key == action.key || client->key_number > change.number);
  };
  const Overloaded is_applied{
      is_added,
      [&](const config::RetireClientKey& action) {
        return !action.replacement || is_added(*action.replacement);
      },
      [&](const config::RevokeClient& action) {
        const session::ClientState* client = machine.find_client(action.client);
        return client == nullptr || !client->is_registered || client->key_number > change.number;
      },
      [&](const config::ReplaceNode& action) {
        const config::NodeConfig* node = machine.find_replaced_node(action.node);
        const uint64_t key_version = action.replacement.key_version;
        return (node != nullptr && node->key_version >= key_version) ||
               config::get_key_membership(key_version) <
                   config::get_generation_membership(machine.get_generation());
      },
      [&](const config::ActivateFormat& action) {
        return machine.get_format_version() >= action.format;
      },
      [&](const config::SetLimit& action) {
        const session::ClientLimit limit = machine.get_controls().get_limit(action.client);
        return limit.rate == action.rate || limit.number > change.number;
      },
      [&](const config::SetSuspension& action) {
        return machine.get_controls().select_affected_clients(action).is_empty();
      },
      [&](const config::UpdateAccess& action) {
        return machine.get_access().includes_update(action);
      },
      [](const config::StartGeneration& /*action*/) { return true; }};
  return std::visit(is_applied, change.action);
}

// A batch count that selects the last readable checkpoint with a registry number below `number`.
uint64_t find_checkpoint_before_change(const KeptHistory& history, uint64_t number) {
  uint64_t first = 0;
  for (uint64_t end = history.first_tail_batch + 1; first + 1 < end;) {
    const uint64_t middle = first + (end - first) / 2;
    const LoadedCheckpoint checkpoint = history.trimmed.read_checkpoint(middle);
    StateReplay replay(history.config);
    if (replay.restore_checkpoint(checkpoint) &&
        replay.get_state().get_registry_number() < number) {
      first = middle;
    } else {
      end = checkpoint.get_batch_count();
    }
  }
  return first;
}

// Whether `change` was in effect once `history` had reached its number. False if that part is lost.
bool was_in_effect(const config::RegistryChange& change, const KeptHistory& history) {
  StateReplay replay(history.config);
  std::optional<bool> result;
  const auto apply_batch = [&](ByteView batch) -> Result<> {
    replay.apply_batch(batch);
    if (replay.get_state().get_registry_number() < change.number) {
      return {};
    }
    result = is_in_effect(change, replay.get_state());
    return tl::make_unexpected(Error{ErrorCode::kUnavailable, "the replay has reached the change"});
  };
  Result<> status = replay
                        .restore_checkpoint(history.trimmed.read_checkpoint(
                            find_checkpoint_before_change(history, change.number)))
                        .and_then([&] {
                          return history.trimmed.visit_batches(
                              replay.get_batch_count(), history.first_tail_batch, apply_batch);
                        });
  for (auto batch = history.tail.begin(); status && batch != history.tail.end(); ++batch) {
    status = apply_batch(*batch);
  }
  return result.value_or(false);
}

}  // namespace

std::vector<config::RegistryChange> list_missing_changes(const OperatorLog& log,
                                                         uint64_t applied_number,
                                                         LossReport& report) {
  std::vector<config::RegistryChange> changes;
  for (auto entry = log.changes.upper_bound(applied_number); entry != log.changes.end(); ++entry) {
    const uint64_t generation = (entry->first - 1) / config::kMaxTermsPerSecond;
    while (applied_number + 1 < entry->first && !can_skip_numbers(entry->second.statement)) {
      const config::RegistryChange start_change = config::make_start_change(generation);
      const bool is_start_lost =
          generation >= config::kMinGenerationNumber && start_change.number > applied_number;
      changes.push_back(
          is_start_lost ? start_change
                        : config::RegistryChange{applied_number + 1,
                                                 config::RevokeClient{{config::kMaxClientCount}}});
      applied_number = report.lost_change_numbers.emplace_back(changes.back().number);
    }
    applied_number = entry->first;
    changes.push_back(entry->second.statement);
    report.repeated_change_count +=
        std::holds_alternative<config::StartGeneration>(changes.back().action) ? 0 : 1;
  }
  return changes;
}

std::vector<config::RegistryChange> list_last_controls(const OperatorLog& log) {
  std::vector<config::RegistryChange> changes;
  std::set<ClientId> limited_clients;
  config::ClientSet remaining_clients{.is_complement = true};
  for (auto entry = log.changes.rbegin(); entry != log.changes.rend(); ++entry) {
    const config::RegistryChange& change = entry->second.statement;
    if (const auto* limit = std::get_if<config::SetLimit>(&change.action);
        limit != nullptr && limited_clients.insert(limit->client).second) {
      changes.push_back(change);
    } else if (const auto* suspension = std::get_if<config::SetSuspension>(&change.action)) {
      const config::ClientSet clients = suspension->clients.intersect_with(remaining_clients);
      remaining_clients = remaining_clients.intersect_with(clients.get_complement());
      if (!clients.is_empty()) {
        changes.push_back(
            {change.number, config::SetSuspension{clients, suspension->is_suspended}});
      }
    }
  }
  std::ranges::reverse(changes);
  return changes;
}

std::vector<config::RegistryChange> list_displaced_changes(const OperatorLog& log,
                                                           const session::StateMachine& machine,
                                                           const KeptHistory& history,
                                                           LossReport& report) {
  std::map<std::optional<Principal>, uint64_t> last_numbers;
  for (const auto& [number, change] : log.changes) {
    if (!is_control(change.statement)) {
      last_numbers[get_subject(change.statement)] = number;
    }
  }
  std::vector<config::RegistryChange> changes;
  const auto repeat_if_displaced = [&](const config::RegistryChange& change) {
    if (!is_in_effect(change, machine) && !was_in_effect(change, history)) {
      changes.push_back({machine.get_registry_number() + changes.size() + 1, change.action});
    }
  };
  for (const auto& [number, change] : log.changes) {
    if (last_numbers[get_subject(change.statement)] == number) {
      repeat_if_displaced(change.statement);
    }
  }
  std::ranges::for_each(list_last_controls(log), repeat_if_displaced);
  report.repeated_change_count += changes.size();
  return changes;
}

KeyHolders list_key_holders(const config::ClusterConfig& config, const OperatorLog& log) {
  KeyHolders holders;
  for (ClientId id; id.value < config.initial_client_keys.size(); ++id.value) {
    holders[config.initial_client_keys[id.value]] = id;
  }
  for (const auto& [number, change] : log.changes) {
    if (const config::AddClient* addition = change.statement.find_addition()) {
      holders[addition->key] = addition->client;
    }
  }
  return holders;
}

std::vector<config::RegistryChange> list_missing_retirements(KeyHolders holders,
                                                             const session::StateMachine& machine) {
  for (const session::ClientState& client : machine.get_clients()) {
    holders.erase(client.key);
  }
  std::vector<config::RegistryChange> changes;
  for (const auto& [key, client] : holders) {
    if (!machine.get_retired_keys().contains_key(key)) {
      changes.push_back(
          {machine.get_registry_number() + changes.size() + 1, config::RetireClientKey{key}});
    }
  }
  return changes;
}

}  // namespace fenceline::history
