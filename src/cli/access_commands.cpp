#include "cli/access_commands.h"

#include <thread>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/output.h"
#include "cli/write_text.h"
#include "client/session/log_time_proof.h"
#include "config/cluster_directory.h"
#include "config/subscriber_key_file.h"
#include "crypto/text_encoding.h"
#include "history/operator_log.h"

namespace fenceline::cli {
namespace {

// Applies `list` and `rotation` to the log after `current`, and then `list` to a memory majority.
Result<> update_access(const OperatorClient& client, const session::AccessRegistration& current,
                       config::AccessList list,
                       std::optional<config::Rotation> rotation = std::nullopt) {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  list.version = std::max<uint64_t>(list.version + 1, now.count());
  const config::UpdateAccess action{
      config::sign_statement(list, client.get_config().id, client.get_key()), std::move(rotation)};
  FENCELINE_RETURN_IF_ERROR(client.change_registry(action, current.registry_number));
  return client.command_memory_majority({memory::AccessListUpdate{action.list}});
}

// The stream keys of `registry` from `first_number` on.
Result<std::vector<crypto::PrivateKey>> unlock_stream_keys(const OperatorClient& client,
                                                           const config::AccessRegistry& registry,
                                                           uint32_t first_number) {
  Result<config::StreamKeyRing> ring =
      load_operator_key_ring(client.get_directory(), client.get_config());
  FENCELINE_RETURN_IF_ERROR(ring);
  std::vector<crypto::PrivateKey> keys;
  for (uint32_t number = first_number; number <= registry.get_key_number(); ++number) {
    const crypto::PrivateKey* key = ring->unlock_key(client.get_config(), registry, number);
    if (key == nullptr) {
      return make_error(ErrorCode::kNotFound,
                        "the command was not sent, because it needs stream key {}; restore {}",
                        number,
                        number == 0 ? "the keys/subscriber.key that `fenceline init` wrote"
                                    : "the directory operator-log");
    }
    keys.push_back(*key);
  }
  return keys;
}

// Its principal differs from those of `list`.
config::NamedSubscriber make_subscriber(const std::string& name, const config::AccessList& list,
                                        crypto::PrivateKey& key) {
  config::NamedSubscriber subscriber{name};
  do {
    key = crypto::PrivateKey::generate();
    subscriber.key = key.get_public_key();
  } while (list.find_subscriber(subscriber.get_principal()) != nullptr);
  return subscriber;
}

// The most links that one memory node has, plus those of the mirrors.
uint64_t count_connections(const ClusterStatus& status, std::string_view name) {
  const auto get_link_count = [&](const NodeStatus& node) {
    return node.metrics && node.node.role != Role::kReplica
               ? node.metrics->get_value("subscriber_links", name)
               : 0;
  };
  uint64_t count = get_link_count(std::ranges::max(status.nodes, {}, get_link_count));
  for (const NodeStatus& mirror : status.mirrors) {
    count += get_link_count(mirror);
  }
  return count;
}

}  // namespace

Result<> remove_file(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::remove(path, error) && error) {
    return make_error(ErrorCode::kSystem, "cannot remove {}: {}", path.string(), error.message());
  }
  return {};
}

Result<config::StreamKeyRing> load_operator_key_ring(const std::filesystem::path& directory,
                                                     const config::ClusterConfig& config) {
  const Result<crypto::PrivateKey> operator_key = config::load_key(directory, kOperatorPrincipal);
  FENCELINE_RETURN_IF_ERROR(operator_key);
  config::StreamKeyRing ring(*operator_key);
  const Result<crypto::PrivateKey> shared_key = config::load_key(directory, kSubscriberPrincipal);
  if (shared_key) {
    ring.add_key(*shared_key);
  } else if (shared_key.error().code != ErrorCode::kNotFound) {
    return tl::make_unexpected(shared_key.error());
  }
  const Result<history::OperatorLog> log = history::load_operator_log(directory, config);
  FENCELINE_RETURN_IF_ERROR(log);
  for (const auto& [number, change] : log->changes) {
    const auto* action = std::get_if<config::UpdateAccess>(&change.statement.action);
    if (action != nullptr && action->rotation && !action->rotation->grants.empty()) {
      ring.add_granted_key(action->rotation->next.key, {&action->rotation->grants.back(), 1});
    }
  }
  return ring;
}

Result<> add_subscriber(const OperatorClient& client, const std::string& name) {
  FENCELINE_RETURN_IF_ERROR(config::validate_subscriber_name(name));
  const Result<session::AccessRegistration> current = client.read_access();
  FENCELINE_RETURN_IF_ERROR(current);
  const auto stream_keys = unlock_stream_keys(client, current->registry, 0);
  FENCELINE_RETURN_IF_ERROR(stream_keys);

  // The key file waits there until the command has finished, as that of a PendingKey.
  const std::filesystem::path pending_directory = client.get_directory() / "pending";
  const auto pending = config::load_subscriber_keys(pending_directory, name);
  config::AccessList list = current->registry.list.statement;
  crypto::PrivateKey key = pending ? pending->get_own_key() : crypto::PrivateKey::generate();
  if (const config::NamedSubscriber* existing = list.find_subscriber(name)) {
    if (existing->key != key.get_public_key()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "subscriber {} already exists; to give it a new key, run "
                        "`revoke-subscriber` first",
                        name);
    }
  } else if (list.subscribers.size() >= config::kMaxSubscriberCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster has the maximum of {} subscribers; revoke one, or let several "
                      "processes share a name",
                      config::kMaxSubscriberCount);
  } else {
    list.subscribers.push_back(make_subscriber(name, list, key));
  }
  FENCELINE_RETURN_IF_ERROR(
      config::save_subscriber_keys(pending_directory, name, key, *stream_keys));
  FENCELINE_RETURN_IF_ERROR(update_access(client, *current, list));
  FENCELINE_RETURN_IF_ERROR(
      config::save_subscriber_keys(client.get_directory(), name, key, *stream_keys));
  FENCELINE_RETURN_IF_ERROR(remove_file(config::get_subscriber_key_path(pending_directory, name)));
  write_output(fmt::format(
      "Added subscriber {0}. Copy cluster.toml and {1} to its host, and read with `--subscriber "
      "{0}`.\n",
      name, config::get_subscriber_key_path(client.get_directory(), name).string()));
  return {};
}

Result<> revoke_subscriber(const OperatorClient& client, const std::string& name) {
  FENCELINE_RETURN_IF_ERROR(config::validate_subscriber_name(name));
  const Result<session::AccessRegistration> current = client.read_access();
  FENCELINE_RETURN_IF_ERROR(current);
  config::AccessList list = current->registry.list.statement;
  // An interrupted command may have applied its change already.
  const auto keys = config::load_subscriber_keys(client.get_directory(), name);
  const bool is_revoked = keys && std::ranges::count(list.revoked_subscriber_keys,
                                                     keys->get_own_key().get_public_key()) > 0;
  if (list.find_subscriber(name) == nullptr && !is_revoked) {
    return make_error(
        ErrorCode::kNotFound,
        "there is no subscriber {}; `fenceline admin list-subscribers` shows the names", name);
  }
  list.revoke_subscriber(name);
  FENCELINE_RETURN_IF_ERROR(update_access(client, *current, list));
  write_output(fmt::format(
      "Subscriber {} is locked out. Its key file can still decrypt new orders{}, until you run "
      "`fenceline admin rotate-stream-key`.\n",
      name, list.is_shared_key_revoked ? "" : " and holds the shared key"));
  return {};
}

Result<> rotate_stream_key(OperatorClient& client, bool should_wait) {
  const Result<session::AccessRegistration> current = client.read_access();
  FENCELINE_RETURN_IF_ERROR(current);
  const uint32_t number = current->registry.get_key_number();
  if (number >= config::kMaxRotationCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the stream key has had the maximum of {} rotations",
                      config::kMaxRotationCount);
  }
  const auto stream_keys = unlock_stream_keys(client, current->registry, number);
  FENCELINE_RETURN_IF_ERROR(stream_keys);
  config::AccessList list = current->registry.list.statement;
  const bool had_shared_key = !std::exchange(list.is_shared_key_revoked, true);
  const Result<config::Rotation> rotation = config::make_rotation(
      client.get_config(), list, stream_keys->front(), crypto::PrivateKey::generate());
  FENCELINE_RETURN_IF_ERROR(rotation);
  FENCELINE_RETURN_IF_ERROR(update_access(client, *current, list, *rotation));
  write_output(fmt::format("Clients now encrypt for stream key {}, which {} subscribers hold.{}\n",
                           number + 1, list.subscribers.size(),
                           had_shared_key ? " keys/subscriber.key is revoked." : ""));
  if (const uint64_t count = count_connections(client.get_status(), config::kSharedKeyName)) {
    write_diagnostic(
        "fenceline: warning: {} subscriptions with keys/subscriber.key have ended; restart their "
        "programs as named subscribers\n",
        count);
  }
  if (list.subscribers.empty()) {
    write_diagnostic(
        "fenceline: warning: nobody can read the stream until you run `fenceline admin "
        "add-subscriber`\n");
  }
  // A client's LogTimeProof under the previous key is older than the rotation.
  if (should_wait) {
    write_output(fmt::format("Waiting {} s, until clients that are cut off stop using key {}.\n",
                             client::kMaxBackdating / std::chrono::seconds(1), number));
    FENCELINE_RETURN_IF_ERROR(flush_output());
    client.unlock_directory();
    std::this_thread::sleep_for(client::kMaxBackdating + client::kMaxCallTimeError);
  }
  return {};
}

Result<> list_subscribers(const OperatorClient& client, bool is_json) {
  const Result<session::AccessRegistration> current = client.read_access();
  FENCELINE_RETURN_IF_ERROR(current);
  const config::AccessList& list = current->registry.list.statement;
  const uint32_t key_number = current->registry.get_key_number();
  const uint64_t shared_count = count_connections(client.get_status(), config::kSharedKeyName);
  nlohmann::ordered_json json = {
      {"stream_key_number", key_number},
      {"shared_key", {{"revoked", list.is_shared_key_revoked}, {"connections", shared_count}}},
      {"subscribers", nlohmann::json::array()}};
  const auto format_row = [](std::string_view name, const auto& connections) {
    return fmt::format("{:<{}} {}\n", name, config::kMaxSubscriberNameBytes, connections);
  };
  std::string text =
      fmt::format("Stream key {}\n\n", key_number) + format_row("SUBSCRIBER", "CONNECTIONS") +
      (list.is_shared_key_revoked ? "" : format_row(config::kSharedKeyName, shared_count));
  for (const config::NamedSubscriber& subscriber : list.subscribers) {
    const uint64_t count = count_connections(client.get_status(), subscriber.name);
    json["subscribers"].push_back({{"name", subscriber.name},
                                   {"public_key", crypto::encode_hex(subscriber.key)},
                                   {"connections", count}});
    text += format_row(subscriber.name, count);
  }
  write_output(is_json ? json.dump() + "\n" : text);
  return {};
}

Result<> revoke_mirror_keys(const OperatorClient& client,
                            const std::vector<crypto::PublicKey>& keys) {
  const Result<session::AccessRegistration> current = client.read_access();
  FENCELINE_RETURN_IF_ERROR(current);
  config::AccessList list = current->registry.list.statement;
  for (const crypto::PublicKey& key : keys) {
    if (std::ranges::count(list.revoked_mirror_keys, key) == 0) {
      list.revoked_mirror_keys.push_back(key);
    }
  }
  if (list.revoked_mirror_keys.size() > config::kMaxRevokedMirrorKeys) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the maximum of {} revoked mirror keys is reached; block the mirror's host",
                      config::kMaxRevokedMirrorKeys);
  }
  return update_access(client, *current, list);
}

}  // namespace fenceline::cli
