// The stored history under retention, false checkpoints and deployment mistakes.
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "disk_fixture.h"
#include "history/cluster_snapshot.h"
#include "history/store_writer.h"

namespace fenceline {
namespace {

using std::filesystem::copy_options;
using testing::HasSubstr;

class StoredHistoryTest : public DiskTest {
 protected:
  std::filesystem::path get_path(const char* name) { return get_cluster().get_directory() / name; }

  // Spans several segments and checkpoints.
  void submit_orders() {
    std::string input;
    for (int line_number = 0; line_number < 20000; ++line_number) {
      input += fmt::format("order {:0100}\n", line_number);
    }
    run_cli({"submit", "--client", "0"}, input);
  }

  // Writes a backup whose batches are genuine, and whose checkpoint has another key for client 1.
  void write_backup_with_false_state() {
    const config::ClusterConfig& config = get_cluster().get_config();
    auto snapshot = require_value(history::ClusterSnapshot::take({get_cluster().get_directory()}));
    history::LoadedCheckpoint loaded = require_value(
        snapshot.read_checkpoint(memory::CheckpointSelector::kBatchCountAtMost, UINT64_MAX));
    memory::Checkpoint& checkpoint = loaded.certified.checkpoint;
    const auto& key = config.initial_client_keys[1];
    const auto match =
        std::search(loaded.state.begin(), loaded.state.end(), key.begin(), key.end());
    ASSERT_NE(match, loaded.state.end());
    *match ^= 1U;
    checkpoint.state_digest = crypto::compute_digest(loaded.state);

    auto writer =
        require_value(history::StoreWriter::create(config, /*generation=*/0, get_path("backup")));
    require_value(snapshot.visit_batches(
        0, checkpoint.batch_count, [&](ByteView batch) { return writer.write_batch(batch); }));
    require_value(writer.write_checkpoint(loaded));
    require_value(writer.finish_store({.epoch = checkpoint.prefix.epoch, .is_waiting = false},
                                      {snapshot.get_generation()}, /*mark_identifier=*/1));
  }
};

TEST_F(StoredHistoryTest, BackupAndVerifySucceedWhileRetentionRemovesHistory) {
  start_cluster(make_small_options());
  require_value(get_cluster().set_retention(4 * kMiB));
  bench::Workload workload = make_background_workload();
  workload.phases.at(0).orders_per_second = 500;
  workload.payload_sizes = {{.size = 8 * kKiB}};
  start_load(workload, /*has_retention=*/true);
  wait_for_progress(1000);
  for (int attempt_index = 0; attempt_index < 10; ++attempt_index) {
    EXPECT_THAT(run_cli({"backup", "--output", get_path("backup")}).output,
                testing::Not(HasSubstr("from slot 1 ")));
    std::filesystem::remove_all(get_path("backup"));
    run_cli({"verify"});
  }
}

TEST_F(StoredHistoryTest, VerifyPassesANodeThatHasMissedTrims) {
  start_cluster(make_small_options());
  const Principal node = harness::make_memory_node(2);
  require_value(get_cluster().stop_node(node));
  for (int count = 0; count < 5; ++count) {
    submit_orders();
  }
  start_nodes({node});
  wait_for_metric(node, "trim_slot", 1);
  EXPECT_THAT(run_cli({"verify"}).output, HasSubstr("memory-2: ok from slot 1 "));
}

TEST_F(StoredHistoryTest, BackupJoinsTheHistoriesOfAllNodes) {
  start_cluster(make_small_options());
  submit_orders();
  run_cli({"backup", "--output", get_path("early")});
  submit_orders();
  run_cli({"backup", "--output", get_path("late"), "--from", "15000"});
  kill_all_nodes();
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    require_value(get_cluster().erase_disk({node.index}));
    run_cli({"restore", "--input", get_path(node.index == 4 ? "early" : "late"), "--id",
             std::to_string(node.index)});
  }
  EXPECT_THAT(run_cli({"backup", "--output", get_path("joined"), "--allow-incomplete"}).output,
              HasSubstr("from slot 1 "));

  // Node 4 stays in the earlier generation.
  for (const uint32_t index : {0, 1, 2, 3}) {
    start_nodes({harness::make_memory_node(index)});
    wait_for_metric(harness::make_memory_node(index), "waiting", 1);
  }
  run_cli({"admin", "accept-loss", "--absent-disks-are-erased"});
  EXPECT_THAT(run_cli({"backup", "--output", get_path("both-generations")}).output,
              HasSubstr("from slot 1 "));
  EXPECT_EQ(std::ranges::count(run_cli({"inspect"}).output, '\n'), 40000);

  require_value(get_cluster().erase_disk({4}));
  EXPECT_THAT(
      require_value(get_cluster().run_cli({"backup", "--output", get_path("short"), "--from", "2"}))
          .error_output,
      HasSubstr("slot 2 is no longer stored"));
}

TEST_F(StoredHistoryTest, VerifyFindsACheckpointThatTheBatchesDoNotYield) {
  start_cluster(make_small_options());
  submit_orders();
  write_backup_with_false_state();
  get_cluster().kill_nodes({harness::make_memory_node(2)});
  require_value(get_cluster().erase_disk({2}));
  run_cli({"restore", "--input", get_path("backup"), "--id", "2"});

  const harness::CommandResult result = require_value(get_cluster().run_cli({"verify"}));
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, testing::ContainsRegex("memory-2: failed: .* result of replaying"));
  EXPECT_THAT(result.error_output, HasSubstr("1 of 5 memory nodes"));
}

TEST_F(StoredHistoryTest, VerifyFindsANodeThatLacksRetainedHistoryUntilItHasMirroredIt) {
  start_cluster(make_small_options());
  submit_orders();
  run_cli({"backup", "--output", get_path("backup"), "--from", "15000"});
  get_cluster().kill_nodes({harness::make_memory_node(2)});
  require_value(get_cluster().erase_disk({2}));
  run_cli({"restore", "--input", get_path("backup"), "--id", "2"});
  EXPECT_THAT(require_value(get_cluster().run_cli({"verify"})).output,
              testing::ContainsRegex("memory-2: failed: [^\n]* lacks the retained slots 1 to"));

  start_nodes({harness::make_memory_node(2)});
  wait_until_healthy();
  EXPECT_THAT(run_cli({"verify"}).output, HasSubstr("memory-2: ok from slot 1 "));
}

TEST_F(StoredHistoryTest, MistypedRetentionRuleIsRefusedAndRemovesNothing) {
  start_cluster(make_small_options());
  submit_orders();
  for (const char* argument : {"--max-bytes=500", "--max-bytes=-1", "--max-bytes=0x500GB",
                               "--max-bytes=1.5TB", "--max-bytes=99999999999GB", "--max-age=30"}) {
    const auto result = require_value(get_cluster().run_cli({"admin", "set-retention", argument}));
    EXPECT_NE(result.exit_code, 0) << argument;
  }
  EXPECT_EQ(run_cli({"admin", "set-retention", "--max-bytes", "0500GB"}).output,
            "The rule keeps 500000000000 bytes of history, and removes no slot now.\n");
  EXPECT_THAT(run_cli({"status"}).output,
              HasSubstr("500000000000 bytes of history, from slot 1\n"));

  EXPECT_THAT(run_cli({"admin", "set-retention", "--max-bytes", "500", "--force"}).output,
              HasSubstr("removes slots 1 to "));
  EXPECT_THAT(run_cli({"status", "--json"}).output,
              testing::ContainsRegex(R"("first_slot":[0-9]{5})"));
}

TEST_F(StoredHistoryTest, TailStartsAtTheFirstSlotThatStatusReports) {
  start_cluster(make_small_options());
  submit_orders();
  run_cli({"admin", "set-retention", "--max-bytes", "1MB", "--force"});
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    wait_for_metric(node, "retention_slot", 1);
  }
  run_cli({"admin", "set-retention"});
  uint64_t first_slot = 0;
  ASSERT_TRUE(harness::wait_until([&] {
    first_slot = nlohmann::json::parse(run_cli({"status", "--json"}).output)["first_slot"];
    return first_slot > 1;
  }));
  const std::string stream =
      run_cli({"tail", "--from", std::to_string(first_slot), "--no-follow", "--json"}).output;
  EXPECT_EQ(nlohmann::json::parse(stream.substr(0, stream.find('\n')))["slot"], first_slot);
}

TEST_F(StoredHistoryTest, DeployingTheBundlesAgainLosesNothing) {
  create_cluster(make_small_options());
  std::filesystem::copy(get_path("data"), get_path("bundled-data"), copy_options::recursive);
  require_value(get_cluster().start_all_nodes());
  submit_orders();
  const std::string expected_stream = run_cli({"tail", "--no-follow", "--json"}).output;

  cut_power();
  std::filesystem::copy(get_path("bundled-data"), get_path("data"),
                        copy_options::recursive | copy_options::overwrite_existing);
  require_value(get_cluster().start_all_nodes());
  EXPECT_TRUE(run_cli({"tail", "--no-follow", "--json"}).output == expected_stream);
}

}  // namespace
}  // namespace fenceline
