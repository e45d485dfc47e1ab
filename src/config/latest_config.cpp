#include "config/latest_config.h"

#include <memory>
#include <utility>

namespace fenceline::config {

LatestConfig::~LatestConfig() {
  for (const Snapshot* snapshot = latest_; snapshot != nullptr;) {
    delete std::exchange(snapshot, snapshot->previous);
  }
}

void LatestConfig::record_node(Principal node, const NodeConfig& entry) {
  const auto get_version = [](const NodeConfig& value) {
    return std::pair(value.key_version, value.move_count);
  };
  const Snapshot* previous = latest_;
  while (get_version(previous->config.get_node(node)) < get_version(entry)) {
    auto snapshot = std::make_unique<Snapshot>(Snapshot{previous->config, previous});
    snapshot->config.get_node(node) = entry;
    if (latest_.compare_exchange_strong(previous, snapshot.get())) {
      previous = snapshot.release();
    }
  }
}

}  // namespace fenceline::config
