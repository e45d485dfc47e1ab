// Plants a violation of each rule of P5.
#include "checker/availability.h"

#include <gtest/gtest.h>

namespace fenceline::checker {
namespace {

using namespace std::chrono_literals;
using enum ServiceExpectation;

constexpr TimePoint kStart(1h);

Wait make_wait(Duration start_offset, Duration end_offset,
               Operation operation = Operation::kOrder) {
  return {operation, 0, kStart + start_offset, kStart + end_offset};
}

// With an outage from 10 s to 20 s.
size_t count_violations(const Wait& commit, ServiceExpectation outage = kImpossible) {
  WaitLog log;
  log.add_commit(commit);
  return check_availability(log, {{kStart}, {kStart + 10s, outage}, {kStart + 20s}})
      .violations.size();
}

TEST(AvailabilityTest, OtherAcknowledgmentsDoNotRestartATimer) {
  for (const Operation operation : {Operation::kOrder, Operation::kSession, Operation::kRead,
                                    Operation::kStream, Operation::kProgress}) {
    WaitLog log;
    log.add_wait(make_wait(0s, 5001ms, operation));
    for (Duration offset = 0s; offset < 6s; offset += 1ms) {
      log.add_commit(make_wait(offset, offset + 200ms));
    }
    const AvailabilityVerdict verdict = check_availability(log, {{kStart}});
    ASSERT_EQ(verdict.violations.size(), 1);
    EXPECT_EQ(verdict.violations[0].promise, "P5");
    EXPECT_TRUE(verdict.violations[0].evidence.starts_with(get_operation_name(operation)));
    EXPECT_EQ(verdict.longest_wait_times.at(operation), 5001ms);
  }
}

TEST(AvailabilityTest, RepairRestartsATimer) {
  EXPECT_EQ(count_violations(make_wait(5s, 25s)), 0);
  EXPECT_EQ(count_violations(make_wait(5s, 25001ms)), 1);
}

TEST(AvailabilityTest, OutageDoesNotExcuseAnEarlierWait) {
  EXPECT_EQ(count_violations(make_wait(4999ms, 21s)), 1);
}

TEST(AvailabilityTest, ToleratedFaultDoesNotRestartATimer) {
  EXPECT_EQ(count_violations(make_wait(7s, 13s), kRequired), 1);
}

TEST(AvailabilityTest, NewOrderMustNotBeAcknowledgedWithoutAQuorum) {
  EXPECT_EQ(count_violations(make_wait(9999ms, 10001ms)), 0);
  EXPECT_EQ(count_violations(make_wait(15s, 20s)), 0);
  EXPECT_EQ(count_violations(make_wait(15s, 15001ms), kOptional), 0);
  EXPECT_EQ(count_violations(make_wait(15s, 15001ms)), 1);
}

}  // namespace
}  // namespace fenceline::checker
