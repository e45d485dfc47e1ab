#include "node/mirror_process.h"

#include <unistd.h>

#include "base/error.h"
#include "config/cluster_directory.h"
#include "config/site_reloader.h"
#include "mirror/mirror_core.h"
#include "net/system_limits.h"
#include "node/node_process.h"
#include "storage/posix_store.h"

namespace fenceline::node {

Result<> run_mirror(const std::filesystem::path& directory, MirrorId id,
                    const std::string& listen_host) {
  const config::SiteReloader reloader(directory);
  const auto run_core = [&](NodeRuntime& runtime, const config::ClusterConfig& config,
                            const crypto::PrivateKey& /*key*/) -> Result<> {
    // A link has a TCP and a UDP socket.
    constexpr size_t kDescriptorCount = 3 * mirror::ConsumerService::kMaxConsumerCount;
    if (const Result<> raised = net::raise_descriptor_limit(kDescriptorCount); !raised) {
      runtime.get_host().write_log(
          wire::LogLevel::kWarning,
          fmt::format("for the full number of consumers, {}", raised.error().message));
    }
    // A mirror never votes, so it needs no proof that its disk is current.
    const auto disk = storage::PosixDisk::open(
        config::get_data_directory(directory, to_principal(id)), /*runtime_directory=*/{});
    FENCELINE_RETURN_IF_ERROR(disk);
    net::DescriptorWatch disk_watch(
        runtime.get_loop(), (*disk)->get_completion_descriptor(),
        [&](uint32_t /*events*/) { runtime.get_host().request_poll(); });
    FENCELINE_RETURN_IF_ERROR(disk_watch.set_events(EPOLLIN | EPOLLET));
    storage::StoreOptions options = mirror::MirrorStore::make_store_options(config, id);
    options.salt = runtime.get_host().generate_random<uint64_t>();
    options.should_reserve_space = (*disk)->is_copy_on_write();
    const auto store = storage::open_store(**disk, options);
    FENCELINE_RETURN_IF_ERROR(store);
    Result<std::unique_ptr<archive::ObjectStore>> archive;
    if (const std::string& location = config.mirrors.at(id).archive_location; !location.empty()) {
      // The archiver has its own retries, and a shutdown waits for these.
      archive = archive::open_object_store(location, /*retry_time=*/std::chrono::seconds(2));
      FENCELINE_RETURN_IF_ERROR(archive);
    }
    // Idle links must leave descriptors for all others.
    const auto descriptor_limit = static_cast<size_t>(::sysconf(_SC_OPEN_MAX));
    const mirror::MirrorLimits limits{
        .max_idle_link_count =
            std::clamp((std::max(descriptor_limit, kDescriptorCount) - kDescriptorCount) / 2,
                       mirror::ConsumerService::kMaxConsumerCount,
                       mirror::ConsumerService::kMaxIdleLinkCount)};
    const auto core = mirror::MirrorCore::create(runtime.get_host(), config, id, **store,
                                                 std::move(*archive), limits);
    FENCELINE_RETURN_IF_ERROR(core);
    net::Timer reload_timer(runtime.get_loop(), [&] {
      reload_timer.set_deadline(runtime.get_loop().get_time() + config::SiteReloader::kInterval);
      reloader.reload_sites((*core)->get_latest_config());
      runtime.get_host().request_poll();
    });
    reload_timer.set_deadline(runtime.get_loop().get_time());
    runtime.run(**core);
    return storage::sync_store(**store);
  };
  return run_node(directory, to_principal(id), listen_host, run_core);
}

}  // namespace fenceline::node
