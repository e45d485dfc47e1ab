// `fenceline gateway`: SoupBinTCP order entry and feed. `fenceline copy-gateway-index`: the start
// of another gateway's index.
#include "gateway/gateway.h"

#include <csignal>
#include <future>

#include "base/version.h"
#include "cli/command.h"
#include "cli/output.h"
#include "gateway/index_directory.h"
#include "node/node_log.h"

namespace fenceline::cli {
namespace {

std::atomic<bool> is_stop_requested = false;
std::atomic<bool> is_reload_requested = false;

void handle_signal(int signal_number) {
  (signal_number == SIGHUP ? is_reload_requested : is_stop_requested) = true;
}

// The destruction of a Gateway waits for the disk of its index, which can hang.
void exit_after_timeout(const std::future<void>& destruction,
                        const std::atomic<TimePoint>& deadline, node::NodeLog& log) {
  std::future_status status = std::future_status::timeout;
  while (status == std::future_status::timeout &&
         std::chrono::steady_clock::now() < deadline.load()) {
    status = destruction.wait_until(deadline.load());
  }
  if (status == std::future_status::timeout) {
    log.write(wire::LogLevel::kWarning,
              "exiting within 1 s; the next start repeats an incomplete update of the index");
  }
  if (destruction.wait_for(std::chrono::seconds(1)) == std::future_status::timeout) {
    std::_Exit(EXIT_SUCCESS);
  }
}

Result<> run_gateway(const gateway::GatewayOptions& options) {
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    std::signal(signal_number, handle_signal);
  }
  node::NodeLog log("gateway");
  Result<std::unique_ptr<gateway::Gateway>> gateway =
      gateway::Gateway::create(options, std::bind_front(&node::NodeLog::write, &log));
  FENCELINE_RETURN_IF_ERROR(gateway);
  log.write(wire::LogLevel::kInfo, "started, version " + get_version());
  write_output(fmt::format("Listening on {}: orders on port {}, feed on port {}.\n",
                           options.listen_host, options.order_port, options.feed_port));
  FENCELINE_RETURN_IF_ERROR(flush_output());
  while (!is_stop_requested) {
    (*gateway)->poll();
    if (is_reload_requested.exchange(false)) {
      (*gateway)->reload_certificate();
      (*gateway)->reload_logins();
    }
  }
  std::promise<void> destruction;
  std::atomic<TimePoint> deadline = std::chrono::steady_clock::now() + gateway::kShutdownTimeout;
  const std::jthread watchdog(exit_after_timeout, destruction.get_future(), std::cref(deadline),
                              std::ref(log));
  (*gateway)->shut_down(deadline);
  gateway->reset();
  destruction.set_value();
  return {};
}

struct CopyOptions {
  std::filesystem::path input_directory;
  std::filesystem::path output_directory;
};

Result<> run_copy(const CopyOptions& options) {
  const Result<uint64_t> damaged_count =
      gateway::copy_index(options.input_directory, options.output_directory);
  FENCELINE_RETURN_IF_ERROR(damaged_count);
  if (*damaged_count > 0) {
    return make_error(ErrorCode::kCorrupt,
                      "{} chunks of the index are damaged; copy another gateway's index. The copy "
                      "in {} has the right message counts, but cannot replay those chunks",
                      *damaged_count, options.output_directory.string());
  }
  write_output(
      fmt::format("Copied the index to {}. Start its gateway before retention passes it.\n",
                  options.output_directory.string()));
  return flush_output();
}

void add_copy_command(CLI::App& app) {
  auto [parser, options] = add_command(
      app, "copy-gateway-index", "Copy the index of a running gateway, for another one", run_copy);
  parser.add_option("--input", options.input_directory, "Index directory of the running gateway")
      ->required();
  parser.add_option("--index-directory", options.output_directory, "Directory for the copy")
      ->required();
}

}  // namespace

void add_gateway_command(CLI::App& app) {
  auto [parser, options] =
      add_command(app, "gateway", "Serve SoupBinTCP order entry and feed", run_gateway);
  add_cluster_option(parser, options.directory);
  add_integer_option(parser, "--order-port", options.order_port, 1, UINT16_MAX, "Order entry port")
      ->required();
  add_integer_option(parser, "--feed-port", options.feed_port, 1, UINT16_MAX, "Feed port")
      ->required();
  parser
      .add_option("--listen-host", options.listen_host,
                  "Address to listen on; beyond loopback it needs TLS or --allow-plaintext")
      ->capture_default_str();
  CLI::Option* certificate = parser
                                 .add_option("--tls-cert", options.tls_files.certificate_path,
                                             "PEM certificate chain; both ports then require TLS")
                                 ->check(CLI::ExistingFile);
  CLI::Option* key =
      parser.add_option("--tls-key", options.tls_files.key_path, "PEM key of that certificate")
          ->check(CLI::ExistingFile);
  certificate->needs(key);
  key->needs(certificate);
  parser
      .add_flag("--allow-plaintext", options.is_plaintext_allowed,
                "Let passwords and orders cross the network unencrypted")
      ->excludes(certificate);
  add_integer_option(parser, "--metrics-port", options.metrics_port, 1, UINT16_MAX,
                     "HTTP port of /metrics and /health");
  parser.add_option("--metrics-host", options.metrics_host, "Address of the HTTP port")
      ->capture_default_str();
  add_integer_option(parser, "--threads", options.thread_count, 1, 64,
                     "Threads of each port [half the cores, at most 8]");
  parser.add_option("--index-directory", options.index_directory,
                    "Directory of the replay index [DIR/data/gateway-<order port>]");
  add_integer_option(parser, "--max-index-gigabytes", options.max_index_gigabytes, 1, 1'000'000,
                     "Size beyond which the index deletes its oldest messages")
      ->capture_default_str();
  add_source_option(parser, options.source.nodes);
  add_subscriber_option(parser, options.source.subscriber_name);
  add_copy_command(app);
}

}  // namespace fenceline::cli
