#include "config/cluster_directory.h"

#include <future>

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "base/files.h"
#include "config/cluster_file.h"
#include "crypto/text_encoding.h"

namespace fenceline::config {

std::filesystem::path get_config_path(const std::filesystem::path& directory) {
  return directory / "cluster.toml";
}

std::filesystem::path get_key_path(const std::filesystem::path& directory, Principal principal) {
  return directory / "keys" / (to_string(principal) + ".key");
}

std::filesystem::path get_data_directory(const std::filesystem::path& directory, MemoryNodeId id) {
  return get_data_directory(directory, to_principal(id));
}

std::filesystem::path get_data_directory(const std::filesystem::path& directory, Principal server) {
  return directory / "data" / to_string(server);
}

std::filesystem::path get_site_directory(const std::filesystem::path& directory,
                                         const std::string& site) {
  return directory / "sites" / site;
}

std::filesystem::path find_server_directory(const std::filesystem::path& directory,
                                            const std::string& site) {
  std::error_code is_absent;
  const std::filesystem::path site_directory = get_site_directory(directory, site);
  return !site.empty() && std::filesystem::exists(site_directory, is_absent) ? site_directory
                                                                             : directory;
}

std::filesystem::path get_runtime_directory(const ClusterConfig& config, MemoryNodeId id) {
  const uint32_t membership = config.get_membership_number();
  return std::filesystem::path(config.runtime_directory) /
         fmt::format("fenceline-{}-{}{}", crypto::encode_hex(config.id),
                     membership == 0 ? "" : fmt::format("membership-{}-", membership),
                     to_string(to_principal(id)));
}

Result<ClusterConfig> load_config(const std::filesystem::path& directory) {
  const std::filesystem::path path = get_config_path(directory);
  const Result<std::string> text = read_file(path, FileAccess::kPublic);
  if (!text) {
    return make_error(text.error().code, "{}; name a directory that `fenceline init` has written",
                      text.error().message);
  }
  return parse_config(*text, path);
}

Result<> save_config(const std::filesystem::path& directory, const ClusterConfig& config) {
  const std::string text = format_config(config);
  std::error_code is_absent;
  for (const auto& site :
       std::filesystem::directory_iterator(get_site_directory(directory, ""), is_absent)) {
    if (std::filesystem::exists(get_config_path(site), is_absent)) {
      FENCELINE_RETURN_IF_ERROR(write_file(get_config_path(site), text, FileAccess::kPublic));
    }
  }
  return write_file(get_config_path(directory), text, FileAccess::kPublic);
}

Result<> require_mirrors(const ClusterConfig& config) {
  if (config.mirrors.size() == config.list_standby_mirrors().size()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cluster.toml lists no mirror{}; add one with `fenceline admin add-mirror`, or "
        "copy the operator's cluster.toml",
        config.standby ? " of the active site" : "");
  }
  return {};
}

Result<crypto::PrivateKey> load_key(const std::filesystem::path& directory, Principal principal) {
  const std::filesystem::path path = get_key_path(directory, principal);
  Result<std::string> text = read_file(path, FileAccess::kOwnerOnly);
  if (!text && text.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound,
                      "the key of {} is missing; copy it to {} from the directory that `fenceline "
                      "init` wrote{}",
                      to_string(principal), path.string(),
                      principal.role == Role::kClient
                          ? ", or register the client with `fenceline admin add-client`"
                          : "");
  }
  FENCELINE_RETURN_IF_ERROR(text);
  absl::StripAsciiWhitespace(&*text);
  crypto::Secret seed;
  if (!crypto::decode_hex(*text, seed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} must hold exactly {} hexadecimal digits; copy the key file again",
                      path.string(), 2 * seed.size());
  }
  return crypto::PrivateKey(seed);
}

Result<> save_key(const std::filesystem::path& directory, Principal principal,
                  const crypto::PrivateKey& key) {
  return write_file(get_key_path(directory, principal), crypto::encode_hex(key.get_seed()) + "\n",
                    FileAccess::kOwnerOnly);
}

Result<crypto::PrivateKey> load_or_generate_key(const std::filesystem::path& directory,
                                                Principal principal) {
  std::error_code error;
  if (!std::filesystem::exists(get_key_path(directory, principal), error) && !error) {
    FENCELINE_RETURN_IF_ERROR(save_key(directory, principal, crypto::PrivateKey::generate()));
  }
  return load_key(directory, principal);
}

Result<> save_keys(const std::filesystem::path& directory,
                   const std::map<Principal, crypto::PrivateKey>& keys) {
  // Concurrent syncs share one commit of the file system's journal.
  constexpr size_t kMaxConcurrentSaves = 64;
  for (auto entry = keys.begin(); entry != keys.end();) {
    std::vector<std::future<Result<>>> saves;
    for (; entry != keys.end() && saves.size() < kMaxConcurrentSaves; ++entry) {
      saves.push_back(
          std::async(std::launch::async, save_key, directory, entry->first, entry->second));
    }
    for (std::future<Result<>>& save : saves) {
      FENCELINE_RETURN_IF_ERROR(save.get());
    }
  }
  return {};
}

}  // namespace fenceline::config
