// inspect, verify, backup and restore, compared with what `fenceline submit` saw acknowledged.
#include <fstream>
#include <sstream>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "config/cluster_directory.h"
#include "disk_fixture.h"
#include "storage/layout.h"

namespace fenceline {
namespace {

using harness::make_memory_node;
using testing::HasSubstr;
using testing::Not;

// Payloads by slot.
using Orders = std::map<uint64_t, std::string>;

std::string make_payload(uint64_t line_number) { return fmt::format("order {:0100}", line_number); }

std::string make_input(uint64_t first_line_number, uint64_t line_count) {
  std::string input;
  for (uint64_t index = 0; index < line_count; ++index) {
    input += make_payload(first_line_number + index) + "\n";
  }
  return input;
}

// Parses the complete lines of the output of submit, tail or inspect.
Orders parse_orders(const std::string& output) {
  Orders orders;
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line) && !lines.eof();) {
    const auto object = nlohmann::json::parse(line);
    orders[object["slot"]] =
        object.contains("line") ? make_payload(object["line"]) : object.value("payload", "");
  }
  return orders;
}

void expect_all_orders(const Orders& acknowledged, const std::string& output) {
  ASSERT_FALSE(acknowledged.empty());
  Orders printed = parse_orders(output);
  for (const auto& [slot, payload] : acknowledged) {
    ASSERT_EQ(printed[slot], payload) << "slot " << slot;
  }
}

class HistoryCommandsTest : public DiskTest {
 protected:
  // The background load uses the lowest identifiers.
  std::string get_last_client() {
    return std::to_string(get_cluster().get_config().initial_client_keys.size() - 1);
  }

  // The default spans several segments and checkpoints.
  Orders submit_orders(uint64_t order_count = 20000) {
    return parse_orders(
        run_cli({"submit", "--client", get_last_client()}, make_input(1, order_count)).output);
  }

  // Calls `action` while submit is sending, and returns what was acknowledged by its end.
  Orders submit_during(const std::function<void()>& action) {
    const std::filesystem::path output_path = get_cluster().get_directory() / "acknowledged";
    harness::Process submit = require_value(harness::Process::start(
        {.arguments = {harness::get_program_path("fenceline"), "submit", "--cluster",
                       get_cluster().get_directory(), "--client", get_last_client()},
         .output_path = output_path}));
    uint64_t line_count = 0;
    EXPECT_TRUE(harness::wait_until([&] {
      const bool is_done = harness::read_file_or_empty(output_path).size() > 256 * kKiB;
      require_value(submit.write_input(make_input(line_count + 1, 2000)));
      line_count += 2000;
      return is_done;
    }));
    action();
    submit.kill();
    return parse_orders(harness::read_file_or_empty(output_path));
  }

  void erase_disks(const std::vector<uint32_t>& ids) {
    for (const uint32_t id : ids) {
      require_value(get_cluster().erase_disk({id}));
    }
  }

  // Returns the surviving replica, a follower.
  Principal lose_four_replicas_and_two_disks() {
    start_cluster(make_options());
    start_load();
    const Principal survivor = find_follower(2);
    std::vector<Principal> lost_nodes = list_nodes(Role::kReplica);
    std::erase(lost_nodes, survivor);
    lost_nodes.insert(lost_nodes.end(), {make_memory_node(0), make_memory_node(3)});
    const Orders acknowledged = submit_during([&] {
      expect_service(bench::ServiceExpectation::kOptional);
      get_cluster().kill_nodes(lost_nodes);
      erase_disks({0, 3});
    });
    const harness::CommandResult inspected = run_cli({"inspect", "--json"});
    expect_all_orders(acknowledged, inspected.output);
    EXPECT_THAT(inspected.error_output, Not(HasSubstr("warning")));
    return survivor;
  }

  std::filesystem::path get_backup_path() { return get_cluster().get_directory() / "backup"; }

  std::vector<std::string> make_restore_command(uint32_t id) {
    return {"restore", "--input", get_backup_path(), "--id", std::to_string(id)};
  }

  void expect_failure(const std::vector<std::string>& arguments, const std::string& message) {
    const harness::CommandResult result = require_value(get_cluster().run_cli(arguments));
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.error_output, HasSubstr(message));
  }

  void restore_whole_cluster() {
    kill_all_nodes();
    for (const Principal node : list_nodes(Role::kMemoryNode)) {
      erase_disks({node.index});
      run_cli(make_restore_command(node.index));
      start_nodes({node});
      wait_for_metric(node, "waiting", 1);
    }
    run_cli({"admin", "accept-loss", "--keep-unproven"});
    require_value(get_cluster().start_all_nodes());
    wait_until_healthy();
  }
};

TEST_F(HistoryCommandsTest, OrdersSurviveFourReplicasAndTwoDisksAndTwoEmptyReplicasResume) {
  const Principal survivor = lose_four_replicas_and_two_disks();
  start_nodes(
      {{Role::kReplica, (survivor.index + 1) % 5}, {Role::kReplica, (survivor.index + 2) % 5}});
  expect_service(bench::ServiceExpectation::kRequired);
  wait_for_progress();
  finish_load();
}

TEST_F(HistoryCommandsTest, VerifyDetectsADiskFromAnAbandonedHistory) {
  start_cluster(make_small_options());
  submit_orders(10);
  run_cli({"backup", "--output", get_backup_path()});
  submit_orders();
  kill_all_nodes();
  const std::filesystem::path disk = config::get_data_directory(get_cluster().get_directory(), {0});
  const std::filesystem::path abandoned_disk = get_cluster().get_directory() / "abandoned";
  std::filesystem::copy(disk, abandoned_disk);

  restore_whole_cluster();
  submit_orders();
  kill_all_nodes();
  erase_disks({0});
  std::filesystem::copy(abandoned_disk, disk);
  const harness::CommandResult result =
      require_value(get_cluster().run_cli({"verify", "--offline"}));
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("memory-0: failed: it is in history generation 0"));
}

// A rollback of the whole site starts no generation, so only the digests tell the histories apart.
TEST_F(HistoryCommandsTest, VerifyDetectsADiskFromAnotherHistoryOfTheSameGeneration) {
  start_cluster(make_small_options());
  const std::filesystem::path directory = get_cluster().get_directory();
  const auto save_disk = [&](uint32_t id, const std::string& name) {
    std::filesystem::copy(config::get_data_directory(directory, {id}), directory / name);
  };
  const auto restore_disk = [&](uint32_t id, const std::string& name) {
    erase_disks({id});
    std::filesystem::copy(directory / name, config::get_data_directory(directory, {id}));
  };
  submit_orders(10);
  cut_power();
  for (uint32_t id = 0; id < 5; ++id) {
    save_disk(id, fmt::format("early-{}", id));
  }
  start_nodes(get_cluster().get_config().list_nodes());
  submit_orders(5000);
  wait_for_metric(make_memory_node(0), "trim_slot", 11);
  cut_power();
  save_disk(0, "abandoned");

  for (uint32_t id = 0; id < 5; ++id) {
    restore_disk(id, fmt::format("early-{}", id));
  }
  start_nodes(get_cluster().get_config().list_nodes());
  submit_orders();
  cut_power();
  restore_disk(0, "abandoned");
  const harness::CommandResult result =
      require_value(get_cluster().run_cli({"verify", "--offline"}));
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("batches differs from the one on memory-"));
}

TEST_F(HistoryCommandsTest, InspectReadsStoppedNodesWithoutChangingThem) {
  start_cluster(make_small_options());
  const Orders acknowledged = submit_during([&] { cut_power(); });
  erase_disks({4});
  const std::filesystem::path manifest_path =
      config::get_data_directory(get_cluster().get_directory(), {0}) /
      storage::get_manifest_file_name(0);
  const std::string manifest = harness::read_file_or_empty(manifest_path);

  const harness::CommandResult inspected = run_cli({"inspect", "--json", "--offline"});
  expect_all_orders(acknowledged, inspected.output);
  EXPECT_THAT(inspected.error_output, Not(HasSubstr("warning")));
  const harness::CommandResult unconfirmed = run_cli({"inspect", "--json"});
  EXPECT_TRUE(unconfirmed.output == inspected.output);
  EXPECT_THAT(unconfirmed.error_output, HasSubstr("--offline"));
  EXPECT_TRUE(harness::read_file_or_empty(manifest_path) == manifest);
  EXPECT_EQ(parse_orders(run_cli({"inspect", "--json", "--from", "5000"}).output).begin()->first,
            5000);

  // Three disks hold every order, but cannot show that none of them was rolled back.
  erase_disks({1});
  const harness::CommandResult unverified = run_cli({"inspect", "--json", "--offline"});
  expect_all_orders(acknowledged, unverified.output);
  EXPECT_THAT(unverified.error_output, HasSubstr("may be missing"));

  erase_disks({2, 3});
  EXPECT_THAT(run_cli({"inspect", "--offline"}).error_output, HasSubstr("may be missing"));
  erase_disks({0});
  expect_failure({"inspect"}, "no memory node is readable");
}

TEST_F(HistoryCommandsTest, InspectShowsTheTailThatTooFewReplicasAreLeftToDecide) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()}});
  start_load();
  const Principal leader = find_leader();
  expect_service(bench::ServiceExpectation::kOptional);
  // The fast_path gauge is set before the epoch is open, and paused followers cannot open it.
  // The last backup-path orders in flight also count as fast, so one order is not enough.
  wait_for_metric(leader, "decided_orders_total",
                  query_metric(leader, "decided_orders_total", "fast") + 200, "fast");
  // The leader decides more orders on the fast path, and no follower echoes them.
  std::vector<Principal> followers = list_nodes(Role::kReplica);
  std::erase(followers, leader);
  for (const Principal follower : followers) {
    get_cluster().pause_node(follower);
  }
  const uint64_t slot = query_metric(leader, "last_slot") + 20;
  wait_for_metric(leader, "last_slot", slot);
  get_cluster().kill_nodes({leader, make_memory_node(0), make_memory_node(1)});
  erase_disks({0, 1});

  const std::string output = run_cli({"inspect", "--json", "--from", std::to_string(slot)}).output;
  EXPECT_TRUE(parse_orders(output).contains(slot));
  EXPECT_TRUE(output.ends_with("\"decided\": false}\n"));
  for (const Principal follower : followers) {
    get_cluster().resume_node(follower);
  }
  finish_load();
}

TEST_F(HistoryCommandsTest, BackupUnderLoadRestoresTheWholeCluster) {
  start_cluster(make_options());
  start_load();
  Orders acknowledged = submit_orders();
  EXPECT_EQ(run_cli({"backup", "--output", get_backup_path()}).error_output, "");
  finish_load();

  restore_whole_cluster();
  acknowledged.merge(submit_orders(10));
  EXPECT_EQ(acknowledged.size(), 20010);
  expect_all_orders(acknowledged, run_cli({"tail", "--no-follow", "--json"}).output);
  run_cli({"verify"});
}

TEST_F(HistoryCommandsTest, OfflineBackupFromALaterSlotOnTheBackupPathRestores) {
  start_cluster(make_small_options());
  submit_orders();
  get_cluster().kill_nodes({make_memory_node(0), make_memory_node(1)});
  const Orders acknowledged = submit_orders(100);
  kill_all_nodes();
  run_cli({"backup", "--offline", "--from", "20001", "--output", get_backup_path()});

  restore_whole_cluster();
  expect_all_orders(acknowledged,
                    run_cli({"tail", "--from", "20001", "--no-follow", "--json"}).output);
  expect_failure({"inspect", "--from", "1"}, "no longer stored");
  run_cli({"verify"});
}

TEST_F(HistoryCommandsTest, RetentionByAgeKeepsCheckpointsThatPrecedeTheFirstTimestamp) {
  start_cluster(make_small_options());
  run_cli({"admin", "transfer-leadership"});
  run_cli({"admin", "set-retention", "--max-age", "86400"});
  const Orders acknowledged = submit_orders();
  run_cli({"backup", "--output", get_backup_path()});
  restore_whole_cluster();
  expect_all_orders(acknowledged, run_cli({"tail", "--no-follow", "--json"}).output);
}

TEST_F(HistoryCommandsTest, OneRestoredNodeMirrorsTheRestFromItsPeers) {
  start_cluster(make_small_options());
  submit_orders();
  run_cli({"backup", "--output", get_backup_path()});
  submit_orders();
  get_cluster().kill_nodes({make_memory_node(2)});
  erase_disks({2});
  run_cli(make_restore_command(2));
  start_nodes({make_memory_node(2)});
  wait_until_healthy();
  EXPECT_EQ(query_metric(make_memory_node(2), "rejoins_total", "abstention"), 1);
  run_cli({"verify"});
}

TEST_F(HistoryCommandsTest, BackupAndRestoreOverwriteNothingAndRefuseDamage) {
  start_cluster(make_small_options());
  submit_orders();
  run_cli({"backup", "--output", get_backup_path()});
  expect_failure({"backup", "--output", get_backup_path()}, "exists");
  expect_failure(make_restore_command(0), "another process");
  get_cluster().kill_nodes({make_memory_node(0)});
  expect_failure(make_restore_command(0), "not empty");
  erase_disks({0});
  std::filesystem::resize_file(
      *std::filesystem::directory_iterator(get_backup_path() / "history/0/batches/000000/000/000"),
      100);
  expect_failure(make_restore_command(0), "damaged");
}

}  // namespace
}  // namespace fenceline
