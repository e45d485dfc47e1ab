// A thread that serves authenticated connections.
//
// Limit: a round starts only a few logins, and none while the openings have kMaxOpeningWeight. The
// others wait in arrival order. Thread: the creator's; the methods pass their work to the own
// thread.
#pragma once

#include <deque>

#include "gateway/connection.h"
#include "gateway/connection_set.h"
#include "gateway/peer_probe.h"

namespace fenceline::gateway {

class Worker {
 public:
  Worker(const Service& service, Poller poller, PortKind port);
  ~Worker() { stop(); }

  void add_connection(AuthenticatedSocket socket);
  // Calls `visit_connection` on the worker's thread for every connection added before.
  void visit_connections(std::function<void(Connection&)> visit_connection);
  // Joins the thread. Other threads can still post updates, which have no effect.
  void stop() { thread_.stop(); }

  // The next three are thread-safe.
  [[nodiscard]] const Counters& get_counters() const { return context_.counters; }
  [[nodiscard]] const LatencyMonitor& get_latency_monitor() const {
    return context_.latency_monitor;
  }
  [[nodiscard]] TimePoint get_last_round_time() const { return last_round_time_; }

 private:
  struct ProbedSocket {
    AuthenticatedSocket socket;
    PeerProbe probe;
  };

  // Queues the logins whose probes have ended, or all if `should_queue_all`.
  void finish_probes(TimePoint now, bool should_queue_all);
  [[nodiscard]] bool can_start_login() const;
  void start_logins(size_t max_count);
  void finish_round();

  PollerThread thread_;
  WorkerContext context_;
  std::vector<ProbedSocket> probed_sockets_;
  TimePoint next_probe_time_;
  std::deque<AuthenticatedSocket> queued_sockets_;
  ConnectionSet<Connection> connections_;
  std::atomic<TimePoint> last_round_time_ = std::chrono::steady_clock::now();
};

}  // namespace fenceline::gateway
