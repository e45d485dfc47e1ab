// Faults aimed at the two paths, the opening, the fence and the timeouts.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "consensus/replica_protocol.h"
#include "simulation/promises.h"
#include "simulation/scripted_ingress.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class ConsensusScenario : public testing::Test {
 protected:
  // Returns a cluster under load, on the fast path of term 0.
  Simulation& start_cluster(const SimulationOptions& options = {}, const LoadOptions& load = {}) {
    Simulation& simulation = simulation_.emplace(options);
    EXPECT_TRUE(simulation.wait_until_ready());
    simulation.start_load(load);
    simulation.run_for(500ms);
    return simulation;
  }

  uint64_t sum_replica_metric(std::string_view name, std::string_view label_value = {}) {
    return sum_metric(simulation_->get_replicas(), name, label_value);
  }

  size_t count_acknowledgments(Duration duration) {
    const size_t initial_count = simulation_->get_history().get_acknowledged_count();
    simulation_->run_for(duration);
    return simulation_->get_history().get_acknowledged_count() - initial_count;
  }

  // Submits one order and returns its record once it is acknowledged.
  OrderRecord commit_order() {
    const std::vector<OrderRecord>& orders = simulation_->get_history().get_orders();
    const size_t index = orders.size();
    EXPECT_EQ(simulation_->get_client(0).submit_orders(1), 1);
    EXPECT_TRUE(simulation_->run_until([&] { return orders.at(index).acknowledged_slot > 0; }));
    return orders.at(index);
  }

  void command_memory_nodes(const memory::OperatorRequest& request) {
    simulation_->add_scripted_peer(kOperatorPrincipal)
        .send_to(simulation_->get_memory_nodes(), request);
  }

  template <typename Statement>
  config::OperatorSigned<Statement> sign_as_operator(const Statement& statement) {
    return config::sign_statement(statement, simulation_->get_config().id,
                                  simulation_->get_key(kOperatorPrincipal));
  }

 private:
  std::optional<Simulation> simulation_;
};

SimulationOptions make_options(uint32_t max_byzantine_replicas, uint64_t seed = 1) {
  SimulationOptions options{.seed = seed};
  options.cluster.max_byzantine_replicas = max_byzantine_replicas;
  return options;
}

TEST_F(ConsensusScenario, LosingTwoMemoryNodesAbortsToTheBackupPathAndTheirReturnEndsIt) {
  Simulation& simulation = start_cluster();
  EXPECT_EQ(commit_order().memory_round_trips, 1);
  simulation.get_memory_node(0).crash();
  simulation.get_memory_node(1).crash();
  simulation.run_for(100ms);
  EXPECT_EQ(commit_order().memory_round_trips, 2);
  EXPECT_EQ(sum_replica_metric("aborts_total", "disconnected"), 1);

  simulation.heal();
  ASSERT_TRUE(simulation.wait_until([&] { return simulation.get_epoch().is_fast(); }));
  simulation.run_for(100ms);
  EXPECT_EQ(commit_order().memory_round_trips, 1);
  EXPECT_EQ(simulation.get_epoch().term, 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, SlowMemoryNodesCauseAnAbortAndNoLeaderChange) {
  Simulation& simulation = start_cluster();
  simulation.get_network().set_extra_delay(simulation.get_replicas(),
                                           simulation.get_memory_nodes({1, 2}), 300ms);
  simulation.run_for(3s);
  EXPECT_EQ(sum_replica_metric("aborts_total", "timeout"), 1);
  EXPECT_LT(simulation.get_history().get_max_latency(), 100ms);

  // With a third node stalled nothing commits, and that is not the leader's fault either.
  simulation.get_network().heal();
  for (Process* node : simulation.get_memory_nodes({0, 1, 2})) {
    node->pause();
  }
  simulation.run_for(2s);
  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_EQ(simulation.get_epoch().term, 0);
}

TEST_F(ConsensusScenario, AbortWhileAllMemoryNodesAreSlowCausesNoLeaderChange) {
  Simulation& simulation = start_cluster();
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_memory_nodes(),
                                           35ms);
  simulation.run_for(200ms);
  std::ranges::for_each(simulation.get_memory_nodes({1, 2}), &Process::pause);
  simulation.run_for(1s);
  EXPECT_EQ(sum_replica_metric("aborts_total", "timeout"), 1);
  EXPECT_EQ(simulation.get_epoch().term, 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, EachNodeInTurnHangsWithItsSocketsOpen) {
  Simulation& simulation = start_cluster({}, {.mean_interval = 1ms, .max_payload_bytes = 4096});
  const size_t expected_count = count_acknowledgments(1s);
  ProcessGroup nodes = simulation.get_memory_nodes();
  std::ranges::copy(simulation.get_replicas(), std::back_inserter(nodes));
  for (Process* node : nodes) {
    node->pause();
    EXPECT_GT(count_acknowledgments(1s), expected_count * 9 / 10) << node->get_name();
    node->resume();
    simulation.run_for(300ms);
  }
  // Each hung node misses about 4 MiB.
  for (const Process* node : nodes) {
    EXPECT_LT(node->get_peak_backlog_bytes(), 2 * kMiB) << node->get_name();
  }
  EXPECT_GT(sum_replica_metric("leader_changes_total", "timeout"), 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, LeaderThatIsCutOffFromOnlyItsClientsServesThemThroughItsPeers) {
  for (const uint32_t max_byzantine_replicas : {2, 0}) {
    SCOPED_TRACE(max_byzantine_replicas);
    Simulation& simulation = start_cluster(make_options(max_byzantine_replicas));
    simulation.get_network().cut_both_ways({&simulation.get_leader()}, simulation.get_clients());
    simulation.run_for(3s);
    check_waits(simulation, 1500ms);
    EXPECT_EQ(simulation.get_epoch().term, 0);
    simulation.heal();
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
}

TEST_F(ConsensusScenario, ReplicaPausedAcrossManyTrimsRejoinsFromACheckpoint) {
  Simulation& simulation = start_cluster();
  ReplicaProcess& follower = simulation.get_replica(3);
  const uint64_t restore_count = follower.get_metric("checkpoint_restores_total");
  follower.pause();
  simulation.run_for(60s);
  const uint64_t missed_slot = simulation.get_history().get_known_slot();
  follower.resume();
  simulation.run_for(1s);

  EXPECT_GE(follower.get_metric("last_slot"), missed_slot);
  EXPECT_GT(follower.get_metric("checkpoint_restores_total"), restore_count);
  EXPECT_LT(follower.get_metric("history_batches_total"), 200);
  EXPECT_EQ(simulation.get_epoch().term, 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, LeaderThatDoesNotReadmitARestartedNodeIsDeposed) {
  Simulation& simulation = start_cluster();
  MemoryProcess& node = simulation.get_memory_node(2);
  simulation.get_network().cut_both_ways({&simulation.get_leader()}, {&node});
  node.restart_empty();
  EXPECT_TRUE(simulation.wait_until([&] { return node.is_healthy(); }));
  EXPECT_GT(sum_replica_metric("leader_changes_total", "exclusion"), 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, ProposalsThatAnAbortDropsAreCarriedIntoTheNextRound) {
  // With some seeds, the leader resends its proposals on the new links before it aborts.
  uint64_t carried_count = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Simulation& simulation = start_cluster({.seed = seed});
    Network& network = simulation.get_network();
    ReplicaProcess& leader = simulation.get_leader();
    network.hold_frames({&leader}, simulation.get_memory_nodes());
    simulation.run_for(20ms);
    network.get_options().redial_interval = 1ms;
    std::ranges::for_each(simulation.get_memory_nodes({3, 4}), &Process::crash);
    network.reset_links({&leader}, simulation.get_memory_nodes());
    simulation.run_for(200ms);
    carried_count += leader.get_metric("carried_batches_total");
    EXPECT_EQ(simulation.get_epoch().term, 0);
    EXPECT_LT(simulation.get_history().get_max_latency(), 100ms);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
  EXPECT_GT(carried_count, 0);
}

enum class Trigger { kAbort, kLeaderCrash };
// What is cut at the moment a replica sends the first frame of a step.
enum class Cut { kFromSender, kToSender, kSenderAndReplicas, kReplicasAndMemory };

class CutDuringOpening
    : public ConsensusScenario,
      public testing::WithParamInterface<std::tuple<Trigger, wire::MessageType, Cut>> {};

void apply_cut(Simulation& simulation, Process& sender, Cut cut) {
  Network& network = simulation.get_network();
  const ProcessGroup others = subtract_group(network.get_processes(), {&sender});
  switch (cut) {
    case Cut::kFromSender:
      return network.cut_one_way({&sender}, others);
    case Cut::kToSender:
      return network.cut_one_way(others, {&sender});
    case Cut::kSenderAndReplicas:
      return network.cut_both_ways({&sender}, subtract_group(simulation.get_replicas(), {&sender}));
    case Cut::kReplicasAndMemory:
      return network.cut_both_ways(simulation.get_replicas(), simulation.get_memory_nodes());
  }
}

TEST_P(CutDuringOpening, ServiceResumesAfterHealing) {
  const Trigger trigger = std::get<Trigger>(GetParam());
  const Cut cut = std::get<Cut>(GetParam());
  Simulation& simulation = start_cluster({}, {.mean_interval = 20ms});
  bool is_cut = false;
  simulation.get_network().set_frame_filter(
      [&](Process& sender, Process& /*receiver*/, ByteView frame) {
        if (frame.front() == std::get<wire::MessageType>(GetParam()) &&
            sender.get_principal().role == Role::kReplica && !std::exchange(is_cut, true)) {
          apply_cut(simulation, sender, cut);
        }
        return FrameAction::kDeliver;
      });
  const Epoch initial_epoch = simulation.get_epoch();
  for (Process* node : trigger == Trigger::kAbort ? simulation.get_memory_nodes({3, 4})
                                                  : ProcessGroup{&simulation.get_leader()}) {
    node->crash();
  }
  // Frames of the old epoch are not steps of the opening.
  if (std::get<wire::MessageType>(GetParam()) != memory::FenceRequest::kType) {
    is_cut = true;
    ASSERT_TRUE(simulation.run_until([&] { return simulation.get_epoch() > initial_epoch; }));
    is_cut = false;
  }
  ASSERT_TRUE(simulation.run_until([&] { return is_cut; }));

  simulation.run_for(cut == Cut::kReplicasAndMemory ? 60s : 1s);
  simulation.get_network().heal();
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    EveryStep, CutDuringOpening,
    testing::Combine(testing::Values(Trigger::kAbort, Trigger::kLeaderCrash),
                     testing::Values(memory::FenceRequest::kType, memory::SyncRequest::kType,
                                     consensus::CertifyRequest::kType,
                                     consensus::CertifyReply::kType, memory::WriteRequest::kType,
                                     memory::EchoRequest::kType, memory::TrimRequest::kType),
                     testing::Values(Cut::kFromSender, Cut::kToSender, Cut::kSenderAndReplicas,
                                     Cut::kReplicasAndMemory)));

TEST_F(ConsensusScenario, OpeningSlowerThanTheTimeoutCausesNoElectionLoop) {
  Simulation& simulation = start_cluster({}, {.mean_interval = 1ms});
  // An opening takes four round trips to the memory nodes and one between replicas: 680 ms.
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_replicas(),
                                           260ms);
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_memory_nodes(),
                                           40ms);
  simulation.run_for(200ms);
  simulation.get_leader().crash();
  // Five slow replicas are no tolerated fault, so waits count from the end of the election.
  simulation.run_for(2s);
  simulation.end_outage();
  const uint64_t settled_term = simulation.get_epoch().term;
  EXPECT_GT(settled_term, 1);
  EXPECT_LE(settled_term, 4);
  EXPECT_GT(simulation.get_replica(4).get_metric("leader_timeout_microseconds"), 100'000);

  simulation.run_for(6s);
  EXPECT_EQ(simulation.get_epoch().term, settled_term);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, ClientsStopMovingThoughReplicasAreSlowerThanTheirTimeout) {
  Simulation& simulation = start_cluster({}, {.mean_interval = 1ms, .read_percent = 1});
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_replicas(),
                                           260ms);
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_memory_nodes(),
                                           40ms);
  simulation.run_for(200ms);
  simulation.get_leader().crash();
  // Five slow replicas are no tolerated fault, so waits count from the end of the election.
  simulation.run_for(2s);
  simulation.end_outage();
  simulation.run_for(8s);
  const uint64_t timeout_count = sum_metric(simulation.get_clients(), "ingress_timeouts_total");
  simulation.run_for(8s);
  EXPECT_EQ(sum_metric(simulation.get_clients(), "ingress_timeouts_total"), timeout_count);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, TimeoutsAHundredTimesTooTightDoNotCollapseThroughput) {
  SimulationOptions options{.network = {.min_delay = 200us,
                                        .max_delay = 1ms,
                                        .delay_spike_period = 2000,
                                        .max_delay_spike = 10ms}};
  config::Tuning& tuning = options.cluster.tuning;
  tuning.leader_timeout /= 100;
  tuning.abort_timeout /= 100;
  tuning.ingress_timeout /= 100;
  Simulation& simulation = start_cluster(options, {.mean_interval = 1ms});
  simulation.run_for(4s);
  for (int second = 5; second < 15; ++second) {
    const size_t initial_count = simulation.get_history().get_orders().size();
    const size_t acknowledged_count = count_acknowledgments(1s);
    const size_t offered_count = simulation.get_history().get_orders().size() - initial_count;
    EXPECT_GT(offered_count, 1500);
    EXPECT_GT(acknowledged_count, offered_count * 9 / 10) << "second " << second;
  }
  EXPECT_GT(simulation.get_replica(4).get_metric("leader_timeout_microseconds"), 1000);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, OldWritesAreRefusedWhenTheSameReplicaLeadsAgain) {
  Simulation& simulation = start_cluster();
  Network& network = simulation.get_network();
  ReplicaProcess& leader = simulation.get_leader();
  network.hold_frames({&leader}, simulation.get_memory_nodes());
  simulation.run_for(30ms);
  const uint64_t held_count = leader.get_metric("batches_in_flight");
  ASSERT_GT(held_count, 0);
  leader.restart();
  simulation.run_for(1s);
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_replicas(), consensus::TransferLeadership{5});
  ASSERT_TRUE(simulation.wait_until([&] { return leader.get_metric("is_leader") == 1; }));
  simulation.run_for(100ms);

  const uint64_t fenced_count = sum_metric(simulation.get_memory_nodes(), "fenced_writes_total");
  network.release_frames({&leader}, simulation.get_memory_nodes());
  simulation.run_for(100ms);
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes(), "fenced_writes_total") - fenced_count,
            5 * held_count);
  EXPECT_EQ(leader.get_metric("is_leader"), 1);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, TransferOutlastsTheTermThatStandingVotesStartFirst) {
  Simulation& simulation = start_cluster();
  Network& network = simulation.get_network();
  for (Process* replica : simulation.get_replicas({3, 4})) {
    replica->set_clock_skew(60s);
  }
  simulation.run_for(3s);
  ASSERT_EQ(simulation.get_epoch().term, 0);

  // Only the leader's request joins the two standing votes for term 1.
  ScriptedPeer& peer = simulation.add_scripted_peer(kOperatorPrincipal);
  peer.send_to(simulation.get_replicas({0}), consensus::TransferLeadership{2});
  const ProcessGroup followers = simulation.get_replicas({1, 2, 3, 4});
  network.hold_frames(followers, simulation.get_memory_nodes());
  peer.send_to(followers, consensus::TransferLeadership{2});
  ASSERT_TRUE(simulation.wait_until([&] { return simulation.get_epoch().term == 1; }));
  simulation.run_for(5ms);
  // The requests that waited are lost with their links.
  network.disconnect_groups(followers, simulation.get_memory_nodes());
  simulation.heal();
  simulation.run_for(2s);
  EXPECT_EQ(simulation.get_epoch().term, 2);
  EXPECT_EQ(simulation.get_replica(2).get_metric("is_leader"), 1);
}

TEST_F(ConsensusScenario, TermRequestThatASecondProcessOverwroteIsRepeated) {
  Simulation& simulation = start_cluster();
  simulation.get_replica(4).crash();
  std::ranges::for_each(simulation.get_replicas({0, 1}), &Process::pause);
  simulation.run_for(1s);
  simulation.add_scripted_peer(to_principal(ReplicaId{2}))
      .send_to(simulation.get_memory_nodes(), memory::TermRequest{0});
  simulation.run_for(10ms);
  ASSERT_EQ(simulation.get_epoch().term, 0U);
  simulation.get_replica(4).start();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

class TwinLeaders : public ConsensusScenario,
                    public testing::WithParamInterface<std::tuple<uint32_t, uint64_t>> {};

TEST_P(TwinLeaders, AtMostOneWritesInAnEpoch) {
  Simulation& simulation = start_cluster(std::apply(make_options, GetParam()));
  std::map<Epoch, std::set<std::string>> writers;
  simulation.get_network().set_frame_filter(
      [&](Process& sender, Process& /*receiver*/, ByteView frame) {
        if (const auto write = faulty::decode_frame<memory::WriteRequest>(frame)) {
          writers[write->epoch].insert(sender.get_name());
        }
        return FrameAction::kDeliver;
      });
  // One twin joins an open term, and one races its original for the next.
  for (const ReplicaId id : {ReplicaId{0}, ReplicaId{1}}) {
    simulation.add_replica(id, simulation.get_key(to_principal(id)));
  }
  simulation.run_for(2s);
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_replicas({2, 3, 4}), consensus::TransferLeadership{1});
  simulation.run_for(2s);

  EXPECT_GE(sum_replica_metric("superseded_total"), 2);
  for (const auto& [epoch, names] : writers) {
    EXPECT_EQ(names.size(), 1) << to_string(epoch);
  }
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(FaultModelsAndSeeds, TwinLeaders,
                         testing::Combine(testing::Values(0, 2), testing::Range<uint64_t>(1, 5)));

TEST_F(ConsensusScenario, TwoLiarsNeitherDeposeACorrectLeaderNorFillANode) {
  Simulation& simulation = start_cluster();
  MemoryProcess& node = simulation.get_memory_node(0);
  const uint64_t window_bytes = simulation.get_config().tuning.region_window_bytes;
  for (const auto behavior : {faulty::Behavior::kDepose, faulty::Behavior::kGarbage}) {
    simulation.get_replica(1).set_behavior(behavior);
    simulation.get_replica(2).set_behavior(behavior);
    const uint64_t disk_bytes = node.get_metric("disk_bytes");
    EXPECT_FALSE(
        simulation.wait_until([&] { return node.get_metric("ram_bytes") > 2 * window_bytes; }, 3s));
    EXPECT_LT(node.get_metric("disk_bytes"), disk_bytes + 32 * window_bytes);
  }
  EXPECT_GT(node.get_metric("rejected_frames_total"), 0);
  EXPECT_EQ(simulation.get_epoch().term, 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, TwoLeadersThatBurnRoundsAreDeposedInTurn) {
  Simulation& simulation = start_cluster();
  simulation.get_replica(0).set_behavior(faulty::Behavior::kDepose);
  simulation.get_replica(1).set_behavior(faulty::Behavior::kDepose);
  ASSERT_TRUE(simulation.wait_until([&] { return simulation.get_epoch().round > 5; }));
  simulation.run_for(3s);
  EXPECT_EQ(simulation.get_epoch().term, 2);
  EXPECT_LT(simulation.get_history().get_max_latency(), 500ms);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, WithoutLiarsOneReplicaAndThreeMemoryNodesKeepTrading) {
  Simulation& simulation = start_cluster(make_options(0));
  for (const ProcessGroup& group :
       {simulation.get_replicas({0, 1, 2, 3}), simulation.get_memory_nodes({0, 4})}) {
    std::ranges::for_each(group, &Process::crash);
  }
  simulation.run_for(200ms);
  EXPECT_EQ(commit_order().memory_round_trips, 1);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, WithoutLiarsReplicasThatCannotReachEachOtherDoNotDuel) {
  Simulation& simulation = start_cluster(make_options(0));
  simulation.get_network().cut_both_ways(simulation.get_replicas({0, 2}),
                                         simulation.get_replicas({1, 3, 4}));
  simulation.run_for(5s);
  const uint64_t settled_term = simulation.get_epoch().term;
  simulation.run_for(3s);
  EXPECT_GT(settled_term, 0);
  EXPECT_EQ(simulation.get_epoch().term, settled_term);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, OneReplicaDecidesNothingUntilTwoMoreStartWithTheirKeys) {
  Simulation& simulation = start_cluster();
  for (const ProcessGroup& group :
       {simulation.get_replicas({0, 1, 2, 4}), simulation.get_memory_nodes({1, 2})}) {
    std::ranges::for_each(group, &Process::crash);
  }
  simulation.run_for(100ms);
  EXPECT_EQ(count_acknowledgments(1s), 0);

  std::ranges::for_each(simulation.get_replicas({0, 1}), &Process::start);
  EXPECT_GT(count_acknowledgments(2s), 500);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(ConsensusScenario, ReplacedReplicaKeyIsLockedOutAndOldCertificatesStillVerify) {
  Simulation& simulation = start_cluster();
  // The leader's old key has signed the open epoch's certificate.
  const crypto::PrivateKey new_key(crypto::Secret{42});
  config::ReplaceNode action = simulation.make_replacement(to_principal(ReplicaId{0}), new_key);
  action.replacement.host = "replacement";
  simulation.get_config().replicas[0] = action.replacement;
  command_memory_nodes({sign_as_operator(config::RegistryChange{1, action})});
  simulation.add_replica({0}, new_key);
  simulation.run_for(1s);
  EXPECT_EQ(simulation.get_replica(0).get_metric("active_memory_nodes"), 0);

  // The next certificate needs the new key. Replica 3 reads the new cluster file and 4 does not.
  std::ranges::for_each(simulation.get_replicas({0, 1, 2}), &Process::crash);
  simulation.get_replica(3).restart();
  std::ranges::for_each(simulation.get_clients(), &Process::restart);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_EQ(sum_replica_metric("lies_detected_total", "bad_certificate"), 0);
}

TEST(HalfOpenLinkScenario, LeaderGetsTheSignatureOfARebootedWitness) {
  Simulation simulation({.network = {.dead_link_timeout = 3s}});
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.run_for(500ms);
  simulation.get_replica(4).cut_power();
  simulation.get_replica(4).start();
  simulation.run_for(200ms);
  std::ranges::for_each(simulation.get_replicas({0, 3}), &Process::crash);
  EXPECT_TRUE(simulation.wait_until(
      [&] { return simulation.get_replica(1).get_metric("openings_total") > 0; }));
  EXPECT_EQ(simulation.get_epoch().term, 1U);
  EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
