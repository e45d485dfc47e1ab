#include "monitoring/metrics_server.h"

#include <civetweb.h>

#include <fmt/core.h>

#include "monitoring/prometheus_text.h"
#include "net/socket.h"

namespace fenceline::monitoring {
namespace {

constexpr int kHttpOk = 200;
constexpr int kHttpNotFound = 404;
constexpr int kHttpServiceUnavailable = 503;

// Connections beyond the threads and the queue wait in the kernel, where they need no descriptor.
constexpr auto kLimits = std::to_array<std::pair<const char*, const char*>>({
    {"num_threads", "8"},
    {"connection_queue", "8"},
    {"listen_backlog", "32"},
    {"max_request_size", "8192"},
    {"request_timeout_ms", "1000"},
    {"enable_keep_alive", "no"},
});

int send_response(mg_connection* connection, int status, std::string_view body) {
  mg_response_header_start(connection, status);
  mg_response_header_add(connection, "Content-Type", "text/plain; version=0.0.4", -1);
  mg_response_header_add(connection, "Content-Length", std::to_string(body.size()).c_str(), -1);
  mg_response_header_send(connection);
  if (std::string_view(mg_get_request_info(connection)->request_method) != "HEAD") {
    mg_write(connection, body.data(), body.size());
  }
  return status;
}

}  // namespace

MetricsServer::MetricsServer(ReportSource fetch_report)
    : fetch_report_(std::move(fetch_report)), context_(nullptr, mg_stop) {}

Result<> MetricsServer::start(const wire::Address& address) {
  const std::string port = address.host.find(':') == std::string::npos
                               ? fmt::format("{}:{}", address.host, address.port)
                               : fmt::format("[{}]:{}", address.host, address.port);
  std::vector<const char*> options = {"listening_ports", port.c_str()};
  for (const auto& [name, value] : kLimits) {
    options.insert(options.end(), {name, value});
  }
  options.push_back(nullptr);
  const mg_callbacks callbacks{.begin_request = handle_request};
  context_.reset(mg_start(&callbacks, this, options.data()));
  if (!context_) {
    return net::make_listen_error(address);
  }
  return {};
}

int MetricsServer::handle_request(mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  const std::string_view path = request.local_uri;
  if (path != "/metrics" && path != "/health") {
    return send_response(connection, kHttpNotFound, "the paths are /metrics and /health\n");
  }
  const std::optional<HealthReport> report =
      static_cast<const MetricsServer*>(request.user_data)->fetch_report_();
  if (!report) {
    return send_response(connection, kHttpServiceUnavailable, "the core thread did not answer\n");
  }
  if (path == "/metrics") {
    return send_response(connection, kHttpOk, format_prometheus_text(report->metrics));
  }
  return send_response(connection, report->is_healthy ? kHttpOk : kHttpServiceUnavailable,
                       report->summary + "\n");
}

}  // namespace fenceline::monitoring
