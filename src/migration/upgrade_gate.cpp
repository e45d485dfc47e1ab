#include "migration/upgrade_gate.h"

#include <fmt/format.h>

#include "base/files.h"
#include "net/tls_identity.h"
#include "storage/manifest.h"
#include "wire/key_refusal.h"

namespace fenceline::migration {
namespace {

// Nodes that start together pass through several obstacles, which are not worth a line each.
constexpr Duration kMinLogInterval = std::chrono::seconds(1);
// The failed connections of the earlier release fill the log in between.
constexpr Duration kMaxLogInterval = std::chrono::seconds(10);

}  // namespace

bool has_earlier_store(const std::filesystem::path& data_directory) {
  std::optional<uint32_t> newest_format;
  for (size_t copy_index = 0; copy_index < storage::kManifestCopyCount; ++copy_index) {
    const std::string contents =
        read_file(data_directory / storage::get_manifest_file_name(copy_index), FileAccess::kPublic)
            .value_or("");
    newest_format = std::max(newest_format, storage::find_manifest_format(to_byte_view(contents)));
  }
  return newest_format && *newest_format < wire::kBaseFormat;
}

UpgradeGate::UpgradeGate(wire::Host& host, const config::ClusterConfig& config, MemoryNodeId self)
    : host_(host), config_(config) {
  for (const Principal node : config.list_nodes()) {
    if (node != to_principal(self)) {
      peers_[node] = PeerState::kUnknown;
      host.connect(node, config.get_node(node).get_address(), config.get_node(node).key);
    }
  }
}

std::optional<Principal> UpgradeGate::identify_peer(const crypto::PublicKey& key) const {
  return config_.find_principal(key);
}

void UpgradeGate::on_link_up(wire::LinkId /*link*/, Principal peer, bool is_outgoing) {
  if (is_outgoing) {
    peers_[peer] = PeerState::kThisRelease;
  }
}

void UpgradeGate::on_connect_failed(Principal peer, const Error& error) {
  if (net::is_format_mismatch(error)) {
    peers_[peer] = PeerState::kEarlierRelease;
  } else {
    peers_[peer] = wire::is_key_refusal(error) ? PeerState::kThisRelease : PeerState::kUnreachable;
  }
}

// The handshake has completed, and this node's cluster.toml is older than the peer's key.
void UpgradeGate::on_unexpected_key(Principal peer, const wire::CertifiedKey& /*key*/) {
  peers_[peer] = PeerState::kThisRelease;
}

std::optional<std::string> UpgradeGate::find_obstacle() const {
  std::vector<std::string> earlier_nodes;
  uint32_t upgraded_count = 1;
  for (const auto& [node, state] : peers_) {
    if (state == PeerState::kEarlierRelease) {
      earlier_nodes.push_back(to_string(node));
    }
    upgraded_count += node.role == Role::kMemoryNode && state == PeerState::kThisRelease ? 1 : 0;
  }
  if (!earlier_nodes.empty()) {
    return fmt::format("that release runs on {}", fmt::join(earlier_nodes, ", "));
  }
  if (const uint32_t majority = config_.get_quorums().memory_majority; upgraded_count < majority) {
    return fmt::format("only {} of the {} memory nodes that it needs run this release",
                       upgraded_count, majority);
  }
  return std::nullopt;
}

TimePoint UpgradeGate::poll() {
  if (is_open_ || std::ranges::any_of(peers_, [](const auto& peer) {
        return peer.second == PeerState::kUnknown;
      })) {
    return kNoDeadline;
  }
  const std::optional<std::string> obstacle = find_obstacle();
  if (!obstacle) {
    is_open_ = true;
    host_.write_log(wire::LogLevel::kInfo, fmt::format("converting the data directory to format {}",
                                                       wire::kCurrentFormat));
    host_.request_restart();
    return kNoDeadline;
  }
  const Duration interval = *obstacle == logged_obstacle_ ? kMaxLogInterval : kMinLogInterval;
  if (logged_obstacle_.empty() || host_.get_time() >= log_time_ + interval) {
    log_time_ = host_.get_time();
    logged_obstacle_ = *obstacle;
    host_.write_log(
        wire::LogLevel::kWarning,
        fmt::format("the data directory is from an earlier release, and stays unchanged while {}. "
                    "To upgrade, stop all nodes and start each with this release. To go back, "
                    "start the earlier release here",
                    *obstacle));
  }
  return host_.get_time() + kMinLogInterval;
}

void UpgradeGate::collect_metrics(Metrics& metrics) const { metrics.add_gauge("unmigrated", 1); }

}  // namespace fenceline::migration
