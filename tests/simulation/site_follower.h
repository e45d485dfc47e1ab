// What the library adds to a client or a subscriber of a cluster with a standby: the LatestConfig
// with its state directory, and a PromotionWatcher, which here shares the core's host.
#pragma once

#include "learner/promotion_watcher.h"
#include "wire/link_adapter.h"

namespace fenceline::simulation {

class SiteFollower final : public wire::LinkAdapter {
 public:
  // `recorded_generation` stands for the state directory, and outlives the process.
  SiteFollower(wire::Host& host, const config::ClusterConfig& config, Role role,
               uint64_t& recorded_generation, std::function<void()> on_promotion);

  [[nodiscard]] config::LatestConfig& get_latest_config() { return latest_config_; }
  // Returns the endpoint that the host runs instead of `core`.
  [[nodiscard]] wire::Endpoint* attach_core(wire::Endpoint& core) {
    set_endpoint(core);
    return this;
  }

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override {
    select_endpoint(peer).on_link_up(link, peer, is_outgoing);
  }
  void on_link_down(wire::LinkId link) override { select_endpoint(link).on_link_down(link); }
  void on_connect_failed(Principal peer, const Error& error) override {
    select_endpoint(peer).on_connect_failed(peer, error);
  }
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override {
    select_endpoint(peer).on_unexpected_key(peer, key);
  }
  void on_frame(wire::LinkId link, ByteView frame) override {
    select_endpoint(link).on_frame(link, frame);
  }
  TimePoint poll() override;

 private:
  [[nodiscard]] wire::Endpoint& select_endpoint(Principal peer) {
    return peer.role == Role::kOtherSite ? watcher_ : get_endpoint();
  }
  [[nodiscard]] wire::Endpoint& select_endpoint(wire::LinkId link) {
    return watcher_.owns_link(link) ? watcher_ : get_endpoint();
  }

  config::LatestConfig latest_config_;
  uint64_t& recorded_generation_;
  learner::PromotionWatcher watcher_;
};

}  // namespace fenceline::simulation
