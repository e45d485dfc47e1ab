// The use of a store in a real process: the cluster directory, entropy and the clock.
//
// Thread: the store's. Everything here can block.
#pragma once

#include "storage/posix_disk.h"
#include "storage/store.h"

namespace fenceline::storage {

// Opens the disk of node `id` in the cluster directory `directory`.
[[nodiscard]] Result<std::unique_ptr<PosixDisk>> open_node_disk(
    const std::filesystem::path& directory, const config::ClusterConfig& config, MemoryNodeId id);

// make_store_options with a random salt.
[[nodiscard]] StoreOptions make_salted_options(const config::ClusterConfig& config,
                                               MemoryNodeId id);

// Polls `store`, for a caller without an event loop, until `is_done`. Fails once writes have
// failed for a second.
[[nodiscard]] Result<> poll_store_until(Store& store, const std::function<bool()>& is_done);
// Waits until every appended record is durable.
[[nodiscard]] Result<> sync_store(Store& store);
// The same, and then as Store::record_clean_stop.
[[nodiscard]] Result<> stop_store(Store& store);

}  // namespace fenceline::storage
