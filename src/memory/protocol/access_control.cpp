#include "memory/protocol/access_control.h"

#include "config/mirror_key.h"

namespace fenceline::memory {

std::optional<Principal> AccessControl::identify_peer(const config::ClusterConfig& config,
                                                      const crypto::PublicKey& key) const {
  if (const config::NamedSubscriber* subscriber = list_.statement.find_subscriber(key)) {
    return subscriber->get_principal();
  }
  return is_key_revoked(config, key) ? std::nullopt : config.find_principal(key);
}

std::optional<Principal> AccessControl::identify_certified_peer(
    const config::ClusterConfig& config, const wire::CertifiedKey& key) const {
  return is_key_revoked(config, key.key) ? std::nullopt : config::identify_mirror(config, key);
}

bool AccessControl::is_key_revoked(const config::ClusterConfig& config,
                                   const crypto::PublicKey& key) const {
  const config::AccessList& list = list_.statement;
  return (list.is_shared_key_revoked && key == config.stream_key) ||
         std::ranges::count(list.revoked_subscriber_keys, key) > 0 ||
         std::ranges::count(list.revoked_mirror_keys, key) > 0;
}

void AccessControl::add_link(wire::LinkId link, Principal peer) {
  if (peer.role == Role::kSubscriber || peer.role == Role::kMirror) {
    links_[link] = peer;
  }
  if (peer.role == Role::kMirror && get_version() > 0) {
    host_.send(link, AccessListUpdate{list_});
  }
}

bool AccessControl::is_subscriber_listed(Principal subscriber) const {
  return subscriber == kSubscriberPrincipal
             ? !list_.statement.is_shared_key_revoked
             : list_.statement.find_subscriber(subscriber) != nullptr;
}

std::vector<wire::LinkId> AccessControl::replace_list(const config::SignedAccessList& list) {
  // A mirror's principal does not name its key, so every mirror must prove its key again.
  const bool has_revoked_mirror =
      list.statement.revoked_mirror_keys != list_.statement.revoked_mirror_keys;
  list_ = list;
  std::vector<wire::LinkId> revoked_links;
  for (const auto& [link, peer] : links_) {
    if (peer.role == Role::kMirror ? has_revoked_mirror : !is_subscriber_listed(peer)) {
      revoked_links.push_back(link);
    } else if (peer.role == Role::kMirror) {
      host_.send(link, AccessListUpdate{list_});
    }
  }
  return revoked_links;
}

void AccessControl::collect_metrics(Metrics& metrics) const {
  const auto add_link_count = [&](Principal subscriber, const std::string& name) {
    metrics.add_gauge("subscriber_links",
                      std::ranges::count_if(
                          links_, [&](const auto& entry) { return entry.second == subscriber; }),
                      {"subscriber", name});
  };
  if (!list_.statement.is_shared_key_revoked) {
    add_link_count(kSubscriberPrincipal, config::kSharedKeyName);
  }
  for (const config::NamedSubscriber& subscriber : list_.statement.subscribers) {
    add_link_count(subscriber.get_principal(), subscriber.name);
  }
}

}  // namespace fenceline::memory
