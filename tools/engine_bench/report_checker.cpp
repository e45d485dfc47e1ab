#include "report_checker.h"

#include <charconv>

#include "base/error.h"
#include "fenceline/subscriber.h"

namespace fenceline::engine_bench {
namespace {

using namespace std::chrono_literals;

enum class OrderState : uint8_t { kAwaitingFill, kFilled, kResting };

class ReportChecker {
 public:
  ReportChecker(const LoadOptions& options, TimePoint start_time)
      : options_(options), start_time_(start_time), orders_(options.client_count) {}

  void record_slot(const DeliveredOrder& order) {
    log_.last_slot = order.slot;
    if (order.message) {
      record_report(*order.message);
    } else if (!order.is_void) {
      const bool is_trading = order.payload.ends_with(kTradingPrice);
      orders_.at(order.client_id)
          .push_back(is_trading ? OrderState::kAwaitingFill : OrderState::kResting);
      missing_count_ += is_trading ? 1 : 0;
      ++log_.order_count;
    }
  }

  void record_error(const Error& error) { result_ = tl::make_unexpected(error); }

  [[nodiscard]] const Result<>& get_result() const { return result_; }
  [[nodiscard]] uint64_t get_missing_count() const { return missing_count_; }
  [[nodiscard]] CheckedLog& get_log() { return log_; }

 private:
  // A restore closes all sessions, so a report can also be a cancellation.
  void record_report(const AddressedMessage& message) {
    const std::string_view fields = message.payload.substr(message.payload.find(' ') + 1);
    uint64_t number = 0;
    std::from_chars(fields.data(), fields.data() + fields.size(), number);
    std::vector<OrderState>& orders = orders_.at(message.recipient_id);
    if (number == 0 || number > orders.size() || orders[number - 1] == OrderState::kFilled ||
        (orders[number - 1] == OrderState::kResting && message.payload.starts_with("FILL"))) {
      result_ = make_error(ErrorCode::kCorrupt, "slot {} has the repeated or wrong report '{}'",
                           log_.last_slot, message.payload);
      return;
    }
    if (std::exchange(orders[number - 1], OrderState::kFilled) == OrderState::kAwaitingFill) {
      --missing_count_;
      const Duration send_delay = options_.get_send_delay(message.recipient_id, number);
      const size_t second = send_delay / 1s;
      log_.delays.resize(std::max(log_.delays.size(), second + 1));
      log_.delays[second].push_back(std::chrono::steady_clock::now() - start_time_ - send_delay);
    }
  }

  LoadOptions options_;
  TimePoint start_time_;
  // By client and order number.
  std::vector<std::vector<OrderState>> orders_;
  uint64_t missing_count_ = 0;
  CheckedLog log_;
  Result<> result_;
};

}  // namespace

Result<CheckedLog> check_reports(const Cluster& cluster, const LoadOptions& options,
                                 TimePoint start_time, uint64_t min_order_count) {
  Result<Poller> poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(poller);
  ReportChecker checker(options, start_time);
  Result<Subscriber> subscriber =
      Subscriber::connect(*poller, cluster,
                          {.on_order = [&](const auto& order) { checker.record_slot(order); },
                           .on_error = [&](const Error& error) { checker.record_error(error); },
                           .is_matching_engine = true});
  FENCELINE_RETURN_IF_ERROR(subscriber);
  bool is_caught_up = false;
  subscriber->catch_up([&](uint64_t /*last_slot*/) { is_caught_up = true; });
  CheckedLog& log = checker.get_log();
  const auto is_complete = [&] {
    return !checker.get_result() ||
           (is_caught_up && log.order_count >= min_order_count && checker.get_missing_count() == 0);
  };
  while (!is_complete()) {
    const uint64_t last_slot = log.last_slot;
    if (!poller->poll_until([&] { return is_complete() || log.last_slot > last_slot; }, 30s)) {
      return make_error(ErrorCode::kTimeout, "{} of {} orders lack their report",
                        checker.get_missing_count(), log.order_count);
    }
  }
  FENCELINE_RETURN_IF_ERROR(checker.get_result());
  return std::move(log);
}

}  // namespace fenceline::engine_bench
