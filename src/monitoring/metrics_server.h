// A process's HTTP port: /metrics in the Prometheus text format, and /health.
//
// Invariant: the port is unauthenticated, so no request or number of connections costs more than a
// fixed amount of memory, threads and descriptors.
// Thread: the creator's. Requests are served on the server's own thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "wire/endpoint.h"

struct MHD_Daemon;

namespace fenceline::monitoring {

struct HealthReport {
  Metrics metrics;
  // /health answers 200 if this is set, and 503 otherwise.
  bool is_healthy = false;
  // The body of /health: one line, without its newline.
  std::string summary;
};

class MetricsServer {
 public:
  // Must be thread-safe and return within a second; nullopt if the process does not answer.
  using ReportSource = std::function<std::optional<HealthReport>()>;

  explicit MetricsServer(ReportSource fetch_report);
  MetricsServer(MetricsServer&&) = delete;

  [[nodiscard]] Result<> start(const wire::Address& address);

 private:
  ReportSource fetch_report_;
  // Declared last, so that its thread ends first.
  std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon_;
};

}  // namespace fenceline::monitoring
