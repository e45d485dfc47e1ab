#include "gateway/gateway.h"

#include "base/error.h"
#include "config/cluster_directory.h"
#include "config/subscriber_key_file.h"
#include "net/process_metrics.h"
#include "net/socket_address.h"
#include "net/system_limits.h"

namespace fenceline::gateway {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMinDescriptorCount = 256;
constexpr size_t kMaxDefaultThreadCount = 8;
constexpr std::chrono::seconds kWorkerTimeout(2);
constexpr std::chrono::seconds kStreamTimeout(3);

// Returns the numeric form, so that the listeners bind the address that was checked.
Result<std::string> resolve_listen_host(const GatewayOptions& options) {
  const Result<net::SocketAddress> address =
      net::resolve_address({options.listen_host, options.order_port});
  FENCELINE_RETURN_IF_ERROR(address);
  if (!address->is_loopback() && options.tls_files.certificate_path.empty() &&
      !options.is_plaintext_allowed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--listen-host {} is not a loopback address, and SoupBinTCP sends passwords "
                      "and orders unencrypted; pass --tls-cert and --tls-key, or "
                      "--allow-plaintext on a private network",
                      options.listen_host);
  }
  return address->format_host();
}

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::create(const GatewayOptions& options,
                                                 LogWriter write_log) {
  const Result<std::string> listen_host = resolve_listen_host(options);
  FENCELINE_RETURN_IF_ERROR(listen_host);
  const Result<TlsContext> tls_context = load_tls_context(options.tls_files);
  FENCELINE_RETURN_IF_ERROR(tls_context);
  FENCELINE_RETURN_IF_ERROR(net::raise_descriptor_limit(kMinDescriptorCount));
  const Result<config::ClusterConfig> config = config::load_config(options.directory);
  FENCELINE_RETURN_IF_ERROR(config);
  if (options.source.nodes == SubscriberSource::kMirrors) {
    FENCELINE_RETURN_IF_ERROR(config::require_mirrors(*config));
  }
  const Result<Cluster> cluster = Cluster::load(options.directory, options.index_directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  const Result<Logins> logins = load_logins(options.directory);
  FENCELINE_RETURN_IF_ERROR(logins);
  Result<Poller> poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(poller);

  std::unique_ptr<Gateway> gateway(new Gateway(
      options, {*cluster, options.source, config->id, logins->message_rule, std::move(write_log)},
      *logins, std::move(*poller)));
  gateway->authenticator_.set_tls_context(*tls_context);
  FENCELINE_RETURN_IF_ERROR(
      gateway->authenticator_.open_port(PortKind::kOrder, {*listen_host, options.order_port}));
  FENCELINE_RETURN_IF_ERROR(
      gateway->authenticator_.open_port(PortKind::kFeed, {*listen_host, options.feed_port}));
  FENCELINE_RETURN_IF_ERROR(gateway->start_indexes(options));
  FENCELINE_RETURN_IF_ERROR(gateway->add_drop_copies(*logins));
  FENCELINE_RETURN_IF_ERROR(gateway->start_feed());
  FENCELINE_RETURN_IF_ERROR(gateway->start_workers(
      options.thread_count > 0
          ? options.thread_count
          : std::clamp<size_t>(net::get_usable_core_count() / 2, 1, kMaxDefaultThreadCount),
      config->tuning.busy_poll));
  if (options.metrics_port != 0 || !logins->message_rule.engine_ids.empty()) {
    gateway->probe_ = std::make_unique<ClusterProbe>();
  }
  if (options.metrics_port != 0) {
    gateway->metrics_server_ = std::make_unique<monitoring::MetricsServer>(
        std::bind_front(&Gateway::make_health_report, gateway.get()));
    FENCELINE_RETURN_IF_ERROR(
        gateway->metrics_server_->start({options.metrics_host, options.metrics_port}));
  }
  return gateway;
}

Gateway::Gateway(const GatewayOptions& options, Service service, Logins logins, Poller poller)
    : directory_(options.directory),
      tls_files_(options.tls_files),
      service_(std::move(service)),
      logins_(std::move(logins)),
      poller_(std::move(poller)),
      authenticator_(poller_, logins_, service_.write_log,
                     std::bind_front(&Gateway::assign_worker, this)) {}

// The workers exchange tasks with the index and the feed, so none may run once those are gone.
Gateway::~Gateway() {
  for (const std::unique_ptr<Worker>& worker : workers_) {
    worker->stop();
  }
  if (feed_) {
    feed_->stop();
  }
}

Result<> Gateway::start_indexes(const GatewayOptions& options) {
  const MessageRule& rule = service_.message_rule;
  const std::string& name = options.source.subscriber_name;
  const Result<config::StreamKeyRing> stream_key = config::load_subscriber_keys(directory_, name);
  if (!stream_key && name.empty() && rule.engine_ids.empty()) {
    service_.write_log(LogLevel::kWarning, "no feed and no index, so long replays are slow: " +
                                               stream_key.error().message);
    return {};
  }
  FENCELINE_RETURN_IF_ERROR(stream_key);
  const std::filesystem::path index_directory =
      options.index_directory.empty()
          ? directory_ / "data" / fmt::format("gateway-{}", options.order_port)
          : options.index_directory;
  Result<std::unique_ptr<IndexSet>> indexes =
      IndexSet::create({service_.cluster, service_.source, service_.cluster_id, index_directory,
                        options.max_index_gigabytes * uint64_t{1'000'000'000}, service_.write_log},
                       rule);
  FENCELINE_RETURN_IF_ERROR(indexes);
  indexes_ = std::move(*indexes);
  service_.indexes = indexes_.get();
  return {};
}

Result<> Gateway::add_drop_copies(const Logins& logins) {
  if (indexes_) {
    return indexes_->add_drop_copies(logins.feeds);
  }
  if (std::ranges::any_of(logins.feeds,
                          [](const auto& entry) { return entry.second.drop_copy.has_value(); })) {
    return make_error(
        ErrorCode::kNotFound,
        "a drop copy needs --subscriber or keys/subscriber.key at the gateway's start");
  }
  return {};
}

Result<> Gateway::start_feed() {
  Result<Poller> poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(poller);
  feed_ = std::make_unique<SharedFeed>(service_.cluster, service_.source, std::move(*poller));
  service_.feed = feed_.get();
  return {};
}

Result<> Gateway::start_workers(size_t count_per_port, Duration busy_poll) {
  while (workers_.size() < 2 * count_per_port) {
    const PortKind port = workers_.size() < count_per_port ? PortKind::kOrder : PortKind::kFeed;
    Result<Poller> poller = Poller::create(port == PortKind::kOrder ? busy_poll : Duration::zero());
    FENCELINE_RETURN_IF_ERROR(poller);
    workers_.push_back(std::make_unique<Worker>(service_, std::move(*poller), port));
  }
  return {};
}

void Gateway::assign_worker(AuthenticatedSocket socket) {
  const size_t count_per_port = workers_.size() / 2;
  // Fibonacci hashing, because a gateway's members are often every k-th client.
  const uint32_t hash = socket.login.client_id * uint32_t{2'654'435'769};
  const size_t index = socket.port == PortKind::kOrder
                           ? hash * count_per_port >> 32
                           : count_per_port + feed_login_count_++ % count_per_port;
  if (socket.port == PortKind::kOrder) {
    socket.account_counters = account_metrics_.get_or_create_counters(socket.request.username);
  }
  workers_[index]->add_connection(std::move(socket));
}

void Gateway::poll() {
  poller_.poll(kTickInterval);
  const TimePoint now = Clock::now();
  last_poll_time_ = now;
  core_avoidance_.update_affinity(now);
  authenticator_.update_connections(now);
  has_feeds_ = !logins_.feeds.empty();
  has_accounts_ = !logins_.accounts.empty();
  if (probe_) {
    probe_->update_probe(poller_, service_.cluster, logins_.accounts, now);
    if (indexes_) {
      indexes_->set_overdue_slot(probe_->get_overdue_slot());
    }
  }
}

void Gateway::reload_logins() {
  Result<Logins> logins = load_logins(directory_);
  if (logins && logins->message_rule != service_.message_rule) {
    logins =
        make_error(ErrorCode::kInvalidArgument,
                   "a change of [messages] renumbers the streams; restart the gateway to apply it");
  }
  if (const Result<> result = logins.and_then(std::bind_front(&Gateway::add_drop_copies, this));
      !result) {
    return service_.write_log(LogLevel::kError,
                              "the logins are unchanged: " + result.error().message);
  }
  logins_ = std::move(*logins);
  account_metrics_.remove_other_accounts(logins_.accounts);
  const auto snapshot = std::make_shared<const Logins>(logins_);
  for (const std::unique_ptr<Worker>& worker : workers_) {
    worker->visit_connections(
        [snapshot](Connection& connection) { connection.validate_login(*snapshot); });
  }
  service_.write_log(LogLevel::kInfo, fmt::format("reloaded {} accounts and {} feed logins",
                                                  logins_.accounts.size(), logins_.feeds.size()));
}

void Gateway::reload_certificate() {
  const Result<TlsContext> context = load_tls_context(tls_files_);
  if (!context) {
    service_.write_log(LogLevel::kError,
                       "the certificate is unchanged: " + context.error().message);
  } else if (*context) {
    authenticator_.set_tls_context(*context);
    service_.write_log(LogLevel::kInfo, "reloaded the certificate");
  }
}

void Gateway::shut_down(std::atomic<TimePoint>& deadline) {
  metrics_server_.reset();
  authenticator_.close_ports();
  for (const std::unique_ptr<Worker>& worker : workers_) {
    worker->visit_connections(&Connection::shut_down);
  }
  uint64_t handover_count = 0;
  while (sum_counter(&Counters::connections) > 0 && Clock::now() < deadline.load()) {
    poller_.poll(kTickInterval);
    if (const uint64_t count = sum_counter(&Counters::handovers);
        std::exchange(handover_count, count) != count) {
      deadline = Clock::now() + kShutdownTimeout;
    }
  }
  service_.write_log(LogLevel::kInfo, fmt::format("stopping with {} unclosed connections",
                                                  sum_counter(&Counters::connections)));
}

uint64_t Gateway::sum_counter(std::atomic<uint64_t> Counters::*counter) const {
  uint64_t sum = authenticator_.get_counters().*counter;
  for (const std::unique_ptr<Worker>& worker : workers_) {
    sum += worker->get_counters().*counter;
  }
  return sum;
}

std::string_view Gateway::find_health_problem() const {
  if (std::ranges::any_of(workers_, [](const auto& worker) {
        return Clock::now() > worker->get_last_round_time() + kWorkerTimeout;
      })) {
    return "a worker thread is stalled";
  }
  // That thread accepts the logins and updates the probe's result.
  if (Clock::now() > last_poll_time_.load() + kWorkerTimeout) {
    return "the main thread is stalled";
  }
  if (!probe_->is_cluster_reachable()) {
    return "the cluster does not answer";
  }
  const StreamIndex* index = indexes_ ? &indexes_->get_client_index() : nullptr;
  if (index != nullptr && (has_feeds_ || !service_.message_rule.engine_ids.empty())) {
    if (const std::string_view problem = index->find_disk_problem(); !problem.empty()) {
      return problem;
    }
  }
  // The probe needs an account. Without one, only new batches show that the replicas work.
  if (!has_accounts_ && has_feeds_ && index != nullptr &&
      Clock::now() > index->get_last_batch_time() + kStreamTimeout) {
    return "the cluster commits nothing, or the index does not receive it in time";
  }
  if (index == nullptr || service_.message_rule.engine_ids.empty()) {
    const bool is_feed_stalled = has_feeds_ && index != nullptr &&
                                 Clock::now() > index->get_last_progress_time() + kStreamTimeout;
    return is_feed_stalled ? "the memory nodes do not answer, or the index has failed" : "";
  }
  if (!index->is_ready()) {
    return "the index is not ready";
  }
  if (index->get_last_slot() + 1 < service_.message_rule.first_slot) {
    return "messages.first_slot is beyond the end of the log; lower it";
  }
  return index->can_number_messages()
             ? ""
             : "the index lacks messages.first_slot; run copy-gateway-index on another gateway";
}

monitoring::HealthReport Gateway::make_health_report() {
  const std::string_view problem = find_health_problem();
  Metrics metrics;
  net::collect_process_metrics(metrics);
  metrics.add_gauge("gateway_healthy", problem.empty() ? 1 : 0);
  metrics.add_gauge("gateway_connections", sum_counter(&Counters::connections));
  for (const auto& [result, counter] : {std::pair{"accepted", &Counters::accepted_logins},
                                        {"invalid", &Counters::invalid_logins},
                                        {"throttled", &Counters::throttled_logins},
                                        {"failed", &Counters::failed_logins}}) {
    metrics.add_counter("gateway_logins_total", sum_counter(counter), {"result", result});
  }
  metrics.add_counter("gateway_orders_total", sum_counter(&Counters::orders));
  metrics.add_counter("gateway_heartbeat_timeouts_total",
                      sum_counter(&Counters::heartbeat_timeouts));
  LatencyHistograms latencies;
  for (const std::unique_ptr<Worker>& worker : workers_) {
    worker->get_latency_monitor().add_samples_to(latencies);
  }
  latencies.read_delay.collect_metrics("gateway_read_delay_microseconds", metrics);
  latencies.order_latency.collect_metrics("gateway_order_latency_microseconds", metrics);
  account_metrics_.collect_metrics(Clock::now(), metrics);
  if (indexes_) {
    indexes_->collect_metrics(metrics);
  }
  return {std::move(metrics), problem.empty(), std::string(problem.empty() ? "healthy" : problem)};
}

}  // namespace fenceline::gateway
