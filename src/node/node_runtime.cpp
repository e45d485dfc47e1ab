#include "node/node_runtime.h"

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <future>

#include "base/error.h"
#include "base/heap.h"
#include "base/version.h"
#include "net/listen_host.h"
#include "net/system_limits.h"

namespace fenceline::node {
namespace {

constexpr Duration kShutdownTimeout = std::chrono::seconds(1);
constexpr Duration kMetricsTimeout = std::chrono::seconds(1);
constexpr Duration kHealthLogInterval = std::chrono::seconds(1);
// For node links, event loops and files.
constexpr size_t kBaseDescriptorCount = 128;

std::atomic<net::Notifier*> active_signal_notifier = nullptr;
std::atomic<net::Notifier*> active_hangup_notifier = nullptr;

void handle_signal(int signal_number) {
  const int saved_errno = errno;
  if (net::Notifier* notifier =
          signal_number == SIGHUP ? active_hangup_notifier : active_signal_notifier) {
    notifier->notify();
  }
  errno = saved_errno;
}

// A node's buffers hold a few checkpoint intervals, and a replica's cache of entries up to 14.
size_t estimate_heap_bytes(const config::Tuning& tuning, Role role) {
  const size_t interval_count = role == Role::kReplica ? 20 : 3;
  return interval_count *
         std::min(tuning.checkpoint_interval_bytes, config::Tuning().checkpoint_interval_bytes);
}

// Most of it holds a shard's ring of unacknowledged entries.
size_t estimate_io_heap_bytes(const config::Tuning& tuning) {
  return estimate_heap_bytes(tuning, Role::kReplica) / 24;
}

size_t choose_handshake_thread_count() {
  constexpr size_t kMaxCount = 4;
  return std::clamp<size_t>(net::get_usable_core_count() / 2, 1, kMaxCount);
}

size_t choose_client_thread_count(const config::Tuning& tuning) {
  constexpr size_t kMaxDefaultCount = 6;
  return tuning.client_io_threads != 0
             ? tuning.client_io_threads
             : std::clamp<size_t>(net::get_usable_core_count() / 2, 1, kMaxDefaultCount);
}

}  // namespace

Result<std::unique_ptr<NodeRuntime>> NodeRuntime::create(const config::ClusterConfig& config,
                                                         Principal self,
                                                         const crypto::PrivateKey& key,
                                                         const std::string& listen_host) {
  const config::NodeConfig& node = config.get_node(self);
  if (node.key != key.get_public_key()) {
    return make_error(ErrorCode::kUnauthorized,
                      "the key file of {} does not match its key in cluster.toml; copy the current "
                      "key file and cluster.toml to this host",
                      to_string(self));
  }
  FENCELINE_RETURN_IF_ERROR(net::raise_descriptor_limit(kBaseDescriptorCount));
  // A replica's heap is large, and most of it holds caches that only a load fills.
  reserve_heap(estimate_heap_bytes(config.tuning, self.role), self.role == Role::kReplica
                                                                  ? HeapResidency::kAheadOfUse
                                                                  : HeapResidency::kImmediate);
  auto loop = net::EventLoop::create({.busy_poll = config.tuning.busy_poll});
  FENCELINE_RETURN_IF_ERROR(loop);
  auto dialer = net::Dialer::create(**loop);
  FENCELINE_RETURN_IF_ERROR(dialer);
  std::unique_ptr<NodeRuntime> runtime(
      new NodeRuntime(std::move(*loop), std::move(*dialer), config, self, key));
  if (self.role != Role::kMemoryNode) {
    auto task_loop = net::EventLoop::create({.should_avoid_polled_cores = true});
    FENCELINE_RETURN_IF_ERROR(task_loop);
    runtime->task_thread_.emplace(std::move(*task_loop))
        .start("background", net::ThreadPriority::kBackground);
  }
  // Clients that share links, as a gateway's accounts do, need no descriptor of their own.
  const size_t client_count = self.role == Role::kReplica ? config.initial_client_keys.size() : 0;
  if (const Result<> result = net::raise_descriptor_limit(kBaseDescriptorCount + client_count);
      !result) {
    runtime->log_.write(wire::LogLevel::kWarning,
                        fmt::format("unless some of the {} clients share links, {}", client_count,
                                    result.error().message));
  }
  const Result<std::string> numeric_host = runtime->resolve_listen_host(node.host, listen_host);
  FENCELINE_RETURN_IF_ERROR(numeric_host);
  FENCELINE_RETURN_IF_ERROR(runtime->open_ports(*numeric_host, node, config.tuning));
  return runtime;
}

NodeRuntime::NodeRuntime(std::unique_ptr<net::EventLoop> loop, std::unique_ptr<net::Dialer> dialer,
                         const config::ClusterConfig& config, Principal self,
                         const crypto::PrivateKey& key)
    : role_(self.role),
      log_(self),
      loop_(std::move(loop)),
      dialer_(std::move(dialer)),
      host_(*loop_, *dialer_, key,
            {.cluster_id = config.id,
             .write_log = std::bind_front(&NodeLog::write, &log_),
             .certified_key = config.get_node(self).get_certified_key(),
             // A mirror's store does not depend on the durability.
             .durability =
                 self.role == Role::kMirror ? std::nullopt : std::optional(config.durability),
             .request_restart =
                 [this] {
                   is_restart_requested_ = true;
                   stop();
                 },
             .run_in_background = std::bind_front(&NodeRuntime::run_in_background, this)}),
      metrics_requests_(*loop_),
      metrics_server_([this] { return fetch_report(); }),
      signal_notifier_(*loop_,
                       [this] {
                         has_received_signal_ = true;
                         stop();
                       }),
      hangup_notifier_(*loop_, [this] {
        log_.write(wire::LogLevel::kWarning,
                   "SIGHUP has no effect; restart the node to load cluster.toml again");
      }) {
  FENCELINE_CHECK(active_signal_notifier.exchange(&signal_notifier_) == nullptr);
  active_hangup_notifier = &hangup_notifier_;
  std::signal(SIGHUP, handle_signal);
  std::signal(SIGTERM, handle_signal);
  std::signal(SIGINT, handle_signal);
  std::signal(SIGPIPE, SIG_IGN);
}

NodeRuntime::~NodeRuntime() {
  active_signal_notifier = nullptr;
  active_hangup_notifier = nullptr;
}

void NodeRuntime::run_in_background(const std::function<void()>& task) {
  if (!task_thread_) {
    return task();
  }
  task_thread_->get_calls().post([this, task] {
    task();
    task_notifier_.notify();
  });
}

void NodeRuntime::run(wire::Endpoint& endpoint, const ShutdownHooks& hooks) {
  host_.start(endpoint);
  net::Timer health_timer(*loop_, [&] {
    log_health_change(endpoint);
    health_timer.set_deadline(loop_->get_time() + kHealthLogInterval);
  });
  health_timer.set_deadline(loop_->get_time() + kHealthLogInterval);
  loop_->run();
  log_.write(wire::LogLevel::kInfo, should_restart() ? "restarting" : "shutting down");
  if (!has_received_signal_) {
    return;
  }
  if (hooks.begin_shutdown) {
    run_shutdown_hooks(hooks);
  }
  // Peers and clients would otherwise wait for this node until its memory and threads are released.
  host_.close_all_links();
  loop_->run_once(loop_->get_time());
}

void NodeRuntime::run_shutdown_hooks(const ShutdownHooks& hooks) {
  hooks.begin_shutdown();
  host_.request_poll();
  const TimePoint deadline = loop_->get_time() + kShutdownTimeout;
  do {
    loop_->run_once(deadline);
  } while (!hooks.is_shutdown_complete() && loop_->get_time() < deadline);
}

void NodeRuntime::stop() { loop_->stop(); }

Result<std::string> NodeRuntime::resolve_listen_host(const std::string& advertised_host,
                                                     const std::string& listen_host) {
  if (!listen_host.empty()) {
    const Result<net::SocketAddress> address = net::parse_address({listen_host, 0});
    if (!address) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "--listen-host is {:?}; give an IP address of this machine, or 0.0.0.0, without a port",
          listen_host);
    }
    return address->format_host();
  }
  const Result<net::SocketAddress> address = net::resolve_address({advertised_host, 0});
  FENCELINE_RETURN_IF_ERROR(address);
  const net::ListenHost choice = net::choose_listen_host(advertised_host, *address);
  if (!choice.wildcard_reason.empty()) {
    log_.write(wire::LogLevel::kWarning,
               fmt::format("listening on all interfaces, because {}; --listen-host selects one",
                           choice.wildcard_reason));
  }
  return choice.numeric_host;
}

Result<> NodeRuntime::open_ports(const std::string& numeric_host, const config::NodeConfig& node,
                                 const config::Tuning& tuning) {
  const wire::Address node_address{numeric_host, node.port};
  FENCELINE_RETURN_IF_ERROR(host_.listen({.address = node_address}));
  if (node.client_port != 0) {
    FENCELINE_RETURN_IF_ERROR(
        host_.listen({.address = {numeric_host, node.client_port},
                      .link_class = net::LinkClass::kClient,
                      .io_threads = {choose_client_thread_count(tuning), tuning.busy_poll,
                                     estimate_io_heap_bytes(tuning)},
                      .handshake_thread_count = choose_handshake_thread_count()}));
  }
  const wire::Address metrics_address{numeric_host, node.metrics_port};
  FENCELINE_RETURN_IF_ERROR(metrics_server_.start(metrics_address));
  log_.write(wire::LogLevel::kInfo,
             fmt::format("fenceline {} listening on {}; metrics at http://{}/metrics",
                         get_version(), to_string(node_address), to_string(metrics_address)));
  return {};
}

std::optional<monitoring::HealthReport> NodeRuntime::fetch_report() {
  const auto promise = std::make_shared<std::promise<Metrics>>();
  std::future<Metrics> future = promise->get_future();
  metrics_requests_.post([this, promise] { promise->set_value(host_.collect_metrics()); });
  if (future.wait_for(kMetricsTimeout) != std::future_status::ready) {
    return std::nullopt;
  }
  return monitoring::make_node_report(role_, future.get());
}

void NodeRuntime::log_health_change(const wire::Endpoint& endpoint) {
  Metrics metrics;
  endpoint.collect_metrics(metrics);
  const monitoring::NodeHealth health = monitoring::assess_node_health(role_, metrics);
  if (std::exchange(logged_health_, health) != health) {
    log_.write(health.get_log_level(), to_string(health));
  }
}

}  // namespace fenceline::node
