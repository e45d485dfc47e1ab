// The counters of each account that has logged in. They outlast its connections.
//
// Limit: a report has the kMaxReportedCount accounts with the most recent orders, so the number of
// series does not grow with gateway.toml. Thread: any.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/metrics.h"
#include "base/time.h"
#include "gateway/logins.h"

namespace fenceline::gateway {

struct AccountCounters {
  std::atomic<uint64_t> logins = 0;
  std::atomic<uint64_t> orders = 0;
  std::atomic<uint64_t> order_bytes = 0;
};

class AccountMetrics {
 public:
  static constexpr size_t kMaxReportedCount = 100;
  // The ranking counts the orders of at least this interval, and at most two of them or two
  // intervals between reports.
  static constexpr std::chrono::seconds kRankingInterval{60};

  // Ignores the case of `username`.
  [[nodiscard]] std::shared_ptr<AccountCounters> get_or_create_counters(std::string username);
  void remove_other_accounts(const LoginTable& accounts);
  void collect_metrics(TimePoint now, Metrics& metrics);

 private:
  struct Account {
    std::shared_ptr<AccountCounters> counters = std::make_shared<AccountCounters>();
    // AccountCounters::orders at the starts of the previous and the current interval.
    uint64_t previous_start_count = 0;
    uint64_t current_start_count = 0;
  };

  std::mutex mutex_;
  std::map<std::string, Account> accounts_;
  TimePoint interval_end_time_;
};

}  // namespace fenceline::gateway
