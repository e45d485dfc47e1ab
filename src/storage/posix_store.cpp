#include "storage/posix_store.h"

#include "base/error.h"
#include "config/cluster_directory.h"

namespace fenceline::storage {

Result<std::unique_ptr<PosixDisk>> open_node_disk(const std::filesystem::path& directory,
                                                  const config::ClusterConfig& config,
                                                  MemoryNodeId id) {
  return PosixDisk::open(config::get_data_directory(directory, id),
                         config::get_runtime_directory(config, id));
}

StoreOptions make_salted_options(const config::ClusterConfig& config, MemoryNodeId id) {
  StoreOptions options = make_store_options(config, id);
  crypto::fill_random({reinterpret_cast<uint8_t*>(&options.salt), sizeof(options.salt)});
  return options;
}

Result<> poll_store_until(Store& store, const std::function<bool()>& is_done) {
  // On a full disk only the allocation of the next segment fails, and the log can still be synced.
  constexpr Duration kErrorTimeout = std::chrono::seconds(1);
  TimePoint last_time_without_error = std::chrono::steady_clock::now();
  while (true) {
    const TimePoint now = std::chrono::steady_clock::now();
    store.poll(now);
    if (is_done()) {
      return {};
    }
    if (!store.get_error()) {
      last_time_without_error = now;
    } else if (now - last_time_without_error > kErrorTimeout) {
      return tl::make_unexpected(*store.get_error());
    }
    std::this_thread::sleep_for(std::chrono::microseconds(50));
  }
}

Result<> sync_store(Store& store) {
  const Position end = store.get_append_position();
  return poll_store_until(store, [&] { return store.get_durable_position() >= end; });
}

Result<> stop_store(Store& store) {
  FENCELINE_RETURN_IF_ERROR(sync_store(store));
  if (!store.may_lack_commits()) {
    return {};
  }
  const MetadataVersion version = store.record_clean_stop();
  return poll_store_until(store, [&] { return store.get_durable_metadata_version() >= version; });
}

}  // namespace fenceline::storage
