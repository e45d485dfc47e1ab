#include "client/api/site_monitor.h"

namespace fenceline::client {

SiteMonitor::Member::Member(std::shared_ptr<SiteMonitor> monitor, const crypto::PrivateKey& key,
                            std::function<void()> on_promotion)
    : monitor_(std::move(monitor)),
      key_(key),
      on_promotion_(std::move(on_promotion)),
      position_(monitor_->members_.insert(monitor_->members_.end(), this)) {}

SiteMonitor::SiteMonitor(net::EventLoop& loop, net::Dialer& dialer, Role role,
                         config::LatestConfig& latest_config, const config::SiteReloader& reloader)
    : loop_(loop),
      dialer_(dialer),
      role_(role),
      latest_config_(latest_config),
      reloader_(reloader) {
  timer_.set_deadline(loop.get_time());
}

void SiteMonitor::check_sites() {
  timer_.set_deadline(loop_.get_time() + config::SiteReloader::kInterval);
  reloader_.reload_sites(latest_config_);
  wake_members();
  if (watcher_ && watcher_->is_key_refused()) {
    members_.splice(members_.end(), members_, members_.begin());
    start_watcher();
  } else if (host_) {
    host_->request_poll();
  } else if (latest_config_.get_config().standby) {
    start_watcher();
  }
}

void SiteMonitor::start_watcher() {
  const net::LinkClass link_class =
      role_ == Role::kReplica ? net::LinkClass::kClient : net::LinkClass::kNode;
  net::TlsHost& host = host_.emplace(loop_, dialer_, members_.front()->key_,
                                     net::HostOptions{.cluster_id = latest_config_.get_config().id,
                                                      .outgoing_link_class = link_class});
  host.start(watcher_.emplace(host, latest_config_, role_,
                              [this](const auto* /*promotion*/) { wake_members(); }));
}

void SiteMonitor::wake_members() {
  const uint32_t membership = latest_config_.get_config().get_membership_number();
  if (std::exchange(membership_, membership) != membership) {
    for (const Member* member : members_) {
      member->on_promotion_();
    }
  }
}

}  // namespace fenceline::client
