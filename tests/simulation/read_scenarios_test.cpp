// Reads that can reach only stale nodes, or that run on a slow cluster.
#include <gmock/gmock.h>

#include "session/client_protocol.h"
#include "simulation/promises.h"
#include "simulation/scripted_ingress.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// Answers each query of a client with all the replies that it has relayed before.
class ReplyReplay final : public faulty::Lie {
 public:
  ReplyReplay(faulty::LieContext& context, const bool& is_enabled)
      : Lie(context), is_enabled_(is_enabled) {}

  void filter_outgoing(wire::LinkId link, Principal peer, ByteView frame) override {
    if (faulty::decode_frame<session::QueryReply>(frame)) {
      replies_[peer].push_back(copy_bytes(frame));
    }
    send_frame(link, frame);
  }

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    if (const auto request = faulty::decode_frame<session::QueryRequest>(frame);
        request && is_enabled_) {
      for (const Bytes& reply_frame : replies_[peer]) {
        auto reply = faulty::decode_frame<session::QueryReply>(reply_frame).value();
        reply.request_id = request->request_id;
        send_lie(link, reply);
      }
    }
    deliver_frame(link, frame);
  }

 private:
  const bool& is_enabled_;
  std::map<Principal, std::vector<Bytes>> replies_;
};

// Discards the incoming frames that hold one of `Messages`.
template <typename... Messages>
class FrameLoss final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (!(faulty::decode_frame<Messages>(frame) || ...)) {
      deliver_frame(link, frame);
    }
  }
};

TEST(ReadScenario, LaggingIngressServesNoStaleReadAndDeposesNoLeader) {
  Simulation simulation;
  ReplicaProcess& follower = simulation.get_replica(3);
  // The follower sees decisions, but cannot fetch the batches that it has missed.
  follower.set_lie([](faulty::LieContext& context) {
    return std::make_unique<FrameLoss<memory::ReadReply, memory::HistoryReply>>(context);
  });
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.get_network().disconnect_groups({&follower}, simulation.get_memory_nodes());
  simulation.get_client(0).submit_orders(1);
  simulation.run_for(200ms);
  simulation.get_network().heal();
  ASSERT_TRUE(simulation.wait_until([&] { return follower.get_metric("lag_batches") > 0; }));

  // Its first ingress is the follower.
  ClientProcess& reader = simulation.get_client(3);
  reader.restart_as_read_only();
  reader.read_latest_slot();
  simulation.run_for(1s);
  EXPECT_EQ(reader.get_pending_count(), 0U);
  EXPECT_GT(follower.get_metric("lag_batches"), 0U);
  EXPECT_EQ(follower.get_metric("lies_detected_total"), 0U);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ReadScenario, ReadsPutNothingInTheLog) {
  Simulation simulation;
  simulation.run_for(1s);
  const session::StateMachine& state = simulation.get_leader().get_core().get_state_machine();
  const uint64_t entry_count = state.get_entry_count();
  simulation.get_client(0).read_latest_slot();
  simulation.get_client(1).read_slot(1);
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_EQ(simulation.get_history().get_completed_read_count(), 2U);
  EXPECT_EQ(state.get_entry_count(), entry_count);
}

// Scripted clients flood all replicas with queries, half of which can never be answered. The
// parameter is their number.
class QueryFloodScenario : public testing::TestWithParam<uint32_t> {
 protected:
  static SimulationOptions make_options() {
    SimulationOptions options{.scripted_client_count = GetParam()};
    options.cluster.client_count = GetParam() + 1;
    return options;
  }

  void SetUp() override {
    for (uint32_t id = 1; id <= GetParam(); ++id) {
      flooders.push_back(&simulation.add_scripted_peer(to_principal(ClientId{id})));
    }
    ASSERT_TRUE(simulation.wait_until_ready());
    reader.restart_as_read_only();
    run_flood(400ms);
  }

  void run_flood(Duration duration) {
    for (const TimePoint end = simulation.get_time() + duration; simulation.get_time() < end;) {
      ScriptedPeer& flooder = *flooders[++request_count % flooders.size()];
      session::QueryRequest request{.request_id = request_count,
                                    .query = session::SlotQuery{UINT32_MAX}};
      if (simulation.get_random().draw_chance(50)) {
        request.query = session::StatusQuery{flooder.generate_random<session::Nonce>()};
      }
      flooder.send_to(simulation.get_replicas(), request);
      simulation.run_for(100us);
    }
  }

  Simulation simulation{make_options()};
  ClientProcess& reader = simulation.get_client(0);
  std::vector<ScriptedPeer*> flooders;
  size_t request_count = 0;
};

TEST_P(QueryFloodScenario, ReadOfAnotherClientIsServedPromptly) {
  reader.read_latest_slot();
  run_flood(330ms);
  EXPECT_EQ(reader.get_pending_count(), 0U);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
}

TEST_P(QueryFloodScenario, ReadOnlyClientLeavesALeaderThatIgnoresIt) {
  set_ingress_script(simulation.get_leader(), {.reply_delay = Duration::max()});
  reader.read_latest_slot();
  run_flood(800ms);
  EXPECT_EQ(reader.get_pending_count(), 0U);
  EXPECT_EQ(reader.get_metric("ingress_timeouts_total"), 1U);
}

INSTANTIATE_TEST_SUITE_P(Flooders, QueryFloodScenario, testing::Values(1, 100));

TEST(ReadScenario, ResumedOldLeaderAnswersNoReadAndReplaysNoAnswer) {
  bool is_replaying = false;
  Simulation simulation;
  ReplicaProcess& old_leader = simulation.get_replica(0);
  ClientProcess& reader = simulation.get_client(0);
  old_leader.set_lie([&](faulty::LieContext& context) {
    return std::make_unique<ReplyReplay>(context, is_replaying);
  });
  ASSERT_TRUE(simulation.wait_until_ready());
  reader.read_latest_slot();
  ASSERT_TRUE(simulation.wait_until_ready());

  old_leader.pause();
  simulation.get_network().isolate_group({&old_leader, &reader});
  simulation.get_client(1).submit_orders(1);
  ASSERT_TRUE(simulation.wait_until_ready());
  ASSERT_EQ(simulation.get_history().get_known_slot(), 1U);

  is_replaying = true;
  old_leader.resume();
  reader.read_latest_slot();
  reader.read_slot(1);
  simulation.run_for(1s);
  EXPECT_EQ(old_leader.get_metric("is_leader"), 1U);
  EXPECT_GT(reader.get_metric("invalid_macs_total"), 0U);
  EXPECT_EQ(reader.get_pending_count(), 2U);

  simulation.heal();
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_EQ(simulation.get_history().get_completed_read_count(), 3U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ReadScenario, ReadOnlyClientThatRetriesThroughAnOutageAccusesNoLeader) {
  Simulation simulation;
  ClientProcess& reader = simulation.get_client(0);
  reader.restart_as_read_only();
  for (int outage = 0; outage < 2; ++outage) {
    simulation.run_for(2s);
    simulation.get_network().isolate_group(simulation.get_memory_nodes());
    reader.read_latest_slot();
    simulation.run_for(3s);
    ASSERT_EQ(reader.get_pending_count(), 1U);
    simulation.heal();
    ASSERT_TRUE(simulation.wait_until_ready());
  }
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "lies_detected_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ReadScenario, ReadOnlyClientThatCannotReachTheLeaderIsServedThroughTheFollowers) {
  Simulation simulation;
  ClientProcess& reader = simulation.get_client(0);
  reader.restart_as_read_only();
  simulation.run_for(100ms);
  simulation.get_network().cut_one_way({&reader}, {&simulation.get_leader()});
  reader.read_latest_slot();
  simulation.run_for(2s);
  EXPECT_EQ(reader.get_pending_count(), 0U);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ReadScenario, ReadOnlyClientIsServedThoughEachAnswerExceedsItsTimeout) {
  Simulation simulation;
  ClientProcess& reader = simulation.get_client(0);
  reader.restart_as_read_only();
  simulation.run_for(100ms);
  simulation.get_network().set_extra_delay(simulation.get_replicas(), {&reader}, 1200ms);
  reader.read_latest_slot();
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_EQ(simulation.get_history().get_completed_read_count(), 1U);
  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ReadScenario, ReadsBypassTheBacklogOfTheirClient) {
  SimulationOptions options;
  // With the delay below, the cluster sequences about 200 entries a second.
  options.cluster.tuning.max_batches_in_flight = 1;
  options.cluster.tuning.max_batch_entries = 1;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_memory_nodes(),
                                           5ms);
  for (size_t entry_count = 0; entry_count < 200; ++entry_count) {
    for (size_t index = 0; index < options.cluster.client_count; ++index) {
      ASSERT_EQ(simulation.get_client(index).submit_orders(1), 1U);
    }
    simulation.run_for(10us);
  }
  ClientProcess& reader = simulation.get_client(0);
  reader.read_latest_slot();
  reader.read_slot(1'000'000);
  EXPECT_TRUE(simulation.wait_until(
      [&] { return simulation.get_history().get_completed_read_count() == 2; }, 1s));
  EXPECT_GT(reader.get_pending_count(), 100U);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ReadScenario, FollowersServeTheReadsOfManyClientsAtOnce) {
  SimulationOptions options;
  options.cluster.client_count = 100;
  Simulation simulation(options);
  for (size_t index = 0; index < options.cluster.client_count; ++index) {
    simulation.get_client(index).restart_as_read_only();
  }
  simulation.run_for(100ms);
  // As if the leader had paused their links.
  simulation.get_network().hold_frames(simulation.get_clients(), {&simulation.get_leader()});
  for (size_t index = 0; index < options.cluster.client_count; ++index) {
    simulation.get_client(index).read_latest_slot();
  }
  // One timeout, and 50 ms for all reads.
  simulation.run_for(550ms);
  EXPECT_EQ(simulation.get_history().get_completed_read_count(), options.cluster.client_count);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ReadScenario, SubscriberThatReachesTwoStaleNodesWaits) {
  Simulation simulation;
  SubscriberProcess& subscriber = simulation.get_subscriber(0);
  ASSERT_TRUE(simulation.wait_until_ready());
  ProcessGroup minority = simulation.get_memory_nodes({3, 4});
  minority.push_back(&subscriber);
  simulation.get_network().isolate_group(minority);
  simulation.get_client(0).submit_orders(1);
  ASSERT_TRUE(simulation.wait_until_ready());

  subscriber.catch_up();
  simulation.run_for(1s);
  EXPECT_EQ(subscriber.get_pending_read_count(), 1U);

  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
