// Mirrors: their consumers see no gap, repeat, stale read or abandoned slot, whatever a mirror
// does.
#include <gmock/gmock.h>

#include "simulation/loss_operator.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr Duration kMaxConsumerWait = 2s;

SimulationOptions make_mirror_options() {
  SimulationOptions options;
  options.cluster.mirror_count = 3;
  options.downstream_mirror_count = 1;
  return options;
}

// Mirrors 0 and 1 follow the memory nodes, and mirror 2 follows those two.
class MirrorScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation_.wait_until_ready());
    wait_for_current_mirrors();
  }

  MirrorProcess& get_mirror(uint32_t id) { return simulation_.get_mirror(id); }
  uint64_t get_known_slot() { return simulation_.get_history().get_known_slot(); }

  void wait_for_current_mirrors() {
    for (uint32_t id = 0; id < 3; ++id) {
      ASSERT_TRUE(simulation_.wait_until([&] {
        return !get_mirror(id).is_running() || get_mirror(id).is_current();
      })) << id;
    }
  }

  void trade_for(Duration duration, const LoadOptions& load = {}) {
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.start_load(load);
    simulation_.run_for(duration);
    simulation_.stop_load();
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.run_for(300ms);
  }

  SubscriberProcess& add_consumer(uint32_t mirror_id, uint64_t from_slot = 1) {
    return simulation_.add_subscriber(from_slot, MirrorId{mirror_id});
  }

  // The history checks that the result includes every acknowledged order.
  bool catch_up(SubscriberProcess& consumer, Duration timeout = kMaxConsumerWait) {
    consumer.catch_up();
    return simulation_.wait_until([&] { return consumer.get_pending_read_count() == 0; }, timeout);
  }

  void set_retention(uint64_t max_bytes) {
    simulation_.add_scripted_peer(kOperatorPrincipal)
        .send_to(simulation_.get_memory_nodes(),
                 memory::OperatorRequest{memory::RetentionRule{.max_bytes = max_bytes}});
  }

  // The nodes' histories start at different slots. A subscriber needs a majority's.
  uint64_t get_first_cluster_slot() {
    std::vector<uint64_t> slots;
    for (const Process* node : simulation_.get_memory_nodes()) {
      slots.push_back(node->get_metric("retention_slot") + 1);
    }
    std::ranges::sort(slots);
    return slots.at(2);
  }

  Simulation simulation_{make_mirror_options()};
};

struct MirrorFault {
  const char* name;
  void (*inject)(Simulation&, MirrorProcess&);
};

class MirrorFaultScenario : public MirrorScenario,
                            public testing::WithParamInterface<MirrorFault> {};

TEST_P(MirrorFaultScenario, ConsumersMoveWithinTwoSeconds) {
  SubscriberProcess& consumer = add_consumer(0);
  SubscriberProcess& downstream_consumer = add_consumer(2);
  simulation_.start_load();
  simulation_.run_for(1s);
  // The consumer and mirror 2 each have one link.
  ASSERT_EQ(get_mirror(0).get_metric("consumers"), 2);
  ASSERT_EQ(get_mirror(1).get_metric("consumers"), 0);

  GetParam().inject(simulation_, get_mirror(0));
  simulation_.run_for(50ms);
  downstream_consumer.catch_up();
  EXPECT_TRUE(catch_up(consumer, kMaxConsumerWait - 50ms));
  EXPECT_TRUE(simulation_.wait_until(
      [&] { return downstream_consumer.get_pending_read_count() == 0; }, 500ms));
  EXPECT_GE(get_mirror(1).get_metric("consumers"), 1);

  simulation_.heal();
  wait_for_current_mirrors();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(
    Faults, MirrorFaultScenario,
    testing::Values(MirrorFault{"Crash", [](Simulation& /*simulation*/,
                                            MirrorProcess& mirror) { mirror.crash(); }},
                    MirrorFault{"PowerCut", [](Simulation& /*simulation*/,
                                               MirrorProcess& mirror) { mirror.cut_power(); }},
                    MirrorFault{"Pause", [](Simulation& /*simulation*/,
                                            MirrorProcess& mirror) { mirror.pause(); }},
                    MirrorFault{"Isolation",
                                [](Simulation& simulation, MirrorProcess& mirror) {
                                  simulation.get_network().isolate_group({&mirror});
                                }},
                    MirrorFault{"CutFromMemoryNodes",
                                [](Simulation& simulation, MirrorProcess& mirror) {
                                  simulation.get_network().cut_both_ways(
                                      {&mirror}, simulation.get_memory_nodes());
                                }},
                    MirrorFault{"SlowSource",
                                [](Simulation& simulation, MirrorProcess& mirror) {
                                  simulation.get_network().set_extra_delay(
                                      simulation.get_memory_nodes(), {&mirror}, 3s);
                                }}),
    [](const auto& info) { return info.param.name; });

TEST_F(MirrorScenario, CatchUpWaitsWhileNoMirrorReachesTheMemoryNodes) {
  SubscriberProcess& consumer = add_consumer(0);
  trade_for(200ms);
  simulation_.get_network().cut_both_ways(simulation_.get_mirrors(),
                                          simulation_.get_memory_nodes());
  trade_for(100ms);
  EXPECT_FALSE(catch_up(consumer, 3s));
  EXPECT_GE(get_mirror(2).get_metric("lag_microseconds"), 3'000'000);
  simulation_.heal();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(MirrorScenario, ConsumersReadNothingFromTheMemoryNodes) {
  trade_for(1s);
  const uint64_t history_bytes =
      sum_metric(simulation_.get_memory_nodes(), "served_history_bytes_total");
  const uint64_t watch_count = sum_metric(simulation_.get_memory_nodes(), "watches");
  for (uint32_t index = 0; index < 9; ++index) {
    EXPECT_TRUE(catch_up(add_consumer(index % 3, 1 + index * get_known_slot() / 9)));
  }
  EXPECT_EQ(sum_metric(simulation_.get_memory_nodes(), "served_history_bytes_total"),
            history_bytes);
  EXPECT_EQ(sum_metric(simulation_.get_memory_nodes(), "watches"), watch_count);
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(MirrorScenario, RestartKeepsTheBatchesAfterTheLastCheckpoint) {
  trade_for(1s);
  const uint64_t batch_count = get_mirror(0).get_metric("delivered_batches");
  ASSERT_GT(get_mirror(0).get_metric("history_checkpoints"), 2);
  ASSERT_LT(get_mirror(0).get_metric("trim_slot"), get_known_slot());
  simulation_.run_for(1s);
  get_mirror(0).cut_power();
  get_mirror(0).start();
  EXPECT_GE(get_mirror(0).get_metric("delivered_batches"), batch_count);

  get_mirror(1).crash();
  get_mirror(2).crash();
  EXPECT_TRUE(catch_up(add_consumer(0)));
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(MirrorScenario, StalledConsumerIsDroppedAndResumesWithoutAGap) {
  simulation_.get_network().get_options().socket_buffer_bytes = 4 * kKiB;
  simulation_.get_network().get_options().receive_window_bytes = 16 * kKiB;
  SubscriberProcess& stalled = add_consumer(1);
  SubscriberProcess& healthy = add_consumer(1);
  ASSERT_TRUE(catch_up(stalled));
  stalled.pause();
  trade_for(3s, {.mean_interval = 10ms, .max_payload_bytes = 2 * kKiB});
  EXPECT_TRUE(catch_up(healthy, 100ms));
  EXPECT_GT(get_mirror(1).get_metric("history_bytes"), 500 * kKiB);
  EXPECT_LT(get_mirror(1).get_peak_backlog_bytes(), 100 * kKiB);
  EXPECT_EQ(get_mirror(1).get_metric("dropped_consumers_total", "stalled"), 1);
  stalled.resume();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(MirrorScenario, OnlyReadingSubscribersCountTowardsTheConsumerLimit) {
  constexpr size_t kLimit = mirror::ConsumerService::kMaxConsumerCount;
  const auto add_peer = [&](Principal principal, const auto& request) -> ScriptedPeer& {
    ScriptedPeer& peer = simulation_.add_scripted_peer(principal);
    peer.send_to({&get_mirror(2)}, request);
    return peer;
  };
  const auto is_served = [&](Principal principal) {
    const ScriptedPeer& peer = add_peer(principal, memory::CheckpointRequest{1});
    simulation_.run_for(100ms);
    return !peer.get_frames().empty();
  };
  const Principal subscriber{Role::kSubscriber};
  for (size_t index = 0; index < kLimit; ++index) {
    add_peer(subscriber, config::PromotionRequest{});
    add_peer(subscriber, learner::MirrorStatusRequest{});
  }
  simulation_.run_for(100ms);
  EXPECT_TRUE(is_served(subscriber));
  for (size_t index = 0; index < kLimit; ++index) {
    add_peer(subscriber, learner::FollowRequest{.request_id = 1});
  }
  simulation_.run_for(100ms);
  EXPECT_EQ(get_mirror(2).get_metric("dropped_consumers_total", "too_many"), 0);
  EXPECT_FALSE(is_served(subscriber));
  EXPECT_TRUE(is_served(kOperatorPrincipal));
}

TEST_F(MirrorScenario, PausedDeliveryReceivesOnlyItsWindow) {
  SubscriberProcess& consumer = add_consumer(1);
  ASSERT_TRUE(catch_up(consumer));
  consumer.get_core().pause_delivery();
  trade_for(1s, {.mean_interval = 1ms, .max_payload_bytes = 8 * kKiB});
  ASSERT_GT(get_mirror(1).get_metric("history_bytes"), 6 * kMiB);
  EXPECT_LT(get_mirror(1).get_metric("served_history_bytes_total"), 5 * kMiB);
  consumer.get_core().resume_delivery();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(MirrorScenario, MirrorKeepsWhatTheClusterKeepsUnlessItHasItsOwnRule) {
  simulation_.get_config().mirrors.at({1}).retention_max_bytes = 1024 * kMiB;
  get_mirror(1).restart();
  set_retention(128 * kKiB);
  trade_for(3s, {.max_payload_bytes = kKiB});
  ASSERT_GT(get_first_cluster_slot(), 1);
  EXPECT_GT(get_mirror(0).get_metric("retention_slot"), 0);
  EXPECT_LT(get_mirror(0).get_metric("retention_slot"), get_first_cluster_slot());
  EXPECT_LT(get_mirror(0).get_disk().get_used_bytes(), get_mirror(1).get_disk().get_used_bytes());
  EXPECT_EQ(get_mirror(1).get_metric("retention_slot"), 0);

  // Mirror 0 refuses, so the consumer moves to the mirror that has the history.
  EXPECT_TRUE(catch_up(add_consumer(0)));
  get_mirror(1).crash();
  SubscriberProcess& late_consumer = add_consumer(0);
  ASSERT_TRUE(simulation_.wait_until([&] { return late_consumer.get_error().has_value(); }, 6s));
  EXPECT_EQ(late_consumer.get_error()->code, ErrorCode::kOutOfRetention);
  EXPECT_TRUE(catch_up(add_consumer(0, late_consumer.get_core().get_first_retained_slot())));
  EXPECT_THAT(simulation_.get_history().get_violations(), IsEmpty());
}

TEST_F(MirrorScenario, OwnRuleLimitsTheHistory) {
  simulation_.get_config().mirrors.at({1}).retention_max_bytes = 128 * kKiB;
  get_mirror(1).restart();
  trade_for(2s, {.max_payload_bytes = kKiB});
  EXPECT_LE(get_mirror(1).get_metric("history_bytes"), 128 * kKiB);
  EXPECT_GT(get_mirror(0).get_metric("history_bytes"), 512 * kKiB);
}

TEST_F(MirrorScenario, MirrorContinuesAtTheOldestCheckpointAfterRetentionHasPassedIt) {
  simulation_.get_config().mirrors.at({0}).retention_max_bytes = 1024 * kMiB;
  get_mirror(0).restart();
  SubscriberProcess& consumer = add_consumer(0);
  trade_for(500ms);
  std::ranges::for_each(simulation_.get_mirrors(), &Process::crash);
  const uint64_t next_slot = consumer.get_next_slot();
  set_retention(128 * kKiB);
  trade_for(2s, {.max_payload_bytes = kKiB});
  ASSERT_GT(get_first_cluster_slot(), next_slot + 10);
  get_mirror(1).restart_empty();
  simulation_.heal();
  wait_for_current_mirrors();

  // The gap is an error, and the history on both sides of it stays readable.
  ASSERT_TRUE(simulation_.wait_until([&] { return consumer.get_error().has_value(); }));
  EXPECT_EQ(consumer.get_error()->code, ErrorCode::kOutOfRetention);
  EXPECT_EQ(get_mirror(0).get_metric("history_gaps"), 1);
  SubscriberProcess& replay = add_consumer(0);
  ASSERT_TRUE(simulation_.wait_until([&] { return replay.get_error().has_value(); }));
  EXPECT_EQ(replay.get_next_slot(), next_slot);
  for (uint32_t id = 0; id < 3; ++id) {
    EXPECT_LE(get_mirror(id).get_metric("retention_slot"), get_first_cluster_slot()) << id;
    EXPECT_TRUE(catch_up(add_consumer(id, get_first_cluster_slot() + 1))) << id;
  }
  EXPECT_THAT(simulation_.get_history().get_violations(), IsEmpty());
}

TEST_F(MirrorScenario, NewMirrorWaitsUntilANodeHasCopiedItsOldestHistory) {
  std::ranges::for_each(simulation_.get_mirrors(), &Process::crash);
  set_retention(kMiB);
  trade_for(4s, {.max_payload_bytes = kKiB});
  MemoryProcess& survivor = simulation_.get_memory_node(0);
  const uint64_t expired_slot = survivor.get_metric("retention_slot");
  ASSERT_GT(expired_slot, 0);
  for (uint32_t index = 1; index < 5; ++index) {
    simulation_.get_memory_node(index).restart_empty();
  }
  simulation_.get_network().cut_both_ways({&survivor}, simulation_.get_memory_nodes({1, 2, 3, 4}));
  LossOperator loss_operator(simulation_);
  ASSERT_TRUE(loss_operator.accept_loss().value().has_value());
  survivor.crash();
  get_mirror(0).restart_empty();
  simulation_.run_for(3s);
  ASSERT_GT(simulation_.get_memory_node(1).get_metric("history_gaps"), 0);
  EXPECT_EQ(get_mirror(0).get_metric("delivered_batches"), 0);

  simulation_.heal();
  wait_for_current_mirrors();
  EXPECT_GT(get_mirror(0).get_metric("history_bytes"), 768 * kKiB);
}

TEST_F(MirrorScenario, DownstreamMirrorRemovesOnlyWhatTheClustersRuleHasExpired) {
  get_mirror(1).crash();
  simulation_.get_config().mirrors.at({0}).retention_max_bytes = 128 * kKiB;
  get_mirror(0).restart();
  trade_for(2s, {.max_payload_bytes = kKiB});
  ASSERT_GT(get_mirror(0).get_metric("retention_slot"), 0);
  EXPECT_EQ(get_mirror(2).get_metric("retention_slot"), 0);
  set_retention(256 * kKiB);
  trade_for(1s, {.max_payload_bytes = kKiB});
  EXPECT_GT(get_mirror(2).get_metric("retention_slot"), 0);
}

// Mirror 0 has a long history with a gap after `gap_slot_`. Mirror 2 has followed mirror 1, which
// has all of it.
class MirrorGapScenario : public MirrorScenario {
 protected:
  void SetUp() override {
    MirrorScenario::SetUp();
    for (uint32_t id = 0; id < 2; ++id) {
      simulation_.get_config().mirrors.at({id}).retention_max_bytes = 1024 * kMiB;
      get_mirror(id).restart();
    }
    trade_for(1s, {.max_payload_bytes = kKiB});
    while (get_mirror(0).get_metric("trim_slot") + 1 >= get_known_slot()) {
      trade_for(20ms);
    }
    simulation_.run_for(1s);
    gap_slot_ = get_known_slot();
    get_mirror(0).crash();
    set_retention(128 * kKiB);
    trade_for(2s, {.max_payload_bytes = kKiB});
    get_mirror(0).start();
    wait_for_current_mirrors();
    ASSERT_EQ(get_mirror(0).get_metric("history_gaps"), 1);
  }

  uint64_t gap_slot_ = 0;
};

TEST_F(MirrorGapScenario, DownstreamMirrorKeepsTheHistoryThatItsUpstreamLacks) {
  get_mirror(1).crash();
  trade_for(2s);
  EXPECT_TRUE(get_mirror(2).is_current());
  EXPECT_EQ(get_mirror(2).get_metric("retention_slot"), 0);
}

TEST_F(MirrorGapScenario, SlotsBetweenTheLastCheckpointAndTheGapStayReadable) {
  get_mirror(1).crash();
  get_mirror(2).crash();
  SubscriberProcess& consumer = add_consumer(0, gap_slot_);
  ASSERT_TRUE(simulation_.wait_until([&] { return consumer.get_error().has_value(); }, 30s));
  EXPECT_EQ(consumer.get_next_slot(), gap_slot_ + 1);
}

TEST_F(MirrorScenario, UnreadableHistoryComesFromAnotherMirror) {
  trade_for(1s, {.max_payload_bytes = kKiB});
  get_mirror(0).get_disk().set_read_fault(
      [](const storage::DiskRequest& /*request*/) { return true; });
  EXPECT_TRUE(catch_up(add_consumer(0)));
  EXPECT_TRUE(catch_up(add_consumer(0, get_known_slot() / 2)));
  EXPECT_GT(get_mirror(0).get_metric("damaged_ranges_total"), 0);
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(MirrorScenario, DamagedDiskGivesNoWrongSlot) {
  for (int round = 0; round < 8; ++round) {
    trade_for(100ms, {.max_payload_bytes = kKiB});
    get_mirror(0).cut_power();
    SimulatedDisk& disk = get_mirror(0).get_disk();
    ASSERT_TRUE(round % 4 == 3 ? disk.truncate_random_file() : disk.flip_random_bit());
    get_mirror(0).start();
    ASSERT_TRUE(simulation_.wait_until([&] { return get_mirror(0).is_current(); })) << round;
    EXPECT_TRUE(catch_up(add_consumer(0))) << round;
  }
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(MirrorScenario, ConsumersLeaveAMirrorWhoseDiskIsFull) {
  SubscriberProcess& consumer = add_consumer(1);
  get_mirror(1).get_disk().set_capacity(get_mirror(1).get_disk().get_used_bytes());
  trade_for(2s, {.max_payload_bytes = 4 * kKiB});
  EXPECT_EQ(get_mirror(1).get_metric("disk_full"), 1);
  EXPECT_EQ(get_mirror(1).get_metric("consumers"), 0);
  EXPECT_TRUE(catch_up(consumer));
  get_mirror(1).get_disk().set_capacity(UINT64_MAX);
  wait_for_current_mirrors();
  get_mirror(0).crash();
  get_mirror(2).crash();
  EXPECT_TRUE(catch_up(add_consumer(1)));
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

// The mirrors hold checkpoints and batches that a restore of the memory nodes abandons.
class MirrorGenerationScenario : public MirrorScenario {
 protected:
  void SetUp() override {
    MirrorScenario::SetUp();
    trade_for(300ms);
    backup_slot_ = get_known_slot();
    backup_ = simulation_.get_memory_node(0).get_disk().take_snapshot();
    trade_for(1s);
    ASSERT_GT(get_mirror(2).get_metric("trim_slot"), backup_slot_);
  }

  void restore_cluster() {
    for (uint32_t index = 0; index < 5; ++index) {
      operator_.restore_node(simulation_.get_memory_node(index), backup_);
    }
    const history::LossReport report = operator_.accept_loss().value().value();
    ASSERT_EQ(report.last_kept_slot, backup_slot_);
    generation_ = report.generation;
  }

  LossOperator operator_{simulation_};
  SimulatedDisk::Snapshot backup_;
  uint64_t backup_slot_ = 0;
  uint64_t generation_ = 0;
};

TEST_F(MirrorGenerationScenario, MirrorsDiscardTheAbandonedHistory) {
  ASSERT_TRUE(catch_up(add_consumer(2)));
  restore_cluster();
  operator_.resume_consumers();
  trade_for(1s);
  for (uint32_t id = 0; id < 3; ++id) {
    get_mirror(id).restart();
    EXPECT_EQ(get_mirror(id).get_metric("history_generation"), generation_);
    ASSERT_TRUE(simulation_.wait_until([&] { return get_mirror(id).is_current(); }));
    EXPECT_TRUE(catch_up(add_consumer(id)));
    EXPECT_TRUE(catch_up(add_consumer(id, backup_slot_ + 20)));
  }
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(MirrorGenerationScenario, MirrorThatMissedTheLossServesNothing) {
  get_mirror(1).crash();
  simulation_.get_network().cut_both_ways(simulation_.get_mirrors(),
                                          simulation_.get_memory_nodes());
  restore_cluster();
  operator_.resume_consumers();
  simulation_.run_for(mirror::MirrorCore::kMaxConfirmationAge);
  get_mirror(1).start();
  std::vector<SubscriberProcess*> consumers{&add_consumer(0), &add_consumer(1), &add_consumer(2)};
  trade_for(1s);
  for (const SubscriberProcess* consumer : consumers) {
    EXPECT_EQ(consumer->get_next_slot(), 1);
  }
  simulation_.heal();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
