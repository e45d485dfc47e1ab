#include "monitoring/metrics_server.h"

#include <fcntl.h>
#include <microhttpd.h>

#include "base/error.h"
#include "monitoring/prometheus_text.h"
#include "net/socket.h"

namespace fenceline::monitoring {
namespace {

// Further connections wait in the kernel, where they need no descriptor.
constexpr unsigned kMaxConnectionCount = 24;
// Bounds the request line and the headers. No body is read.
constexpr size_t kMaxConnectionBytes = 16 * kKiB;
constexpr unsigned kIdleTimeoutSeconds = 2;

MHD_Result send_response(MHD_Connection* connection, unsigned status, std::string body) {
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> response(
      MHD_create_response_from_buffer(body.size(), body.data(), MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  if (!response) {
    return MHD_NO;
  }
  MHD_add_response_header(response.get(), "Content-Type", "text/plain; version=0.0.4");
  return MHD_queue_response(connection, status, response.get());
}

MHD_Result handle_request(void* fetch_report, MHD_Connection* connection, const char* url,
                          const char* /*method*/, const char* /*version*/, const char* /*body*/,
                          size_t* /*body_size*/, void** /*request_state*/) {
  const std::string_view path = url;
  if (path != "/metrics" && path != "/health") {
    return send_response(connection, MHD_HTTP_NOT_FOUND, "the paths are /metrics and /health\n");
  }
  const std::optional<HealthReport> report =
      (*static_cast<MetricsServer::ReportSource*>(fetch_report))();
  if (!report) {
    return send_response(connection, MHD_HTTP_SERVICE_UNAVAILABLE,
                         "the core thread did not answer\n");
  }
  if (path == "/metrics") {
    return send_response(connection, MHD_HTTP_OK, format_prometheus_text(report->metrics));
  }
  return send_response(connection, report->is_healthy ? MHD_HTTP_OK : MHD_HTTP_SERVICE_UNAVAILABLE,
                       report->summary + "\n");
}

}  // namespace

MetricsServer::MetricsServer(ReportSource fetch_report)
    : fetch_report_(std::move(fetch_report)), daemon_(nullptr, MHD_stop_daemon) {}

Result<> MetricsServer::start(const wire::Address& address) {
  const Result<FileDescriptor> listener = net::open_listener(address, net::LinkClass::kClient);
  FENCELINE_RETURN_IF_ERROR(listener);
  // The daemon closes its own descriptor of the socket.
  const int descriptor = ::fcntl(listener->get(), F_DUPFD_CLOEXEC, 0);
  if (descriptor >= 0) {
    daemon_.reset(MHD_start_daemon(
        MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_ITC, /*port=*/0, nullptr, nullptr, handle_request,
        &fetch_report_, MHD_OPTION_LISTEN_SOCKET, descriptor, MHD_OPTION_CONNECTION_LIMIT,
        kMaxConnectionCount, MHD_OPTION_CONNECTION_MEMORY_LIMIT, kMaxConnectionBytes,
        MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds, MHD_OPTION_END));
  }
  if (!daemon_) {
    return make_system_error("cannot serve metrics on " + to_string(address));
  }
  return {};
}

}  // namespace fenceline::monitoring
