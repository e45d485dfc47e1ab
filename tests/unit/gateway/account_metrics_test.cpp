// Which accounts have series of their own.
#include "gateway/account_metrics.h"

#include <gtest/gtest.h>

namespace fenceline::gateway {
namespace {

class AccountMetricsTest : public testing::Test {
 protected:
  // Advances the time by one ranking interval.
  Metrics collect_metrics() {
    Metrics metrics;
    accounts_.collect_metrics(now_ += AccountMetrics::kRankingInterval, metrics);
    return metrics;
  }
  uint64_t get_reported_orders(std::string_view username) {
    return collect_metrics().get_value("gateway_account_orders_total", username);
  }

  AccountMetrics accounts_;
  TimePoint now_;
};

TEST_F(AccountMetricsTest, RecentOrdersOutrankEarlierOnesWithinTheLimit) {
  for (int index = 0; index < 1000; ++index) {
    accounts_.get_or_create_counters("A" + std::to_string(index))->orders = 1'000'000;
  }
  accounts_.get_or_create_counters("Z")->orders = 1;
  EXPECT_EQ(collect_metrics().samples.size(), 3 * AccountMetrics::kMaxReportedCount);
  accounts_.get_or_create_counters("z")->orders += 5;
  EXPECT_EQ(get_reported_orders("Z"), 6);
}

TEST_F(AccountMetricsTest, RemovedAccountHasNoSeries) {
  accounts_.get_or_create_counters("KEPT")->orders = 1;
  accounts_.get_or_create_counters("GONE")->orders = 2;
  accounts_.remove_other_accounts({{"KEPT", {}}});
  EXPECT_EQ(get_reported_orders(/*username=*/{}), 1);
}

}  // namespace
}  // namespace fenceline::gateway
