// When a client leaves its ingress, and when it stays.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"
#include "simulation/promises.h"
#include "simulation/scripted_ingress.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// The only client starts with replica 3 as its ingress and replica 4 as its standby.
class IngressChoiceScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    set_scripts({});
    ASSERT_TRUE(move_client(simulation, client, 3, /*standby=*/4));
    simulation.run_for(client::timeouts::kMinAvoidance);
  }

  void set_scripts(const IngressScript& script) {
    set_ingress_script(simulation.get_replica(3), script);
    set_ingress_script(simulation.get_replica(4), script);
  }

  // Reports a violation unless `percentile` of the orders of the next `duration` meet `limit`.
  void check_latency(Duration duration, size_t percentile, Duration limit) {
    History& history = simulation.get_history();
    const size_t first_index = history.get_orders().size();
    simulation.run_for(duration);
    check_waits(simulation, 3s);
    std::vector<Duration> latencies;
    for (size_t index = first_index; index < history.get_orders().size(); ++index) {
      latencies.push_back(history.get_orders()[index].latency);
    }
    std::ranges::sort(latencies);
    if (const Duration latency = latencies.at(latencies.size() * percentile / 100);
        latency > limit) {
      history.report_violation("P5: p{} is {} us", percentile, latency / 1us);
    }
  }

  void expect_promises_without_leader_change() {
    EXPECT_THAT(check_promises(simulation), IsEmpty());
    EXPECT_EQ(simulation.get_epoch().term, 0U);
  }

  Simulation simulation{{.scripted_client_count = 3}};
  ClientProcess& client = simulation.get_client(0);
  Network& network = simulation.get_network();
};

TEST_F(IngressChoiceScenario, CrashOfTheIngressCostsNoHandshakeAndNoSignature) {
  network.cut_both_ways({&client}, simulation.get_replicas({0, 1, 2}));
  size_t signature_count = 0;
  network.set_frame_filter([&](Process&, Process&, ByteView frame) {
    std::vector<session::Entry> entries;
    const auto submission = faulty::decode_frame<session::Submission>(frame);
    if (submission && decode_entries(submission->entries, entries)) {
      signature_count += std::ranges::count_if(
          entries, [](const session::Entry& entry) { return session::has_signature(entry); });
    }
    return FrameAction::kDeliver;
  });
  const wire::LinkId standby_link = client.get_sockets().rbegin()->first;
  simulation.start_load({.mean_interval = 200us});
  simulation.run_for(20ms);
  simulation.get_replica(3).crash();
  simulation.run_for(100ms);
  check_waits(simulation, 20ms);
  EXPECT_EQ(signature_count, 0U);
  EXPECT_THAT(client.get_sockets(), testing::ElementsAre(testing::Key(standby_link)));
  expect_promises_without_leader_change();
}

TEST_F(IngressChoiceScenario, TwoWithholdingIngressesInARowCostTwoTimeouts) {
  set_scripts({.reply_delay = Duration::max()});
  simulation.start_load();
  simulation.run_for(2s);
  check_waits(simulation, 1100ms);
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 2U);
  expect_promises_without_leader_change();
}

TEST_F(IngressChoiceScenario, LiarsThatAnswerEachStepJustInTimeDoNotExtendTheTimeout) {
  set_ingress_script(simulation.get_replica(3), {.reply_delay = 600ms});
  set_ingress_script(simulation.get_replica(4), {.reply_delay = 450ms});
  simulation.start_load();
  simulation.run_for(3s);
  check_waits(simulation, 1100ms);
  expect_promises_without_leader_change();
}

TEST_F(IngressChoiceScenario, ClientLeavesTwoSlowLiarsThatAnswerProbesAndRecommendEachOther) {
  set_ingress_script(simulation.get_replica(3), {.hint = ReplicaId{4}, .reply_delay = 11ms});
  set_ingress_script(simulation.get_replica(4), {.hint = ReplicaId{3}, .reply_delay = 11ms});
  simulation.start_load();
  simulation.run_for(5s);
  check_latency(1s, 50, 10ms);
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 0U);
  expect_promises_without_leader_change();
}

TEST_F(IngressChoiceScenario, HintDoesNotLeadBackToAnAvoidedIngress) {
  for (uint32_t index = 0; index < 5; ++index) {
    set_ingress_script(simulation.get_replica(index),
                       {.hint = ReplicaId{3}, .reply_delay = index == 3 ? 400ms : 0ms});
  }
  simulation.start_load();
  simulation.run_for(3s);
  check_latency(5s, 99, 10ms);
  expect_promises_without_leader_change();
}

TEST_F(IngressChoiceScenario, DistantClientTakesOneRoundTrip) {
  network.set_extra_delay({&client}, simulation.get_replicas(), 50ms);
  network.set_extra_delay(simulation.get_replicas(), {&client}, 50ms);
  set_ingress_script(simulation.get_replica(0), {.hint = ReplicaId{3}});
  client.restart();
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.start_load();
  check_latency(5s, 99, 120ms);
  EXPECT_EQ(client.get_metric("session_moves_total"), 0U);
  expect_promises_without_leader_change();
}

TEST_F(IngressChoiceScenario, TimeoutAdaptsToARoundTripAboveIt) {
  network.set_extra_delay(simulation.get_replicas(), {&client}, 600ms);
  client.submit_orders(1);
  check_waits(simulation, 10s);
  expect_promises_without_leader_change();
}

TEST_F(IngressChoiceScenario, LostSubmissionIsRepeatedWithoutAMove) {
  size_t frame_count = 0;
  set_scripts({.rewrite_request = [&](Bytes& frame) {
    frame.resize(frame_count++ == 0 ? 0 : frame.size());
  }});
  client.submit_orders(1);
  check_waits(simulation, 120ms);
  EXPECT_EQ(client.get_core().get_ingress(), ReplicaId{3});
  expect_promises_without_leader_change();
}

TEST_F(IngressChoiceScenario, OutageCausesNoStreamOfHandshakesAndNoLongerTimeout) {
  set_scripts({.reply_delay = Duration::max()});
  const wire::LinkId last_link = client.get_sockets().rbegin()->first;
  network.disconnect_groups(simulation.get_replicas(), simulation.get_memory_nodes());
  client.read_latest_slot();
  client.submit_orders(1);
  // The client uses more than one block of move tokens.
  simulation.run_for(20s);
  EXPECT_LE(client.get_sockets().rbegin()->first.value, last_link.value + 3);
  // The outage ends at the worst moment: just as the client reaches the first liar.
  for (const bool is_at_liar : {false, true}) {
    ASSERT_TRUE(simulation.wait_until(
        [&] { return (client.get_core().get_ingress() == ReplicaId{3}) == is_at_liar; }, 60s));
  }
  simulation.heal();
  simulation.end_outage();
  EXPECT_TRUE(simulation.wait_until_ready(3s));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(IngressChoiceScenario, ClientRedialsWhenAProxyStopsForwardingOnAllItsLinks) {
  network.disconnect_groups(simulation.get_replicas(), simulation.get_memory_nodes());
  client.read_latest_slot();
  ASSERT_TRUE(simulation.wait_until([&] { return client.get_metric("replica_links") == 5; }));
  simulation.heal();
  network.hold_frames({&client}, simulation.get_replicas());
  network.hold_frames(simulation.get_replicas(), {&client});
  check_waits(simulation, 3s);
  EXPECT_GT(client.get_metric("silent_links_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// With f = 0, no delay survey shortens a raised timeout.
TEST(CrashOnlyIngressScenario, OutageDoesNotProlongTheStayAtAnIsolatedIngress) {
  SimulationOptions options{.scripted_client_count = 3};
  options.cluster.max_byzantine_replicas = 0;
  Simulation simulation(options);
  ClientProcess& client = simulation.get_client(0);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.get_network().disconnect_groups(simulation.get_replicas(),
                                             simulation.get_memory_nodes());
  client.submit_orders(1, 32, 10min);
  simulation.run_for(20s);
  const std::optional<ReplicaId> previous_ingress = client.get_core().get_ingress();
  ASSERT_TRUE(simulation.wait_until(
      [&] { return client.get_core().get_ingress() != previous_ingress; }, 2min));
  // The client moves once more if a new link comes up.
  simulation.run_for(100ms);
  simulation.heal();
  // The ingress keeps its link to the client alive, so only the timeout ends the stay.
  const ProcessGroup ingress =
      simulation.get_replicas({client.get_core().get_ingress().value().value});
  simulation.get_network().disconnect_groups(ingress, simulation.get_replicas());
  simulation.get_network().disconnect_groups(ingress, simulation.get_memory_nodes());
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// An ingress that skips to a checkpoint cannot acknowledge the entries below it.
TEST(SingleIngressScenario, ClientRecoversALostAcknowledgmentFromTheLastReplica) {
  SimulationOptions options;
  options.cluster.max_byzantine_replicas = 0;
  options.cluster.client_count = 1;
  Simulation simulation(options);
  std::ranges::for_each(simulation.get_replicas({1, 2, 3, 4}), &Process::crash);
  const auto discard_first_acknowledgment = [](Bytes& frame) {
    const auto acknowledgment = faulty::decode_frame<session::Acknowledgment>(frame);
    frame.resize(acknowledgment && acknowledgment->sequence == 1 ? 0 : frame.size());
  };
  set_ingress_script(simulation.get_replica(0), {.rewrite_reply = discard_first_acknowledgment});
  ASSERT_TRUE(simulation.wait_until_ready());
  for (int entry_count = 0; entry_count < 2; ++entry_count) {
    simulation.get_client(0).submit_orders(1);
    simulation.run_for(10ms);
  }
  check_waits(simulation, 3s);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(IngressTimeoutScenario, ReadsAnsweredInAnOutageDoNotRaiseTheTimeout) {
  Simulation simulation(make_spread_options());
  wait_for_placement(simulation);
  ClientProcess& client = simulation.get_client(0);
  client.submit_orders(1);
  ASSERT_TRUE(simulation.wait_until_ready());

  std::ranges::for_each(simulation.get_memory_nodes(), &Process::pause);
  client.submit_orders(1);
  for (size_t step = 0; step < 100; ++step) {
    client.read_slot(1);
    simulation.run_for(100ms);
  }
  EXPECT_GE(client.get_metric("answered_queries_total"), 100U);
  EXPECT_GE(client.get_metric("ingress_timeouts_total"), 19U);
  simulation.heal();
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
}

TEST(IngressTimeoutScenario, OrderCommitsAlthoughACommitOutlastsATimeoutAtEveryIngress) {
  SimulationOptions options = make_spread_options();
  options.cluster.tuning.ingress_timeout = 5ms;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.get_network().set_extra_delay(simulation.get_memory_nodes(), simulation.get_replicas(),
                                           40ms);
  simulation.get_client(0).reconnect();
  simulation.get_client(0).submit_orders(1);
  EXPECT_TRUE(simulation.wait_until_ready());
  EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
