// Combinations of tolerated faults in which one delay used to cause the next. Random seeds found
// each of them; see journal/slow-recoveries.md.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

TEST(RecoveryScenario, QueryLostAfterAnOutageIsRepeatedBeforeTheIngressTimeout) {
  Simulation simulation(make_spread_options());
  wait_for_placement(simulation);
  ClientProcess& client = simulation.get_client(0);
  std::ranges::for_each(simulation.get_memory_nodes(), &Process::pause);
  client.read_latest_slot();
  simulation.run_for(450ms);
  simulation.heal();
  simulation.end_outage();
  ASSERT_TRUE(simulation.wait_until_ready());

  simulation.get_network().get_options().datagrams = DatagramOptions{.loss_percent = 100};
  client.read_latest_slot();
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// As leaders, the liars make every correct ingress reply late. As ingresses, they serve only moves.
TEST(RecoveryScenario, TimeoutThatLyingLeadersRaisedIsNotSpentAtLyingIngresses) {
  SimulationOptions options = make_spread_options(/*client_count=*/20);
  // Each liar then leads for 1 s, as on a lossy network.
  options.cluster.tuning.leader_timeout = 200ms;
  Simulation simulation(options);
  wait_for_placement(simulation);
  for (const uint32_t index : {0, 1}) {
    set_delay(simulation.get_replica(index), [](const faulty::Request& request) {
      const bool is_move =
          !request.entries.empty() && request.entries.front().kind == session::EntryKind::kMove;
      return request.ingress ? 520ms : (is_move ? 0ms : faulty::kDropFrame);
    });
  }
  for (size_t index = 0; index < simulation.get_clients().size(); ++index) {
    simulation.get_client(index).submit_orders(1);
    simulation.run_for(10ms);
  }
  // The two terms, and the configured timeout at each liar.
  check_waits(simulation, 3200ms);
  check_term(simulation, 2);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// Only three replicas run. A move through the slowest is always overtaken by the next one, so that
// replica never has an acknowledgment to send.
TEST(RecoveryScenario, TimeoutGrowsAlthoughAllMovesThroughOneIngressAreSkipped) {
  SimulationOptions options = make_spread_options();
  options.cluster.tuning.ingress_timeout = 5ms;
  Simulation simulation(options);
  std::ranges::for_each(simulation.get_replicas({3, 4}), &Process::crash);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.run_for(3s);
  Network& network = simulation.get_network();
  network.set_extra_delay(simulation.get_memory_nodes(), simulation.get_replicas(), 40ms);
  network.set_extra_delay(simulation.get_replicas({2}), simulation.get_replicas({0}), 100ms);
  simulation.get_client(0).submit_orders(1);
  check_waits(simulation, kMaxWait);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// Replies take 600 ms to reach the client, so its first order raises the timeout to 2 s.
class RaisedTimeoutScenario : public testing::Test {
 protected:
  void SetUp() override {
    wait_for_placement(simulation);
    simulation.get_network().set_extra_delay(simulation.get_replicas(), {&client}, 600ms);
    client.reconnect();
    client.submit_orders(1);
  }

  uint64_t count_timeouts() { return client.get_metric("ingress_timeouts_total"); }

  Simulation simulation{make_spread_options(/*client_count=*/1)};
  ClientProcess& client = simulation.get_client(0);
};

TEST_F(RaisedTimeoutScenario, ClientStaysAtTheIngressAtWhichItsTimeoutGrows) {
  std::optional<ReplicaId> last_late_ingress;
  for (int step = 0; step < 5000 && client.is_waiting(); ++step) {
    const std::optional<ReplicaId> ingress = client.get_core().get_ingress();
    const uint64_t timeout_count = count_timeouts();
    simulation.run_for(1ms);
    last_late_ingress = count_timeouts() > timeout_count ? ingress : last_late_ingress;
  }
  EXPECT_EQ(client.get_core().get_ingress(), last_late_ingress);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(RaisedTimeoutScenario, IngressThatIgnoresAMoveGetsHalfOfTheTimeout) {
  ASSERT_TRUE(simulation.wait_until_ready());
  const ReplicaId ingress = client.get_core().get_ingress().value();
  simulation.get_replica(ingress.value).crash();
  ASSERT_TRUE(simulation.run_until(
      [&] { return client.get_core().get_ingress().value_or(ingress) != ingress; }));
  // The client may prefer a link that it is still dialing.
  simulation.run_for(10ms);
  simulation.get_network().hold_frames(simulation.get_replicas(), {&client});
  const uint64_t timeout_count = count_timeouts();
  simulation.run_for(950ms);
  EXPECT_EQ(count_timeouts(), timeout_count);
  simulation.run_for(100ms);
  EXPECT_EQ(count_timeouts(), timeout_count + 1);
  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// The liars serve moves and claim short delays, so each would get the whole raised timeout.
TEST_F(RaisedTimeoutScenario, LiarsGetTheConfiguredTimeoutOnceTheNetworkIsFast) {
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.heal();
  simulation.run_for(600ms);
  std::set<uint32_t> liars;
  for (uint32_t index = 0; index < 5; ++index) {
    // The first two replicas that receive the order are the liars.
    const auto discard_orders = [&liars, index](Bytes& frame) {
      const auto submission = faulty::decode_frame<session::Submission>(frame);
      if (submission && submission->first_sequence != 0 &&
          (liars.size() < 2 || liars.contains(index))) {
        liars.insert(index);
        frame.clear();
      }
    };
    set_ingress_script(simulation.get_replica(index), {.rewrite_request = discard_orders});
  }
  client.submit_orders(1);
  EXPECT_TRUE(simulation.wait_until_ready(2100ms));
  EXPECT_EQ(liars.size(), 2U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// Each order waits for one early move, which keeps the timeout raised.
TEST_F(RaisedTimeoutScenario, EarlyMovesOfEarlierOrdersDoNotLimitThoseOfTheNext) {
  ASSERT_TRUE(simulation.wait_until_ready());
  const uint64_t timeout_count = count_timeouts();
  for (int order_count = 0; order_count < 6; ++order_count) {
    simulation.heal();
    simulation.run_for(100ms);
    const ReplicaId ingress = client.get_core().get_ingress().value();
    simulation.get_network().hold_frames({&client}, simulation.get_replicas({ingress.value}));
    client.submit_orders(1);
    ASSERT_TRUE(simulation.wait_until_ready());
  }
  EXPECT_EQ(client.get_metric("slow_ingresses_total"), 6U);
  EXPECT_EQ(count_timeouts(), timeout_count);
  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// A commit takes 700 ms, so every move misses the configured timeout.
class SlowLogScenario : public testing::Test {
 protected:
  void SetUp() override {
    wait_for_placement(simulation);
    simulation.get_network().set_extra_delay(simulation.get_memory_nodes(),
                                             simulation.get_replicas(), 700ms);
    run_load(15s);
  }

  // Keeps every ingress busy, from clients other than `client`.
  void run_load(Duration duration) {
    for (; duration > Duration::zero(); duration -= 100ms) {
      for (size_t index = 1; index < simulation.get_clients().size(); ++index) {
        simulation.get_client(index).submit_orders(1);
      }
      simulation.run_for(100ms);
    }
  }

  Simulation simulation{make_spread_options(/*client_count=*/21)};
  ClientProcess& client = simulation.get_client(0);
};

TEST_F(SlowLogScenario, ReportedDelaysRaiseTheTimeoutBeforeAQuorumHasAcknowledged) {
  client.reconnect();
  client.submit_orders(1);
  run_load(3s);
  EXPECT_FALSE(client.is_waiting());
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 3U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(RecoveryScenario, HalfOpenLinkToARebootedReplicaDelaysNoRead) {
  Simulation simulation(make_spread_options());
  std::ranges::for_each(simulation.get_replicas({3, 4}), &Process::crash);
  wait_for_placement(simulation);
  simulation.get_replica(2).cut_power();
  simulation.get_replica(2).start();
  simulation.get_client(0).read_latest_slot();
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_EQ(simulation.get_client(0).get_metric("ingress_timeouts_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// Each replay takes several round trips, so one at a time would fall behind.
TEST(RecoveryScenario, ScatteredReadsKeepUpAtADistanceFromTheMemoryNodes) {
  Simulation simulation;
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_memory_nodes(),
                                           40ms);
  simulation.start_load({.mean_interval = 1ms, .read_percent = 10});
  // Only a client's own slots need replays.
  const auto& slots = simulation.get_history().get_slots();
  for (Duration time{}; time < 12s; time += 50ms) {
    simulation.run_for(50ms);
    const auto slot = slots.find(1 + simulation.get_random().draw_below(slots.size() + 1));
    if (slot != slots.end()) {
      simulation.get_client(slot->second.client).read_slot(slot->first);
    }
  }
  EXPECT_GT(simulation.get_replica(0).get_metric("history_batch_reads_total"), 100U);
  EXPECT_GT(simulation.get_replica(0).get_metric("history_replays_total"), 100U);
  EXPECT_THAT(simulation.get_history().get_waits().check_waits(kMaxWait).violations, IsEmpty());
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
