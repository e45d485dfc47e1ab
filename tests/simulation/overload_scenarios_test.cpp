// Followers give a correct but overloaded or replaying leader more time, and a liar gains little.
#include <deque>

#include <gmock/gmock.h>

#include "sequencer/peer_protocol.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using faulty::decode_frame;
using testing::IsEmpty;

// Discards direct submissions, and delays each forwarded escalation by `delay`.
class ForwardedOnly final : public faulty::Lie {
 public:
  ForwardedOnly(faulty::LieContext& context, const Duration& delay) : Lie(context), delay_(delay) {}

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (decode_frame<sequencer::ForwardedEntries>(frame)) {
      delayed_frames_.push_back({get_time() + delay_, link, copy_bytes(frame)});
    } else if (!decode_frame<sequencer::Submission>(frame) &&
               !decode_frame<sequencer::Escalation>(frame)) {
      deliver_frame(link, frame);
    }
  }

  TimePoint poll() override {
    for (; !delayed_frames_.empty(); delayed_frames_.pop_front()) {
      const DelayedFrame& front = delayed_frames_.front();
      if (front.due_time > get_time()) {
        return front.due_time;
      }
      deliver_frame(front.link, front.bytes);
    }
    return kNoDeadline;
  }

 private:
  struct DelayedFrame {
    TimePoint due_time;
    wire::LinkId link;
    Bytes bytes;
  };

  const Duration& delay_;
  std::deque<DelayedFrame> delayed_frames_;
};

void sequence_only_forwarded(ReplicaProcess& leader, const Duration& delay) {
  leader.set_lie([&delay](faulty::LieContext& context) {
    return std::make_unique<ForwardedOnly>(context, delay);
  });
}

SimulationOptions make_options(uint32_t client_count) {
  SimulationOptions options;
  options.cluster.client_count = client_count;
  return options;
}

void submit_from_clients(Simulation& simulation, size_t first_index = 0) {
  for (size_t index = first_index; index < simulation.get_clients().size(); ++index) {
    ASSERT_EQ(simulation.get_client(index).submit_orders(1), 1U);
  }
}

TEST(OverloadScenario, RetransmissionDelayDeposesNoOverloadedLeader) {
  SimulationOptions options = make_options(200);
  // With the delay below, the cluster sequences about 200 entries a second.
  options.cluster.tuning.max_batches_in_flight = 1;
  options.cluster.tuning.max_batch_entries = 1;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  ReplicaProcess& leader = simulation.get_replica(0);
  simulation.get_network().set_extra_delay({&leader}, simulation.get_memory_nodes(), 4ms);
  submit_from_clients(simulation);
  const auto stall_leader = [&] {
    simulation.get_network().hold_frames({&leader}, simulation.get_memory_nodes());
    simulation.run_for(250ms);
    simulation.get_network().release_frames({&leader}, simulation.get_memory_nodes());
    simulation.run_for(3s);
  };
  simulation.run_for(400ms);
  stall_leader();
  EXPECT_EQ(simulation.get_epoch().term, 0U);
  // The backlog is gone, and the ordinary timeout applies again.
  stall_leader();
  EXPECT_EQ(simulation.get_epoch().term, 1U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(OverloadScenario, LeaderThatFeignsOverloadLosesTheLongerTimeout) {
  constexpr size_t kIdleClientCount = 60;
  Duration delay = 300ms;
  Simulation simulation(make_options(300 + kIdleClientCount));
  ASSERT_TRUE(simulation.wait_until_ready());
  sequence_only_forwarded(simulation.get_replica(0), delay);
  submit_from_clients(simulation, kIdleClientCount);
  simulation.run_for(500ms);
  delay = 700ms;
  // These clients have the oldest entries, so their short waits precede the long ones.
  for (size_t index = 0; index < kIdleClientCount; ++index) {
    simulation.get_client(index).submit_orders(1);
    simulation.run_for(120ms);
  }
  ASSERT_TRUE(simulation.wait_until_ready(30s));
  EXPECT_EQ(simulation.get_epoch().term, 1U);
  EXPECT_LT(simulation.get_history().get_max_latency(), 3s);
}

TEST(OverloadScenario, LeaderThatSequencesForwardedEntriesJustInTimeIsDeposed) {
  const Duration delay = 350ms;
  Simulation simulation(make_options(600));
  ASSERT_TRUE(simulation.wait_until_ready());
  sequence_only_forwarded(simulation.get_replica(0), delay);
  submit_from_clients(simulation);
  ASSERT_TRUE(simulation.wait_until_ready(30s));
  EXPECT_EQ(simulation.get_epoch().term, 1U);
  EXPECT_LT(simulation.get_history().get_max_latency(), 5s);
}

struct BacklogCase {
  uint32_t client_count = 0;
  Duration delay{};
  uint64_t leader_timeout_microseconds = 0;
};

TEST(OverloadScenario, NeedsManyWaitingClientsAndALeaderThatServesThem) {
  // A follower forwards for 32 clients at a time, so 63 leave one too few in its queue.
  for (const BacklogCase& backlog :
       {BacklogCase{63, 200ms, 100'000}, {200, 1h, 100'000}, {200, 200ms, 400'000}}) {
    Simulation simulation(make_options(backlog.client_count));
    ASSERT_TRUE(simulation.wait_until_ready());
    sequence_only_forwarded(simulation.get_replica(0), backlog.delay);
    submit_from_clients(simulation);
    simulation.run_for(620ms);
    EXPECT_EQ(simulation.get_replica(3).get_metric("leader_timeout_microseconds"),
              backlog.leader_timeout_microseconds)
        << backlog.client_count;
  }
}

class RestartScenario : public testing::Test {
 protected:
  // Leaves a checkpoint, and after it a tail of orders that the followers must replay.
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.get_client(0).submit_orders(100, kKiB);
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.run_for(100ms);
  }

  void restart_followers() {
    for (const uint32_t index : {1, 2, 3, 4}) {
      simulation.get_replica(index).restart();
    }
  }

  const Duration delay = 1h;
  Simulation simulation;
};

TEST_F(RestartScenario, RestartedFollowersAllowForAReplayAndThenDeposeACensor) {
  sequence_only_forwarded(simulation.get_replica(0), delay);
  restart_followers();
  simulation.get_client(0).submit_orders(1);
  simulation.run_for(1400ms);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
  simulation.run_for(400ms);
  EXPECT_EQ(simulation.get_epoch().term, 1U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(RestartScenario, RestartedFollowersDetectAFastClockAtOnce) {
  restart_followers();
  simulation.get_replica(0).set_clock_skew(1min);
  simulation.start_load();
  simulation.run_for(500ms);
  EXPECT_GT(sum_metric(simulation.get_replicas(), "lies_detected_total", "clock_skew"), 0U);
}

TEST_F(RestartScenario, RestartedFollowersJudgeOldTimestampsOnlyAfterTheReplay) {
  simulation.get_replica(0).set_clock_skew(-1min);
  restart_followers();
  simulation.start_load();
  simulation.run_for(2800ms);
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "lies_detected_total", "clock_skew"), 0U);
  simulation.run_for(1s);
  EXPECT_GT(sum_metric(simulation.get_replicas(), "lies_detected_total", "clock_skew"), 0U);
}

}  // namespace
}  // namespace fenceline::simulation
