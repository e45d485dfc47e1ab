#include "memory_fixture.h"
#include "storage/manifest.h"

namespace fenceline::memory {
namespace {

constexpr uint64_t kMaxBytes = 12 * kMiB;
// The limit plus five segments, as documented.
constexpr uint64_t kDiskBytes = kMaxBytes + 10 * kMiB;
// Enough to exceed kMaxBytes.
constexpr size_t kIntervalCount = 32;

class RetentionTest : public MemoryFixture {
 protected:
  void fill_disks(const Nodes& nodes) {
    for (const uint32_t node : nodes) {
      get_node(node).get_disk().set_capacity(get_node(node).get_disk().get_used_bytes());
    }
    write_intervals(log, 16);
    ASSERT_EQ(sum_metric(get_nodes(), "disk_full"), nodes.size());
  }
  // A node that holds this interval and the retained ones is still below the limit, so its own
  // retention does not remove the gap between them.
  void write_small_first_interval() {
    set_retention({.max_bytes = 2200 * kKiB});
    write_batches(log, 1);
    trim_log(log);
  }
  // A restarted node needs a checkpoint of a later epoch.
  void start_next_round() {
    run_for(1s);
    log = start_successor(log, {0, log.get_epoch().round + 2}, 0);
    trim_log(log);
  }
  uint64_t get_origin(uint32_t node) { return get_node(node).get_metric("retention_slot"); }

  ScriptedLog log = start_log(0);
};

TEST_F(RetentionTest, NodeWithoutManifestsMirrorsAllThatTheRuleKeepsOntoItsDisk) {
  simulation::SimulatedDisk& disk = get_node(0).get_disk();
  disk.set_capacity(kDiskBytes);
  set_retention({.max_bytes = kMaxBytes});
  write_intervals(log, kIntervalCount);
  crash_nodes({0});
  disk.crash_process();
  disk.get_files().at("manifest.0").contents[40] ^= 1;
  disk.get_files().at("manifest.1").contents[40] ^= 1;
  start_nodes({0});
  start_next_round();
  ASSERT_TRUE(wait_until_metric(0, "healthy", 1));
  EXPECT_EQ(get_origin(0), get_origin(1));
  EXPECT_EQ(read_history(0, get_origin(1) / 10).size(), read_history(1, get_origin(1) / 10).size());
}

TEST_F(RetentionTest, MirroredHistoryFreesItsSpaceWhenItExpires) {
  get_node(0).get_disk().set_capacity(kDiskBytes);
  set_retention({.max_bytes = kMaxBytes});
  crash_nodes({0});
  write_intervals(log, kIntervalCount / 2);
  start_nodes({0});
  for (size_t count = 0; count < kIntervalCount; ++count) {
    write_intervals(log, 1);
    ASSERT_EQ(get_node(0).get_metric("storage_failed_writes_total"), 0);
  }
  EXPECT_GT(get_node(0).get_metric("mirrored_bytes_total"), kMaxBytes / 2);
}

TEST_F(RetentionTest, HistoryThatOnePeerHoldsReturnsToAllNodes) {
  write_intervals(log, 6);
  crash_nodes({4});
  set_retention({.max_bytes = kMiB});
  set_retention({.max_bytes = kMaxBytes});
  ASSERT_GT(get_origin(0), 0);
  start_nodes({4});
  run_for(5s);
  EXPECT_EQ(sum_metric(get_nodes(), "healthy"), 5);
  EXPECT_EQ(read_history(0), log.get_history());
}

TEST_F(RetentionTest, NodesAreHealthyAgainIfThatPeerLosesItsDiskFirst) {
  write_intervals(log, 6);
  crash_nodes({4});
  set_retention({.max_bytes = kMiB});
  set_retention({});
  const uint64_t origin = get_origin(0);
  get_node(4).get_disk().set_latency(200ms, 200ms);
  get_node(4).start();
  ASSERT_TRUE(
      get_simulation().wait_until([&] { return sum_metric(get_nodes(), "retention_slot") == 0; }));
  crash_nodes({4});
  for (uint32_t node = 0; node < 4; ++node) {
    ASSERT_TRUE(wait_until_metric(node, "healthy", 1));
    EXPECT_EQ(get_origin(node), origin);
  }
}

TEST_F(RetentionTest, GapThatTheOnlyReachableHolderHasExpiredIsGivenUp) {
  write_small_first_interval();
  crash_nodes({0, 1});
  write_intervals(log, 12);
  crash_nodes({3, 4});
  start_nodes({0, 1});
  run_for(5s);
  EXPECT_EQ(sum_metric(get_nodes({0, 1}), "healthy"), 2);
  EXPECT_EQ(get_origin(0), get_origin(2));
}

TEST_F(RetentionTest, PeersWithAnOldCheckpointBlockNoRebuild) {
  write_small_first_interval();
  get_simulation().get_network().set_frame_filter(
      [&](simulation::Process& sender, simulation::Process& /*receiver*/, ByteView frame) {
        const bool is_stale = &sender == &get_node(0) || &sender == &get_node(1);
        return is_stale && frame[0] == CheckpointRequest::kType ? simulation::FrameAction::kHold
                                                                : simulation::FrameAction::kDeliver;
      });
  write_intervals(log, 12, {2, 3, 4});
  for (int rebuild_count = 0; rebuild_count < 4; ++rebuild_count) {
    get_node(4).restart_empty();
    ASSERT_TRUE(wait_until_metric(4, "history_checkpoints", 2));
    // The next peer that the mirror asks is then a stale one.
    crash_nodes({2, 3});
    start_nodes({2, 3});
    run_for(5s);
    EXPECT_EQ(get_origin(4), get_origin(2));
    EXPECT_EQ(get_node(4).get_metric("history_checkpoints"),
              get_node(2).get_metric("history_checkpoints"));
  }
}

TEST_F(RetentionTest, ConfirmedRuleSpreadsFromOneNodeUntilALaterOneReplacesIt) {
  const RetentionRule rule{.max_bytes = kMaxBytes};
  ASSERT_TRUE(run_command(0, {rule}).is_accepted);
  run_for(1s);
  EXPECT_EQ(sum_metric(get_nodes(), "retention_max_bytes"), kMaxBytes);
  ASSERT_TRUE(run_command(0, {ConfirmRetention{rule, 1}}).is_accepted);
  run_for(1s);
  EXPECT_EQ(sum_metric(get_nodes(), "retention_max_bytes"), 5 * kMaxBytes);

  crash_nodes({0, 1});
  ASSERT_TRUE(run_command(2, {ConfirmRetention{{}, 2}}).is_accepted);
  EXPECT_FALSE(run_command(2, {ConfirmRetention{rule, 1}}).is_accepted);
  start_nodes({0, 1});
  EXPECT_EQ(sum_metric(get_nodes(), "retention_max_bytes"), 0);
}

TEST_F(RetentionTest, Version2SnapshotAtItsSizeLimitLacksNoHistory) {
  set_retention({.max_bytes = 3 * kMiB});
  write_intervals(log, 10);
  crash_nodes({});
  simulation::SimulatedDisk& disk = get_node(0).get_disk();
  const storage::FileSizes files = disk.list_files().value();
  storage::LoadedManifest loaded =
      storage::load_manifest(disk, files).value().value_or(storage::LoadedManifest{});
  Bytes& metadata = loaded.manifest.metadata;
  const NodeSnapshot snapshot = decode_snapshot(metadata).value_or(NodeSnapshot{});
  metadata = wire::encode(FormatLevel{2}, wire::InFormat{2, snapshot});
  ASSERT_TRUE(storage::store_manifest(disk, files, loaded));
  start_nodes({0});
  ASSERT_TRUE(run_command(0, {VoteFromDisk{}}).is_accepted);
  EXPECT_FALSE(read_table(0).health.can_retain_more);
  EXPECT_TRUE(get_node(0).is_healthy());
}

TEST_F(RetentionTest, CheckpointsLeaveAFullNodeRoomForARule) {
  write_intervals(log, 8);
  fill_disks({0});
  for (int count = 0; read_summary(0).checkpoint == read_summary(1).checkpoint; ++count) {
    ASSERT_LT(count, 1000);
    write_batches(log, 1);
    trim_log(log);
  }
  EXPECT_TRUE(run_command(0, {RetentionRule{.max_bytes = kMiB}}).is_accepted);
  set_retention({.max_bytes = kMiB});
  EXPECT_TRUE(wait_until_metric(0, "healthy", 1));
}

TEST_F(RetentionTest, AgeRuleFreesFullDisksAlthoughNoCheckpointFollows) {
  set_retention({.max_age = 60s});
  write_intervals(log, 16);
  fill_disks({0, 1, 2, 3, 4});
  run_for(40s);
  EXPECT_EQ(sum_metric(get_nodes(), "retention_slot"), 0);
  run_for(30s);
  EXPECT_EQ(sum_metric(get_nodes(), "disk_full"), 0);
}

TEST_F(RetentionTest, FullDisksKeepTheMinimumAgeAndThenFreeThemselves) {
  EXPECT_FALSE(run_command(0, {RetentionRule{.max_age = 1s, .min_age = 2s}}).is_accepted);
  set_retention({.max_bytes = 100 * kKiB, .min_age = 60s});
  write_intervals(log, 16);
  fill_disks({0, 1, 2, 3, 4});
  run_for(40s);
  EXPECT_EQ(sum_metric(get_nodes(), "retention_slot"), 0);
  run_for(30s);
  EXPECT_EQ(sum_metric(get_nodes(), "disk_full"), 0);
}

TEST_F(RetentionTest, DiskOfTwoSegmentsGivesUpTheNewestIntervalWhenItIsFull) {
  set_retention({.max_bytes = 100 * kKiB});
  simulation::SimulatedDisk& disk = get_node(0).get_disk();
  disk.set_capacity(4 * kMiB + 256 * kKiB);
  for (int count = 0; count < 12; ++count) {
    write_batches(log, 24, {}, 40 * kKiB);
    if (count % 2 == 0) {
      log = start_successor(log, {0, log.get_epoch().round + 2}, 0);
    } else {
      trim_log(log);
    }
    run_for(1s);
    ASSERT_FALSE(read_table(0).is_disk_full) << count;
    ASSERT_EQ(get_node(0).get_metric("trim_slot"), get_node(1).get_metric("trim_slot")) << count;
  }
}

}  // namespace
}  // namespace fenceline::memory
