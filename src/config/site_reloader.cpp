#include "config/site_reloader.h"

#include "config/cluster_directory.h"

namespace fenceline::config {

void SiteReloader::reload_sites(LatestConfig& latest_config) const {
  if (const int64_t write_time = read_write_time();
      write_time_.exchange(write_time) != write_time) {
    if (const Result<ClusterConfig> file = load_config(directory_)) {
      latest_config.record_file(*file);
    }
  }
}

int64_t SiteReloader::read_write_time() const {
  std::error_code error;
  return std::filesystem::last_write_time(get_config_path(directory_), error)
      .time_since_epoch()
      .count();
}

}  // namespace fenceline::config
