#include "config/latest_config.h"

#include <memory>
#include <utility>

#include "config/standby.h"

namespace fenceline::config {
namespace {

// The nodes and mirrors of the standby, which a changed file can replace.
std::vector<NodeConfig> list_standby_servers(const ClusterConfig& config) {
  std::vector<NodeConfig> servers;
  if (config.standby) {
    servers = config.standby->replicas;
    std::ranges::copy(config.standby->memory_nodes, std::back_inserter(servers));
    for (const MirrorId id : config.list_standby_mirrors()) {
      servers.push_back(config.mirrors.at(id).node);
    }
  }
  return servers;
}

}  // namespace

LatestConfig::LatestConfig(ClusterConfig config,
                           const std::vector<std::filesystem::path>& state_directories)
    : generation_(state_directories, config.id), latest_(new Snapshot{std::move(config)}) {
  record_membership(get_generation_membership(generation_.load_number()));
}

LatestConfig::~LatestConfig() {
  for (const Snapshot* snapshot = latest_; snapshot != nullptr;) {
    delete std::exchange(snapshot, snapshot->previous);
  }
}

template <typename Update>
void LatestConfig::update_config(const Update& update) {
  const Snapshot* previous = latest_;
  while (std::optional<ClusterConfig> config = update(previous->config)) {
    auto snapshot = std::make_unique<Snapshot>(Snapshot{*std::move(config), previous});
    if (latest_.compare_exchange_strong(previous, snapshot.get())) {
      previous = snapshot.release();
    }
  }
}

void LatestConfig::record_node(Principal node, const NodeConfig& entry) {
  const auto get_version = [](const NodeConfig& value) {
    return std::pair(value.key_version, value.move_count);
  };
  update_config([&](const ClusterConfig& known) -> std::optional<ClusterConfig> {
    // The caller may not have noticed a promotion yet.
    if (get_key_membership(entry.key_version) != known.get_membership_number() ||
        get_version(known.get_node(node)) >= get_version(entry)) {
      return std::nullopt;
    }
    ClusterConfig config = known;
    config.get_node(node) = entry;
    return config;
  });
}

void LatestConfig::record_membership(uint64_t membership) {
  if (get_config().has_membership(membership)) {
    return;
  }
  update_config([&](const ClusterConfig& known) {
    return known.standby && !known.has_membership(membership)
               ? std::optional(get_standby_config(known))
               : std::nullopt;
  });
  generation_.record_number(membership * kGenerationsPerMembership);
}

void LatestConfig::record_file(const ClusterConfig& file) {
  if (file.id != get_config().id || file.operator_key != get_config().operator_key) {
    return;
  }
  update_config([&](const ClusterConfig& known) -> std::optional<ClusterConfig> {
    if (!file.has_membership(known.get_membership_number())) {
      return std::nullopt;
    }
    if (!known.has_membership(file.get_membership_number())) {
      return file;
    }
    if (list_standby_servers(file) == list_standby_servers(known)) {
      return std::nullopt;
    }
    ClusterConfig config = known;
    config.standby = file.standby;
    // Running consumers and mirrors refer to the mirrors of their own site.
    std::erase_if(config.mirrors,
                  [&](const auto& entry) { return known.is_standby_mirror(entry.first); });
    for (const auto& [id, mirror] : file.mirrors) {
      config.mirrors[id] = mirror;
    }
    return config;
  });
  // Only clients hear of a replica's move, and this process may have had none.
  for (const Principal node : file.list_nodes()) {
    record_node(node, file.get_node(node));
  }
}

}  // namespace fenceline::config
