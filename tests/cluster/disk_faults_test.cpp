// Lost, old, damaged and full disks under load.
#include <fstream>

#include <gmock/gmock.h>

#include "config/cluster_directory.h"
#include "disk_fixture.h"
#include "storage/layout.h"

namespace fenceline {
namespace {

using bench::ServiceExpectation;
using harness::make_memory_node;
using testing::HasSubstr;

class DiskFaultsTest : public DiskTest {
 protected:
  std::filesystem::path get_file_path(uint32_t node, const std::string& file_name) {
    return config::get_data_directory(get_cluster().get_directory(), {node}) / file_name;
  }

  void wait_for_segments(uint64_t segment_count) {
    wait_for_metric(make_memory_node(0), "history_bytes",
                    segment_count * get_cluster().get_config().tuning.segment_bytes);
  }

  static void flip_bit(const std::filesystem::path& path, size_t offset) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int value = file.seekg(offset).get();
    ASSERT_TRUE(file.seekp(offset).put(static_cast<char>(value ^ 1)).flush());
  }
};

TEST_F(DiskFaultsTest, AllMemoryNodesAreWipedInTurnWhileTradingContinues) {
  start_cluster(make_options());
  start_load();
  wait_for_segments(1);
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    get_cluster().kill_nodes({node});
    require_value(get_cluster().erase_disk({node.index}));
    start_nodes({node});
    wait_for_metric(node, "healthy", 1);
    EXPECT_EQ(query_metric(node, "rejoins_total", "abstention"), 1);
  }
  finish_load();
  run_cli({"verify"});
}

TEST_F(DiskFaultsTest, PowerCutOfAllNodesLosesNothing) {
  start_cluster(make_options());
  start_load();
  for (int cut_index = 0; cut_index < 3; ++cut_index) {
    wait_for_trim();
    wait_for_progress();
    expect_service(ServiceExpectation::kOptional);
    cut_power();
    require_value(get_cluster().start_all_nodes());
    expect_service(ServiceExpectation::kRequired);
    wait_until_healthy();
    EXPECT_GE(query_metric(make_memory_node(0), "rejoins_total"), 1);
  }
  finish_load();
}

TEST_F(DiskFaultsTest, MemoryDurabilitySurvivesTheCrashOfAllProcesses) {
  start_cluster(make_options(config::Durability::kMemory));
  start_load();
  const bool has_restored_bytes = harness::wait_until([&] {
    wait_for_progress();
    expect_service(ServiceExpectation::kOptional);
    kill_all_nodes();
    require_value(get_cluster().start_all_nodes());
    expect_service(ServiceExpectation::kRequired);
    return query_metric(make_memory_node(0), "storage_restored_bytes_total") > 0;
  });
  EXPECT_TRUE(has_restored_bytes);
  EXPECT_EQ(query_metric(make_memory_node(0), "rejoins_total"), 0);
  finish_load();
}

TEST_F(DiskFaultsTest, MemoryDurabilityNeedsAcceptLossAfterAPowerCut) {
  start_cluster(make_options(config::Durability::kMemory));
  run_cli({"submit", "--client", "0"}, "before\n");
  cut_power();
  start_nodes(get_cluster().get_config().list_nodes());
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    ASSERT_TRUE(harness::wait_until(
        [&] { return get_cluster().read_log(node).find("accept-loss") != std::string::npos; }));
    EXPECT_EQ(query_metric(node, "voting"), 0);
  }
  run_cli({"admin", "accept-loss", "--keep-unproven"});
  run_cli({"submit", "--client", "1"}, "after\n");
}

TEST_F(DiskFaultsTest, VerifyDoesNotTakeDamageAboveTheCheckpointForLag) {
  start_cluster();
  std::string orders;
  while (orders.size() < kMiB) {
    orders += std::string(8000, 'x') + "\n";
  }
  const uint64_t damage_offset =
      query_metric(make_memory_node(1), "storage_synced_bytes_total") + kMiB / 2;
  run_cli({"submit", "--client", "0"}, orders);
  wait_for_metric(make_memory_node(1), "storage_synced_bytes_total", damage_offset + 1);
  get_cluster().kill_nodes({make_memory_node(1)});
  flip_bit(get_file_path(1, storage::get_segment_file_name(0)), damage_offset);
  EXPECT_THAT(require_value(get_cluster().run_cli({"verify"})).output,
              testing::ContainsRegex("memory-1: failed: [^\n]* damaged"));
}

TEST_F(DiskFaultsTest, FlippedBitsAndTruncatedFilesAreDetectedAndRepaired) {
  start_cluster(make_options());
  start_load();
  wait_for_segments(1);
  const size_t segment_bytes = get_cluster().get_config().tuning.segment_bytes;
  const std::string first_segment = storage::get_segment_file_name(0);

  get_cluster().kill_nodes({make_memory_node(1)});
  std::filesystem::resize_file(get_file_path(1, first_segment), segment_bytes / 3);
  flip_bit(get_file_path(1, storage::get_manifest_file_name(0)), 20);
  const harness::CommandResult damaged = require_value(get_cluster().run_cli({"verify"}));
  EXPECT_EQ(damaged.exit_code, 1);
  EXPECT_THAT(damaged.output, testing::ContainsRegex("memory-1: failed: [^\n]* damaged"));
  EXPECT_THAT(damaged.error_output, HasSubstr("1 of 5"));
  start_nodes({make_memory_node(1)});

  // This node keeps running, so only its scrubber can find the damage.
  for (size_t index = 1; index < 8; ++index) {
    flip_bit(get_file_path(2, first_segment), index * segment_bytes / 8);
  }
  wait_for_metric(make_memory_node(2), "repairs_total", 1);
  finish_load();
  // The running nodes must complete their repairs, whose end no metric shows.
  EXPECT_TRUE(harness::wait_until(
      [&] { return require_value(get_cluster().run_cli({"verify"})).exit_code == 0; }));
  // A start begins a scrubber pass at once. After it, a node is healthy only without damage.
  for (const Principal node : {make_memory_node(1), make_memory_node(2)}) {
    get_cluster().kill_nodes({node});
    start_nodes({node});
    wait_for_metric(node, "scrub_passes_total", 1);
    wait_for_metric(node, "healthy", 1);
  }
  run_cli({"verify"});
  wait_until_healthy();
}

TEST_F(DiskFaultsTest, FullDisksRefuseOrdersUntilSpaceIsFreed) {
  create_cluster(make_options());
  const std::filesystem::path flag_path = get_cluster().get_directory() / "full";
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    harness::ProcessOptions options = get_cluster().get_process_options(node);
    options.arguments.insert(options.arguments.begin(),
                             {"env", "LD_PRELOAD=" FENCELINE_FULL_DISK_SHIM,
                              "FENCELINE_FULL_DISK_FLAG=" + flag_path.string()});
    require_value(get_cluster().start_node(node, options));
  }
  require_value(get_cluster().start_all_nodes());
  start_load();

  expect_service(ServiceExpectation::kOptional);
  std::ofstream(flag_path).close();
  // More than the five segments that a node can have allocated ahead.
  std::string orders;
  while (orders.size() <
         (is_peak_run() ? 2 : 6) * get_cluster().get_config().tuning.segment_bytes) {
    orders += std::string(8000, 'x') + "\n";
  }
  const std::string client =
      std::to_string(get_cluster().get_config().initial_client_keys.size() - 1);
  const harness::CommandResult refused = require_value(
      get_cluster().run_cli({"submit", "--client", client, "--timeout", "5"}, orders));
  EXPECT_EQ(refused.exit_code, 1);
  EXPECT_THAT(refused.error_output, HasSubstr("disk"));
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    wait_for_metric(node, "disk_full", 1);
  }

  std::filesystem::remove(flag_path);
  expect_service(ServiceExpectation::kRequired);
  wait_for_progress();
  finish_load();
  EXPECT_EQ(query_metric(make_memory_node(0), "disk_full"), 0);
}

}  // namespace
}  // namespace fenceline
