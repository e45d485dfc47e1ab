#include "node/memory_process.h"

#include "base/error.h"
#include "config/cluster_directory.h"
#include "memory/memory_core.h"
#include "migration/upgrade_gate.h"
#include "net/status_query.h"
#include "node/data_volume.h"
#include "node/interrupt_core_poller.h"
#include "node/node_process.h"
#include "storage/posix_store.h"
#include "storage/runtime_directory.h"

namespace fenceline::node {
namespace {

constexpr Duration kPeerQueryTimeout = std::chrono::seconds(1);

size_t count_healthy_peers(const config::ClusterConfig& config, MemoryNodeId id,
                           const crypto::PrivateKey& key) {
  std::vector<Principal> peers;
  for (MemoryNodeId peer; peer.value < config.get_memory_node_count(); ++peer.value) {
    if (peer != id) {
      peers.push_back(to_principal(peer));
    }
  }
  return std::ranges::count_if(
      net::query_status(config, key, peers, kPeerQueryTimeout),
      [](const Result<Metrics>& metrics) { return metrics && metrics->get_value("healthy") == 1; });
}

// A failed read may be transient, and may hit every node at once. The node gives up the unreadable
// part of its log only while a healthy majority makes that a tolerated fault.
Result<std::unique_ptr<storage::Store>> open_node_store(wire::Host& host, storage::PosixDisk& disk,
                                                        const config::ClusterConfig& config,
                                                        MemoryNodeId id,
                                                        const crypto::PrivateKey& key) {
  storage::StoreOptions options = storage::make_salted_options(config, id);
  options.should_reserve_space = disk.is_copy_on_write();
  auto store = storage::open_store(disk, options);
  const auto has_disk_error = [&] { return !store && store.error().code == ErrorCode::kSystem; };
  const uint32_t majority = config.get_quorums().memory_majority;
  if (has_disk_error() && count_healthy_peers(config, id, key) >= majority) {
    host.write_log(wire::LogLevel::kWarning,
                   fmt::format("{}; the node copies what its log lacks from its healthy peers; "
                               "check the disk",
                               store.error().message));
    options.should_skip_unreadable_data = true;
    store = storage::open_store(disk, options);
  }
  if (has_disk_error()) {
    store.error().message +=
        "; start the node again when the disk works, or on a copy of its readable data";
  }
  return store;
}

// A store keeps its segment size, which limits its records, when the cluster file changes.
Result<> validate_segment_size(const storage::Store& store, config::ClusterConfig config) {
  config.tuning.segment_bytes = store.get_segment_bytes();
  if (const Result<> validated = config::validate_config(config); !validated) {
    return make_error(ErrorCode::kInvalidArgument,
                      "in the data directory, {}. That size is fixed: lower max_batch_bytes, or "
                      "move the directory away so that the node rejoins from its peers",
                      validated.error().message);
  }
  return {};
}

}  // namespace

Result<> format_memory_node(const std::filesystem::path& directory,
                            const config::ClusterConfig& config, MemoryNodeId id) {
  const auto disk = storage::open_node_disk(directory, config, id);
  FENCELINE_RETURN_IF_ERROR(disk);
  return storage::format_store(**disk, storage::make_salted_options(config, id));
}

Result<> run_memory_node(const std::filesystem::path& directory, MemoryNodeId id,
                         const std::string& listen_host) {
  if (migration::has_earlier_store(config::get_data_directory(directory, id))) {
    bool is_gate_open = false;
    const auto run_gate = [&](NodeRuntime& runtime, const config::ClusterConfig& config,
                              const crypto::PrivateKey& /*key*/) {
      migration::UpgradeGate gate(runtime.get_host(), config, id);
      runtime.run(gate);
      is_gate_open = runtime.should_restart();
      return Result<>();
    };
    if (Result<> result = run_node(directory, to_principal(id), listen_host, run_gate);
        !result || !is_gate_open) {
      return result;
    }
  }
  const auto run_core = [&](NodeRuntime& runtime, const config::ClusterConfig& config,
                            const crypto::PrivateKey& key) -> Result<> {
    FENCELINE_RETURN_IF_ERROR(check_data_volume(directory, id));
    const auto disk = storage::open_node_disk(directory, config, id);
    FENCELINE_RETURN_IF_ERROR(disk);
    if (const Result<> recorded = record_data_volume(directory, id); !recorded) {
      runtime.get_host().write_log(
          wire::LogLevel::kWarning,
          fmt::format("{}; the node cannot notice if it starts before its data volume is mounted",
                      recorded.error().message));
    }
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
    const auto store = open_node_store(runtime.get_host(), **disk, config, id, key);
    FENCELINE_RETURN_IF_ERROR(store);
    FENCELINE_RETURN_IF_ERROR(validate_segment_size(**store, config));
    for (const std::string& message :
         (*disk)->list_fallbacks(config.durability == config::Durability::kDisk)) {
      runtime.get_host().write_log(wire::LogLevel::kWarning, message);
    }
    const Result<storage::StoreIdentity> identity =
        storage::read_store_identity(config::get_data_directory(directory, id));
    FENCELINE_RETURN_IF_ERROR(identity);
    const auto core =
        memory::MemoryCore::create(runtime.get_host(), config, id, **store, &key, *identity);
    FENCELINE_RETURN_IF_ERROR(core);
    runtime.run(**core);
    return storage::stop_store(**store);
  };
  return run_node(directory, to_principal(id), listen_host, run_core);
}

}  // namespace fenceline::node
