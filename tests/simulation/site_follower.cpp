#include "simulation/site_follower.h"

namespace fenceline::simulation {

SiteFollower::SiteFollower(wire::Host& host, const config::ClusterConfig& config, Role role,
                           uint64_t& recorded_generation, std::function<void()> on_promotion)
    : LinkAdapter(host),
      latest_config_(config),
      recorded_generation_(recorded_generation),
      watcher_(
          host, latest_config_, role,
          [on_promotion = std::move(on_promotion)](const auto* /*promotion*/) { on_promotion(); }) {
  latest_config_.get_generation().record_number(recorded_generation);
}

TimePoint SiteFollower::poll() {
  watcher_.poll();
  const TimePoint deadline = get_endpoint().poll();
  recorded_generation_ = latest_config_.get_generation().load_number();
  return deadline;
}

}  // namespace fenceline::simulation
