// For each rule that safety depends on, a schedule that loses an order if the rule is removed. The
// mutants in tests/mutants remove the rules and name these tests.
//
// Most schedules stop the followers, let the leader write client 0's order to chosen memory nodes,
// and then recover from nodes 2, 3 and 4 while client 1 competes for the same slot. The subscriber
// reaches all nodes, so it delivers the first order whenever any learner could.
#include <gmock/gmock.h>

#include "consensus/operator_protocol.h"
#include "faulty/log_rewriting.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using faulty::decode_frame;
using testing::IsEmpty;
using Indexes = std::vector<uint32_t>;

// Long enough for a write and its reports, and shorter than every timeout.
constexpr Duration kStepTime = 4ms;

// Sends rewrite(peer, frame) in place of each frame, unless that is empty.
class RewritingLie final : public faulty::Lie {
 public:
  using Rewrite = std::function<Bytes(Principal, ByteView)>;

  RewritingLie(faulty::LieContext& context, Rewrite rewrite)
      : Lie(context), rewrite_(std::move(rewrite)) {}

  void filter_outgoing(wire::LinkId link, Principal peer, ByteView frame) override {
    if (const Bytes rewritten = rewrite_(peer, frame); !rewritten.empty()) {
      send_frame(link, rewritten);
    }
  }

 private:
  Rewrite rewrite_;
};

void rewrite_frames(ReplicaProcess& replica, const RewritingLie::Rewrite& rewrite) {
  replica.set_lie([rewrite](faulty::LieContext& context) {
    return std::make_unique<RewritingLie>(context, rewrite);
  });
}

Bytes empty_batches_for_nodes_3_and_4(Principal peer, ByteView frame) {
  const auto write = decode_frame<memory::WriteRequest>(frame);
  if (!write || peer.index < 3) {
    return copy_bytes(frame);
  }
  return faulty::rewrite_registers(*write, [&](uint64_t /*index*/, ByteView /*value*/) {
    return wire::encode(write->epoch.term);
  });
}

Bytes write_certificates_only(Principal /*peer*/, ByteView frame) {
  auto write = decode_frame<memory::WriteRequest>(frame);
  if (!write) {
    return copy_bytes(frame);
  }
  write->registers = write->registers.get_slice(0, 1);
  return write->first_index == 0 ? wire::encode_message(*write) : Bytes{};
}

Bytes append_heartbeats_to_certificate(Principal /*peer*/, ByteView frame) {
  auto write = decode_frame<memory::WriteRequest>(frame);
  if (!write || write->first_index != 0) {
    return copy_bytes(frame);
  }
  Bytes registers;
  for (const ByteView value : write->registers) {
    memory::append_register(registers, value);
  }
  for (int count = 0; count < 500; ++count) {
    memory::append_register(registers, wire::encode(write->epoch.term));
  }
  write->registers = {registers};
  return wire::encode_message(*write);
}

Bytes drop_trim_requests(Principal /*peer*/, ByteView frame) {
  return decode_frame<memory::TrimRequest>(frame) ? Bytes{} : copy_bytes(frame);
}

template <uint32_t MaxByzantineReplicas>
class SafetyFixture : public testing::Test {
 protected:
  // Only openings cause checkpoints, and no cut breaks a link.
  static SimulationOptions make_options() {
    SimulationOptions options;
    options.cluster.max_byzantine_replicas = MaxByzantineReplicas;
    options.cluster.tuning.checkpoint_interval_bytes = kMiB;
    options.cluster.tuning.region_window_bytes = 4 * kMiB;
    options.network.dead_link_timeout = 60s;
    options.network.redial_interval = 2ms;
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.run_for(500ms);
  }

  static void crash_all(const ProcessGroup& group) {
    std::for_each(group.begin(), group.end(), std::mem_fn(&Process::crash));
  }
  static void start_all(const ProcessGroup& group) {
    std::for_each(group.begin(), group.end(), std::mem_fn(&Process::start));
  }

  // Holds every link from its first Message on, and counts those messages.
  template <typename Message>
  void hold_messages() {
    network.set_frame_filter([this](Process& sender, Process& /*receiver*/, ByteView frame) {
      if (!decode_frame<Message>(frame)) {
        return FrameAction::kDeliver;
      }
      ++held_counts[sender.get_name()];
      return FrameAction::kHold;
    });
  }

  void submit_order(size_t client_index) {
    EXPECT_EQ(simulation.get_client(client_index).submit_orders(1), 1U);
    simulation.run_for(kStepTime);
  }

  // Leaves client 0's order on all nodes but `skipped_nodes`, with that client and all replicas
  // down.
  void write_order_and_stop(const Indexes& skipped_nodes) {
    // A leader that sees its followers crash proposes no more orders.
    std::ranges::for_each(simulation.get_replicas({1, 2, 3, 4}), &Process::pause);
    simulation.run_for(kStepTime);
    network.cut_one_way({&leader}, simulation.get_memory_nodes(skipped_nodes));
    submit_order(0);
    stop_writers();
  }

  // Also discards the frames in flight and repairs the network.
  void stop_writers() {
    simulation.get_client(0).crash();
    crash_all(simulation.get_replicas());
    for (size_t index = 0; index < simulation.get_replicas().size(); ++index) {
      simulation.get_replica(index).set_lie(nullptr);
    }
    network.reset_links(simulation.get_replicas(), network.get_processes());
    network.heal();
  }

  // The first order goes to nodes 0 to 2. Nodes 3 and 4 get a longer log without it.
  void equivocate_and_stop() {
    size_t write_count = 0;
    rewrite_frames(leader, [&](Principal peer, ByteView frame) {
      write_count += decode_frame<memory::WriteRequest>(frame) ? 1 : 0;
      return empty_batches_for_nodes_3_and_4(peer, frame);
    });
    submit_order(0);
    EXPECT_GT(write_count, 0U);
    network.cut_one_way({&leader}, simulation.get_memory_nodes({0, 1, 2}));
    submit_order(0);
    stop_writers();
  }

  // Leaves only `remaining_replicas` running, too few to return to the fast path.
  void enter_backup_epoch(const Indexes& remaining_replicas,
                          void (Process::*stop_replica)() = &Process::crash) {
    crash_all(simulation.get_memory_nodes({3, 4}));
    simulation.run_for(50ms);
    std::ranges::for_each(
        subtract_group(simulation.get_replicas(), simulation.get_replicas(remaining_replicas)),
        stop_replica);
    start_all(simulation.get_memory_nodes());
    simulation.run_for(50ms);
    EXPECT_FALSE(simulation.get_epoch().is_fast());
  }

  // Returns whether client 1's order is acknowledged.
  bool recover_without_nodes_0_and_1() {
    crash_all(simulation.get_memory_nodes({0, 1}));
    start_all(simulation.get_replicas({1, 2, 3, 4}));
    submit_order(1);
    return simulation.wait_until_ready();
  }

  void heal_and_check_promises() {
    ASSERT_THAT(history.get_violations(), IsEmpty());
    simulation.heal();
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }

  [[nodiscard]] bool is_first_order_delivered() const {
    return history.get_orders().front().delivered_slot == 1;
  }

  Simulation simulation{make_options()};
  Network& network = simulation.get_network();
  History& history = simulation.get_history();
  ReplicaProcess& leader = simulation.get_replica(0);
  // By the name of the sender.
  std::map<std::string, size_t> held_counts;
};

using SafetyScenario = SafetyFixture<2>;
using CrashOnlySafetyScenario = SafetyFixture<0>;

TEST_F(SafetyScenario, ThreeEqualCopiesDecideNothingInAFastEpoch) {
  std::ranges::for_each(simulation.get_replicas({1, 2, 3, 4}), &Process::pause);
  equivocate_and_stop();
  EXPECT_FALSE(is_first_order_delivered());
  EXPECT_TRUE(recover_without_nodes_0_and_1());
  heal_and_check_promises();
}

TEST_F(SafetyScenario, EchoOfAnAccompliceConfirmsNothing) {
  enter_backup_epoch({0, 4}, &Process::pause);
  simulation.get_replica(4).set_behavior(faulty::Behavior::kEquivocate);
  equivocate_and_stop();
  EXPECT_FALSE(is_first_order_delivered());
  EXPECT_TRUE(recover_without_nodes_0_and_1());
  heal_and_check_promises();
}

TEST_F(SafetyScenario, EchoesOnOneNodeDecideNothingInABackupEpoch) {
  enter_backup_epoch({0});
  const ProcessGroup followers = simulation.get_replicas({1, 2, 3, 4});
  network.cut_both_ways({&leader}, followers);
  start_all(followers);
  simulation.run_for(20ms);
  network.cut_one_way({&leader}, simulation.get_memory_nodes({3, 4}));
  network.cut_one_way(followers, simulation.get_memory_nodes({1, 2, 3, 4}));
  submit_order(0);
  stop_writers();
  EXPECT_FALSE(simulation.get_epoch().is_fast());
  EXPECT_FALSE(is_first_order_delivered());
  EXPECT_TRUE(recover_without_nodes_0_and_1());
  heal_and_check_promises();
}

TEST_F(SafetyScenario, WriteThatArrivesAfterTheRecoveryReadIsRefused) {
  hold_messages<memory::WriteRequest>();
  submit_order(0);
  crash_all({&leader, &simulation.get_client(0)});
  ASSERT_TRUE(simulation.run_until([&] { return held_counts.contains("replica-1"); }));
  network.release_frames({&leader}, simulation.get_memory_nodes());
  submit_order(1);
  EXPECT_GE(sum_metric(simulation.get_memory_nodes(), "fenced_writes_total"), 5U);
  heal_and_check_promises();
}

TEST_F(SafetyScenario, EmptyNodeJoinsNoRecoveryOfTheEpochThatItForgot) {
  write_order_and_stop({4});
  EXPECT_TRUE(is_first_order_delivered());
  MemoryProcess& node = simulation.get_memory_node(2);
  node.restart_empty();
  simulation.run_for(1s);
  EXPECT_EQ(node.get_metric("rejoins_total", "abstention"), 1U);
  EXPECT_FALSE(recover_without_nodes_0_and_1());
  simulation.end_outage();
  heal_and_check_promises();
}

TEST_F(SafetyScenario, OldNodeNeverVotesBecauseItsPeersAreSilent) {
  MemoryProcess& node = simulation.get_memory_node(2);
  SimulatedDisk::Snapshot snapshot = node.get_disk().take_snapshot();
  write_order_and_stop({4});
  EXPECT_TRUE(is_first_order_delivered());
  crash_all(simulation.get_memory_nodes({0, 1, 2}));
  node.cut_power();
  node.restart_old(std::move(snapshot));
  EXPECT_FALSE(recover_without_nodes_0_and_1());
  EXPECT_EQ(node.get_metric("waiting"), 1U);
  simulation.end_outage();
  heal_and_check_promises();
}

TEST_F(SafetyScenario, RecoveredOrderSurvivesTheLossOfTheNodesThatHeldIt) {
  write_order_and_stop({2, 3, 4});
  // Without mirroring, only the tail copy brings the order to node 2.
  network.disconnect_groups(simulation.get_memory_nodes({0, 1}),
                            simulation.get_memory_nodes({2, 3, 4}));
  crash_all(simulation.get_memory_nodes({3, 4}));
  start_all(simulation.get_replicas());
  ASSERT_TRUE(simulation.run_until([&] { return is_first_order_delivered(); }));
  EXPECT_GT(sum_metric(simulation.get_replicas(), "copied_batches_total"), 0U);
  crash_all(simulation.get_memory_nodes({0, 1}));
  start_all(simulation.get_memory_nodes({3, 4}));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(SafetyScenario, CertificateWithoutItsTailOpensNothing) {
  write_order_and_stop({4});
  EXPECT_TRUE(is_first_order_delivered());
  rewrite_frames(simulation.get_replica(1), write_certificates_only);
  EXPECT_TRUE(recover_without_nodes_0_and_1());
  EXPECT_GT(simulation.get_replica(1).get_metric("copied_batches_total"), 0U);
  heal_and_check_promises();
}

TEST_F(SafetyScenario, LogStaysOpenAfterItsFirstRegisterIsTrimmed) {
  EXPECT_GT(leader.get_metric("signed_checkpoints_total"), 0U);
  write_order_and_stop({4});
  EXPECT_TRUE(is_first_order_delivered());
  EXPECT_TRUE(recover_without_nodes_0_and_1());
  heal_and_check_promises();
}

// The parameter is whether the operator, instead of their peers, confirms the two restarted nodes.
class ConfirmationSafetyScenario : public SafetyScenario,
                                   public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(ByOperator, ConfirmationSafetyScenario, testing::Bool());

TEST_P(ConfirmationSafetyScenario, CheckpointOnOneNodeOutranksAnOlderLogOnTwo) {
  write_order_and_stop({3, 4});
  network.disconnect_groups(simulation.get_memory_nodes({0, 1, 2}),
                            simulation.get_memory_nodes({3, 4}));
  crash_all(simulation.get_memory_nodes({3, 4}));
  // Node 2 must hold no batch after the checkpoint, since that would be recovered instead.
  rewrite_frames(leader, write_certificates_only);
  start_all(simulation.get_replicas());
  ASSERT_TRUE(simulation.wait_until(
      [&] { return simulation.get_memory_node(2).get_metric("trim_slot") == 1; }));
  crash_all(simulation.get_replicas());
  // Otherwise the restarted replicas would install the checkpoint on nodes 3 and 4.
  rewrite_frames(simulation.get_replica(3), drop_trim_requests);
  rewrite_frames(simulation.get_replica(4), drop_trim_requests);
  start_all(simulation.get_memory_nodes({3, 4}));
  // Each of them reaches only one peer.
  if (GetParam()) {
    simulation.add_scripted_peer(kOperatorPrincipal)
        .send_to(simulation.get_memory_nodes({3, 4}),
                 memory::OperatorRequest{memory::VoteFromDisk{}});
  } else {
    crash_all(simulation.get_memory_nodes({0, 1}));
    network.restore_routes(simulation.get_memory_nodes({2}), simulation.get_memory_nodes({3, 4}));
  }
  EXPECT_TRUE(recover_without_nodes_0_and_1());
  heal_and_check_promises();
}

TEST_F(SafetyScenario, NodeIsNotHealthyWhileItLacksHistory) {
  submit_order(0);
  leader.restart();
  simulation.run_for(1s);
  hold_messages<memory::HistoryReply>();
  size_t healthy_count = 0;
  for (; healthy_count < simulation.get_memory_nodes().size(); ++healthy_count) {
    MemoryProcess& node = simulation.get_memory_node(healthy_count);
    node.restart_empty();
    if (!simulation.wait_until([&] { return node.is_healthy(); })) {
      break;
    }
  }
  EXPECT_EQ(healthy_count, 0U);
  EXPECT_FALSE(held_counts.empty());
  network.reset_links(simulation.get_memory_nodes(), network.get_processes());
  heal_and_check_promises();
}

TEST_F(CrashOnlySafetyScenario, FenceThatANodeForgotSupportsNoRecoveryRead) {
  ReplicaProcess& successor = simulation.get_replica(1);
  MemoryProcess& node = simulation.get_memory_node(2);
  crash_all(simulation.get_replicas({2, 3, 4}));

  // Only node 2 enters term 1, and only the successor knows.
  network.disconnect_groups({&leader}, {&node});
  network.disconnect_groups({&successor}, simulation.get_clients());
  network.cut_both_ways({&successor}, simulation.get_memory_nodes({0, 1, 3, 4}));
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to({&successor}, consensus::TransferLeadership{1});
  simulation.run_for(4 * kStepTime);
  ASSERT_EQ(node.get_metric("term"), 1U);

  // It forgets, rejoins term 0, and helps to decide an order that nodes 3 and 4 do not get.
  network.cut_both_ways({&successor}, {&node});
  node.restart_empty();
  network.restore_routes({&leader}, {&node});
  ASSERT_TRUE(simulation.wait_until([&] { return node.is_healthy(); }));
  network.disconnect_groups({&leader}, simulation.get_memory_nodes({3, 4}));
  submit_order(0);
  ASSERT_EQ(history.get_known_slot(), 1U);
  ASSERT_EQ(node.get_metric("term"), 0U);

  leader.pause();
  network.restore_routes({&successor}, simulation.get_memory_nodes({3, 4}));
  simulation.run_for(1s);
  EXPECT_EQ(successor.get_metric("openings_total"), 0U);
  heal_and_check_promises();
}

TEST_F(CrashOnlySafetyScenario, SecondProcessGetsNoGrantInAClaimedEpoch) {
  // The first process chooses its round, and the second claims the same one on nodes 0 to 2.
  crash_all(simulation.get_replicas());
  hold_messages<memory::FenceRequest>();
  network.disconnect_groups({&leader}, simulation.get_memory_nodes({0, 1}));
  network.disconnect_groups({&leader}, simulation.get_clients());
  rewrite_frames(leader, append_heartbeats_to_certificate);
  // After its abort timeout, the first process would legitimately take a higher round.
  const Duration abort_timeout = std::exchange(simulation.get_config().tuning.abort_timeout, 1min);
  leader.start();
  simulation.get_config().tuning.abort_timeout = abort_timeout;
  ASSERT_TRUE(simulation.run_until([&] { return !held_counts.empty(); }));
  leader.pause();
  network.set_frame_filter(nullptr);
  ReplicaProcess& twin = simulation.add_replica(ReplicaId{0}, leader.get_key());
  rewrite_frames(twin, drop_trim_requests);
  network.disconnect_groups({&twin}, simulation.get_memory_nodes({3, 4}));
  submit_order(0);
  ASSERT_TRUE(simulation.wait_until_ready());
  twin.crash();

  // The first process tries to leave a longer log on nodes 3 and 4.
  leader.resume();
  network.release_frames({&leader}, simulation.get_memory_nodes());
  network.restore_routes({&leader}, simulation.get_clients());
  simulation.run_for(2 * kStepTime);
  network.cut_one_way(simulation.get_memory_nodes(), {&leader});
  network.cut_one_way({&leader}, simulation.get_memory_nodes({2}));
  for (size_t count = 0; count < 5; ++count) {
    submit_order(2);
  }
  EXPECT_EQ(leader.get_metric("openings_total"), 0U);
  stop_writers();
  EXPECT_TRUE(recover_without_nodes_0_and_1());
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
