// A process's HTTP port: /metrics in the Prometheus text format, and /health.
//
// Invariant: the port is unauthenticated, so no request or number of connections costs more than a
// fixed amount of memory, threads and descriptors.
// Thread: the creator's. Requests are served on the server's own threads.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "wire/endpoint.h"

struct mg_connection;
struct mg_context;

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
  // Must be thread-safe and return within a few seconds; nullopt if the process does not answer.
  using ReportSource = std::function<std::optional<HealthReport>()>;

  explicit MetricsServer(ReportSource fetch_report);
  MetricsServer(MetricsServer&&) = delete;

  [[nodiscard]] Result<> start(const wire::Address& address);

 private:
  // Returns the HTTP status code.
  static int handle_request(mg_connection* connection);

  ReportSource fetch_report_;
  // Declared last, so that its threads end first.
  std::unique_ptr<mg_context, void (*)(mg_context*)> context_;
};

}  // namespace fenceline::monitoring
