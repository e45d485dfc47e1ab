// Runs in place of a memory node whose data directory is from a release before 0.4.0. Opening the
// store converts it, after which that release refuses it, and the two releases share no link
// format. So the gate leaves the directory alone until the conversion cannot split the cluster.
//
// Invariant: it opens only if no node answers as the earlier release, and a majority of the memory
// nodes, this one included, runs this release. It answers status requests and sends nothing else.
// Thread: the host's.
#pragma once

#include <filesystem>
#include <map>

#include "config/cluster_config.h"
#include "wire/endpoint.h"

namespace fenceline::migration {

// Whether the newest intact manifest in `data_directory` is below wire::kBaseFormat. Only reads.
[[nodiscard]] bool has_earlier_store(const std::filesystem::path& data_directory);

class UpgradeGate final : public wire::Endpoint {
 public:
  // The gate opens by calling Host::request_restart. `host` and `config` must outlive it.
  UpgradeGate(wire::Host& host, const config::ClusterConfig& config, MemoryNodeId self);

  [[nodiscard]] std::optional<Principal> identify_peer(const crypto::PublicKey& key) const override;
  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId /*link*/) override {}
  void on_connect_failed(Principal peer, const Error& error) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_frame(wire::LinkId /*link*/, ByteView /*frame*/) override {}
  TimePoint poll() override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  // What the last attempt to dial a node has shown.
  enum class PeerState { kUnknown, kUnreachable, kEarlierRelease, kThisRelease };

  // Returns why the gate stays closed, or nullopt if it can open.
  [[nodiscard]] std::optional<std::string> find_obstacle() const;

  wire::Host& host_;
  const config::ClusterConfig& config_;
  std::map<Principal, PeerState> peers_;
  std::string logged_obstacle_;
  TimePoint log_time_;
  bool is_open_ = false;
};

}  // namespace fenceline::migration
