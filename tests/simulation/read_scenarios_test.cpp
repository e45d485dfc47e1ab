// Reads that can reach only stale nodes, or that run on a slow cluster.
#include <gmock/gmock.h>

#include "session/client_protocol.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// Answers each frame of a client with that client's last acknowledgment, as it was and renumbered.
class AcknowledgmentReplay final : public faulty::Lie {
 public:
  AcknowledgmentReplay(faulty::LieContext& context, const bool& is_enabled)
      : Lie(context), is_enabled_(is_enabled) {}

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (faulty::decode_frame<sequencer::Acknowledgment>(frame)) {
      last_frames_[link] = copy_bytes(frame);
    }
    send_frame(link, frame);
  }

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (auto replayed = faulty::decode_frame<sequencer::Acknowledgment>(last_frames_[link]);
        replayed && is_enabled_) {
      send_lie(link, *replayed);
      ++replayed->entry.sequence;
      send_lie(link, *replayed);
    }
    deliver_frame(link, frame);
  }

 private:
  const bool& is_enabled_;
  std::map<wire::LinkId, Bytes> last_frames_;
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

template <typename... Messages>
void discard_messages(ReplicaProcess& replica) {
  replica.set_lie([](faulty::LieContext& context) {
    return std::make_unique<FrameLoss<Messages...>>(context);
  });
}

// Discards the read barriers of client 0.
class BarrierCensorship final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    const auto barrier = faulty::decode_frame<sequencer::ForwardedReadBarrier>(frame);
    if (barrier ? barrier->client != ClientId{0} : peer != to_principal(ClientId{0})) {
      deliver_frame(link, frame);
    }
  }
};

void censor_barriers(ReplicaProcess& leader) {
  discard_messages<sequencer::ReadBarrierRequest, sequencer::ForwardedReadBarrier>(leader);
}

TEST(ReadScenario, LaggingFollowerDoesNotAccuseTheLeaderOfIgnoringADecidedBarrier) {
  Simulation simulation;
  ReplicaProcess& follower = simulation.get_replica(3);
  // The follower sees decisions, but cannot fetch the batches that it has missed.
  discard_messages<memory::ReadReply, memory::HistoryReply>(follower);
  ClientProcess& reader = simulation.get_client(0);
  reader.restart_as_read_only();
  simulation.run_for(200ms);
  simulation.get_network().disconnect_groups({&follower}, simulation.get_memory_nodes());
  simulation.run_for(200ms);
  simulation.get_network().heal();
  ASSERT_TRUE(simulation.wait_until([&] { return follower.get_metric("lag_batches") > 0; }));

  simulation.get_network().hold_frames({&reader}, {&simulation.get_leader()});
  reader.read_latest_slot();
  // Beyond the follower's timeout of 0.6 s, but before a checkpoint lets it skip the batches.
  simulation.run_for(1s);
  EXPECT_EQ(reader.get_pending_count(), 0U);
  EXPECT_GT(follower.get_metric("lag_batches"), 0U);
  EXPECT_EQ(follower.get_metric("lies_detected_total", "censorship"), 0U);
}

TEST(ReadScenario, FollowersTimeOnlyTheBarriersOfReadOnlyClients) {
  Simulation simulation;
  censor_barriers(simulation.get_replica(0));
  ClientProcess& read_only_client = simulation.get_client(1);
  read_only_client.restart_as_read_only();
  ASSERT_TRUE(simulation.wait_until_ready());

  // The session's barrier is decided, but its answer is late, so the client retries the other kind.
  ClientProcess& trading_client = simulation.get_client(0);
  simulation.get_network().set_extra_delay(simulation.get_replicas(), {&trading_client}, 1500ms);
  trading_client.read_latest_slot();
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_EQ(simulation.get_epoch().term, 0U);

  read_only_client.read_latest_slot();
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_EQ(simulation.get_epoch().term, 1U);
  EXPECT_GE(sum_metric(simulation.get_replicas(), "lies_detected_total", "censorship"), 3U);
}

// Scripted clients flood the followers with untimed retries.
class BarrierFloodScenario : public testing::Test {
 protected:
  static constexpr uint32_t kMaxFlooderCount = 100;

  static SimulationOptions make_options() {
    SimulationOptions options{.scripted_client_count = kMaxFlooderCount};
    options.cluster.client_count = kMaxFlooderCount + 1;
    return options;
  }

  void connect_flooders(uint32_t flooder_count) {
    for (uint32_t id = 1; id <= flooder_count; ++id) {
      flooders.push_back(&simulation.add_scripted_peer(to_principal(ClientId{id})));
    }
    ASSERT_TRUE(simulation.wait_until_ready());
  }

  void run_flood(Duration duration) {
    for (const TimePoint end = simulation.get_time() + duration; simulation.get_time() < end;) {
      flooders[request_count++ % flooders.size()]->send_to(
          simulation.get_replicas({1, 2, 3, 4}), sequencer::ReadBarrierRequest{.is_retry = true});
      simulation.run_for(100us);
    }
  }

  Simulation simulation{make_options()};
  ClientProcess& reader = simulation.get_client(0);
  std::vector<ScriptedPeer*> flooders;
  size_t request_count = 0;
};

TEST_F(BarrierFloodScenario, ManyClientsCannotKeepAReadOnlyClientFromExposingACensor) {
  connect_flooders(kMaxFlooderCount);
  censor_barriers(simulation.get_replica(0));
  reader.restart_as_read_only();
  run_flood(400ms);
  reader.read_latest_slot();
  run_flood(800ms);
  EXPECT_EQ(simulation.get_epoch().term, 1U);
  EXPECT_EQ(reader.get_pending_count(), 0U);
}

class JitteredBarrierFloodScenario : public BarrierFloodScenario,
                                     public testing::WithParamInterface<bool> {
 protected:
  // Without jitter the flooders' rate limits refill in phase, and leave the followers idle periods.
  void run_jittered_flood(Duration duration) {
    for (const TimePoint end = simulation.get_time() + duration; simulation.get_time() < end;) {
      sequencer::ReadBarrierRequest request{.is_retry = true, .should_time = GetParam()};
      wire::Writer(request.nonce).write(uint64_t{++request_count});
      flooders[request_count % flooders.size()]->send_to(simulation.get_replicas({1, 2, 3, 4}),
                                                         request);
      simulation.run_for(simulation.get_random().draw_duration(500us, 700us));
    }
  }
};

TEST_P(JitteredBarrierFloodScenario, CensorOfOneReadOnlyClientIsDeposed) {
  connect_flooders(kMaxFlooderCount);
  simulation.get_replica(0).set_lie(
      [](faulty::LieContext& context) { return std::make_unique<BarrierCensorship>(context); });
  reader.restart_as_read_only();
  run_jittered_flood(1500ms);
  reader.read_latest_slot();
  run_jittered_flood(1200ms);
  EXPECT_EQ(simulation.get_epoch().term, 1U);
  EXPECT_EQ(reader.get_pending_count(), 0U);
}

INSTANTIATE_TEST_SUITE_P(ShouldTime, JitteredBarrierFloodScenario, testing::Bool());

TEST_F(BarrierFloodScenario, OneClientCannotStopTheForwardingOfAnothersBarrier) {
  connect_flooders(1);
  // Only a forwarded barrier can reach the leader: the session's entries and escalations cannot.
  simulation.get_network().hold_frames({&reader}, {&simulation.get_leader()});
  discard_messages<sequencer::ForwardedEntries>(simulation.get_replica(0));
  run_flood(200ms);
  reader.read_latest_slot();
  run_flood(330ms);
  EXPECT_EQ(reader.get_pending_count(), 0U);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
}

TEST(ReadScenario, ResumedOldLeaderAnswersNoReadAndReplaysNoBarrier) {
  bool is_replaying = false;
  Simulation simulation;
  ReplicaProcess& old_leader = simulation.get_replica(0);
  ClientProcess& reader = simulation.get_client(0);
  old_leader.set_lie([&](faulty::LieContext& context) {
    return std::make_unique<AcknowledgmentReplay>(context, is_replaying);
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
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "leader_changes_total", "censorship"), 0U);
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

TEST(ReadScenario, ReadOnlyClientIsServedThoughEachBarrierExceedsItsTimeout) {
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

TEST(ReadScenario, FollowersForwardTheReadsOfManyClientsAtOnce) {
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
  simulation.run_for(200ms);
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
