// The replica keys that the clients of one cluster directory know to be replaced. It keeps a client
// that starts from a stale cluster.toml from believing those keys again.
//
// Invariant: the set only grows. Each key is one empty file, so concurrent processes need no lock.
// Thread: any.
#pragma once

#include <atomic>
#include <filesystem>

#include "config/cluster_config.h"

namespace fenceline::config {

class ReplacedKeys {
 public:
  ReplacedKeys(const std::filesystem::path& cluster_directory, const ClusterId& cluster_id);

  [[nodiscard]] bool contains_key(ReplicaId replica, uint64_t key_version) const;
  // Adds all keys of `replica` below `key_version` in its membership. After an error, only this
  // object has them.
  [[nodiscard]] Result<> add_keys_below(ReplicaId replica, uint64_t key_version);

 private:
  [[nodiscard]] std::filesystem::path get_path(ReplicaId replica, uint64_t key_version) const;
  [[nodiscard]] bool has_file(ReplicaId replica, uint64_t key_version) const;

  std::filesystem::path directory_;
  std::array<std::atomic<uint64_t>, kMaxNodeCount> min_key_versions_{};
};

}  // namespace fenceline::config
