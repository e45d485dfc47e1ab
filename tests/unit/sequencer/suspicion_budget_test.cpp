#include <gtest/gtest.h>

#include "sequencer/clock_monitor.h"
#include "sequencer/complaint_budget.h"

namespace fenceline::sequencer {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStart{1h};
constexpr WallTime kLocalTime{1000h};

// Counts the leaders deposed in one minute in which `client_count` clients complain continuously.
int count_leader_changes(ComplaintBudget& budget, uint32_t client_count) {
  int change_count = 0;
  for (TimePoint now = kStart; now < kStart + 1min; now += 100ms) {
    for (uint32_t client = 0; client < client_count; ++client) {
      budget.add_complaint({client}, now);
    }
    budget.poll(now);
    if (budget.has_accepted_complaint()) {
      ++change_count;
      budget.on_term_change();
    }
  }
  return change_count;
}

TEST(ComplaintBudgetTest, OneClientCannotExhaustTheBudgetOfAnother) {
  ComplaintBudget budget(2);
  EXPECT_EQ(count_leader_changes(budget, 1), 2);
  EXPECT_TRUE(budget.add_complaint({1}, kStart + 1min));
  budget.poll(kStart + 1min);
  EXPECT_TRUE(budget.has_accepted_complaint());
}

TEST(ComplaintBudgetTest, ManyClientsShareOneRate) {
  ComplaintBudget budget(2);
  EXPECT_EQ(count_leader_changes(budget, 100), 4 + 5);
}

TEST(ComplaintBudgetTest, IgnoresComplaintsWhenNoReplicaMayLie) {
  ComplaintBudget budget(0);
  EXPECT_EQ(count_leader_changes(budget, 100), 0);
}

TEST(ClockMonitorTest, ReportsAFastClockAtOnceButNotInEveryTerm) {
  ClockMonitor monitor;
  int report_count = 0;
  for (int term = 0; term < 100; ++term) {
    report_count += monitor.check_timestamp(kLocalTime + 1min, kLocalTime, kStart) ? 1 : 0;
    monitor.on_term_change();
  }
  EXPECT_EQ(report_count, 4);
}

TEST(ClockMonitorTest, ReportsASlowClockButNotADelayedBatch) {
  ClockMonitor monitor;
  monitor.check_timestamp(kLocalTime - 1min, kLocalTime, kStart);
  monitor.check_timestamp(kLocalTime, kLocalTime, kStart + 1s);
  EXPECT_FALSE(monitor.is_leader_skewed());
  for (Duration elapsed = 2s; elapsed < 6s; elapsed += 1s) {
    monitor.check_timestamp(kLocalTime - 1min, kLocalTime, kStart + elapsed);
  }
  EXPECT_TRUE(monitor.is_leader_skewed());
}

}  // namespace
}  // namespace fenceline::sequencer
