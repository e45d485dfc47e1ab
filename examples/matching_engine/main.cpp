// Runs the order book as one copy of a matching engine. It prints each trade as JSON, and a summary
// with the digest of its state at the end.
#include <iostream>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "fenceline/engine.h"
#include "order_book.h"

int main(int argc, char** argv) {
  using namespace std::chrono_literals;
  std::filesystem::path cluster_directory;
  fenceline::EngineOptions options;
  CLI::App app("Price-time matching engine on a Fenceline stream");
  app.add_option("--cluster", cluster_directory, "Cluster directory")->required();
  app.add_option("--client", options.client_id,
                 "Send execution reports as this client; a further copy with it is a standby");
  app.add_option("--subscriber", options.subscriber_name, "Use keys/subscriber-NAME.key");
  app.add_option("--snapshot", options.snapshot_path, "File to resume from and to save to");
  app.add_option_function<uint32_t>(
      "--snapshot-period-ms", [&](uint32_t count) { options.snapshot_period = count * 1ms; },
      "Time between snapshots");
  app.add_option("--snapshot-interval", options.snapshot_slot_interval,
                 "Also save a snapshot, and log its digest, after each multiple of this slot");
  app.add_option_function<uint32_t>(
      "--takeover-timeout-ms", [&](uint32_t count) { options.takeover_timeout = count * 1ms; },
      "Time without a report after which a standby takes over");
  app.add_option("--divergence-end-slot", options.divergence_end_slot,
                 "Ignore the messages of a faulty copy up to this slot");
  app.add_option("--last-slot", options.last_slot, "Exit after this slot");
  CLI11_PARSE(app, argc, argv);

  std::ios::sync_with_stdio(false);
  matching_engine::OrderBook book(std::cout);
  const auto summary = fenceline::run_engine(cluster_directory, book, options);
  if (!summary) {
    std::cerr << "error: " << summary.error().message << '\n';
    return EXIT_FAILURE;
  }
  std::cout << nlohmann::json{{"first_slot", summary->status.first_slot},
                              {"last_slot", summary->status.last_slot},
                              {"trailing_event_count", summary->status.trailing_event_count},
                              {"trade_count", book.get_trade_count()},
                              {"resting_count", book.get_resting_count()},
                              {"digest", summary->digest}}
            << '\n';
}
