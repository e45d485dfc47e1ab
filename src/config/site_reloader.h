// Passes a new standby or a promotion from the cluster directory to a running process, which may
// have started before either.
//
// Thread: any. It parses cluster.toml only after the file has changed.
#pragma once

#include "config/latest_config.h"

namespace fenceline::config {

class SiteReloader {
 public:
  // How often the owner calls reload_sites.
  static constexpr Duration kInterval = std::chrono::seconds(1);

  // Create it before the file is first read, so that it misses no change.
  explicit SiteReloader(std::filesystem::path directory)
      : directory_(std::move(directory)), write_time_(read_write_time()) {}

  // A file that is missing or invalid changes nothing.
  void reload_sites(LatestConfig& latest_config) const;

 private:
  [[nodiscard]] int64_t read_write_time() const;

  std::filesystem::path directory_;
  mutable std::atomic<int64_t> write_time_;
};

}  // namespace fenceline::config
