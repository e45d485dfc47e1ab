// Restores and `accept-loss`: no process mixes the histories of two generations.
#include <gmock/gmock.h>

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
    for (uint32_t index = 0; index < 3; ++index) {
      simulation_.get_memory_node(index).restart_empty();
    }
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

// Node 4 holds the batches that the others lack, but also a checkpoint behind a batch that is lost.
TEST_F(GenerationScenario, HistoryOnANodeThatCannotEnterTheGenerationDoesNotCountAsSurviving) {
  const auto damage_segment = [](SimulatedDisk& disk, size_t offset) {
    Bytes& segment = disk.get_files().at(storage::get_segment_file_name(0)).contents;
    std::fill_n(segment.begin() + offset, 16 * kKiB, 1);
  };
  MemoryProcess& lagging_node = simulation_.get_memory_node(3);
  MemoryProcess& current_node = simulation_.get_memory_node(4);
  lagging_node.pause();
  trade_for(2s);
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
  for (uint32_t index = 0; index < 3; ++index) {
    simulation_.get_memory_node(index).restart_empty();
  }
  const history::LossReport report = operator_.accept_loss().value().value();
  ASSERT_LT(report.last_kept_slot, report.last_checkpoint_slot);
  EXPECT_GT(report.incomplete_history_slot, 0U);
  simulation_.heal();
  for (uint32_t index = 0; index < 4; ++index) {
    MemoryProcess& node = simulation_.get_memory_node(index);
    EXPECT_TRUE(simulation_.wait_until([&] { return node.is_healthy(); })) << node.get_name();
  }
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
  for (uint32_t index = 3; index < 5; ++index) {
    Bytes& segment = simulation_.get_memory_node(index)
                         .get_disk()
                         .get_files()
                         .at(storage::get_segment_file_name(0))
                         .contents;
    const auto copy = std::search(segment.begin(), segment.end(), state.begin(), state.end());
    ASSERT_TRUE(copy != segment.end());
    *copy ^= 1;
  }
  for (uint32_t index = 0; index < 3; ++index) {
    simulation_.get_memory_node(index).restart_empty();
  }
  const auto report = operator_.accept_loss();
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_EQ(report->value().last_decided_slot, last_slot);
  EXPECT_EQ(report->value().incomplete_history_slot, 0U);
  resume_consumers();
  for (uint32_t index = 0; index < 5; ++index) {
    MemoryProcess& node = simulation_.get_memory_node(index);
    EXPECT_TRUE(simulation_.wait_until([&] { return node.is_healthy(); })) << node.get_name();
  }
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

// The parameter is the number of frames that `accept-loss` sends before the stall.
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
  const uint64_t first_slot = operator_.accept_loss().value().value().incomplete_history_slot;
  ASSERT_GT(first_slot, 21U);
  const uint64_t first_retained_slot = operator_.resume_consumers();
  simulation_.get_subscriber(2).get_core().resume_delivery();
  trade_for(500ms, {.read_percent = 0});
  const uint64_t replay_count = sum_metric(simulation_.get_replicas(), "history_replays_total");
  for (uint64_t slot = 1; slot <= 20; ++slot) {
    simulation_.get_client(0).read_slot(slot);
  }
  ASSERT_TRUE(simulation_.wait_until_ready());
  EXPECT_EQ(sum_metric(simulation_.get_replicas(), "history_replays_total"), replay_count);
  EXPECT_THAT(check_promises(simulation_, {.first_retained_slot = first_retained_slot}), IsEmpty());
}

class StallScenario : public GenerationScenario, public testing::WithParamInterface<int> {};

TEST_P(StallScenario, IntactNodesThatStallDuringAcceptLossLoseNoOrder) {
  const uint64_t last_slot = get_known_slot();
  restore_nodes(3);
  operator_.set_frame_hook([this, remaining_count = GetParam()]() mutable {
    if (remaining_count-- == 0) {
      simulation_.get_memory_node(3).pause();
      simulation_.get_memory_node(4).pause();
    }
  });
  auto report = operator_.accept_loss();
  ASSERT_TRUE(simulation_.get_memory_node(3).is_paused());
  if (!report) {
    simulation_.get_memory_node(3).resume();
    simulation_.get_memory_node(4).resume();
    report = operator_.accept_loss();
  }
  EXPECT_EQ(report.value().value().last_decided_slot, last_slot);
  resume_consumers();
  // Only the stalled nodes may hold the slots between the backup and the last checkpoint.
  trade_for(200ms, {.read_percent = 0});
  simulation_.get_client(0).read_latest_slot();
  simulation_.get_client(0).read_slot(last_slot);
  ASSERT_TRUE(simulation_.wait_until_ready());
  simulation_.heal();
  simulation_.get_client(0).read_slot(backup_slot_ + 1);
  trade_for(500ms);
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Frames, StallScenario, testing::Values(0, 30, 35, 60, 66, 71, 76, 81));

}  // namespace
}  // namespace fenceline::simulation
