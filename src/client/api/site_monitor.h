// Runs one learner::PromotionWatcher for the clients, or the subscribers, of one Poller and one
// Cluster, and wakes them when the standby site has been promoted.
//
// Invariant: the watcher dials with the key of a member, and takes the next if that is refused.
// Thread: the poller's. It must not be destroyed during a round of the loop.
#pragma once

#include <list>

#include "config/site_reloader.h"
#include "learner/promotion_watcher.h"
#include "net/tls_host.h"

namespace fenceline::client {

class SiteMonitor : net::Immovable {
 public:
  // One client or subscriber.
  class Member : net::Immovable {
   public:
    Member(std::shared_ptr<SiteMonitor> monitor, const crypto::PrivateKey& key,
           std::function<void()> on_promotion);
    ~Member() { monitor_->members_.erase(position_); }

   private:
    friend class SiteMonitor;

    std::shared_ptr<SiteMonitor> monitor_;
    crypto::PrivateKey key_;
    std::function<void()> on_promotion_;
    std::list<Member*>::iterator position_;
  };

  // The members dial servers of `role`. The last two arguments must outlive all members.
  SiteMonitor(net::EventLoop& loop, net::Dialer& dialer, Role role,
              config::LatestConfig& latest_config, const config::SiteReloader& reloader);

 private:
  void check_sites();
  void start_watcher();
  void wake_members();

  net::EventLoop& loop_;
  net::Dialer& dialer_;
  Role role_;
  config::LatestConfig& latest_config_;
  const config::SiteReloader& reloader_;
  uint32_t membership_ = latest_config_.get_config().get_membership_number();
  std::list<Member*> members_;
  // Both are absent until the cluster has a standby.
  std::optional<net::TlsHost> host_;
  std::optional<learner::PromotionWatcher> watcher_;
  net::Timer timer_{loop_, [this] { check_sites(); }};
};

}  // namespace fenceline::client
