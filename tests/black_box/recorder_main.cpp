// fenceline-recorder: one shard of the load, with one subscriber, on a new or just restored
// cluster.
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <thread>

#include <CLI/CLI.hpp>

#include "recording.h"

namespace fenceline::black_box {
namespace {

void add_options(CLI::App& app, RecorderOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--clients", options.client_count, "Clients of all shards");
  app.add_option("--orders-per-second", options.orders_per_second, "Of all shards");
  app.add_option("--reads-per-second", options.reads_per_second, "Of all shards");
  app.add_option("--restarts-per-second", options.restarts_per_second,
                 "Client crashes, session closures and reconnections of all shards");
  app.add_option("--shard-count", options.shard_count, "Recorders that share the load")
      ->check(CLI::PositiveNumber);
  app.add_option("--shard-index", options.shard_index, "This recorder, from 0");
  app.add_option("--shard-hosts", options.shard_hosts, "The host of each shard, comma-separated")
      ->delimiter(',');
  app.add_option("--base-port", options.base_port, "UDP port of shard 0");
  app.add_option("--threads", options.thread_count, "Client threads; 0 only subscribes");
  app.add_option("--duration", options.duration_seconds, "Seconds of load; SIGTERM ends it early");
  app.add_option("--submit-interval-us", options.submit_interval_us,
                 "The orders of one interval are submitted together, which limits the packet rate");
  app.add_option("--subscriber-downtime", options.subscriber_downtime_seconds,
                 "Restart the subscriber repeatedly, after this many seconds without one");
  app.add_flag("--follow-mirrors", options.should_follow_mirrors,
               "Read the stream from the mirrors instead of the memory nodes");
  auto* subscriber = app.add_option("--subscriber", options.subscriber_name,
                                    "Read the stream under this name, which survives a rotation");
  app.add_flag("--follow-shared-key", options.should_follow_shared_key,
               "Also read it with the shared key, to check that a rotation locks that key out")
      ->needs(subscriber);
  app.add_option("--order-ports", options.order_ports,
                 "HOST:PORT of each gateway, comma-separated; a fifth of the clients use them")
      ->delimiter(',');
  app.add_option("--feed-ports", options.feed_ports, "The same for the gateways' feed")
      ->delimiter(',');
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void run_threads(Recording& recording) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  if (!recording.options.feed_ports.empty()) {
    recording.writer.append_event({.kind = EventKind::kFeedStarted});
  }
  const std::jthread subscriber_thread(run_subscriber, std::ref(recording));
  const std::jthread shared_key_thread(run_shared_key_subscriber, std::ref(recording));
  const std::jthread exchange_thread(run_slot_exchange, std::ref(recording));
  const std::jthread feed_thread(run_feed, std::ref(recording));
  recording.load_start.wait();
  std::vector<std::jthread> client_threads;
  client_threads.reserve(recording.options.thread_count);
  for (uint32_t index = 0; index < recording.options.thread_count; ++index) {
    client_threads.emplace_back(run_clients, std::ref(recording), index);
  }
  const auto deadline = Clock::now() + Seconds(recording.options.duration_seconds);
  const timespec signal_timeout{.tv_nsec = 100'000'000};
  while (recording.is_load_running && Clock::now() < deadline &&
         sigtimedwait(&signals, nullptr, &signal_timeout) != SIGTERM) {
  }
  recording.is_load_running = false;
  client_threads.clear();
  recording.has_clients = false;
}

}  // namespace
}  // namespace fenceline::black_box

int main(int argc, char** argv) {
  using namespace fenceline::black_box;
  CLI::App app("Drives clients and a subscriber on a new cluster, for fenceline-checker.");
  std::string output_path;
  RecorderOptions options;
  app.add_option("--cluster", options.cluster_directory, "Cluster directory")->required();
  app.add_option("--output", output_path, "Record file")->required();
  add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  if (options.shard_index >= options.shard_count ||
      (!options.shard_hosts.empty() && options.shard_hosts.size() != options.shard_count)) {
    std::cerr << "--shard-index or --shard-hosts does not match --shard-count "
              << options.shard_count << '\n';
    return 2;
  }

  raise_descriptor_limit();
  std::ofstream output(output_path, std::ios::binary);
  if (output) {
    RecordWriter writer(output);
    Recording recording{
        options, get_value_or_exit(fenceline::Cluster::load(options.cluster_directory)), writer};
    run_threads(recording);
    writer.append_event({.kind = EventKind::kRecordingFinished});
  }
  if (!output.flush()) {
    std::cerr << "cannot write --output " << output_path << '\n';
    return 2;
  }
  return 0;
}
