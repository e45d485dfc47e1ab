// What the replica and memory-node processes share: the event loop and host of the core thread, the
// listening ports, the log, the metrics server and the handling of signals.
//
// Thread: the one that calls create, which becomes the core thread. One instance per process.
#pragma once

#include <functional>
#include <memory>

#include "config/cluster_config.h"
#include "monitoring/node_health.h"
#include "net/event_loop.h"
#include "net/loop_thread.h"
#include "net/tls_host.h"
#include "node/node_log.h"

namespace fenceline::node {

// A clean shutdown. Without hooks the node stops at the first signal.
struct ShutdownHooks {
  // Runs at the first SIGTERM or SIGINT.
  std::function<void()> begin_shutdown;
  // The node then runs until this returns true, for one second at most.
  std::function<bool()> is_shutdown_complete;
};

class NodeRuntime : net::Immovable {
 public:
  // Binds the ports of the node `self`. Nothing is served before run. If `listen_host` is empty,
  // net::choose_listen_host derives it from the node's host.
  [[nodiscard]] static Result<std::unique_ptr<NodeRuntime>> create(
      const config::ClusterConfig& config, Principal self, const crypto::PrivateKey& key,
      const std::string& listen_host = {});
  ~NodeRuntime();

  // Another thread reaches the core through a net::Notifier on this loop whose callback calls
  // get_host().request_poll().
  [[nodiscard]] net::EventLoop& get_loop() { return *loop_; }
  [[nodiscard]] net::TlsHost& get_host() { return host_; }

  // Runs `endpoint` until a signal or a call of stop ends it. A signal also closes the links.
  void run(wire::Endpoint& endpoint, const ShutdownHooks& hooks = {});
  // Makes run return after the current round.
  void stop();
  // Whether run returned because the endpoint called Host::request_restart.
  [[nodiscard]] bool should_restart() const {
    return is_restart_requested_ && !has_received_signal_;
  }

 private:
  NodeRuntime(std::unique_ptr<net::EventLoop> loop, std::unique_ptr<net::Dialer> dialer,
              const config::ClusterConfig& config, Principal self, const crypto::PrivateKey& key);

  [[nodiscard]] Result<std::string> resolve_listen_host(const std::string& advertised_host,
                                                        const std::string& listen_host);
  [[nodiscard]] Result<> open_ports(const std::string& numeric_host, const config::NodeConfig& node,
                                    const config::Tuning& tuning);
  // Runs on a thread of the metrics server.
  [[nodiscard]] std::optional<monitoring::HealthReport> fetch_report();
  void run_shutdown_hooks(const ShutdownHooks& hooks);
  void run_in_background(const std::function<void()>& task);
  void log_health_change(const wire::Endpoint& endpoint);

  Role role_;
  NodeLog log_;
  std::unique_ptr<net::EventLoop> loop_;
  std::unique_ptr<net::Dialer> dialer_;
  net::TlsHost host_;
  net::CallQueue metrics_requests_;
  monitoring::MetricsServer metrics_server_;
  monitoring::NodeHealth logged_health_;
  bool has_received_signal_ = false;
  bool is_restart_requested_ = false;
  net::Notifier signal_notifier_;
  net::Notifier hangup_notifier_;
  // These serve Host::run_in_background. A memory node has no such thread.
  net::Notifier task_notifier_{*loop_, [this] { host_.request_poll(); }};
  std::optional<net::LoopThread> task_thread_;
};

}  // namespace fenceline::node
