// Rate limits and suspensions.
#include <gmock/gmock.h>

#include "session/client_protocol.h"
#include "simulation/loss_operator.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using config::ClientSet;
using faulty::Behavior;
using testing::HasSubstr;
using testing::IsEmpty;

using Action = decltype(config::RegistryChange::action);

// On all replicas, it turns the library into a client that ignores a new limit.
class WithheldLimitHints final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (!faulty::decode_frame<session::LimitHint>(frame)) {
      send_frame(link, frame);
    }
  }
};

// Its client 0 is the one that the scenarios limit or suspend.
class ClientControlScenario : public testing::Test {
 protected:
  explicit ClientControlScenario(const SimulationOptions& options = {}) : simulation(options) {}

  void SetUp() override { ASSERT_TRUE(simulation.wait_until_ready()); }

  config::SignedRegistryChange sign_change(uint64_t number, const Action& action) {
    return config::sign_statement(config::RegistryChange{number, action},
                                  simulation.get_config().id, operator_peer.get_key());
  }

  // Returns once the last replica, which never lies, has applied `action`.
  config::SignedRegistryChange apply_change(const Action& action) {
    const ReplicaProcess& replica = simulation.get_replica(4);
    const uint64_t number = replica.get_metric("registry_number") + 1;
    config::SignedRegistryChange change = sign_change(number, action);
    operator_peer.restart();
    operator_peer.send_to(simulation.get_replicas(), session::RegistryChangeRequest{change});
    EXPECT_TRUE(
        simulation.wait_until([&] { return replica.get_metric("registry_number") == number; }));
    simulation.get_history().record_control(action);
    return change;
  }
  void set_limit(config::RateLimit limit) { apply_change(config::SetLimit{{0}, limit}); }
  static config::SetSuspension make_suspension(uint32_t client_id, bool is_suspended = true) {
    return {ClientSet::create({{client_id}}), is_suspended};
  }

  // Keeps `backlog` orders of client 0 pending, and returns how many commit in each second.
  double measure_flood_rate(Duration duration, size_t backlog = 100, size_t payload_bytes = 32,
                            const std::function<void()>& run_step = {}) {
    const auto count_committed_orders = [&] {
      return std::ranges::count_if(simulation.get_history().get_orders(),
                                   [](const OrderRecord& order) {
                                     return order.client == 0 && order.acknowledged_slot != 0;
                                   });
    };
    const auto first_count = count_committed_orders();
    for (const TimePoint end_time = simulation.get_time() + duration;
         simulation.get_time() < end_time; simulation.run_for(20ms)) {
      client.submit_orders(backlog - std::min(backlog, client.get_pending_count()), payload_bytes);
      if (run_step) {
        run_step();
      }
    }
    return (count_committed_orders() - first_count) /
           std::chrono::duration<double>(duration).count();
  }

  // Restarts the client.
  bool is_refused_as_suspended(uint32_t client_index) {
    ClientProcess& process = simulation.get_client(client_index);
    process.restart();
    EXPECT_TRUE(simulation.wait_until([&] { return !process.is_waiting(); }));
    return has_suspension_error(process);
  }
  static bool has_suspension_error(const ClientProcess& process) {
    return process.get_close_error() && process.get_close_error()->code == ErrorCode::kSuspended;
  }
  void expect_no_order_lost() {
    EXPECT_THAT(check_promises(simulation), IsEmpty());
    EXPECT_EQ(simulation.get_history().get_acknowledged_count(),
              simulation.get_history().get_orders().size());
  }

  Simulation simulation;
  ScriptedPeer& operator_peer = simulation.add_scripted_peer(kOperatorPrincipal);
  ClientProcess& client = simulation.get_client(0);
};

TEST_F(ClientControlScenario, LimitedClientGetsItsRateWithoutATimeout) {
  set_limit({.orders_per_second = 200});
  simulation.run_for(50ms);
  const uint64_t move_count = client.get_metric("session_moves_total");
  EXPECT_NEAR(measure_flood_rate(4s, /*backlog=*/400), 200, 6);
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 0U);
  EXPECT_EQ(client.get_metric("slow_ingresses_total"), 0U);
  // It may follow the hint to the leader.
  EXPECT_LE(client.get_metric("session_moves_total"), move_count + 1);
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "throttled_entries_total"), 0U);
  EXPECT_GT(client.get_metric("rate_limited_orders_total"), 700U);
  EXPECT_NEAR(simulation.get_replica(3).get_metric("busiest_client_orders_per_second", "0"), 200,
              25);
  expect_no_order_lost();
}

TEST_F(ClientControlScenario, TheLowerOfBothLimitsApplies) {
  set_limit({.orders_per_second = 500, .bytes_per_second = 10'000});
  simulation.run_for(50ms);
  EXPECT_NEAR(measure_flood_rate(3s, 100, /*payload_bytes=*/100), 100, 5);
  expect_no_order_lost();
}

TEST_F(ClientControlScenario, OrderThatCostsMoreThanTheIngressTimeoutCausesNoTimeout) {
  set_limit({.bytes_per_second = kMaxOrderBytes});
  simulation.run_for(50ms);
  EXPECT_NEAR(measure_flood_rate(6s, /*backlog=*/2, kMaxOrderBytes), 1, 0.2);
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 0U);
  expect_no_order_lost();
}

TEST_F(ClientControlScenario, OrdersWithinTheLimitAreNotDelayed) {
  set_limit({.orders_per_second = 1000});
  simulation.run_for(200ms);
  for (int burst = 0; burst < 10; ++burst) {
    client.submit_orders(50);
    simulation.run_for(100ms);
  }
  EXPECT_EQ(client.get_metric("rate_limited_orders_total"), 0U);
  EXPECT_LT(simulation.get_history().get_max_latency(), 10ms);
  expect_no_order_lost();
}

TEST_F(ClientControlScenario, LimitStopsAFloodInFlightAndIsLiftedAgain) {
  Network& network = simulation.get_network();
  client.submit_orders(100);
  ASSERT_TRUE(simulation.wait_until_ready());
  // The entries reach the ingress after the limit, and before the client has learned of it.
  network.cut_one_way({&client}, simulation.get_replicas());
  client.submit_orders(2000);
  set_limit({.orders_per_second = 100});
  simulation.heal();
  EXPECT_NEAR(measure_flood_rate(2s), 100, 12);
  EXPECT_GT(sum_metric(simulation.get_replicas(), "throttled_entries_total"), 0U);
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 0U);
  set_limit({});
  EXPECT_TRUE(simulation.wait_until_ready(200ms));
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 0U);
  expect_no_order_lost();
}

TEST_F(ClientControlScenario, SubmitPushesBackBeforeAnOrderWouldTimeOut) {
  set_limit({.orders_per_second = 100});
  simulation.run_for(50ms);
  EXPECT_NEAR(client.submit_orders(1000, 32, /*timeout=*/2s), 110, 5);
  expect_no_order_lost();
}

TEST_F(ClientControlScenario, OrderThatALaterLimitDelaysBeyondItsTimeoutIsRefused) {
  set_limit({.orders_per_second = 1000});
  simulation.run_for(50ms);
  client.submit_orders(500, 32, /*timeout=*/1s);
  set_limit({.orders_per_second = 10});
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_THAT(client.get_order_error().value_or(Error{}).message,
              HasSubstr("limit of 10 orders/s"));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ClientControlScenario, IngressesHoldAClientThatIgnoresItsLimitAndKeepsMoving) {
  for (size_t index = 0; index < 5; ++index) {
    simulation.get_replica(index).set_lie(
        [](faulty::LieContext& context) { return std::make_unique<WithheldLimitHints>(context); });
  }
  set_limit({.orders_per_second = 200});
  measure_flood_rate(500ms, /*backlog=*/20);
  EXPECT_NEAR(measure_flood_rate(3s, 20), 200, 15);
  const uint64_t move_count = client.get_metric("session_moves_total");
  int step_count = 0;
  const double rate = measure_flood_rate(3s, 20, 32, [&] {
    if (++step_count % 2 == 0) {
      client.reconnect();
    }
  });
  EXPECT_GT(client.get_metric("session_moves_total"), move_count + 30);
  EXPECT_NEAR(rate, 180, 35);
  EXPECT_EQ(client.get_metric("rate_limited_orders_total"), 0U);
  expect_no_order_lost();
}

TEST_F(ClientControlScenario, HaltRefusesPendingOrdersAndSparesTheExceptions) {
  set_limit({.orders_per_second = 10});
  simulation.start_load();
  client.submit_orders(500);
  simulation.run_for(100ms);
  const ClientSet members = ClientSet::create({{3}}, /*is_complement=*/true);
  apply_change(config::SetSuspension{members, true});
  simulation.run_for(50ms);
  EXPECT_EQ(client.get_pending_count(), 0U);
  for (uint32_t index = 0; index < 4; ++index) {
    EXPECT_EQ(has_suspension_error(simulation.get_client(index)), index != 3);
  }
  EXPECT_EQ(simulation.get_leader().get_metric("suspended_clients"), 3U);
  EXPECT_TRUE(is_refused_as_suspended(1));
  set_limit({});
  apply_change(config::SetSuspension{members, false});
  for (uint32_t index = 0; index < 3; ++index) {
    EXPECT_FALSE(is_refused_as_suspended(index));
  }
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ClientControlScenario, ClientThatMissedAWholeSuspensionCommitsNothingStale) {
  simulation.get_network().cut_both_ways({&client}, simulation.get_replicas());
  client.submit_orders(10);
  apply_change(make_suspension(0));
  client.submit_orders(10);
  apply_change(make_suspension(0, false));
  simulation.heal();
  ASSERT_TRUE(simulation.wait_until([&] { return client.get_close_error().has_value(); }));
  EXPECT_TRUE(has_suspension_error(client));
  EXPECT_EQ(client.get_pending_count(), 0U);
  EXPECT_EQ(simulation.get_leader().get_metric("last_slot"), 0U);
  EXPECT_THAT(check_promises(simulation, {.closed_client_count = 1}), IsEmpty());
}

TEST_F(ClientControlScenario, ClientThatSubmitsBeforeItLearnsOfItsSuspensionCommitsNothing) {
  client.pause();
  apply_change(make_suspension(0));
  client.resume();
  ASSERT_EQ(client.submit_orders(10), 10U);
  EXPECT_TRUE(simulation.wait_until([&] { return has_suspension_error(client); }));
  EXPECT_THAT(check_promises(simulation, {.closed_client_count = 1}), IsEmpty());
}

// The parameter is the skew of the client's clock.
class MissedSuspensionScenario : public ClientControlScenario,
                                 public testing::WithParamInterface<Duration> {
 protected:
  void restart_client() {
    client.set_clock_skew(GetParam());
    client.restart();
  }
  void suspend_and_resume_client() {
    simulation.run_for(100ms);
    apply_change(make_suspension(0));
    simulation.run_for(100ms);
    apply_change(make_suspension(0, false));
    simulation.run_for(100ms);
  }
  void expect_client_to_be_refused() {
    ASSERT_TRUE(simulation.wait_until([&] { return !client.is_waiting(); }));
    EXPECT_TRUE(has_suspension_error(client));
    EXPECT_FALSE(client.is_ready());
    EXPECT_FALSE(is_refused_as_suspended(0));
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
};

TEST_P(MissedSuspensionScenario, ClientWithoutAStatusOpensNoSession) {
  client.get_options().has_waiting_orders = true;
  simulation.get_network().cut_both_ways({&client}, simulation.get_replicas());
  restart_client();
  suspend_and_resume_client();
  simulation.get_network().heal();
  expect_client_to_be_refused();
}

TEST_P(MissedSuspensionScenario, OpeningInFlightIsVoid) {
  Network& network = simulation.get_network();
  bool has_sent_opening = false;
  network.set_frame_filter([&](Process& sender, Process& /*receiver*/, ByteView frame) {
    if (&sender != &client || !faulty::decode_frame<session::Submission>(frame)) {
      return FrameAction::kDeliver;
    }
    has_sent_opening = true;
    return FrameAction::kHold;
  });
  restart_client();
  ASSERT_TRUE(simulation.wait_until([&] { return has_sent_opening; }));
  client.pause();
  suspend_and_resume_client();
  network.set_frame_filter({});
  network.heal();
  client.resume();
  expect_client_to_be_refused();
}

TEST_P(MissedSuspensionScenario, ClientThatStartsAfterTheResumptionOpensItsSession) {
  client.crash();
  suspend_and_resume_client();
  simulation.get_network().cut_both_ways({&client}, simulation.get_replicas());
  restart_client();
  // A restarted replica cannot tell for how long the client has been resumed.
  for (Process* replica : simulation.get_replicas()) {
    replica->restart();
  }
  simulation.run_for(1s);
  simulation.get_network().heal();
  ASSERT_TRUE(simulation.wait_until([&] { return !client.is_waiting(); }));
  EXPECT_TRUE(client.is_ready());
}

INSTANTIATE_TEST_SUITE_P(ClockSkews, MissedSuspensionScenario, testing::Values(0s, 1h, -1h));

TEST_F(ClientControlScenario, FastClockOfTheLeaderRefusesNoLaterClient) {
  simulation.get_leader().set_clock_skew(1s);
  apply_change(make_suspension(0));
  apply_change(make_suspension(0, false));
  simulation.run_for(10ms);
  EXPECT_FALSE(is_refused_as_suspended(0));
}

TEST_F(ClientControlScenario, CheckerReportsASuspensionThatIsNotEnforced) {
  simulation.get_history().record_control(make_suspension(0));
  EXPECT_THAT(check_promises(simulation), testing::ElementsAre(HasSubstr("while suspended")));
}

TEST_F(ClientControlScenario, ControlsSurviveARestartFromACheckpoint) {
  set_limit({.orders_per_second = 100});
  apply_change(make_suspension(1));
  const MemoryProcess& node = simulation.get_memory_node(0);
  simulation.get_client(2).submit_orders(40, kMaxOrderBytes);
  ASSERT_TRUE(simulation.wait_until([&] { return node.get_metric("trim_slot") > 0; }));
  std::ranges::for_each(simulation.get_replicas(), &Process::restart);
  EXPECT_TRUE(is_refused_as_suspended(1));
  EXPECT_FALSE(is_refused_as_suspended(0));
  EXPECT_NEAR(measure_flood_rate(3s), 100, 10);
  EXPECT_THAT(check_promises(simulation, {.closed_client_count = 1}), IsEmpty());
}

class ControlRestoreScenario : public ClientControlScenario {
 protected:
  void take_backup() {
    simulation.run_for(100ms);
    backup = simulation.get_memory_node(0).get_disk().take_snapshot();
  }
  // Returns the number of repeated changes.
  uint64_t restore_backup() {
    for (uint32_t index = 0; index < 5; ++index) {
      loss_operator.restore_node(simulation.get_memory_node(index), backup);
    }
    const history::LossReport report = loss_operator.accept_loss().value().value();
    simulation.run_for(simulation.get_network().get_options().dead_link_timeout + 2s);
    return report.repeated_change_count;
  }

  LossOperator loss_operator{simulation};
  SimulatedDisk::Snapshot backup;
};

TEST_F(ControlRestoreScenario, OperatorLogRepeatsTheControlsThatABackupLacks) {
  history::OperatorLog& log = loss_operator.get_log();
  log.add_record(apply_change(make_suspension(2)));
  take_backup();
  log.add_record(apply_change(config::SetLimit{{0}, {.orders_per_second = 100}}));
  log.add_record(apply_change(make_suspension(1)));
  log.add_record(apply_change(make_suspension(2, false)));
  EXPECT_EQ(restore_backup(), 3U);
  EXPECT_TRUE(is_refused_as_suspended(1));
  EXPECT_FALSE(is_refused_as_suspended(2));
  EXPECT_FALSE(is_refused_as_suspended(0));
  EXPECT_NEAR(measure_flood_rate(3s), 100, 10);
}

// The log is that of a history which dropped the backup's changes, and gave their numbers to
// others.
TEST_F(ControlRestoreScenario, ControlsSurviveABackupWithOtherChangesOfTheirNumbers) {
  for (int count = 0; count < 4; ++count) {
    apply_change(config::SetLimit{{3}, {}});
  }
  take_backup();
  history::OperatorLog& log = loss_operator.get_log();
  log.add_record(sign_change(1, config::SetLimit{{0}, {.orders_per_second = 500}}));
  log.add_record(sign_change(2, config::SetSuspension{ClientSet::create({{0}}, true), true}));
  log.add_record(sign_change(3, config::SetLimit{{0}, {.orders_per_second = 100}}));
  log.add_record(sign_change(4, make_suspension(2, false)));
  simulation.get_history().get_sessions().record_cause(1, SessionCloseCause::kSuspended);
  EXPECT_EQ(restore_backup(), 2U);
  EXPECT_TRUE(is_refused_as_suspended(1));
  EXPECT_FALSE(is_refused_as_suspended(2));
  EXPECT_FALSE(is_refused_as_suspended(0));
  EXPECT_NEAR(measure_flood_rate(3s), 100, 10);
}

class LeasedControlScenario : public ClientControlScenario {
 protected:
  LeasedControlScenario()
      : ClientControlScenario({.clients_per_lease = 1, .sharing_client_count = 4}) {}
};

TEST_F(LeasedControlScenario, BacklogDelaysNoLeaseRenewal) {
  set_limit({.orders_per_second = 1});
  simulation.run_for(50ms);
  ASSERT_EQ(client.submit_orders(100, 32, /*timeout=*/1h), 100U);
  simulation.run_for(3 * session::kLeaseDuration);
  EXPECT_FALSE(client.get_close_error());
  EXPECT_NEAR(simulation.get_history().get_acknowledged_count(), 3 * (session::kLeaseDuration / 1s),
              1);
}

class LyingControlScenario : public ClientControlScenario,
                             public testing::WithParamInterface<Behavior> {};

TEST_P(LyingControlScenario, LimitAndSuspensionHoldWithTwoLiars) {
  simulation.get_replica(0).set_behavior(GetParam());
  simulation.get_replica(1).set_behavior(GetParam());
  set_limit({.orders_per_second = 50});
  simulation.start_load({.mean_interval = 50ms});
  // The liars are replaced or avoided meanwhile.
  measure_flood_rate(3s, /*backlog=*/20);
  EXPECT_NEAR(measure_flood_rate(4s, /*backlog=*/20), 50, 5);
  apply_change(make_suspension(0));
  client.submit_orders(5);
  ASSERT_TRUE(simulation.wait_until([&] { return has_suspension_error(client); }));
  EXPECT_TRUE(is_refused_as_suspended(0));
  apply_change(make_suspension(0, false));
  EXPECT_FALSE(is_refused_as_suspended(0));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Lies, LyingControlScenario,
                         testing::Values(Behavior::kEquivocate, Behavior::kForge, Behavior::kCensor,
                                         Behavior::kSilent, Behavior::kFalseAck,
                                         Behavior::kFalseHints, Behavior::kVoid,
                                         Behavior::kWithholdMoves, Behavior::kStopTime),
                         [](const auto& info) { return std::string(to_string(info.param)); });

}  // namespace
}  // namespace fenceline::simulation
