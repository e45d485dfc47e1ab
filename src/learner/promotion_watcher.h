// Waits for the promotion of the standby site, on links of its own to that site's servers, and
// records it in a LatestConfig. Whatever shares that object then moves to the new site.
//
// Invariant: only a generation that the operator has signed counts, so one correct server is enough
// and no server is trusted. It dials nothing while the configuration has no standby.
// Thread: the host's. The host can run another endpoint, since all links have Role::kOtherSite.
#pragma once

#include <map>

#include "config/generation.h"
#include "config/latest_config.h"

namespace fenceline::learner {

class PromotionWatcher final : public wire::Endpoint {
 public:
  // Gets the promotion, or null if another user of the LatestConfig has recorded it.
  using Callback = std::function<void(const config::SignedGeneration*)>;

  // Dials the standby's servers of `role`: the replicas at their client ports, the memory nodes or
  // the mirrors. `on_promotion` runs after each change of the membership in `latest_config`.
  PromotionWatcher(wire::Host& host, config::LatestConfig& latest_config, Role role,
                   Callback on_promotion)
      : host_(host),
        latest_config_(latest_config),
        role_(role),
        on_promotion_(std::move(on_promotion)) {}

  [[nodiscard]] bool owns_link(wire::LinkId link) const { return links_.contains(link); }
  // Whether a server has refused the host's key.
  [[nodiscard]] bool is_key_refused() const { return is_key_refused_; }

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override { links_.erase(link); }
  void on_connect_failed(Principal peer, const Error& error) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  // It notices what others have recorded in the LatestConfig, and has no deadline.
  TimePoint poll() override;

 private:
  void connect_server(uint32_t index, const config::NodeConfig& server);
  void follow_config(const config::SignedGeneration* promotion);

  wire::Host& host_;
  config::LatestConfig& latest_config_;
  Role role_;
  Callback on_promotion_;
  uint32_t membership_ = latest_config_.get_config().get_membership_number();
  // The snapshot from which `servers_` were taken.
  const config::ClusterConfig* config_ = nullptr;
  // By identifier.
  std::map<uint32_t, config::NodeConfig> servers_;
  // Each has the identifier of its server.
  std::map<wire::LinkId, uint32_t> links_;
  bool is_key_refused_ = false;
};

}  // namespace fenceline::learner
