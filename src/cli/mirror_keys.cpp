#include "cli/mirror_keys.h"

#include <absl/strings/numbers.h>

#include "base/error.h"
#include "base/files.h"
#include "cli/access_commands.h"
#include "cli/output.h"
#include "config/cluster_directory.h"
#include "config/mirror_key.h"

namespace fenceline::cli {
namespace {

// By the directory that holds the file.
using KeyFiles = std::map<std::filesystem::path, crypto::PrivateKey>;

Result<KeyFiles> load_key_files(const std::filesystem::path& directory, MirrorId id) {
  std::error_code is_absent;
  std::vector<std::filesystem::path> candidates(
      std::filesystem::directory_iterator(config::get_site_directory(directory, ""), is_absent),
      {});
  candidates.push_back(directory);
  KeyFiles files;
  for (const std::filesystem::path& candidate : candidates) {
    if (std::filesystem::exists(config::get_key_path(candidate, to_principal(id)), is_absent)) {
      const Result<crypto::PrivateKey> key = config::load_key(candidate, to_principal(id));
      FENCELINE_RETURN_IF_ERROR(key);
      files.emplace(candidate, *key);
    }
  }
  return files;
}

}  // namespace

Result<crypto::PublicKey> provide_mirror_key(const OperatorClient& client, MirrorId id,
                                             const std::string& host,
                                             const std::filesystem::path& server_directory) {
  const auto& mirrors = client.get_config().mirrors;
  if (mirrors.contains(id)) {
    const Result<KeyFiles> files = load_key_files(client.get_directory(), id);
    FENCELINE_RETURN_IF_ERROR(files);
    for (const auto& [directory, key] : *files) {
      if (key.get_public_key() == mirrors.at(id).node.key) {
        return config::save_key(server_directory, to_principal(id), key).map([&] {
          return mirrors.at(id).node.key;
        });
      }
    }
    if (host == mirrors.at(id).node.host) {
      write_output(fmt::format(
          "mirror-{0} keeps its key, of which this directory has no file. If its host has lost "
          "that "
          "file too, run `fenceline admin revoke-mirror --id {0}`, and repeat this command.\n",
          id.value));
      return mirrors.at(id).node.key;
    }
    if (const Result<> result = lock_out_mirror(client, id); !result) {
      return make_error(result.error().code,
                        "nothing was changed, because no file holds the key of mirror-{}, and "
                        "that key cannot be locked out ({}); restore {}, or repeat the command "
                        "while the cluster commits",
                        id.value, result.error().message,
                        config::get_key_path(server_directory, to_principal(id)).string());
    }
    write_output(
        fmt::format("mirror-{} gets a new key, because no file holds its key. Its process on {} is "
                    "locked out.\n",
                    id.value, mirrors.at(id).node.host));
  }
  return config::load_or_generate_key(server_directory, to_principal(id))
      .map([](const crypto::PrivateKey& key) { return key.get_public_key(); });
}

Result<> lock_out_mirror(const OperatorClient& client, MirrorId id) {
  const Result<KeyFiles> files = load_key_files(client.get_directory(), id);
  FENCELINE_RETURN_IF_ERROR(files);
  std::vector<crypto::PublicKey> keys;
  if (const auto& mirrors = client.get_config().mirrors; mirrors.contains(id)) {
    keys.push_back(mirrors.at(id).node.key);
  }
  for (const auto& [directory, key] : *files) {
    keys.push_back(key.get_public_key());
  }
  if (keys.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "neither cluster.toml nor keys/mirror-{0}.key has a key of mirror-{0}",
                      id.value);
  }
  FENCELINE_RETURN_IF_ERROR(revoke_mirror_keys(client, keys));
  // `add-mirror` would keep the key of an existing file.
  for (const auto& [directory, key] : *files) {
    FENCELINE_RETURN_IF_ERROR(remove_file(config::get_key_path(directory, to_principal(id))));
  }
  return {};
}

Result<uint64_t> allocate_grant_number(const OperatorClient& client) {
  // The readers of the log skip a file with this extension.
  const std::filesystem::path path = client.get_directory() / "operator-log" / "mirror-grant.txt";
  uint64_t number = 0;
  if (std::error_code is_absent; std::filesystem::exists(path, is_absent)) {
    const Result<std::string> text = read_file(path, FileAccess::kPublic);
    FENCELINE_RETURN_IF_ERROR(text);
    if (!absl::SimpleAtoi(*text, &number)) {
      return make_error(ErrorCode::kCorrupt, "{} holds no number; restore or remove it",
                        path.string());
    }
  }
  for (const NodeStatus& node : client.get_status().nodes) {
    if (node.node.role == Role::kMemoryNode && node.metrics) {
      number = std::max(number, node.metrics->get_value("standby_number"));
    }
  }
  number =
      config::choose_grant_number(client.get_config(), number, std::chrono::system_clock::now());
  FENCELINE_RETURN_IF_ERROR(write_file(path, fmt::format("{}\n", number), FileAccess::kPublic));
  return number;
}

}  // namespace fenceline::cli
