// The state behind fenceline::Poller, and the base of the objects that it drives.
//
// Invariant: an object that its user destroys during a poll stays allocated, with its callbacks
// disabled, until that poll ends. Thread: the poller's.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/api/client_scheduler.h"
#include "client/api/site_monitor.h"
#include "client/reads/answer_window.h"
#include "client/session/lease.h"
#include "fenceline/poller.h"
#include "net/tls_host.h"

namespace fenceline {

class Poller::Impl {
 public:
  using ForkHandler = std::function<void(const Error&)>;

  Impl(std::unique_ptr<net::EventLoop> loop, std::unique_ptr<net::Dialer> dialer)
      : loop_(std::move(loop)), dialer_(std::move(dialer)) {}

  [[nodiscard]] net::EventLoop& get_loop() { return *loop_; }
  [[nodiscard]] net::Dialer& get_dialer() { return *dialer_; }
  [[nodiscard]] const Duration& get_round_duration() const { return round_duration_; }
  // Shared by all clients of `cluster` with ClientOptions::has_lease.
  [[nodiscard]] std::shared_ptr<client::Lease> get_lease(const config::ClusterId& cluster);
  // Shared by all clients of the cluster. It lives as long as the poller.
  [[nodiscard]] client::AnswerWindow& get_answer_window(const config::ClusterConfig& config) {
    return answer_windows_.try_emplace(config.id, config.tuning.ingress_timeout).first->second;
  }
  // Shared by all clients of `cluster` with ClientOptions::should_share_links, which own it.
  [[nodiscard]] std::shared_ptr<client::ClientScheduler> get_scheduler(
      const config::ClusterId& cluster);

  // Shared by all users of `latest_config` that dial servers of `role`, which own it.
  [[nodiscard]] std::shared_ptr<client::SiteMonitor> get_site_monitor(
      Role role, config::LatestConfig& latest_config, const config::SiteReloader& reloader);

  [[nodiscard]] Result<> validate_process() const;
  [[nodiscard]] Result<> run_round(TimePoint deadline);
  // `handler` runs once, in the next round of a process that inherited this poller.
  void add_fork_handler(const void* owner, ForkHandler handler);
  void remove_fork_handlers(const void* owner) { fork_handlers_.erase(owner); }
  // Destroys `object` at once, or after the current round.
  void retire_object(std::shared_ptr<void> object);

  [[nodiscard]] Result<> watch_descriptor(int descriptor, DescriptorEvents interest,
                                          DescriptorCallback callback);
  [[nodiscard]] Result<> set_interest(int descriptor, DescriptorEvents interest);
  void unwatch_descriptor(int descriptor);

 private:
  void run_fork_handlers(const Error& error);

  std::unique_ptr<net::EventLoop> loop_;
  std::unique_ptr<net::Dialer> dialer_;
  std::map<config::ClusterId, std::shared_ptr<client::Lease>> leases_;
  std::map<config::ClusterId, client::AnswerWindow> answer_windows_;
  std::map<config::ClusterId, std::weak_ptr<client::ClientScheduler>> schedulers_;
  std::map<std::pair<Role, const config::LatestConfig*>, std::weak_ptr<client::SiteMonitor>>
      site_monitors_;
  std::map<int, std::unique_ptr<net::DescriptorWatch>> watches_;
  std::multimap<const void*, ForkHandler> fork_handlers_;
  bool is_polling_ = false;
  // Of the last round.
  Duration round_duration_{};
  std::vector<std::shared_ptr<void>> retired_objects_;
};

namespace client {

// The host of one core on a poller.
class Attachment {
 public:
  Attachment(std::shared_ptr<Poller::Impl> poller, const crypto::PrivateKey& key,
             net::HostOptions options)
      : poller_(std::move(poller)),
        host_(poller_->get_loop(), poller_->get_dialer(), key, std::move(options)) {}
  virtual ~Attachment() = default;

  // Disables the callbacks of `attachment`, which may be null, and destroys it when that is safe.
  static void retire_attachment(std::unique_ptr<Attachment> attachment);

  [[nodiscard]] net::TlsHost& get_host() { return host_; }

  [[nodiscard]] bool is_inherited() const { return poller_->get_loop().is_inherited(); }
  [[nodiscard]] Result<> validate_process() const { return poller_->validate_process(); }
  // `handler`, unless it is empty, gets the error of validate_process in a forked child's next
  // poll.
  void add_fork_handler(Poller::Impl::ForkHandler handler) const;

  [[nodiscard]] bool can_run_callbacks() const { return !is_retired_ && !is_inherited(); }
  // Returns a callback that calls `callback` unless it is empty or can_run_callbacks is false. It
  // then returns a value-initialized result.
  template <typename Value, typename Argument>
  [[nodiscard]] std::function<Value(Argument)> guard_callback(
      std::function<Value(Argument)> callback) const {
    return [this, callback = std::move(callback)](Argument argument) {
      return callback && can_run_callbacks() ? callback(argument) : Value();
    };
  }

 private:
  std::shared_ptr<Poller::Impl> poller_;
  bool is_retired_ = false;
  net::TlsHost host_;
};

}  // namespace client
}  // namespace fenceline
