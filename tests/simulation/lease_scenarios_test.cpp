// Cancel-on-disconnect through failovers, outages, wrong clocks and lies.
#include <gmock/gmock.h>

#include "faulty/log_rewriting.h"
#include "session/lease_table.h"
#include "simulation/ingress_scenario.h"
#include "simulation/lease_promises.h"
#include "simulation/promises.h"
#include "simulation/scripted_ingress.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

// A lie of replicas 0 and 1. They state a constant lease time. As leaders they pass on only one
// correct replica's statements, which suffices to keep the log's time current.
class FalseLeaseTime final : public faulty::Lie {
 public:
  FalseLeaseTime(faulty::LieContext& context, Duration lease_time)
      : Lie(context), lease_time_(lease_time) {}

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (const auto write = faulty::decode_frame<memory::WriteRequest>(frame)) {
      send_frame(link, faulty::rewrite_registers(
                           *write, std::bind_front(&FalseLeaseTime::rewrite_register, this)));
    } else if (auto status = faulty::decode_frame<sequencer::PeerStatus>(frame)) {
      replace_own_statement(status->clock);
      send_lie(link, *status);
    } else {
      send_frame(link, frame);
    }
  }

 private:
  [[nodiscard]] Bytes rewrite_register(uint64_t index, ByteView value) const {
    auto batch = faulty::EditableBatch::decode_register(value);
    if (index == 0 || !batch || batch->header.clocks.empty()) {
      return copy_bytes(value);
    }
    std::erase_if(batch->header.clocks, [](const auto& clock) { return clock.replica.value > 2; });
    for (session::ClockStatement& clock : batch->header.clocks) {
      replace_own_statement(clock);
    }
    return batch->encode_register();
  }

  void replace_own_statement(session::ClockStatement& clock) const {
    const faulty::LieContext& context = get_context();
    if (clock.replica == context.self) {
      clock = session::ReplicaSigner(context.config, context.self, context.key)
                  .sign_clock(clock.batch_count, clock.time, lease_time_, clock.generation);
    }
  }

  Duration lease_time_;
};

class WithheldTermRequests final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (!faulty::decode_frame<memory::TermRequest>(frame)) {
      send_frame(link, frame);
    }
  }
};

// Clients 0 to 2 share a lease, and client 3 has its own.
class LeaseScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.run_for(2500ms);
  }

  void expect_leases_to_last() {
    check_leases_last(simulation, subscriber, simulation.get_clients());
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }

  void expect_shared_lease_to_end() {
    const ProcessGroup clients = simulation.get_clients({0, 1, 2});
    std::ranges::for_each(clients, &Process::cut_power);
    check_leases_end(simulation, subscriber, clients);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
    EXPECT_EQ(get_close_cause(0), SessionCloseCause::kLeaseExpired);
  }

  void run_outage(const ProcessGroup& nodes) {
    std::ranges::for_each(nodes, &Process::pause);
    simulation.run_for(40s);
    simulation.heal();
    simulation.end_outage();
  }

  void start_censorship_with_two_replicas_down() {
    set_delay(simulation.get_replica(0), [](const faulty::Request&) { return faulty::kDropFrame; });
    std::ranges::for_each(simulation.get_replicas({3, 4}), &Process::crash);
  }

  // Replica 4 is down, and replica 1 never votes against the leader.
  void restrict_clients_to_one_correct_replica() {
    simulation.get_replica(4).crash();
    simulation.get_network().disconnect_groups(simulation.get_clients(),
                                               simulation.get_replicas({0, 1, 3}));
    simulation.get_replica(1).set_lie([](faulty::LieContext& context) {
      return std::make_unique<WithheldTermRequests>(context);
    });
  }

  void run_with_rare_decisions(Duration interval) {
    for (int period = 0; period < 40; ++period) {
      simulation.get_replica(0).pause();
      simulation.run_for(interval);
      simulation.get_replica(0).resume();
      simulation.run_for(5ms);
    }
  }

  void expect_leases_to_outlast_censorship() {
    ASSERT_EQ(simulation.get_epoch().term, 0U);
    simulation.heal();
    simulation.end_outage();
    expect_leases_to_last();
    expect_shared_lease_to_end();
  }

  void state_false_lease_time(Duration lease_time) {
    ASSERT_EQ(simulation.get_leader().get_index(), 0U);
    for (const size_t index : {0, 1}) {
      simulation.get_replica(index).set_lie([lease_time](faulty::LieContext& context) {
        return std::make_unique<FalseLeaseTime>(context, lease_time);
      });
    }
  }

  [[nodiscard]] std::optional<SessionCloseCause> get_close_cause(uint32_t client) const {
    return subscriber.get_session_events().at(client).cause;
  }

  Simulation simulation{{.clients_per_lease = 3}};
  const SubscriberProcess& subscriber = simulation.get_subscriber(0);
};

TEST_F(LeaseScenario, IdleSessionsCostOneRenewalPerSecondAndEndWithTheirHolder) {
  expect_leases_to_last();
  EXPECT_LE(sum_metric(simulation.get_clients({0, 1, 2}), "lease_renewals_total"), 18U);
  expect_shared_lease_to_end();

  const SubscriberProcess& late_subscriber = simulation.add_subscriber();
  simulation.run_for(1s);
  EXPECT_EQ(late_subscriber.get_session_events().at(0).timestamp_ns,
            subscriber.get_session_events().at(0).timestamp_ns);
}

TEST_F(LeaseScenario, LastsThroughRepeatedFailovers) {
  simulation.start_load({.mean_interval = 50ms});
  for (int failover = 0; failover < 10; ++failover) {
    simulation.get_leader().cut_power();
    simulation.run_for(2s);
    simulation.heal();
  }
  expect_leases_to_last();
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "lies_detected_total", "clock_skew"), 0U);
  simulation.get_leader().cut_power();
  expect_shared_lease_to_end();
}

TEST_F(LeaseScenario, OutageOfTheMemoryNodesDoesNotCount) {
  run_outage(simulation.get_memory_nodes({0, 1, 2}));
  expect_leases_to_last();
}

TEST_F(LeaseScenario, CensorshipWithTwoReplicasDownDoesNotCount) {
  start_censorship_with_two_replicas_down();
  simulation.run_for(20s);
  expect_leases_to_outlast_censorship();
}

// Replica 3 serves no client, and sees only one bundle of replica 2's backlog at a time.
TEST_F(LeaseScenario, CensorshipByTwoLiarsWithOneReplicaDownDoesNotCount) {
  restrict_clients_to_one_correct_replica();
  simulation.start_load({.mean_interval = 2ms});
  simulation.run_for(2s);
  set_delay(simulation.get_replica(0), [](const faulty::Request& request) -> Duration {
    return request.sender == to_principal(ReplicaId{3}) ? 1200ms : faulty::kDropFrame;
  });
  simulation.run_for(200ms);
  simulation.stop_load();
  simulation.run_for(30s);
  expect_leases_to_outlast_censorship();
}

TEST_F(LeaseScenario, CensorshipByALeaderThatDecidesRarelyDoesNotCount) {
  start_censorship_with_two_replicas_down();
  run_with_rare_decisions(2s);
  expect_leases_to_outlast_censorship();
}

TEST_F(LeaseScenario, CensorshipByTwoLiarsThatDecideRarelyDoesNotCount) {
  restrict_clients_to_one_correct_replica();
  set_delay(simulation.get_replica(0), [](const faulty::Request&) { return faulty::kDropFrame; });
  run_with_rare_decisions(4s);
  expect_leases_to_outlast_censorship();
}

TEST_F(LeaseScenario, OutageOfThreeFollowersDoesNotCountAndAccusesNobody) {
  run_outage(simulation.get_replicas({2, 3, 4}));
  expect_leases_to_last();
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "lies_detected_total", "clock_skew"), 0U);
}

TEST_F(LeaseScenario, StepsOfAllWallClocksHaveNoEffect) {
  for (Process* process : simulation.get_network().get_processes()) {
    process->set_clock_skew(process->get_principal().role == Role::kClient ? -24h : 1h);
  }
  expect_leases_to_last();
  simulation.heal();
  expect_shared_lease_to_end();
}

TEST_F(LeaseScenario, LiarsCannotMakeAnOutageCount) {
  state_false_lease_time(Duration::max());
  run_outage(simulation.get_memory_nodes({0, 1, 2}));
  expect_leases_to_last();
}

TEST_F(LeaseScenario, LyingLeadersCannotStopTheLeaseTime) {
  state_false_lease_time(Duration::zero());
  expect_shared_lease_to_end();
  EXPECT_GE(simulation.get_leader().get_index(), 2U);
}

TEST_F(LeaseScenario, RenewalsGetPastTwoIngressesThatDiscardThem) {
  const auto is_discarding = std::make_shared<bool>(false);
  const auto discard_request = [is_discarding](Bytes& frame) {
    frame.resize(*is_discarding ? 0 : frame.size());
  };
  set_ingress_script(simulation.get_replica(3), {.rewrite_request = discard_request});
  set_ingress_script(simulation.get_replica(4), {.rewrite_request = discard_request});
  for (size_t index = 0; index < 4; ++index) {
    ASSERT_TRUE(move_client(simulation, simulation.get_client(index), 3, /*standby=*/4));
  }
  *is_discarding = true;
  expect_leases_to_last();
}

TEST_F(LeaseScenario, LiarsCannotPostdateARenewal) {
  state_false_lease_time(24h);
  expect_leases_to_last();
  expect_shared_lease_to_end();
}

TEST_F(LeaseScenario, CutOffClientLearnsOfTheExpiryAndItsOrdersAreRefused) {
  ClientProcess& client = simulation.get_client(3);
  simulation.get_network().isolate_group({&client});
  ASSERT_EQ(client.submit_orders(3), 3U);
  check_leases_end(simulation, subscriber, {&client});
  simulation.heal();
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation, {.closed_client_count = 1}), IsEmpty());
  EXPECT_EQ(client.get_close_error().value().code, ErrorCode::kTimeout);
  EXPECT_THAT(client.get_close_error().value().message, HasSubstr("lease of client 3 expired"));
  EXPECT_EQ(simulation.get_history().get_orders().front().status, OrderStatus::kRefused);
}

TEST_F(LeaseScenario, SessionsOfASharedLeaseEndOnTheirOwn) {
  simulation.get_client(0).crash();
  simulation.get_client(1).close_session();
  simulation.run_for(100ms);
  EXPECT_EQ(get_close_cause(0), SessionCloseCause::kAbandoned);
  EXPECT_EQ(get_close_cause(1), SessionCloseCause::kClosedByClient);
  check_leases_end(simulation, subscriber, simulation.get_clients({0, 1}));
  check_leases_last(simulation, subscriber, simulation.get_clients());
  EXPECT_THAT(check_promises(simulation, {.closed_client_count = 1}), IsEmpty());
}

TEST_F(LeaseScenario, AbortInAnOutageRefusesTheUnsentOrders) {
  ClientProcess& client = simulation.get_client(1);
  const ProcessGroup nodes = simulation.get_memory_nodes({0, 1, 2});
  std::ranges::for_each(nodes, &Process::pause);
  client.submit_orders(1);
  simulation.run_for(3s);
  client.submit_orders(1);
  simulation.get_history().get_sessions().record_cause(client.get_index(),
                                                       SessionCloseCause::kClosedByClient);
  client.get_core().abort_session();
  run_outage(nodes);
  EXPECT_EQ(simulation.get_history().get_orders().at(1).status, OrderStatus::kRefused);
  EXPECT_TRUE(
      simulation.wait_until([&] { return get_close_cause(1) && client.get_close_error(); }));
  EXPECT_EQ(get_close_cause(1), SessionCloseCause::kClosedByClient);
  EXPECT_THAT(check_promises(simulation, {.closed_client_count = 1}), IsEmpty());
}

TEST(LeaseTimeScenario, TimeBeforeTheFirstBatchDoesNotCount) {
  Simulation simulation({.clients_per_lease = 1});
  const TimePoint start_time = simulation.get_time();
  ASSERT_TRUE(simulation.wait_until_ready());
  std::ranges::for_each(simulation.get_clients(), &Process::cut_power);
  // A clock step shifts the statements, so that one is signed 250 ms before the expiry.
  simulation.run_for(250ms);
  for (Process* replica : simulation.get_replicas()) {
    replica->set_clock_skew(1s);
  }
  check_leases_end(simulation, simulation.get_subscriber(0), simulation.get_clients());
  EXPECT_GE(simulation.get_time() - start_time, session::kLeaseDuration);
  EXPECT_THAT(simulation.get_history().get_violations(), IsEmpty());
}

TEST(SharedLeaseScenario, LastsAlthoughALiarHidesTheEndOfAllOlderSessions) {
  constexpr uint32_t kClientCount = 48;
  SimulationOptions options{.scripted_client_count = 1, .clients_per_lease = kClientCount};
  options.cluster.client_count = kClientCount;
  Simulation simulation(options);
  const auto is_silent = std::make_shared<bool>(false);
  const auto discard_reply = [is_silent](Bytes& frame) {
    frame.resize(*is_silent ? 0 : frame.size());
  };
  set_ingress_script(simulation.get_replica(4), {.rewrite_reply = discard_reply});
  const ProcessGroup correct_replicas = simulation.get_replicas({0, 1, 2, 3});
  simulation.get_network().disconnect_groups(simulation.get_clients(), correct_replicas);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.heal();
  simulation.run_for(3s);

  *is_silent = true;
  for (ClientId id; id.value < kClientCount; ++id.value) {
    simulation.add_client(id, simulation.get_key(to_principal(id)));
  }
  check_leases_last(simulation, simulation.get_subscriber(0), simulation.get_clients());
  EXPECT_THAT(simulation.get_history().get_violations(), IsEmpty());
}

// Only the newest of the clients, which all share one lease, stays.
class LargeLeaseScenario : public testing::Test {
 protected:
  static constexpr uint32_t kClientCount = 160;

  static SimulationOptions make_options() {
    SimulationOptions options{.scripted_client_count = kClientCount,
                              .clients_per_lease = kClientCount};
    options.cluster.client_count = kClientCount;
    return options;
  }

  void SetUp() override {
    for (ClientId id; id.value < kClientCount; ++id.value) {
      simulation.add_client(id, simulation.get_key(to_principal(id)));
      ASSERT_TRUE(simulation.wait_until_ready());
    }
  }

  void expect_lease_to_last() {
    check_leases_last(simulation, simulation.get_subscriber(0), simulation.get_clients());
    EXPECT_THAT(simulation.get_history().get_violations(), IsEmpty());
  }

  Simulation simulation{make_options()};
};

TEST_F(LargeLeaseScenario, LastsWhileTheOlderSessionsCloseInSequence) {
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_clients(),
                                           100ms);
  for (size_t index = 0; index < kClientCount - 1; ++index) {
    ClientProcess& client = simulation.get_client(index);
    client.close_session();
    ASSERT_TRUE(simulation.run_until([&] { return client.get_close_error().has_value(); }));
  }
  expect_lease_to_last();
}

TEST_F(LargeLeaseScenario, LastsAlthoughTheOlderClientsNeverLearnOfTheirRevocation) {
  std::ranges::for_each(simulation.get_clients(), &Process::pause);
  ScriptedPeer& operator_peer = simulation.add_scripted_peer(kOperatorPrincipal);
  for (ClientId id; id.value < kClientCount - 1; ++id.value) {
    const config::RegistryChange change{id.value + 1, config::RevokeClient{id}};
    operator_peer.send_to(simulation.get_replicas(),
                          session::RegistryChangeRequest{config::sign_statement(
                              change, simulation.get_config().id, operator_peer.get_key())});
    ASSERT_TRUE(simulation.wait_until(
        [&] { return simulation.get_leader().get_metric("registry_number") == change.number; }));
  }
  simulation.run_for(3s);
  simulation.get_network().reset_links(simulation.get_clients(), simulation.get_replicas());
  simulation.heal();
  expect_lease_to_last();
}

class LeaseLiarScenario : public LeaseScenario,
                          public testing::WithParamInterface<std::string_view> {};

TEST_P(LeaseLiarScenario, LiveLeasesLastAndDeadOnesEnd) {
  for (const size_t index : {0, 1}) {
    simulation.get_replica(index).set_behavior(faulty::parse_behavior(GetParam()).value());
  }
  simulation.start_load({.mean_interval = 500ms});
  expect_leases_to_last();
  expect_shared_lease_to_end();
}

INSTANTIATE_TEST_SUITE_P(, LeaseLiarScenario, testing::ValuesIn(faulty::kBehaviorNames),
                         [](const auto& test) { return std::string(test.param); });

}  // namespace
}  // namespace fenceline::simulation
