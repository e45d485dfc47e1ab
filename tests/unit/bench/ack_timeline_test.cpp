#include "bench/ack_timeline.h"

#include <gmock/gmock.h>

#include "bench/fault_state.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;
using enum ServiceExpectation;

constexpr TimePoint kStart(1h);

class AckTimelineTest : public testing::Test {
 protected:
  void add_order(Duration scheduled, Duration end,
                 OrderResult result = OrderResult::kAcknowledged) {
    timeline.add_order(
        {.result = result, .scheduled_time = kStart + scheduled, .end_time = kStart + end});
  }

  AckTimeline timeline{kStart};
};

TEST_F(AckTimelineTest, IdleTimeIsNoGap) {
  add_order(0ms, 2ms);
  add_order(900ms, 903ms);
  EXPECT_EQ(timeline.find_longest_gap(), 3ms);
}

TEST_F(AckTimelineTest, GapStartsWithOrderThatIsAcknowledgedLast) {
  add_order(10ms, 60ms);
  add_order(40ms, 45500us);
  add_order(0ms, 1ms);
  EXPECT_EQ(timeline.find_longest_gap(), 35500us);
}

TEST_F(AckTimelineTest, GapLastsUntilTheEndWithoutAnAcknowledgment) {
  add_order(0s, 1s);
  add_order(0s, 11s, OrderResult::kUnresolved);
  EXPECT_EQ(timeline.find_longest_gap(), 10s);
}

TEST(FaultStateTest, ServiceExpectationFollowsQuorums) {
  FaultState state;
  for (uint32_t index = 0; index < 5; ++index) {
    state[{Role::kReplica, index}].is_lying = index < 2;
    state[{Role::kMemoryNode, index}].is_down = index < 2;
  }
  const config::Quorums quorums = config::compute_quorums(5, 2);
  EXPECT_EQ(get_service_expectation(state, quorums), kRequired);

  state[{Role::kReplica, 2}].is_paused = true;
  EXPECT_EQ(get_service_expectation(state, quorums), kOptional);
  EXPECT_EQ(get_service_expectation(state, config::compute_quorums(5, 0)), kRequired);

  state[{Role::kMemoryNode, 2}].partition_number = 1;
  EXPECT_EQ(get_service_expectation(state, quorums), kImpossible);
}

}  // namespace
}  // namespace fenceline::bench
