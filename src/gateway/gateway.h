// The SoupBinTCP gateway. It verifies acknowledgments and decrypts the stream for its own clients,
// so they trust it. All that it stores is derived from the log, so a client can continue on any
// other gateway.
//
// Thread: the creator's authenticates connections and passes each to a Worker. Each port has its
// own workers, so a feed never delays an order, and all logins of one account reach the same
// worker.
#pragma once

#include "base/core_claim.h"
#include "gateway/authenticator.h"
#include "gateway/cluster_probe.h"
#include "gateway/index_set.h"
#include "gateway/shared_feed.h"
#include "gateway/worker.h"
#include "monitoring/metrics_server.h"

namespace fenceline::gateway {

inline constexpr std::chrono::seconds kShutdownTimeout(5);

struct GatewayOptions {
  std::filesystem::path directory;
  std::string listen_host = "127.0.0.1";
  // For both ports.
  TlsFiles tls_files;
  // Permits a `listen_host` beyond loopback without TLS. It is off because passwords and orders are
  // then readable on the network; set it only on a private one.
  bool is_plaintext_allowed = false;
  uint16_t order_port = 0;
  uint16_t feed_port = 0;
  std::string metrics_host = "127.0.0.1";
  // 0 serves no metrics.
  uint16_t metrics_port = 0;
  // Workers of each port; 0 selects the count by the usable cores.
  uint32_t thread_count = 0;
  // Empty selects `directory`/data/gateway-<order_port>.
  std::filesystem::path index_directory;
  // Of the indexes and the feed.
  StreamSource source;
  uint32_t max_index_gigabytes = 100;
};

class Gateway {
 public:
  // Loads the logins, binds the ports and starts the threads.
  [[nodiscard]] static Result<std::unique_ptr<Gateway>> create(const GatewayOptions& options,
                                                               LogWriter write_log);
  ~Gateway();

  // Waits for events, at most kTickInterval, and authenticates new connections.
  void poll();
  // Reads gateway.toml again, and ends the connections of changed and removed logins. If the file
  // is invalid, it logs the error and changes nothing.
  void reload_logins();
  // Reads the TLS files again, for new connections. If they are invalid, it logs the error and
  // changes nothing.
  void reload_certificate();
  // Closes the ports, and hands over all sessions. In an outage it leaves the sessions to their
  // leases. It returns by `deadline`, which each handover moves to kShutdownTimeout after it.
  void shut_down(std::atomic<TimePoint>& deadline);

 private:
  Gateway(const GatewayOptions& options, Service service, Logins logins, Poller poller);

  [[nodiscard]] Result<> start_indexes(const GatewayOptions& options);
  [[nodiscard]] Result<> add_drop_copies(const Logins& logins);
  [[nodiscard]] Result<> start_feed();
  [[nodiscard]] Result<> start_workers(size_t count_per_port, Duration busy_poll);
  void assign_worker(AuthenticatedSocket socket);
  [[nodiscard]] uint64_t sum_counter(std::atomic<uint64_t> Counters::*counter) const;
  // Empty if the gateway is healthy.
  [[nodiscard]] std::string_view find_health_problem() const;
  [[nodiscard]] monitoring::HealthReport make_health_report();

  std::filesystem::path directory_;
  TlsFiles tls_files_;
  Service service_;
  Logins logins_;
  // For the thread of the metrics server.
  std::atomic<bool> has_feeds_ = true;
  std::atomic<bool> has_accounts_ = false;
  std::atomic<TimePoint> last_poll_time_ = std::chrono::steady_clock::now();
  AccountMetrics account_metrics_;
  // Keeps the handshakes off the cores of the order workers.
  CoreAvoidance core_avoidance_;
  Poller poller_;
  // Declared before the workers, whose sessions hold its permits.
  std::unique_ptr<SharedFeed> feed_;
  // The first half serves the order port.
  std::vector<std::unique_ptr<Worker>> workers_;
  size_t feed_login_count_ = 0;
  // Null without the stream key.
  std::unique_ptr<IndexSet> indexes_;
  Authenticator authenticator_;
  std::unique_ptr<ClusterProbe> probe_;
  std::unique_ptr<monitoring::MetricsServer> metrics_server_;
};

}  // namespace fenceline::gateway
