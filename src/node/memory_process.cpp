#include "node/memory_process.h"

#include "base/error.h"
#include "memory/memory_core.h"
#include "node/interrupt_core_poller.h"
#include "node/node_process.h"
#include "storage/posix_store.h"
#include "storage/runtime_directory.h"

namespace fenceline::node {

Result<> format_memory_node(const std::filesystem::path& directory,
                            const config::ClusterConfig& config, MemoryNodeId id) {
  const auto disk = storage::open_node_disk(directory, config, id);
  FENCELINE_RETURN_IF_ERROR(disk);
  return storage::format_store(**disk, storage::make_salted_options(config, id));
}

Result<> run_memory_node(const std::filesystem::path& directory, MemoryNodeId id,
                         const std::string& listen_host) {
  const auto run_core = [&](NodeRuntime& runtime, const config::ClusterConfig& config,
                            const crypto::PrivateKey& /*key*/) -> Result<> {
    const auto disk = storage::open_node_disk(directory, config, id);
    FENCELINE_RETURN_IF_ERROR(disk);
    const auto runtime_directory_lock = storage::lock_runtime_directory(directory, config, id);
    FENCELINE_RETURN_IF_ERROR(runtime_directory_lock);
    storage::remove_orphaned_runtime_directories(config);
    Result<std::unique_ptr<InterruptCorePoller>> poller =
        config.durability == config::Durability::kDisk
            ? InterruptCorePoller::start(config.tuning.busy_poll)
            : nullptr;
    FENCELINE_RETURN_IF_ERROR(poller);
    net::DescriptorWatch disk_watch(runtime.get_loop(), (*disk)->get_completion_descriptor(),
                                    [&](uint32_t /*events*/) {
                                      runtime.get_host().request_poll();
                                      if (*poller) {
                                        (*poller)->record_sync(runtime.get_loop().get_time());
                                      }
                                    });
    FENCELINE_RETURN_IF_ERROR(disk_watch.set_events(EPOLLIN | EPOLLET));
    const auto store = storage::open_store(**disk, storage::make_salted_options(config, id));
    FENCELINE_RETURN_IF_ERROR(store);
    const auto core = memory::MemoryCore::create(runtime.get_host(), config, id, **store);
    FENCELINE_RETURN_IF_ERROR(core);
    runtime.run(**core);
    return storage::sync_store(**store);
  };
  return run_node(directory, to_principal(id), listen_host, run_core);
}

}  // namespace fenceline::node
