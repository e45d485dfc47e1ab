// Replicas that attack orders and acknowledgments while consensus itself makes progress.
#include <gmock/gmock.h>

#include "consensus/operator_protocol.h"
#include "faulty/delay.h"
#include "faulty/log_rewriting.h"
#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using faulty::Behavior;
using faulty::decode_frame;
using testing::IsEmpty;

// Replaces every batch by a heartbeat of term 0.
class StaleHeartbeats final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    const auto write = decode_frame<memory::WriteRequest>(frame);
    const auto replace_batch = [](uint64_t index, ByteView value) {
      const bool is_new_batch = index > 0 && learner::decode_batch_register(value).term > 0;
      return is_new_batch ? wire::encode(uint64_t{0}) : copy_bytes(value);
    };
    send_frame(link, write ? faulty::rewrite_registers(*write, replace_batch) : copy_bytes(frame));
  }
};

// Opens one round after another, and writes only their certificates.
class EmptyRounds final : public faulty::Lie {
 public:
  using Lie::Lie;

  // The core raises the round because memory node 0 always seems to need readmission.
  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    auto report = decode_frame<memory::TableReport>(frame);
    if (report && peer.index == 0) {
      report->table.restart_epoch = report->table.epoch;
    }
    deliver_frame(link, report ? wire::encode_message(*report) : copy_bytes(frame));
  }

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    auto write = decode_frame<memory::WriteRequest>(frame);
    if (!write) {
      send_frame(link, frame);
    } else if (write->first_index == 0) {
      write->registers = write->registers.get_slice(0, 1);
      send_lie(link, *write);
    }
  }
};

// Sequences every order, and relays no acknowledgment.
class Withholding final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (!decode_frame<session::Acknowledgment>(frame)) {
      send_frame(link, frame);
    }
  }
};

// Alters entry 5 of each session, and withholds acknowledgments 3 to 6.
class HiddenTampering final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    Bytes altered_frame = copy_bytes(frame);
    std::vector<session::Entry> entries;
    const auto submission = decode_frame<session::Submission>(frame);
    if (submission && session::decode_entries(submission->entries, entries) &&
        submission->first_sequence == 5) {
      altered_frame[entries[0].payload.data() - frame.data()] ^= 1U;
    }
    deliver_frame(link, altered_frame);
  }

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    const auto acknowledgment = decode_frame<session::Acknowledgment>(frame);
    if (!acknowledgment || acknowledgment->sequence < 3 || acknowledgment->sequence > 6) {
      send_frame(link, frame);
    }
  }
};

// Replica 0 leads term 0, and is the ingress of all clients.
class LyingLeaderScenario : public testing::Test {
 protected:
  void SetUp() override { wait_for_placement(simulation); }

  // The leader writes heartbeats, and discards every request of clients and of other ingresses.
  void start_total_censorship() {
    set_delay(simulation.get_leader(), [](const auto& /*request*/) { return faulty::kDropFrame; });
    simulation.run_for(50ms);
  }
  template <typename CustomLie>
  void start_lie() {
    simulation.get_leader().set_lie(
        [](faulty::LieContext& context) { return std::make_unique<CustomLie>(context); });
    simulation.run_for(50ms);
  }
  ReplicaProcess& get_later_leader(uint64_t term_offset) {
    return simulation.get_replica(
        simulation.get_config().get_leader(first_term + term_offset).value);
  }
  void run_load(Duration duration) {
    simulation.start_load();
    simulation.run_for(duration);
    check_waits(simulation, kMaxWait);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
  void expect_deposed(std::string_view lie_kind, uint64_t leader_count = 1) {
    EXPECT_EQ(simulation.get_epoch().term, first_term + leader_count);
    EXPECT_GE(sum_metric(simulation.get_replicas(), "lies_detected_total", lie_kind),
              3 * leader_count);
  }

  Simulation simulation;
  uint64_t first_term = 0;
};

TEST_F(LyingLeaderScenario, LeaderThatCommitsOnlyHeartbeatsIsDeposed) {
  start_total_censorship();
  run_load(2s);
  expect_deposed("censorship");
}

TEST_F(LyingLeaderScenario, LeaderThatTagsItsBatchesWithAnOldTermIsDeposed) {
  get_later_leader(1).set_lie(
      [](faulty::LieContext& context) { return std::make_unique<StaleHeartbeats>(context); });
  simulation.get_leader().crash();
  ++first_term;
  run_load(1s);
  expect_deposed("stale_term");
}

TEST_F(LyingLeaderScenario, LeaderThatDecidesOnlyOpeningsIsDeposed) {
  start_lie<EmptyRounds>();
  // New links make the memory nodes report their tables again.
  simulation.get_network().reset_links({&simulation.get_leader()},
                                       simulation.get_memory_nodes({0}));
  ASSERT_TRUE(simulation.wait_until([&] { return simulation.get_epoch().round > 20; }));
  run_load(1s);
  expect_deposed("censorship");
}

TEST_F(LyingLeaderScenario, LeaderThatCensorsALargeEntryIsDeposed) {
  start_total_censorship();
  ASSERT_EQ(simulation.get_client(0).submit_orders(3, 8 * kKiB), 3U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  expect_deposed("censorship");
}

TEST_F(LyingLeaderScenario, LeaderThatIgnoresARegistryChangeIsDeposed) {
  start_total_censorship();
  ScriptedPeer& operator_peer = simulation.add_scripted_peer(kOperatorPrincipal);
  const auto change = config::sign_statement(config::RegistryChange{1, config::RevokeClient{{9}}},
                                             simulation.get_config().id, operator_peer.get_key());
  operator_peer.send_to(simulation.get_replicas({1, 2, 3, 4}),
                        session::RegistryChangeRequest{change});
  ASSERT_TRUE(simulation.wait_until(
      [&] { return get_later_leader(2).get_metric("registry_number") == 1; }));
  run_load(2s);
  EXPECT_EQ(simulation.get_epoch().term, first_term + 1);
}

TEST_F(LyingLeaderScenario, ReadOnlyClientLeavesTwoReplicasThatIgnoreIt) {
  ClientProcess& reader = simulation.get_client(0);
  reader.restart_as_read_only();
  get_later_leader(0).set_behavior(Behavior::kCensor);
  get_later_leader(1).set_behavior(Behavior::kCensor);
  simulation.run_for(50ms);
  const size_t read_count = simulation.get_history().get_completed_read_count();
  reader.read_latest_slot();
  check_waits(simulation, kMaxWait);
  EXPECT_EQ(simulation.get_history().get_completed_read_count(), read_count + 1);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(LyingLeaderScenario, LeaderThatWithholdsAllAcknowledgmentsLosesItsClients) {
  start_lie<Withholding>();
  run_load(3s);
  EXPECT_GE(get_later_leader(1).get_metric("ingress_departures_total", "0"), 4U);
  EXPECT_LT(get_median_latency(simulation, 2s), 5ms);
}

TEST_F(LyingLeaderScenario, TwoLeadersInARowThatSkipOneClientAreDeposed) {
  get_later_leader(0).set_behavior(Behavior::kCensor);
  get_later_leader(1).set_behavior(Behavior::kCensor);
  run_load(4s);
  expect_deposed("censorship", 2);
}

TEST_F(LyingLeaderScenario, LeaderThatSlowsGraduallyIsDeposed) {
  simulation.get_leader().set_behavior(Behavior::kSlow);
  run_load(8s);
  expect_deposed("censorship");
}

TEST_F(LyingLeaderScenario, OpeningsWithFalseSignaturesEndNoSession) {
  simulation.get_leader().set_behavior(Behavior::kRewriteHistory);
  run_load(500ms);
  EXPECT_GT(get_later_leader(1).get_metric("skipped_entries_total"), 0U);
  const session::StateMachine& state = get_later_leader(1).get_core().get_state_machine();
  for (const Process* client : simulation.get_clients()) {
    EXPECT_TRUE(state.get_clients()[client->get_index()].has_open_session(1));
  }
}

TEST_F(LyingLeaderScenario, LeaderThatWritesAMalformedBatchIsDeposed) {
  simulation.get_leader().set_behavior(Behavior::kMalform);
  simulation.run_for(100ms);
  check_term(simulation, 1);
  run_load(500ms);
  expect_deposed("malformed_batch");
}

TEST_F(LyingLeaderScenario, TamperingBehindWithheldAcknowledgmentsLosesNoOrder) {
  start_lie<HiddenTampering>();
  ClientProcess& client = simulation.get_client(0);
  for (int order = 1; order <= 10; ++order) {
    ASSERT_EQ(client.submit_orders(1), 1U);
    simulation.run_for(2ms);
  }
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_EQ(simulation.get_history().get_acknowledged_count(), 10U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  // The entries after the altered one do not apply.
  EXPECT_EQ(simulation.get_history().count_void_slots(), 1U);
  EXPECT_NE(client.get_core().get_ingress(), ReplicaId{0});
}

TEST_F(LyingLeaderScenario, MacsUnderBothLiarsKeysMoveNoAcknowledgment) {
  get_later_leader(0).set_behavior(Behavior::kFalseAck);
  get_later_leader(2).set_behavior(Behavior::kFalseAck);
  run_load(1s);
  EXPECT_GT(sum_metric(simulation.get_clients(), "invalid_macs_total"), 0U);
}

TEST_F(LyingLeaderScenario, CertificateUnderBothLiarsKeysDropsNoHistory) {
  ASSERT_EQ(first_term, 0U);
  get_later_leader(3).set_behavior(Behavior::kForge);
  get_later_leader(4).set_behavior(Behavior::kForge);
  run_load(2s);
  ScriptedPeer& operator_peer = simulation.add_scripted_peer(kOperatorPrincipal);
  operator_peer.send_to(simulation.get_replicas(), consensus::TransferLeadership{3});
  run_load(1s);
  EXPECT_EQ(simulation.get_epoch().term, 5U);
}

TEST_F(LyingLeaderScenario, FollowersThatAnswerFirstWithInvalidMacsCauseNoTimeout) {
  get_later_leader(1).set_behavior(Behavior::kFalseAck);
  get_later_leader(2).set_behavior(Behavior::kFalseAck);
  simulation.get_network().set_extra_delay({&get_later_leader(3), &get_later_leader(4)},
                                           {&simulation.get_leader()}, 1ms);
  run_load(2s);
  const uint64_t resend_count = sum_metric(simulation.get_clients(), "retransmissions_total");
  EXPECT_GT(sum_metric(simulation.get_clients(), "invalid_macs_total"), 0U);
  EXPECT_LT(resend_count, simulation.get_history().get_acknowledged_count() / 20);
  EXPECT_LT(simulation.get_history().get_max_latency(), 20ms);
  EXPECT_EQ(simulation.get_epoch().term, first_term);
}

}  // namespace
}  // namespace fenceline::simulation
