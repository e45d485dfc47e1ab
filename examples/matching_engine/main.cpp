// A matching engine on fenceline::Subscriber. It prints each trade as JSON, cancels the orders of a
// client whose session closes, and resumes after the last slot of its snapshot file. With --client
// it sends each member "FILL <order number> <quantity> <price>" and "CANCELLED <order number>".
#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>

#include <fmt/core.h>
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "fenceline/subscriber.h"
#include "order_book.h"
#include "report_publisher.h"

namespace matching_engine {
namespace {

using fenceline::Result;

struct Options {
  std::filesystem::path cluster_directory;
  std::filesystem::path snapshot_path;
  uint64_t snapshot_interval = 100'000;
  uint64_t last_slot = UINT64_MAX;
  std::optional<uint32_t> client_id;
};

volatile std::sig_atomic_t is_stop_requested = 0;

Result<> flush_output() {
  if (!std::cout.flush()) {
    return tl::make_unexpected(fenceline::Error{
        fenceline::ErrorCode::kSystem,
        "cannot write to standard output; a restart prints the trades since the last snapshot"});
  }
  return {};
}

class Engine {
 public:
  explicit Engine(Options options) : options_(std::move(options)) {
    if (options_.client_id) {
      publisher_.emplace(*options_.client_id, ReportState{});
    }
  }

  // A snapshot has one line for the book and, with --client, one for the reports.
  Result<> load_snapshot() {
    std::ifstream file(options_.snapshot_path);
    if (!file) {
      return {};
    }
    std::string book_line;
    std::getline(file, book_line);
    try {
      if (options_.client_id) {
        publisher_.emplace(*options_.client_id, nlohmann::json::parse(file).get<ReportState>());
      }
    } catch (const nlohmann::json::exception&) {
      return tl::make_unexpected(fenceline::Error{fenceline::ErrorCode::kCorrupt,
                                                  "the snapshot is invalid or was written without "
                                                  "--client; delete it to replay from slot 1"});
    }
    return OrderBook::deserialize(book_line).map([&](OrderBook book) {
      book_ = std::move(book);
      const auto position = nlohmann::json::parse(book_line);
      generation_ = position.value("generation", uint64_t{0});
      if (position.contains("delivered_batch_count")) {
        delivered_batch_count_ = position.at("delivered_batch_count").get<uint64_t>();
        last_event_batch_ = position.value("last_event_batch", *delivered_batch_count_);
        cancellation_batches_ = position.value("cancellation_batches", std::vector<uint64_t>());
      } else {
        discard_trailing_events();
      }
    });
  }

  Result<> run(const fenceline::Cluster& cluster) {
    auto poller = fenceline::Poller::create();
    if (!poller) {
      return tl::make_unexpected(poller.error());
    }
    const uint64_t first_slot = book_.get_last_slot() + 1;
    Result<fenceline::Subscriber> subscriber = tl::make_unexpected(fenceline::Error{});
    const auto connect_subscriber = [&] {
      return fenceline::Subscriber::connect(
          *poller, cluster,
          {.from_slot = first_slot,
           .on_order =
               [&](const auto& order) {
                 record_position(*subscriber);
                 handle_order(order);
               },
           .on_session_event =
               [&](const auto& event) {
                 record_position(*subscriber);
                 handle_session_event(event, subscriber->get_event_batch());
               },
           .on_error = [this](const auto& error) { status_ = tl::make_unexpected(error); },
           .generation = generation_,
           .delivered_batch_count = delivered_batch_count_,
           .last_event_batch = last_event_batch_});
    };
    subscriber = connect_subscriber();
    // A snapshot that has reached --last-slot needs no orders, but a restore can have abandoned it.
    const bool is_validating_only = first_slot > 1 && !is_running();
    while (subscriber && status_ && is_stop_requested == 0 &&
           (is_validating_only ? !subscriber->get_generation() : is_running())) {
      poller->poll(std::chrono::milliseconds(100));
      // A restore can abandon the snapshot's last batches, and keep its last slot.
      if (!status_ && status_.error().code == fenceline::ErrorCode::kHistoryChanged &&
          delivered_batch_count_ && !subscriber->get_generation()) {
        status_ = discard_abandoned_events(*poller, cluster);
        subscriber = connect_subscriber();
        continue;
      }
      record_position(*subscriber);
      status_ = status_.and_then(flush_output);
      if (publisher_ && status_ && !is_validating_only) {
        status_ = publisher_->publish_reports(*poller, cluster, *subscriber);
      }
    }
    if (!subscriber) {
      return tl::make_unexpected(subscriber.error());
    }
    if (publisher_) {
      publisher_->close_session(*poller);
      record_position(*subscriber);
    }
    const OrderBook book = book_.get_book_at_last_slot();
    std::cout << nlohmann::json{{"first_slot", first_slot},
                                {"last_slot", book.get_last_slot()},
                                {"trade_count", book.get_trade_count()},
                                {"resting_count", book.get_resting_count()},
                                {"digest", book.compute_digest()}}
              << std::endl;
    return status_ ? save_snapshot() : status_;
  }

 private:
  [[nodiscard]] bool is_running() const {
    return status_ && book_.get_last_slot() < options_.last_slot;
  }

  // The batch count advances without orders too, so a restart needs no history before the snapshot.
  void record_position(const fenceline::Subscriber& subscriber) {
    if (is_running()) {
      const uint64_t generation = subscriber.get_generation().value_or(generation_);
      if (std::exchange(generation_, generation) != generation && publisher_) {
        publisher_->handle_new_generation();
      }
      delivered_batch_count_ = subscriber.get_delivered_batch_count();
    }
  }

  // Reverts the cancellations after the last slot, and their reports. A stream without a batch
  // count delivers the session events that follow that slot in the current history.
  void discard_trailing_events() {
    delivered_batch_count_.reset();
    revert_cancellations(/*kept_count=*/0);
  }

  // Reverts only the cancellations that a restore has abandoned, since retention can have removed
  // the batches of the others. Fails if the restore has abandoned the last slot too.
  Result<> discard_abandoned_events(fenceline::Poller& poller, const fenceline::Cluster& cluster) {
    // A snapshot of an earlier version has no batch numbers.
    if (cancellation_batches_.size() != book_.get_cancelled_count()) {
      discard_trailing_events();
      return {};
    }
    // A paused subscriber without session events only lowers the batch count to the shared prefix.
    Result<> status;
    auto subscriber = fenceline::Subscriber::connect(
        poller, cluster,
        {.from_slot = book_.get_last_slot() + 1,
         .on_error = [&](const auto& error) { status = tl::make_unexpected(error); },
         .generation = generation_,
         .delivered_batch_count = delivered_batch_count_});
    if (!subscriber) {
      return tl::make_unexpected(subscriber.error());
    }
    subscriber->pause_delivery();
    while (status && !subscriber->get_generation() && is_stop_requested == 0) {
      poller.poll(std::chrono::milliseconds(100));
    }
    if (subscriber->get_generation()) {
      delivered_batch_count_ = subscriber->get_delivered_batch_count();
      revert_cancellations(std::ranges::count_if(
          cancellation_batches_, [&](uint64_t batch) { return batch <= delivered_batch_count_; }));
    }
    return status;
  }

  // Reverts all but the first `kept_count` cancellations after the last slot, and their reports.
  void revert_cancellations(size_t kept_count) {
    const size_t cancelled_count = book_.get_cancelled_count() - kept_count;
    book_.revert_cancellations(kept_count);
    cancellation_batches_.resize(kept_count);
    last_event_batch_ = kept_count > 0 ? cancellation_batches_.back() : 0;
    if (publisher_ && options_.client_id) {
      ReportState state = publisher_->get_state();
      std::deque<Report>& reports = state.undelivered_reports;
      reports.resize(reports.size() - std::min(reports.size(), cancelled_count));
      publisher_.emplace(*options_.client_id, std::move(state));
    }
  }

  // The snapshot is not synced: the stream is durable, and a lost snapshot only costs a replay.
  [[nodiscard]] Result<> save_snapshot() const {
    const std::string path = options_.snapshot_path;
    // A snapshot must not pass a trade that was not printed.
    if (Result<> result = flush_output(); !result || path.empty()) {
      return result;
    }
    const std::string temporary_path = path + ".tmp";
    std::ofstream file(temporary_path);
    auto book = nlohmann::json::parse(book_.serialize());
    book["generation"] = generation_;
    if (delivered_batch_count_) {
      book["delivered_batch_count"] = *delivered_batch_count_;
      book["last_event_batch"] = last_event_batch_;
      book["cancellation_batches"] = cancellation_batches_;
    }
    file << book << '\n';
    if (publisher_) {
      file << nlohmann::json(publisher_->get_state()) << '\n';
    }
    if (!file.flush() || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
      return tl::make_unexpected(fenceline::Error{
          fenceline::ErrorCode::kSystem,
          "cannot write " + path + "; check its directory and the free disk space"});
    }
    return {};
  }

  void send_report(uint32_t recipient_id, std::string text) {
    if (publisher_) {
      publisher_->add_report({recipient_id, std::move(text)});
    }
  }

  void handle_order(const fenceline::DeliveredOrder& order) {
    if (!is_running()) {
      return;
    }
    if (publisher_) {
      publisher_->handle_order(order);
    }
    cancellation_batches_.clear();
    for (const Trade& trade : book_.apply_order(order)) {
      std::cout << nlohmann::json{{"slot", order.slot},
                                  {"buyer", trade.buyer_id},
                                  {"seller", trade.seller_id},
                                  {"quantity", trade.quantity},
                                  {"price", trade.price}}
                << '\n';
      send_report(trade.buyer_id, fmt::format("FILL {} {} {}", trade.buy_order_number,
                                              trade.quantity, trade.price));
      send_report(trade.seller_id, fmt::format("FILL {} {} {}", trade.sell_order_number,
                                               trade.quantity, trade.price));
    }
    if (order.slot % options_.snapshot_interval == 0) {
      status_ = save_snapshot();
    }
  }

  void handle_session_event(const fenceline::SessionEvent& event, uint64_t batch_number) {
    if (!is_running()) {
      return;
    }
    if (publisher_) {
      publisher_->handle_session_event(event);
    }
    // After a gateway's planned restart, the member's next session keeps its orders.
    if (event.kind == fenceline::SessionEventKind::kClosed &&
        event.cause != fenceline::SessionCloseCause::kHandedOver) {
      for (const LimitOrder& order : book_.cancel_client_orders(event.client_id)) {
        last_event_batch_ = batch_number;
        cancellation_batches_.push_back(batch_number);
        send_report(order.client_id, fmt::format("CANCELLED {}", order.order_number));
      }
    }
  }

  Options options_;
  OrderBook book_;
  // The history generation in which the book's last slot was read.
  uint64_t generation_ = 0;
  std::optional<uint64_t> delivered_batch_count_;
  // The batch of the last close that cancelled an order.
  uint64_t last_event_batch_ = 0;
  // The batch of each cancellation after the last slot.
  std::vector<uint64_t> cancellation_batches_;
  std::optional<ReportPublisher> publisher_;
  Result<> status_;
};

Result<> run_engine(const Options& options) {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int /*signal_number*/) { is_stop_requested = 1; });
  }
  const auto cluster = fenceline::Cluster::load(options.cluster_directory);
  if (!cluster) {
    return tl::make_unexpected(cluster.error());
  }
  Engine engine(options);
  return engine.load_snapshot().and_then([&] { return engine.run(*cluster); });
}

}  // namespace
}  // namespace matching_engine

int main(int argc, char** argv) {
  matching_engine::Options options;
  CLI::App app("Price-time matching engine on a Fenceline stream");
  app.add_option("--cluster", options.cluster_directory, "Cluster directory")->required();
  app.add_option("--snapshot", options.snapshot_path,
                 "File to resume from and to save the book to");
  app.add_option("--snapshot-interval", options.snapshot_interval, "Slots between snapshots")
      ->check(CLI::PositiveNumber);
  app.add_option("--last-slot", options.last_slot,
                 "Print the book digest and exit after this slot");
  app.add_option("--client", options.client_id,
                 "Send execution reports as this client; a further copy with it is a standby");
  CLI11_PARSE(app, argc, argv);

  if (const auto result = matching_engine::run_engine(options); !result) {
    std::cerr << "error: " << result.error().message << '\n';
    return EXIT_FAILURE;
  }
}
