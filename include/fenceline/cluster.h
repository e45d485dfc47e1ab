// A cluster directory: its public configuration, parsed once, and the location of its key files.
//
// Thread: a Cluster is immutable, and its copies share one configuration across threads.
#pragma once

#include <filesystem>
#include <memory>

#include "fenceline/result.h"

namespace fenceline {

class Cluster {
 public:
  // Reads and validates `directory`/cluster.toml. Each Client and Subscriber loads its own key.
  [[nodiscard]] static Result<Cluster> load(const std::filesystem::path& directory);
  // Clients and subscribers record the latest history generation in `directory`, and afterwards
  // refuse earlier ones. This also records it in `state_directory`, for a read-only `directory`.
  [[nodiscard]] static Result<Cluster> load(const std::filesystem::path& directory,
                                            const std::filesystem::path& state_directory);

  // The `cluster_id` of cluster.toml.
  [[nodiscard]] std::string get_id() const;

 private:
  friend class Client;
  friend class Subscriber;
  struct Impl;

  explicit Cluster(std::shared_ptr<const Impl> impl);

  std::shared_ptr<const Impl> impl_;
};

}  // namespace fenceline
