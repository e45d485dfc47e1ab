#include "mirror/standby_announcer.h"

#include "config/config_signatures.h"

namespace fenceline::mirror {

void StandbyAnnouncer::add_link(wire::LinkId link, Principal peer) {
  if (peer.role == Role::kMemoryNode) {
    links_.insert(link);
    send_contacts(link);
  }
}

void StandbyAnnouncer::follow_replacement(Principal node, const wire::CertifiedKey& key) {
  const auto dialed = dialed_nodes_.find(node);
  if (dialed == dialed_nodes_.end()) {
    return;
  }
  if (const auto replaced = config::apply_newer_key(*config_, node, dialed->second, key)) {
    connect_node(node, *replaced);
  }
}

void StandbyAnnouncer::follow_config() {
  const config::ClusterConfig& config = latest_config_.get_config();
  if (std::exchange(config_, &config) == &config) {
    return;
  }
  if (!config.is_standby_mirror(id_)) {
    for (const auto& [node, entry] : std::exchange(dialed_nodes_, {})) {
      host_.disconnect(node);
    }
    return;
  }
  for (const Principal node : config.list_nodes()) {
    if (owns_peer(node) && !dialed_nodes_.contains(node)) {
      connect_node(node, config.get_node(node));
    }
  }
  std::ranges::for_each(links_, std::bind_front(&StandbyAnnouncer::send_contacts, this));
}

void StandbyAnnouncer::send_contacts(wire::LinkId link) {
  if (const config::ClusterConfig& config = latest_config_.get_config();
      config.is_standby_mirror(id_)) {
    memory::StandbyContacts contacts = memory::make_standby_contacts(config);
    contacts.sender_key = config.mirrors.at(id_).node.get_certified_key();
    host_.send(link, contacts);
  }
}

void StandbyAnnouncer::connect_node(Principal node, const config::NodeConfig& entry) {
  dialed_nodes_[node] = entry;
  host_.connect(node, entry.get_address(), entry.key);
}

}  // namespace fenceline::mirror
