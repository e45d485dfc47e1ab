// The files of a cluster directory:
//
//   cluster.toml           public configuration
//   keys/<principal>.key   private keys, readable by their owner only
//   keys/subscriber-*.key  see subscriber_key_file.h
//   keys/client-<id>.pub   the public key of a client that created its own
//   data/memory-<id>/      a memory node's segment files
//   data/mirror-<id>/      a mirror's
//   sites/<name>/          a cluster directory with the servers' keys and data of a later site
//   generations/           written by clients and subscribers; see latest_generation.h
//   replaced-keys/         written by clients; see replaced_keys.h
#pragma once

#include <filesystem>
#include <map>

#include "config/cluster_config.h"

namespace fenceline::config {

[[nodiscard]] std::filesystem::path get_config_path(const std::filesystem::path& directory);
[[nodiscard]] std::filesystem::path get_key_path(const std::filesystem::path& directory,
                                                 Principal principal);
[[nodiscard]] std::filesystem::path get_data_directory(const std::filesystem::path& directory,
                                                       MemoryNodeId id);
[[nodiscard]] std::filesystem::path get_data_directory(const std::filesystem::path& directory,
                                                       Principal server);
[[nodiscard]] std::filesystem::path get_site_directory(const std::filesystem::path& directory,
                                                       const std::string& site);
// The directory that holds the keys and data of the servers of `site`: get_site_directory if that
// exists, and otherwise `directory`.
[[nodiscard]] std::filesystem::path find_server_directory(const std::filesystem::path& directory,
                                                          const std::string& site);
// <runtime_directory>/fenceline-<cluster id>-memory-<id>. From membership 1 on,
// membership-<number> precedes memory-<id>, so that two sites can share a machine.
[[nodiscard]] std::filesystem::path get_runtime_directory(const ClusterConfig& config,
                                                          MemoryNodeId id);

// Reads and validates cluster.toml.
[[nodiscard]] Result<ClusterConfig> load_config(const std::filesystem::path& directory);
// Creates or atomically replaces cluster.toml, after its copy in each site's directory.
[[nodiscard]] Result<> save_config(const std::filesystem::path& directory,
                                   const ClusterConfig& config);

// Fails if the cluster file lists no mirror outside the standby site.
[[nodiscard]] Result<> require_mirrors(const ClusterConfig& config);

// Refuses a key file that other users can access.
[[nodiscard]] Result<crypto::PrivateKey> load_key(const std::filesystem::path& directory,
                                                  Principal principal);
[[nodiscard]] Result<> save_key(const std::filesystem::path& directory, Principal principal,
                                const crypto::PrivateKey& key);
// Creates the key file only if it does not exist.
[[nodiscard]] Result<crypto::PrivateKey> load_or_generate_key(
    const std::filesystem::path& directory, Principal principal);
// Saves many keys at the cost of few disk flushes.
[[nodiscard]] Result<> save_keys(const std::filesystem::path& directory,
                                 const std::map<Principal, crypto::PrivateKey>& keys);

}  // namespace fenceline::config
