#include "gateway/account_metrics.h"

#include <algorithm>

#include <absl/strings/ascii.h>

namespace fenceline::gateway {

std::shared_ptr<AccountCounters> AccountMetrics::get_or_create_counters(std::string username) {
  absl::AsciiStrToUpper(&username);
  const std::lock_guard lock(mutex_);
  return accounts_[std::move(username)].counters;
}

void AccountMetrics::remove_other_accounts(const LoginTable& accounts) {
  const std::lock_guard lock(mutex_);
  std::erase_if(accounts_, [&](const auto& entry) { return !accounts.contains(entry.first); });
}

void AccountMetrics::collect_metrics(TimePoint now, Metrics& metrics) {
  struct RankedAccount {
    uint64_t recent_order_count;
    const std::string* username;
    const AccountCounters* counters;
  };

  const std::lock_guard lock(mutex_);
  const bool has_interval_ended = now >= interval_end_time_;
  if (has_interval_ended) {
    interval_end_time_ = now + kRankingInterval;
  }
  std::vector<RankedAccount> ranking;
  for (auto& [username, account] : accounts_) {
    const uint64_t order_count = account.counters->orders;
    if (has_interval_ended) {
      account.previous_start_count = std::exchange(account.current_start_count, order_count);
    }
    ranking.push_back(
        {order_count - account.previous_start_count, &username, account.counters.get()});
  }
  std::ranges::stable_sort(ranking, std::greater(), &RankedAccount::recent_order_count);
  ranking.resize(std::min(ranking.size(), kMaxReportedCount));
  for (const RankedAccount& account : ranking) {
    const MetricLabel label{"account", *account.username};
    metrics.add_counter("gateway_account_logins_total", account.counters->logins, label);
    metrics.add_counter("gateway_account_orders_total", account.counters->orders, label);
    metrics.add_counter("gateway_account_order_bytes_total", account.counters->order_bytes, label);
  }
}

}  // namespace fenceline::gateway
