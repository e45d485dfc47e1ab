// Restores and `accept-loss`: no process mixes the histories of two generations.
#include <gmock/gmock.h>

#include "config/lost_history.h"
#include "simulation/loss_operator.h"
#include "simulation/promises.h"
#include "storage/layout.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// A cluster that has traded for several checkpoints since its backup.
class GenerationScenario : public testing::Test {
 protected:
  void SetUp() override {
    trade_for(100ms);
    backup_slot_ = get_known_slot();
    backup_ = simulation_.get_memory_node(0).get_disk().take_snapshot();
    simulation_.get_subscriber(1).crash();
    simulation_.get_subscriber(2).get_core().pause_delivery();
    trade_for(500ms);
    simulation_.get_subscriber(3).crash();
  }

  uint64_t get_known_slot() { return simulation_.get_history().get_known_slot(); }

  void trade_for(Duration duration, const LoadOptions& load = {}) {
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.start_load(load);
    simulation_.run_for(duration);
    simulation_.stop_load();
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.run_for(100ms);
  }

  void restore_nodes(uint32_t node_count) {
    for (uint32_t index = 0; index < node_count; ++index) {
      operator_.restore_node(simulation_.get_memory_node(index), backup_);
    }
  }

  void erase_nodes(uint32_t node_count) {
    for (uint32_t index = 0; index < node_count; ++index) {
      simulation_.get_memory_node(index).restart_empty();
    }
  }

  void expect_healthy_nodes(uint32_t node_count = 5) {
    for (uint32_t index = 0; index < node_count; ++index) {
      MemoryProcess& node = simulation_.get_memory_node(index);
      EXPECT_TRUE(simulation_.wait_until([&] { return node.is_healthy(); })) << node.get_name();
    }
  }

  // Flips a bit in the copy of `value` on node `index`, which does not notice.
  void damage_value(uint32_t index, ByteView value) {
    SimulatedDisk& disk = simulation_.get_memory_node(index).get_disk();
    Bytes& segment = disk.get_files().at(storage::get_segment_file_name(0)).contents;
    const auto copy = std::search(segment.begin(), segment.end(), value.begin(), value.end());
    ASSERT_TRUE(copy != segment.end());
    *copy ^= 1;
  }

  // Nodes 0 to 2 lose their disks, and the others the batches at `offset` of their first segment.
  void lose_early_batches(size_t offset) {
    trade_for(2s);
    for (uint32_t index = 0; index < 3; ++index) {
      simulation_.get_memory_node(index).crash();
    }
    for (uint32_t index = 3; index < 5; ++index) {
      MemoryProcess& node = simulation_.get_memory_node(index);
      Bytes& segment = node.get_disk().get_files().at(storage::get_segment_file_name(0)).contents;
      std::fill_n(segment.begin() + offset, 16 * kKiB, 1);
      ASSERT_TRUE(simulation_.wait_until([&] { return !node.is_healthy(); }, 120s));
    }
    erase_nodes(3);
  }

  config::LostRange accept_loss_with_gap() {
    const uint64_t generation = operator_.accept_loss().value().value().generation;
    return config::LostHistory(operator_.get_log().generations.at(generation)).get_ranges().at(0);
  }

  void resume_consumers() {
    operator_.resume_consumers();
    simulation_.get_subscriber(2).get_core().resume_delivery();
  }

  // Subscribers: live at the end, stopped at the backup, paused at the backup, stopped at the end.
  Simulation simulation_{{.subscriber_count = 4}};
  LossOperator operator_{simulation_};
  SimulatedDisk::Snapshot backup_;
  uint64_t backup_slot_ = 0;
};

TEST_F(GenerationScenario, OnlySubscribersBeyondTheBackupFail) {
  restore_nodes(5);
  EXPECT_EQ(operator_.accept_loss().value().value().last_decided_slot, backup_slot_);
  resume_consumers();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(GenerationScenario, SecondRestoreOfOneBackupNeedsNoOperatorLog) {
  for (int count = 0; count < 2; ++count) {
    operator_.get_log() = {};
    restore_nodes(5);
    EXPECT_EQ(operator_.accept_loss().value().value().last_kept_slot, backup_slot_);
    resume_consumers();
    trade_for(1s);
  }
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(GenerationScenario, NodeThatReturnsWithAbandonedHistoryStaysSealedUntilItIsErased) {
  MemoryProcess& node = simulation_.get_memory_node(4);
  node.crash();
  restore_nodes(4);
  EXPECT_FALSE(operator_.accept_loss().has_value());
  EXPECT_EQ(operator_.accept_loss(/*can_omit_nodes=*/true).value().value().last_kept_slot,
            backup_slot_);
  node.start();
  resume_consumers();
  trade_for(1s);
  EXPECT_EQ(node.get_metric("sealed"), 1);
  node.restart_empty();
  EXPECT_TRUE(simulation_.wait_until([&] { return node.is_healthy(); }));
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(GenerationScenario, NodeKeepsItsCopyWhenItsPeersEnterTheGenerationFirst) {
  restore_nodes(5);
  operator_.set_frame_hook([this] { simulation_.run_for(5ms); });
  ASSERT_TRUE(operator_.accept_loss());
  simulation_.run_for(500ms);
  for (const Process* node : simulation_.get_memory_nodes()) {
    EXPECT_EQ(node->get_metric("mirrored_bytes_total"), 0) << node->get_name();
  }
}

TEST_F(GenerationScenario, BatchesThatEveryNodeLacksFailEarlierSubscribersAndKeepNoNodeUnhealthy) {
  lose_early_batches(/*offset=*/48 * kKiB);
  const uint64_t last_slot = get_known_slot();
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_EQ(report.last_kept_slot, last_slot);
  EXPECT_LT(report.incomplete_history_slot, report.last_checkpoint_slot);
  simulation_.get_subscriber(2).get_core().resume_delivery();
  const uint64_t first_slot = operator_.resume_consumers();

  SubscriberProcess& subscriber = simulation_.add_subscriber(1);
  ASSERT_TRUE(simulation_.wait_until([&] { return subscriber.get_error().has_value(); }));
  EXPECT_EQ(subscriber.get_error()->code, ErrorCode::kOutOfRetention);
  simulation_.get_memory_node(4).restart();
  for (uint32_t index = 0; index < 5; ++index) {
    MemoryProcess& node = simulation_.get_memory_node(index);
    EXPECT_TRUE(simulation_.wait_until([&] { return node.is_healthy(); })) << node.get_name();
    EXPECT_EQ(node.get_metric("retention_slot") + 1, report.incomplete_history_slot);
  }
  EXPECT_TRUE(simulation_.get_memory_node(4).get_disk().get_files().contains(
      storage::get_segment_file_name(0)));
  EXPECT_THAT(check_promises(simulation_, {.first_retained_slot = first_slot}), IsEmpty());
}

// A subscriber that started there would meet the gap, although its slots are all retained.
TEST_F(GenerationScenario, NodeThatJoinsLateOffersNoCheckpointFromBeforeLostBatches) {
  lose_early_batches(/*offset=*/160 * kKiB);
  MemoryProcess& node = simulation_.get_memory_node(0);
  operator_.restore_node(node, backup_);
  node.crash();
  const history::LossReport report = operator_.accept_loss(/*can_omit_nodes=*/true).value().value();
  ASSERT_GT(report.incomplete_history_slot, backup_slot_ + 1);
  simulation_.get_network().set_frame_filter([&](Process&, Process& receiver, ByteView frame) {
    const bool is_checkpoint = faulty::decode_frame<memory::CheckpointReply>(frame).has_value();
    return &receiver == &node && is_checkpoint ? FrameAction::kHold : FrameAction::kDeliver;
  });
  node.start();
  ASSERT_TRUE(simulation_.wait_until(
      [&] { return node.get_metric("history_generation") == report.generation; }));

  ScriptedPeer& reader = simulation_.add_scripted_peer(kOperatorPrincipal);
  reader.send_to({&node},
                 memory::CheckpointRequest{.selector = memory::CheckpointSelector::kSeekKeyAtMost,
                                           .value = report.last_kept_slot});
  simulation_.run_for(20ms);
  EXPECT_THAT(reader.get_received<memory::CheckpointReply>(),
              testing::ElementsAre(testing::Field(&memory::CheckpointReply::status,
                                                  memory::ReadStatus::kUnavailable)));
}

// Node 4 holds the batches that node 3 lacks, and a checkpoint behind a batch that is lost.
TEST_F(GenerationScenario, LaggingNodeDoesNotEndTheHistoryAtALostBatch) {
  const auto damage_segment = [](SimulatedDisk& disk, size_t offset) {
    Bytes& segment = disk.get_files().at(storage::get_segment_file_name(0)).contents;
    std::fill_n(segment.begin() + offset, 16 * kKiB, 1);
  };
  MemoryProcess& lagging_node = simulation_.get_memory_node(3);
  MemoryProcess& current_node = simulation_.get_memory_node(4);
  lagging_node.pause();
  trade_for(2s);
  const uint64_t last_slot = get_known_slot();
  std::ranges::for_each(simulation_.get_memory_nodes({0, 1, 2}), &Process::crash);
  current_node.pause();
  simulation_.get_network().disconnect_groups({&lagging_node}, {&current_node});
  simulation_.get_network().disconnect_groups(simulation_.get_replicas(), {&lagging_node});
  lagging_node.resume();
  current_node.resume();
  damage_segment(lagging_node.get_disk(), 16 * kKiB);
  damage_segment(current_node.get_disk(), 128 * kKiB);
  ASSERT_TRUE(simulation_.wait_until(
      [&] { return !lagging_node.is_healthy() && !current_node.is_healthy(); }, 120s));
  erase_nodes(3);
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_EQ(report.last_kept_slot, last_slot);
  EXPECT_GT(report.incomplete_history_slot, 0U);
  simulation_.heal();
  expect_healthy_nodes();
}

TEST_F(GenerationScenario, CheckpointThatIsDamagedOnEveryNodeIsRebuiltFromAnEarlierOne) {
  ScriptedPeer& reader = simulation_.add_scripted_peer(kOperatorPrincipal);
  reader.send_to(simulation_.get_memory_nodes({4}),
                 memory::CheckpointRequest{.selector = memory::CheckpointSelector::kNewest});
  simulation_.run_for(5ms);
  const ByteView state = reader.get_received<memory::CheckpointReply>().at(0).state;
  const uint64_t last_slot = get_known_slot();
  std::ranges::for_each(simulation_.get_memory_nodes({0, 1, 2}), &Process::crash);
  simulation_.run_for(100ms);
  damage_value(3, state);
  damage_value(4, state);
  erase_nodes(3);
  const auto report = operator_.accept_loss();
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_EQ(report->value().last_decided_slot, last_slot);
  EXPECT_EQ(report->value().incomplete_history_slot, 0U);
  resume_consumers();
  expect_healthy_nodes();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(GenerationScenario, CopiesOfOneBackupDoNotProveItsUndecidedTailShared) {
  const uint64_t last_slot = get_known_slot();
  for (Process* node : simulation_.get_memory_nodes({1, 2, 3, 4})) {
    node->pause();
  }
  simulation_.start_load();
  simulation_.run_for(50ms);
  simulation_.stop_load();
  backup_ = simulation_.get_memory_node(0).get_disk().take_snapshot();
  restore_nodes(5);
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_GT(report.last_kept_slot, last_slot);
  EXPECT_EQ(report.last_decided_slot, last_slot);
}

// The pending order keeps the timeout from growing, so each status arrives after the next move.
TEST_F(GenerationScenario, ClientLearnsOfTheGenerationFromIngressesThatItHasLeft) {
  ClientProcess& client = simulation_.get_client(0);
  restore_nodes(5);
  simulation_.get_network().set_extra_delay(simulation_.get_replicas(), {&client}, 600ms);
  client.submit_orders(1);
  ASSERT_TRUE(operator_.accept_loss().has_value());
  // The replicas first have to notice the power cut of the memory nodes.
  simulation_.run_for(simulation_.get_network().get_options().dead_link_timeout);
  ASSERT_TRUE(simulation_.wait_until([&] { return client.get_close_error().has_value(); }));
  EXPECT_EQ(client.get_close_error().value().code, ErrorCode::kHistoryChanged);
  simulation_.get_network().heal();
  resume_consumers();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(GenerationScenario, ReadsOfLostHistoryStartNoReplay) {
  lose_early_batches(64 * kKiB);
  const config::LostRange lost = accept_loss_with_gap();
  ASSERT_GT(lost.end.last_slot, lost.begin.last_slot + 20);
  const uint64_t first_retained_slot = operator_.resume_consumers();
  simulation_.get_subscriber(2).get_core().resume_delivery();
  trade_for(500ms, {.read_percent = 0});
  const uint64_t replay_count = sum_metric(simulation_.get_replicas(), "history_replays_total");
  for (uint64_t slot = 1; slot <= 20; ++slot) {
    simulation_.get_client(0).read_slot(lost.begin.last_slot + slot);
  }
  ASSERT_TRUE(simulation_.wait_until_ready());
  EXPECT_EQ(sum_metric(simulation_.get_replicas(), "history_replays_total"), replay_count);
  EXPECT_THAT(check_promises(simulation_, {.first_retained_slot = first_retained_slot}), IsEmpty());
}

TEST_F(GenerationScenario, DamageThatTheSurvivorHasNotNoticedIsReported) {
  trade_for(2s);
  history::NodeReader reader(operator_.open_link({4}));
  damage_value(4, *reader.read_history(1, 2).value().begin());
  ASSERT_TRUE(simulation_.get_memory_node(4).is_healthy());
  erase_nodes(4);
  EXPECT_GT(operator_.accept_loss().value().value().incomplete_history_slot, 0U);
  expect_healthy_nodes();
}

TEST_F(GenerationScenario, LossOfTheOnlyCopyDuringMirroringNeedsAnotherGeneration) {
  trade_for(2s);
  const uint64_t last_slot = get_known_slot();
  simulation_.get_network().disconnect_groups(simulation_.get_memory_nodes({0, 1, 2, 3}),
                                              simulation_.get_memory_nodes({4}));
  erase_nodes(4);
  const history::LossReport first = operator_.accept_loss().value().value();
  ASSERT_EQ(first.incomplete_history_slot, 0U);
  simulation_.run_for(2s);
  EXPECT_EQ(operator_.accept_loss().value().value().generation, first.generation);

  simulation_.get_memory_node(4).crash();
  EXPECT_FALSE(operator_.accept_loss());
  EXPECT_EQ(sum_metric(simulation_.get_memory_nodes(), "sealed"), 0U);
  simulation_.get_memory_node(4).restart_empty();
  simulation_.get_network().heal();
  const history::LossReport second = operator_.accept_loss().value().value();
  EXPECT_GT(second.incomplete_history_slot, 0U);
  EXPECT_EQ(second.last_decided_slot, last_slot);
  expect_healthy_nodes();
}

TEST_F(GenerationScenario, SharedHistoryOnANodeThatCannotEnterTheGenerationIsCopied) {
  trade_for(1s);
  backup_ = simulation_.get_memory_node(0).get_disk().take_snapshot();
  trade_for(2s);
  simulation_.get_memory_node(4).crash();
  restore_nodes(4);
  ASSERT_TRUE(operator_.accept_loss(/*can_omit_nodes=*/true));
  resume_consumers();
  trade_for(1s);
  simulation_.get_memory_node(4).start();

  history::NodeReader reader(operator_.open_link({3}));
  damage_value(3, *reader.read_history(1, 2).value().begin());
  erase_nodes(3);
  EXPECT_EQ(operator_.accept_loss().value().value().incomplete_history_slot, 0U);
  resume_consumers();
  expect_healthy_nodes(4);
  EXPECT_EQ(simulation_.get_memory_node(4).get_metric("sealed"), 1);
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(GenerationScenario, CheckpointThatCannotBeRebuiltIsGivenUpOnlyOnRequest) {
  trade_for(2s);
  // No later checkpoint may replace the one that is damaged below.
  std::ranges::for_each(simulation_.get_replicas(), &Process::pause);
  simulation_.run_for(50ms);
  history::NodeReader reader(operator_.open_link({4}));
  const history::LoadedCheckpoint newest =
      reader.read_checkpoint(memory::CheckpointSelector::kNewest, 0).value();
  const uint64_t batch_count = newest.certified.checkpoint.batch_count;
  const uint64_t previous_batch_count =
      reader.read_checkpoint(memory::CheckpointSelector::kBatchCountAtMost, batch_count - 1)
          .value()
          .certified.checkpoint.batch_count;
  ByteView longest_batch;
  for (const memory::PackedRegisters run =
           reader.read_history(previous_batch_count, batch_count).value();
       const ByteView batch : run) {
    longest_batch = std::ranges::max(longest_batch, batch, {}, &ByteView::size);
  }
  damage_value(4, longest_batch);
  damage_value(4, newest.state);
  erase_nodes(4);
  const auto refusal = operator_.accept_loss();
  std::ranges::for_each(simulation_.get_replicas(), &Process::resume);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("--skip-unreadable-data"));

  operator_.skip_unreadable_data();
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_GT(report.last_kept_slot, backup_slot_);
  EXPECT_LT(report.last_kept_slot, report.last_checkpoint_slot);
  EXPECT_EQ(report.incomplete_history_slot, 0U);
  resume_consumers();
  expect_healthy_nodes(4);
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(GenerationScenario, SubscriberThatDeliveredAnAbandonedSessionEventFails) {
  backup_ = simulation_.get_memory_node(0).get_disk().take_snapshot();
  SubscriberProcess& order_subscriber = simulation_.get_subscriber(3);
  order_subscriber.disable_session_events();
  order_subscriber.start();
  simulation_.get_client(0).restart();
  ASSERT_TRUE(simulation_.wait_until_ready());
  simulation_.run_for(100ms);
  const uint64_t last_slot = get_known_slot();
  restore_nodes(5);
  const history::LossReport report = operator_.accept_loss().value().value();
  ASSERT_EQ(report.last_decided_slot, last_slot);
  simulation_.run_for(simulation_.get_network().get_options().dead_link_timeout);
  const SubscriberProcess& event_subscriber = simulation_.get_subscriber(0);
  ASSERT_TRUE(simulation_.wait_until([&] { return event_subscriber.get_error().has_value(); }));
  EXPECT_EQ(event_subscriber.get_error().value().code, ErrorCode::kHistoryChanged);
  EXPECT_TRUE(simulation_.wait_until(
      [&] { return order_subscriber.get_core().get_generation() == report.generation; }));
}

TEST_F(GenerationScenario, SurvivorsThatReturnAfterTheLossKeepTheirLogs) {
  const uint64_t last_slot = get_known_slot();
  simulation_.get_memory_node(3).crash();
  simulation_.get_memory_node(4).crash();
  trade_for(500ms);
  erase_nodes(3);
  simulation_.heal();
  simulation_.run_for(3s);
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_GE(report.last_decided_slot, last_slot);
  EXPECT_EQ(report.incomplete_history_slot, 0U);
  resume_consumers();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(GenerationScenario, TransientReadErrorsOnTheOnlyCopyLoseNoHistory) {
  trade_for(2s);
  SimulatedDisk& disk = simulation_.get_memory_node(4).get_disk();
  disk.set_unreadable_page(storage::get_segment_file_name(0), 48 * kKiB);
  erase_nodes(4);
  const auto refusal = operator_.accept_loss();
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("memory-4"));
  disk.set_read_fault({});
  EXPECT_EQ(operator_.accept_loss().value().value().incomplete_history_slot, 0U);
  resume_consumers();
  expect_healthy_nodes();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

TEST_F(GenerationScenario, LastingReadErrorsAreSkippedOnRequest) {
  trade_for(2s);
  const uint64_t last_slot = get_known_slot();
  simulation_.get_memory_node(4).get_disk().set_unreadable_page(storage::get_segment_file_name(0),
                                                                48 * kKiB);
  erase_nodes(4);
  operator_.skip_unreadable_data();
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_EQ(report.last_kept_slot, last_slot);
  EXPECT_GT(report.incomplete_history_slot, 0U);
  expect_healthy_nodes();
}

TEST_F(GenerationScenario, SealedMinorityStartsNoGenerationOnAnIntactCluster) {
  ASSERT_TRUE(history::NodeReader(operator_.open_link({0}))
                  .send_operator_request({memory::SealGeneration{config::kMinGenerationNumber}}));
  trade_for(200ms);
  const auto refusal = operator_.accept_loss();
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("sealed memory-0"));
  EXPECT_EQ(sum_metric(simulation_.get_memory_nodes(), "sealed"), 1U);
  erase_nodes(1);
  expect_healthy_nodes();
  EXPECT_FALSE(operator_.accept_loss().value().has_value());
  EXPECT_EQ(sum_metric(simulation_.get_memory_nodes(), "history_generation"), 0U);
}

TEST(RebootScenario, OriginalDisksProveTheirDecisionsOnTheBackupPath) {
  SimulationOptions options;
  options.cluster.durability = config::Durability::kMemory;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  std::ranges::for_each(simulation.get_memory_nodes({3, 4}), &Process::cut_power);
  simulation.get_client(0).submit_orders(1);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.run_for(1s);
  simulation.get_client(0).submit_orders(10);
  simulation.run_for(500ms);
  std::ranges::for_each(simulation.get_memory_nodes({0, 1, 2}), &Process::cut_power);
  simulation.heal();
  const uint64_t last_slot = simulation.get_history().get_known_slot();
  const history::LossReport report = LossOperator(simulation).accept_loss().value().value();
  ASSERT_LT(report.last_checkpoint_slot, last_slot);
  EXPECT_EQ(report.last_decided_slot, last_slot);
}

// The parameter is the number of commands and logged records before `accept-loss` is killed.
class InterruptionScenario : public GenerationScenario, public testing::WithParamInterface<int> {};

TEST_P(InterruptionScenario, RepeatedAcceptLossKeepsAndReportsTheSameHistory) {
  trade_for(1s);
  const uint64_t last_slot = get_known_slot();
  operator_.get_log().add_record(
      config::sign_statement(config::RegistryChange{2, config::RevokeClient{{9}}},
                             simulation_.get_config().id, simulation_.get_key(kOperatorPrincipal)));
  erase_nodes(3);
  operator_.set_effect_limit(GetParam());
  ASSERT_FALSE(operator_.accept_loss());
  simulation_.run_for(2s);
  operator_.set_effect_limit(UINT64_MAX);
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_EQ(report.last_kept_slot, last_slot);
  EXPECT_EQ(report.last_decided_slot, last_slot);
  EXPECT_EQ(report.incomplete_history_slot, 0U);
  EXPECT_EQ(report.repeated_change_count, 1U);
  EXPECT_THAT(report.lost_change_numbers, testing::ElementsAre(1));
  resume_consumers();
  expect_healthy_nodes();
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Effects, InterruptionScenario, testing::Range(1, 23));

// The backup's untrimmed log is the only copy of the batches before the lost ones.
class GapInterruptionScenario : public InterruptionScenario {};

TEST_P(GapInterruptionScenario, EveryNodeGetsTheOrdersBeforeALostRange) {
  constexpr size_t kDamagedBytes = 256 * kKiB;
  trade_for(2s);
  // The damage must spare the last checkpoint, or the loss is a suffix and not a range.
  while (simulation_.get_memory_node(4).get_metric("history_bytes") < kDamagedBytes + 16 * kKiB) {
    trade_for(100ms);
  }
  std::ranges::for_each(simulation_.get_memory_nodes({0, 1, 2, 3}), &Process::crash);
  SimulatedDisk& disk = simulation_.get_memory_node(4).get_disk();
  std::fill_n(disk.get_files().at(storage::get_segment_file_name(0)).contents.begin(),
              kDamagedBytes, 1);
  erase_nodes(4);
  restore_nodes(1);
  operator_.set_effect_limit(GetParam());
  ASSERT_FALSE(operator_.accept_loss());
  simulation_.get_memory_node(0).restart();
  simulation_.run_for(2s);
  operator_.set_effect_limit(UINT64_MAX);
  const history::LossReport report = operator_.accept_loss().value().value();
  const config::LostHistory lost_history(operator_.get_log().generations.at(report.generation));
  ASSERT_EQ(lost_history.get_ranges().size(), 1U);
  EXPECT_EQ(lost_history.get_ranges().front().begin.last_slot, backup_slot_);
  simulation_.get_subscriber(2).get_core().resume_delivery();
  const uint64_t first_slot = operator_.resume_consumers();
  expect_healthy_nodes();

  std::ranges::for_each(simulation_.get_memory_nodes({0, 1}), &Process::crash);
  SubscriberProcess& subscriber = simulation_.add_subscriber(1);
  ASSERT_TRUE(simulation_.wait_until([&] { return subscriber.get_error().has_value(); }));
  EXPECT_EQ(subscriber.get_error().value().code, ErrorCode::kOutOfRetention);
  EXPECT_EQ(subscriber.get_next_slot(), backup_slot_ + 1);
  EXPECT_TRUE(history::NodeReader(operator_.open_link({4})).read_history(0, 1));
  EXPECT_THAT(check_promises(simulation_, {.first_retained_slot = first_slot}), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Effects, GapInterruptionScenario, testing::Range(5, 32));

// The parameter is the number of frames that `accept-loss` sends before the stall, which starts
// when `accept-loss` returns at the latest.
class StallScenario : public GenerationScenario, public testing::WithParamInterface<int> {};

TEST_P(StallScenario, IntactNodesThatStallDuringAcceptLossLoseNoOrder) {
  // A resumption reads its client's last order, and only the stalled nodes may hold the slots below
  // the last checkpoint.
  for (uint64_t previous_slot = 0;
       previous_slot < simulation_.get_memory_node(3).get_metric("trim_slot");) {
    previous_slot = get_known_slot();
    for (size_t index = 0; index < simulation_.get_clients().size(); ++index) {
      simulation_.get_client(index).submit_orders(1);
    }
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.run_for(100ms);
  }
  const uint64_t last_slot = get_known_slot();
  restore_nodes(3);
  const auto pause_intact_nodes = [this] {
    simulation_.get_memory_node(3).pause();
    simulation_.get_memory_node(4).pause();
  };
  operator_.set_frame_hook([pause_intact_nodes, remaining_count = GetParam()]() mutable {
    if (remaining_count-- == 0) {
      pause_intact_nodes();
    }
  });
  auto report = operator_.accept_loss();
  operator_.set_frame_hook([] {});
  if (!simulation_.get_memory_node(3).is_paused()) {
    ASSERT_TRUE(report.has_value());
    pause_intact_nodes();
  }
  if (!report) {
    simulation_.get_memory_node(3).resume();
    simulation_.get_memory_node(4).resume();
    report = operator_.accept_loss();
  }
  EXPECT_EQ(report.value().value().last_decided_slot, last_slot);
  resume_consumers();
  trade_for(200ms, {.read_percent = 0});
  ClientProcess& client = simulation_.get_client(0);
  client.read_latest_slot();
  client.read_slot(last_slot);
  ASSERT_TRUE(simulation_.wait_until_ready());
  // Only the stalled nodes may hold this slot. The read must then outlast the stall.
  const size_t read_count = simulation_.get_history().get_slot_read_count();
  client.read_slot(backup_slot_ + 1);
  simulation_.run_for(8s);
  simulation_.heal();
  simulation_.end_outage();
  ASSERT_TRUE(simulation_.wait_until_ready());
  EXPECT_EQ(simulation_.get_history().get_slot_read_count(), read_count + 1);
  trade_for(500ms);
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Frames, StallScenario, testing::Range(0, 126, 3));

TEST_F(GenerationScenario, ResumptionThatNeedsStalledNodesEndsWithTheStall) {
  const uint64_t last_shared_slot = get_known_slot();
  while (simulation_.get_memory_node(3).get_metric("trim_slot") <= last_shared_slot) {
    simulation_.get_client(0).submit_orders(1);
    ASSERT_TRUE(simulation_.wait_until_ready());
  }
  restore_nodes(3);
  ASSERT_TRUE(operator_.accept_loss().value().has_value());
  simulation_.get_memory_node(3).pause();
  simulation_.get_memory_node(4).pause();
  resume_consumers();
  simulation_.run_for(8s);
  simulation_.heal();
  simulation_.end_outage();
  trade_for(500ms);
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
