#include "learner/promotion_watcher.h"

#include "config/config_signatures.h"
#include "wire/key_refusal.h"

namespace fenceline::learner {
namespace {

std::map<uint32_t, config::NodeConfig> list_standby_servers(const config::ClusterConfig& config,
                                                            Role role) {
  std::map<uint32_t, config::NodeConfig> servers;
  if (config.standby && role == Role::kMirror) {
    for (const MirrorId id : config.list_standby_mirrors()) {
      servers[id.value] = config.mirrors.at(id).node;
    }
  } else if (config.standby) {
    const auto& nodes =
        role == Role::kReplica ? config.standby->replicas : config.standby->memory_nodes;
    for (uint32_t index = 0; index < nodes.size(); ++index) {
      servers[index] = nodes[index];
    }
  }
  return servers;
}

}  // namespace

void PromotionWatcher::on_link_up(wire::LinkId link, Principal peer, bool /*is_outgoing*/) {
  links_[link] = peer.index;
  // A replica sends the notice unasked.
  if (role_ != Role::kReplica) {
    host_.send(link, config::PromotionRequest{});
  }
}

void PromotionWatcher::on_connect_failed(Principal /*peer*/, const Error& error) {
  is_key_refused_ |= wire::is_key_refusal(error);
}

void PromotionWatcher::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  const auto server = servers_.find(peer.index);
  if (server == servers_.end()) {
    return;
  }
  if (const auto replaced =
          config::apply_newer_key(*config_, {role_, peer.index}, server->second, key)) {
    server->second = *replaced;
    connect_server(peer.index, *replaced);
  }
}

void PromotionWatcher::on_frame(wire::LinkId link, ByteView frame) {
  const auto message = wire::decode_message<std::variant<config::PromotionNotice>>(
      frame, host_.get_link_format(link));
  if (!message || !owns_link(link)) {
    return;
  }
  const config::SignedGeneration& generation = std::get<0>(*message).generation;
  const uint64_t membership = config::get_generation_membership(generation.statement.number);
  if (membership <= membership_) {
    return;
  }
  if (generation.is_authentic(*config_)) {
    latest_config_.record_membership(membership);
    follow_config(&generation);
  } else {
    // A liar can then cost one signature check per redial.
    links_.erase(link);
    host_.close_link(link);
  }
}

TimePoint PromotionWatcher::poll() {
  follow_config(nullptr);
  return kNoDeadline;
}

void PromotionWatcher::connect_server(uint32_t index, const config::NodeConfig& server) {
  host_.connect({Role::kOtherSite, index},
                role_ == Role::kReplica ? server.get_client_address() : server.get_address(),
                server.key);
}

void PromotionWatcher::follow_config(const config::SignedGeneration* promotion) {
  const config::ClusterConfig& config = latest_config_.get_config();
  if (std::exchange(config_, &config) == &config) {
    return;
  }
  if (auto servers = list_standby_servers(config, role_); servers != servers_) {
    for (const auto& [index, server] : std::exchange(servers_, std::move(servers))) {
      host_.disconnect({Role::kOtherSite, index});
    }
    for (const auto& [index, server] : servers_) {
      connect_server(index, server);
    }
  }
  if (std::exchange(membership_, config.get_membership_number()) !=
      config.get_membership_number()) {
    on_promotion_(promotion);
  }
}

}  // namespace fenceline::learner
