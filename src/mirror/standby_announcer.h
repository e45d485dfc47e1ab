// Tells the active site's memory nodes of the standby to which this mirror belongs, on each new
// link and whenever the cluster file changes. See memory/rejoin/standby_gate.h.
//
// Thread: the mirror's.
#pragma once

#include <set>

#include "config/latest_config.h"
#include "memory/protocol/standby_protocol.h"

namespace fenceline::mirror {

class StandbyAnnouncer {
 public:
  // With `should_dial`, it dials the memory nodes itself. Otherwise it uses the source's links.
  StandbyAnnouncer(wire::Host& host, const config::LatestConfig& latest_config, MirrorId id,
                   bool should_dial)
      : host_(host), latest_config_(latest_config), id_(id), should_dial_(should_dial) {}

  // Whether the links to `peer` concern only this object.
  [[nodiscard]] bool owns_peer(Principal peer) const {
    return should_dial_ && peer.role == Role::kMemoryNode;
  }
  // `link` is an outgoing one.
  void add_link(wire::LinkId link, Principal peer);
  void remove_link(wire::LinkId link) { links_.erase(link); }
  void follow_replacement(Principal node, const wire::CertifiedKey& key);
  void follow_config();

 private:
  void send_contacts(wire::LinkId link);
  void connect_node(Principal node, const config::NodeConfig& entry);

  wire::Host& host_;
  const config::LatestConfig& latest_config_;
  MirrorId id_;
  bool should_dial_;
  // The snapshot that was last announced.
  const config::ClusterConfig* config_ = nullptr;
  std::map<Principal, config::NodeConfig> dialed_nodes_;
  std::set<wire::LinkId> links_;
};

}  // namespace fenceline::mirror
