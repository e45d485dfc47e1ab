// Two replicas, lying or with wrong clocks, cannot move the log's time far from the others' clocks.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class LogTimeScenario : public testing::Test {
 protected:
  explicit LogTimeScenario(const SimulationOptions& options = make_spread_options())
      : simulation(options) {}

  void SetUp() override {
    wait_for_placement(simulation);
    simulation.start_load();
  }

  // Replica 4 is correct in every scenario.
  void run_and_check_time(Duration duration, Duration max_error) {
    ReplicaProcess& replica = simulation.get_replica(4);
    const auto is_time_wrong = [&] {
      return std::chrono::abs(replica.get_core().get_state_machine().get_timestamp() -
                              replica.get_wall_time()) > max_error;
    };
    if (simulation.wait_until(is_time_wrong, duration)) {
      simulation.get_history().report_violation("P4: the log's time is off by over {} ms",
                                                max_error / 1ms);
    }
  }
  void set_two_liars(faulty::Behavior behavior) {
    simulation.get_replica(0).set_behavior(behavior);
    simulation.get_replica(1).set_behavior(behavior);
  }
  void run_memory_outage(Duration duration = 10s) {
    std::ranges::for_each(simulation.get_memory_nodes({0, 1, 2}), &Process::pause);
    simulation.run_for(duration);
    std::ranges::for_each(simulation.get_memory_nodes({0, 1, 2}), &Process::resume);
    simulation.end_outage();
  }
  int64_t measure_close_lag_ms(const std::function<void()>& request_close);

  Simulation simulation;
};

TEST_F(LogTimeScenario, LeaderWhoseClockStepsADayNeitherFreezesTheTimeNorLosesItsTerm) {
  for (const Duration skew : {24h, 0h, -24h, 0h}) {
    simulation.get_replica(0).set_clock_skew(skew);
    run_and_check_time(1s, session::kMaxClockLead);
  }
  run_and_check_time(1s, 100ms);
  check_term(simulation, 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(LogTimeScenario, FutureBatchesAndTwoFalseClocksAdvanceTheTimeByTwoSecondsAtMost) {
  set_two_liars(faulty::Behavior::kFutureTime);
  run_and_check_time(3s, session::kMaxClockLead);
  EXPECT_GT(simulation.get_replica(4).get_core().get_state_machine().get_timestamp(),
            simulation.get_replica(4).get_wall_time() + 1s);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(LogTimeScenario, TwoLeadersInARowThatWithholdClocksAreDeposed) {
  set_two_liars(faulty::Behavior::kStopTime);
  run_and_check_time(7s, 5500ms);
  check_term(simulation, 2);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(LogTimeScenario, OldTimeAfterALongOutageEarnsNoVote) {
  for (Process* replica : simulation.get_replicas()) {
    replica->pause();
  }
  simulation.run_for(10s);
  simulation.heal();
  simulation.end_outage();
  simulation.run_for(200ms);
  run_and_check_time(2s, 1s);
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "lies_detected_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// Returns by how many ms, at most, the timestamps of the orders from `first_order_index` on precede
// their submission. The clock of client 0 must be correct.
int64_t get_max_lag_ms(Simulation& simulation, size_t first_order_index = 0) {
  const History& history = simulation.get_history();
  Duration max_lag{};
  for (const OrderRecord& order : std::span(history.get_orders()).subspan(first_order_index)) {
    const WallTime submit_time =
        simulation.get_client(0).get_wall_time() - (simulation.get_time() - order.submit_time);
    const Duration timestamp(history.get_slots().at(order.delivered_slot).timestamp_ns);
    max_lag = std::max(max_lag, submit_time - WallTime(timestamp));
  }
  return max_lag / 1ms;
}

TEST_F(LogTimeScenario, OrdersAfterAnOutageOfTheMemoryNodesHaveCurrentTimestamps) {
  run_memory_outage();
  simulation.run_for(3s);
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(get_max_lag_ms(simulation), 5000);
}

// With a clock that is behind, the liar's own core sees no reason to wait.
void start_backdating(ReplicaProcess& replica) {
  replica.set_clock_skew(-1h);
  replica.set_behavior(faulty::Behavior::kStopTime);
}

TEST_F(LogTimeScenario, LyingLeadersAfterAnOutageBackdateNoOrderOfACorrectIngress) {
  simulation.stop_load();
  start_backdating(simulation.get_replica(0));
  start_backdating(simulation.get_replica(1));
  run_memory_outage();
  for (const uint32_t client : {2, 3, 4}) {
    ASSERT_EQ(simulation.get_client(client).submit_orders(1), 1U);
  }
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(get_max_lag_ms(simulation), 5000);
}

TEST_F(LogTimeScenario, LyingIngressGetsNoAcknowledgmentWhileTheTimeIsStale) {
  simulation.stop_load();
  start_backdating(simulation.get_replica(0));
  start_backdating(simulation.get_replica(1));
  run_memory_outage();
  ASSERT_EQ(simulation.get_client(0).submit_orders(1), 1U);
  ASSERT_TRUE(simulation.wait_until_ready(kMaxWait));
  const size_t first_order_index = simulation.get_history().get_orders().size();
  simulation.start_load();
  simulation.run_for(2s);
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(get_max_lag_ms(simulation, first_order_index), 5000);
}

TEST_F(LogTimeScenario, LyingLeaderBackdatesNoOrderOfItsOwnIngress) {
  simulation.stop_load();
  start_backdating(simulation.get_replica(0));
  run_memory_outage();
  ASSERT_EQ(simulation.get_client(0).submit_orders(1), 1U);
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(get_max_lag_ms(simulation), 5000);
}

TEST_F(LogTimeScenario, LiarsBackdateNoOrderOfAClientWhoseClockIsBehind) {
  simulation.stop_load();
  start_backdating(simulation.get_replica(0));
  start_backdating(simulation.get_replica(1));
  simulation.get_client(1).set_clock_skew(-1h);
  run_memory_outage();
  ASSERT_EQ(simulation.get_client(1).submit_orders(1), 1U);
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(get_max_lag_ms(simulation), 5000);
}

TEST_F(LogTimeScenario, LyingLeaderCannotAddAShortOutageToItsLag) {
  simulation.stop_load();
  start_backdating(simulation.get_replica(0));
  simulation.run_for(1700ms);
  ASSERT_EQ(simulation.get_client(0).submit_orders(1), 1U);
  simulation.run_for(100ms);
  run_memory_outage(4s);
  ASSERT_EQ(simulation.get_client(0).submit_orders(1), 1U);
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(get_max_lag_ms(simulation), 5000);
}

TEST_F(LogTimeScenario, NoBackdatingOfAnOrderAfterALagThatTheClientsClockHides) {
  simulation.stop_load();
  start_backdating(simulation.get_replica(0));
  ClientProcess& client = simulation.get_client(0);
  client.set_clock_skew(-1h);
  simulation.run_for(1700ms);
  ASSERT_EQ(client.submit_orders(1), 1U);
  simulation.run_for(100ms);
  run_memory_outage(4s);
  ASSERT_EQ(client.submit_orders(1), 1U);
  ASSERT_TRUE(simulation.wait_until_ready());
  client.set_clock_skew(0s);
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(get_max_lag_ms(simulation), 5000);
}

TEST_F(LogTimeScenario, NoBackdatingOfAnOrderOfAClientThatStartsWithASlowClock) {
  simulation.stop_load();
  ASSERT_TRUE(simulation.wait_until_ready());
  ClientProcess& client = simulation.get_client(0);
  client.set_clock_skew(-1h);
  client.restart();
  ASSERT_TRUE(simulation.wait_until_ready());
  start_backdating(simulation.get_replica(0));
  simulation.run_for(1700ms);
  ASSERT_EQ(client.submit_orders(1), 1U);
  simulation.run_for(100ms);
  run_memory_outage(4s);
  ASSERT_EQ(client.submit_orders(1), 1U);
  ASSERT_TRUE(simulation.wait_until_ready());
  client.set_clock_skew(0s);
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(get_max_lag_ms(simulation), 5000);
}

// Calls `request_close` directly after an outage, while the leader withholds clocks. Returns by how
// many ms the close event of client 0 precedes that call.
int64_t LogTimeScenario::measure_close_lag_ms(const std::function<void()>& request_close) {
  simulation.stop_load();
  EXPECT_TRUE(simulation.wait_until_ready());
  start_backdating(simulation.get_replica(0));
  run_memory_outage();
  const WallTime request_time = simulation.get_client(0).get_wall_time();
  request_close();
  const auto get_event = [&] { return simulation.get_subscriber(0).get_session_events().at(0); };
  EXPECT_TRUE(simulation.wait_until([&] { return get_event().kind == SessionEventKind::kClosed; }));
  return (request_time - WallTime(Duration(get_event().timestamp_ns))) / 1ms;
}

TEST_F(LogTimeScenario, NoBackdatingOfAClientsClose) {
  EXPECT_LT(measure_close_lag_ms([&] { simulation.get_client(0).close_session(); }), 5000);
}

// Like OperatorClient, the operator signs its change once a witness quorum is current. The liar
// claims that at once.
TEST_F(LogTimeScenario, NoBackdatingOfARevocationsClose) {
  ScriptedPeer& administrator = simulation.add_scripted_peer(kOperatorPrincipal);
  const auto has_current_quorum = [&] {
    administrator.clear_received();
    administrator.send_to(simulation.get_replicas(), session::RegistrationQuery{});
    simulation.run_for(1ms);
    // One replica can answer several queries at once, which waited for its link.
    const auto is_current = [&](const Process* replica) {
      return std::ranges::any_of(administrator.get_received<session::ClientRegistration>(replica),
                                 &session::ClientRegistration::is_current);
    };
    return std::ranges::count_if(simulation.get_replicas(), is_current) >=
           simulation.get_config().get_quorums().witness;
  };
  const int64_t lag_ms = measure_close_lag_ms([&] {
    const TimePoint deadline = simulation.get_time() + 5s;
    while (!has_current_quorum()) {
      ASSERT_LT(simulation.get_time(), deadline);
    }
    administrator.send_to(simulation.get_replicas(),
                          session::RegistryChangeRequest{config::sign_statement(
                              config::RegistryChange{1, config::RevokeClient{ClientId{0}}},
                              simulation.get_config().id, simulation.get_key(kOperatorPrincipal))});
  });
  EXPECT_LT(lag_ms, 5000);
}

class LeasedLogTimeScenario : public LogTimeScenario {
 protected:
  LeasedLogTimeScenario() : LogTimeScenario(make_options()) {}

  static SimulationOptions make_options() {
    SimulationOptions options = make_spread_options();
    options.clients_per_lease = options.cluster.client_count;
    return options;
  }
};

TEST_F(LeasedLogTimeScenario, NoBackdatingOfAReleasesClose) {
  EXPECT_LT(measure_close_lag_ms([&] { simulation.get_client(0).crash(); }), 5000);
  EXPECT_EQ(simulation.get_subscriber(0).get_session_events().at(0).cause,
            SessionCloseCause::kAbandoned);
}

// Two replicas answer every request for the lease time, but never confirm the log's time.
TEST_F(LeasedLogTimeScenario, ReplicasThatWithholdConfirmationsDelayAReleaseBySecondsAtMost) {
  class WithheldConfirmation final : public faulty::Lie {
   public:
    using Lie::Lie;
    void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
      if (!faulty::decode_frame<session::LogTimeConfirmation>(frame)) {
        send_frame(link, frame);
      }
    }
  };
  for (const uint32_t index : {0, 1}) {
    simulation.get_replica(index).set_lie([](faulty::LieContext& context) {
      return std::make_unique<WithheldConfirmation>(context);
    });
  }
  simulation.stop_load();
  simulation.run_for(2s);
  simulation.get_client(0).crash();
  const auto& events = simulation.get_subscriber(0).get_session_events();
  EXPECT_TRUE(
      simulation.wait_until([&] { return events.at(0).kind == SessionEventKind::kClosed; }, 3s));
}

TEST_F(LogTimeScenario, NoBackdatingOfASessionEvent) {
  simulation.stop_load();
  ASSERT_TRUE(simulation.wait_until_ready());
  start_backdating(simulation.get_replica(0));
  const auto get_event_time = [&] {
    return WallTime(Duration(simulation.get_subscriber(0).get_session_events().at(0).timestamp_ns));
  };
  const WallTime previous_event_time = get_event_time();
  ClientProcess& client = simulation.get_client(0);
  client.crash();
  simulation.run_for(100ms);
  run_memory_outage();
  const WallTime start_time = client.get_wall_time();
  client.start();
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  ASSERT_GT(get_event_time(), previous_event_time);
  EXPECT_LT((start_time - get_event_time()) / 1ms, 5000);
}

TEST_F(LogTimeScenario, OrderNeedsAMoveOnlyAfterFiveIdleSecondsOrOneIfTheClientsClockIsAhead) {
  simulation.stop_load();
  ClientProcess& client = simulation.get_client(1);
  const auto count_moves = [&](Duration idle_duration) {
    simulation.run_for(idle_duration);
    const uint64_t move_count = client.get_metric("session_moves_total");
    EXPECT_EQ(client.submit_orders(1), 1U);
    simulation.run_for(100ms);
    return client.get_metric("session_moves_total") - move_count;
  };
  EXPECT_EQ(count_moves(5100ms), 1U);
  EXPECT_EQ(count_moves(4800ms), 0U);
  client.set_clock_skew(1h);
  EXPECT_EQ(count_moves(800ms), 0U);
  EXPECT_EQ(count_moves(1100ms), 1U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(LeasedLogTimeScenario, IdleClientsThatShareALeaseNeedOneMoveTogether) {
  simulation.stop_load();
  const ProcessGroup clients = simulation.get_clients();
  ASSERT_GT(clients.size(), 1U);
  simulation.run_for(6s);
  const uint64_t move_count = sum_metric(clients, "session_moves_total");
  for (size_t index = 0; index < clients.size(); ++index) {
    EXPECT_EQ(simulation.get_client(index).submit_orders(1), 1U);
  }
  simulation.run_for(100ms);
  EXPECT_EQ(sum_metric(clients, "session_moves_total") - move_count, 1U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// An outdated file can name leaked keys, under which anybody can forge an acknowledgment.
TEST_F(LeasedLogTimeScenario, ClientTakesNoTimeProofFromAnotherClusterFile) {
  simulation.stop_load();
  simulation.get_client(0).restart_with_own_cluster_file();
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.run_for(6s);
  const auto count_moves_before_order = [&](size_t index) {
    ClientProcess& client = simulation.get_client(index);
    const uint64_t move_count = client.get_metric("session_moves_total");
    EXPECT_EQ(client.submit_orders(1), 1U);
    EXPECT_TRUE(simulation.wait_until([&] { return !client.is_waiting(); }));
    return client.get_metric("session_moves_total") - move_count;
  };
  EXPECT_EQ(count_moves_before_order(0), 1U);
  EXPECT_EQ(count_moves_before_order(1), 1U);
  EXPECT_EQ(count_moves_before_order(2), 0U);
}

TEST_F(LogTimeScenario, ClientThatPollsOnceASecondSendsItsOrderDirectlyAfterTheMove) {
  simulation.stop_load();
  simulation.run_for(6s);
  ClientProcess& client = simulation.get_client(1);
  ASSERT_EQ(client.submit_orders(1), 1U);
  simulation.run_for(200us);
  for (int poll_index = 0; poll_index < 2; ++poll_index) {
    client.pause();
    simulation.run_for(1s);
    client.resume();
    simulation.run_for(200us);
  }
  EXPECT_EQ(client.get_pending_count(), 0U);
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(LogTimeRecoveryScenario, OrdersAfterAnOutageOfTheReplicasHaveCurrentTimestamps) {
  for (const uint32_t max_byzantine_replicas : {2, 1, 0}) {
    SCOPED_TRACE(max_byzantine_replicas);
    SimulationOptions options;
    options.cluster.max_byzantine_replicas = max_byzantine_replicas;
    Simulation simulation(options);
    simulation.run_for(2s);
    for (uint32_t index = max_byzantine_replicas; index < 5; ++index) {
      simulation.get_replica(index).crash();
    }
    simulation.run_for(15s);
    simulation.get_replica(4).start();
    simulation.end_outage();
    simulation.start_load();
    simulation.run_for(4s);
    ASSERT_THAT(check_promises(simulation), IsEmpty());
    EXPECT_LT(get_max_lag_ms(simulation), 5000);
  }
}

TEST(LogTimeRecoveryScenario, TwoFalseClocksAmongTheFirstThreeDateNoOrder) {
  Simulation simulation;
  simulation.get_replica(1).set_clock_skew(-24h);
  simulation.get_replica(2).set_clock_skew(-24h);
  simulation.get_network().cut_both_ways(simulation.get_replicas({0}),
                                         simulation.get_replicas({3, 4}));
  simulation.start_load();
  simulation.run_for(1s);
  simulation.get_network().heal();
  simulation.run_for(2s);
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(get_max_lag_ms(simulation), 5000);
}

TEST(LogTimeRecoveryScenario, WrongClocksDoNotStopTrading) {
  Simulation simulation;
  std::ranges::for_each(simulation.get_replicas({3, 4}), &Process::crash);
  simulation.get_replica(1).set_clock_skew(-24h);
  simulation.start_load();
  simulation.run_for(6s);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(LogTimeRecoveryScenario, WithoutLiarsAnIsolatedLeaderDoesNotImposeItsWrongClock) {
  for (const bool should_restart : {false, true}) {
    SCOPED_TRACE(should_restart);
    SimulationOptions options;
    options.cluster.max_byzantine_replicas = 0;
    Simulation simulation(options);
    simulation.start_load();
    simulation.run_for(2s);
    ReplicaProcess& isolated = simulation.get_replica(4);
    isolated.set_clock_skew(40 * 24h);
    if (should_restart) {
      isolated.crash();
    }
    const ProcessGroup peers = simulation.get_replicas({0, 1, 2, 3});
    simulation.get_network().disconnect_groups({&isolated}, peers);
    isolated.start();
    simulation.run_for(1s);
    std::ranges::for_each(peers, &Process::crash);
    simulation.run_for(5s);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
    const Duration error = isolated.get_core().get_state_machine().get_timestamp() -
                           simulation.get_client(0).get_wall_time();
    EXPECT_LT(std::chrono::abs(error) / 1ms, 2500);
  }
}

TEST(LogTimeRecoveryScenario, WithoutLiarsALoneReplicaDoesNotImposeItsWrongClock) {
  SimulationOptions options;
  options.cluster.max_byzantine_replicas = 0;
  Simulation simulation(options);
  simulation.run_for(2s);
  std::ranges::for_each(simulation.get_replicas(), &Process::crash);
  ReplicaProcess& replica = simulation.get_replica(4);
  replica.set_clock_skew(40 * 24h);
  replica.start();
  simulation.run_for(5s);
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  const Duration error = replica.get_core().get_state_machine().get_timestamp() -
                         simulation.get_client(0).get_wall_time();
  EXPECT_LT(std::chrono::abs(error) / 1ms, 2500);
}

// Only replica 4 runs, and has known no other replica's clock.
class LoneReplicaScenario : public testing::Test {
 protected:
  void SetUp() override {
    simulation.run_for(2s);
    std::ranges::for_each(simulation.get_replicas(), &Process::crash);
  }

  static SimulationOptions make_options() {
    SimulationOptions options;
    options.cluster.max_byzantine_replicas = 0;
    return options;
  }
  // The log's time must be that of `reference`.
  void run_and_check_time(const Process& reference) {
    simulation.run_for(5s);
    ASSERT_THAT(check_promises(simulation), IsEmpty());
    const Duration error =
        replica.get_core().get_state_machine().get_timestamp() - reference.get_wall_time();
    EXPECT_LT(std::chrono::abs(error) / 1ms, 2500);
  }

  Simulation simulation{make_options()};
  ReplicaProcess& replica = simulation.get_replica(4);
};

TEST_F(LoneReplicaScenario, OneMemoryNodeDoesNotConfirmAWrongClock) {
  std::ranges::for_each(simulation.get_memory_nodes({3, 4}), &Process::crash);
  simulation.get_memory_node(0).set_clock_skew(40 * 24h);
  replica.set_clock_skew(40 * 24h);
  replica.start();
  run_and_check_time(simulation.get_client(0));
}

TEST_F(LoneReplicaScenario, TwoMemoryNodesDoNotLimitACorrectClock) {
  simulation.get_memory_node(0).set_clock_skew(-24h);
  simulation.get_memory_node(1).set_clock_skew(-24h);
  replica.start();
  run_and_check_time(replica);
}

TEST_F(LoneReplicaScenario, LogFollowsAStepOfAllClocks) {
  replica.start();
  run_and_check_time(replica);
  replica.set_clock_skew(24h);
  for (Process* node : simulation.get_memory_nodes()) {
    node->set_clock_skew(24h);
  }
  run_and_check_time(replica);
}

}  // namespace
}  // namespace fenceline::simulation
