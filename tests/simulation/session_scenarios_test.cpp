// Sessions and the client registry across crashes, restarts and overload.
#include <gmock/gmock.h>

#include "memory/protocol/protocol.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr size_t kOrderCount = 5;

class SessionScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.run_for(50ms);  // The clients follow their first hints.
  }

  // Submits orders whose progress a cut has blocked, and then cuts the leader's power.
  void fail_leader_with_pending_orders(uint64_t expected_follower_slot) {
    ReplicaProcess& leader = simulation.get_leader();
    ASSERT_EQ(simulation.get_client(0).submit_orders(kOrderCount), kOrderCount);
    simulation.run_for(15ms);
    EXPECT_EQ(subtract_group(simulation.get_replicas(), {&leader})[0]->get_metric("last_slot"),
              expected_follower_slot);
    EXPECT_EQ(simulation.get_history().get_acknowledged_count(), 0U);
    leader.cut_power();
    ASSERT_TRUE(simulation.wait_until_ready());
    EXPECT_EQ(simulation.get_history().get_acknowledged_count(), kOrderCount);
    EXPECT_EQ(simulation.get_leader().get_metric("last_slot"), kOrderCount);
  }

  void change_registry(ScriptedPeer& administrator, const config::RegistryChange& change) {
    administrator.clear_received();
    administrator.send_to(
        simulation.get_replicas(),
        session::RegistryChangeRequest{config::sign_statement(
            change, simulation.get_config().id, simulation.get_key(kOperatorPrincipal))});
    ASSERT_TRUE(simulation.wait_until(
        [&] { return administrator.get_received<session::OperatorReply>().size() >= 3; }));
    EXPECT_EQ(administrator.get_received<session::OperatorReply>()[0].error, "");
  }

  void wait_until_trimmed(uint64_t slot) {
    for (const Process* node : simulation.get_memory_nodes()) {
      ASSERT_TRUE(simulation.wait_until([&] { return node->get_metric("trim_slot") > slot; }));
    }
  }

  Simulation simulation;
  Network& network = simulation.get_network();
};

TEST_F(SessionScenario, LeaderDiesBeforeTheWrite) {
  network.cut_one_way({&simulation.get_leader()}, simulation.get_memory_nodes());
  fail_leader_with_pending_orders(0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(SessionScenario, LeaderDiesAfterTheWrite) {
  network.cut_one_way(simulation.get_memory_nodes(), {&simulation.get_leader()});
  fail_leader_with_pending_orders(kOrderCount);
  EXPECT_GT(simulation.get_client(0).get_metric("attested_entries_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(SessionScenario, LeaderDiesBeforeTheAcknowledgment) {
  network.cut_one_way({&simulation.get_leader()}, simulation.get_clients());
  fail_leader_with_pending_orders(kOrderCount);
  EXPECT_GT(simulation.get_client(0).get_metric("attested_entries_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(SessionScenario, ResendAfterATrimAndARestartOfAllReplicasIsAttestedFromHistory) {
  network.cut_one_way(simulation.get_replicas(), simulation.get_clients({3}));
  ASSERT_EQ(simulation.get_client(3).submit_orders(kOrderCount), kOrderCount);
  simulation.run_for(15ms);
  simulation.start_load({.mean_interval = 1ms});
  wait_until_trimmed(1000);
  for (Process* replica : simulation.get_replicas()) {
    replica->crash();
  }
  network.reset_links(simulation.get_replicas(), simulation.get_clients());
  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_EQ(simulation.get_history().get_orders()[0].acknowledged_slot, 1U);
  EXPECT_GT(simulation.get_client(3).get_metric("attested_entries_total"), 0U);
  EXPECT_GE(sum_metric(simulation.get_replicas(), "history_replays_total"), 3U);
}

TEST_F(SessionScenario, ClientIsAddedAndRevokedWhileAReplicaIsDown) {
  simulation.get_replica(3).crash();
  simulation.start_load({.mean_interval = 1ms});
  ScriptedPeer& administrator = simulation.add_scripted_peer(kOperatorPrincipal);
  const crypto::PrivateKey new_key({77});
  change_registry(administrator, {1, config::AddClient{ClientId{4}, new_key.get_public_key()}});
  const ClientProcess& new_client = simulation.add_client(ClientId{4}, new_key);
  simulation.run_for(300ms);
  change_registry(administrator, {2, config::RevokeClient{ClientId{0}}});
  wait_until_trimmed(simulation.get_history().get_known_slot());
  simulation.heal();

  EXPECT_TRUE(simulation.wait_until(
      [&] { return simulation.get_replica(3).get_metric("registry_number") == 2; }));
  EXPECT_THAT(check_promises(simulation, {.closed_client_count = 1}), IsEmpty());
  EXPECT_TRUE(new_client.is_ready());
  EXPECT_THAT(simulation.get_client(0).get_close_error(),
              testing::Optional(testing::Field(&Error::code, ErrorCode::kUnauthorized)));
}

TEST_F(SessionScenario, ReplacedKeyGetsFinalOutcomesAndItsSuccessorContinuesTheNumbers) {
  ClientProcess& client = simulation.get_client(0);
  ScriptedPeer& administrator = simulation.add_scripted_peer(kOperatorPrincipal);
  simulation.start_load({.mean_interval = 100us});
  for (const uint8_t change_number : {1, 2}) {
    simulation.run_for(50ms);
    const crypto::PrivateKey new_key({change_number});
    change_registry(administrator,
                    {change_number, config::AddClient{ClientId{0}, new_key.get_public_key()}});
    ASSERT_TRUE(simulation.wait_until([&] { return client.get_close_error().has_value(); }));
    EXPECT_EQ(client.get_pending_count(), 0U);
    const bool keeps_retired_key = change_number == 1;
    client.restart_with_key(new_key, keeps_retired_key);
    ASSERT_TRUE(simulation.wait_until([&] { return client.is_ready(); }));
    EXPECT_EQ(client.get_metric("bounded_resumptions_total"), keeps_retired_key ? 0U : 1U);
  }
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(SessionScenario, CleanShutdownTransfersLeadershipWithoutATimeout) {
  simulation.start_load({.mean_interval = 1ms});
  simulation.run_for(100ms);
  ReplicaProcess& leader = simulation.get_leader();
  leader.get_core().begin_shutdown();
  leader.request_round();
  ASSERT_TRUE(simulation.run_until([&] { return leader.get_core().is_shutdown_complete(); }));
  EXPECT_NE(&simulation.get_leader(), &leader);
  leader.crash();
  simulation.run_for(100ms);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(simulation.get_history().get_max_latency(),
            simulation.get_config().tuning.leader_timeout / 2);
}

TEST_F(SessionScenario, ClientsLeaveAStoppingFollowerBeforeItsLinksClose) {
  simulation.start_load({.mean_interval = 1ms});
  simulation.run_for(100ms);
  ReplicaProcess& follower = simulation.get_replica((simulation.get_leader().get_index() + 1) % 5);
  ASSERT_GT(follower.get_metric("ingress_entries_total", std::to_string(follower.get_index())), 0U);
  follower.get_core().begin_shutdown();
  follower.request_round();
  simulation.run_for(simulation.get_config().tuning.ingress_timeout);
  EXPECT_EQ(follower.get_metric("client_links"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_LT(simulation.get_history().get_max_latency(),
            simulation.get_config().tuning.ingress_timeout / 10);
}

TEST_F(SessionScenario, DepositionWithdrawsTheHintToThatLeader) {
  ReplicaProcess& leader = simulation.get_leader();
  ReplicaProcess& follower = simulation.get_replica((leader.get_index() + 2) % 5);
  ScriptedPeer& client = simulation.add_scripted_peer(to_principal(ClientId{1}));
  client.send_to({&follower}, session::IngressStatusRequest{});
  const auto get_last_hint = [&] {
    const auto statuses = client.get_received<session::IngressStatus>();
    return statuses.empty() ? UINT32_MAX : statuses.back().preferred_ingress.value;
  };
  ASSERT_TRUE(simulation.run_until([&] { return get_last_hint() == leader.get_index(); }));
  client.clear_received();
  leader.get_core().begin_shutdown();
  leader.request_round();
  ASSERT_TRUE(simulation.run_until([&] { return get_last_hint() != UINT32_MAX; }));
  EXPECT_EQ(client.get_received<session::DepositionHint>().size(), 1U);
  EXPECT_EQ(client.get_received<session::IngressStatus>()[0].preferred_ingress.value,
            follower.get_index());
}

TEST_F(SessionScenario, FollowerThatReadsTheResignationWithTheNewTermCountsATransfer) {
  ReplicaProcess& leader = simulation.get_leader();
  ReplicaProcess& follower = simulation.get_replica((leader.get_index() + 4) % 5);
  follower.pause();
  leader.get_core().begin_shutdown();
  leader.request_round();
  ASSERT_TRUE(simulation.run_until([&] { return leader.get_core().is_shutdown_complete(); }));
  simulation.run_for(5ms);
  follower.resume();
  simulation.run_for(10ms);
  EXPECT_EQ(follower.get_metric("leader_changes_total", "transfer"), 1U);
}

TEST_F(SessionScenario, FollowerThatSeesTheResignedLeaderExitBeforeTheNewTermCountsATransfer) {
  ReplicaProcess& leader = simulation.get_leader();
  ReplicaProcess& follower = simulation.get_replica((leader.get_index() + 4) % 5);
  simulation.get_network().hold_frames(simulation.get_memory_nodes(), {&follower});
  leader.get_core().begin_shutdown();
  leader.request_round();
  ASSERT_TRUE(simulation.run_until([&] { return leader.get_core().is_shutdown_complete(); }));
  leader.crash();
  simulation.run_for(2ms);
  ASSERT_EQ(follower.get_metric("leader_changes_total"), 0U);
  simulation.get_network().release_frames(simulation.get_memory_nodes(), {&follower});
  simulation.run_for(10ms);
  EXPECT_EQ(follower.get_metric("leader_changes_total", "transfer"), 1U);
}

TEST_F(SessionScenario, FollowerThatLearnsOfTheNewTermBeforeTheResignationJoins) {
  ReplicaProcess& leader = simulation.get_leader();
  ReplicaProcess& follower = simulation.get_replica((leader.get_index() + 4) % 5);
  simulation.get_network().hold_frames({&leader}, {&follower});
  leader.get_core().begin_shutdown();
  leader.request_round();
  ASSERT_TRUE(simulation.run_until([&] { return follower.get_metric("leader_changes_total"); }));
  EXPECT_EQ(follower.get_metric("leader_changes_total", "joined"), 1U);
}

TEST(OverloadScenario, BacklogCausesTimeoutsButNoLeaderChange) {
  SimulationOptions options;
  options.cluster.client_count = 21;
  options.cluster.tuning.max_batch_entries = 8;
  options.cluster.tuning.max_batches_in_flight = 2;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  const uint64_t first_term = simulation.get_epoch().term;
  // The window then carries at most 12 MB/s, and 40 MB/s are offered. Small orders would cause no
  // backlog, because delayed clients put more of them into each entry.
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_memory_nodes(),
                                           8ms);
  for (int step = 0; step < 1000; ++step) {
    for (size_t client = step % 50 == 0 ? 0 : 1; client < options.cluster.client_count; ++client) {
      simulation.get_client(client).submit_orders(1, 2 * kKiB);
    }
    simulation.run_for(1ms);
  }
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_GT(sum_metric(simulation.get_clients(), "ingress_timeouts_total"), 0U);
  EXPECT_EQ(simulation.get_epoch().term, first_term);
  EXPECT_LT(simulation.get_history().get_max_latency(0, 0), 200ms);
}

// A client would escape a broken shard by a timeout and another link, so no promise shows one.
TEST(ShardScenario, ClientsOfBothShardsTradeWithoutATimeout) {
  SimulationOptions options;
  options.cluster.client_count = 16;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.start_load();
  simulation.run_for(1s);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_EQ(sum_metric(simulation.get_clients(), "ingress_timeouts_total"), 0U);
}

}  // namespace
}  // namespace fenceline::simulation
