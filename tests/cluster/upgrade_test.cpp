// Data that releases 0.1.0 to 0.4.0 wrote. tests/fixtures/write-* describe it.
#include <fstream>

#include <gmock/gmock.h>

#include "command_fixture.h"
#include "config/cluster_directory.h"
#include "net/status_query.h"
#include "session/client_protocol.h"

namespace fenceline {
namespace {

// `tail` adds `generation` after a restore, and earlier releases printed no `order_number`.
std::vector<Json> remove_added_members(std::vector<Json> stream) {
  for (Json& order : stream) {
    order.erase("generation");
    order.erase("order_number");
  }
  return stream;
}

using testing::HasSubstr;

struct Fixture {
  std::string archive_name;
  // Directories in the archive.
  std::string cluster_directory;
  std::string stage;
  // Whether its release retired a client's key when it replaced that key.
  bool has_retired_keys = false;
};

std::ostream& operator<<(std::ostream& output, const Fixture& fixture) {
  return output << fixture.stage;
}

class UpgradeTest : public CommandTest, public testing::WithParamInterface<Fixture> {
 protected:
  void SetUp() override {
    const std::string archive =
        FENCELINE_SOURCE_DIRECTORY "/tests/fixtures/" + GetParam().archive_name;
    const harness::CommandResult result = require_value(
        harness::run_command({"tar", "-xf", archive, "-C", fixture_directory_.get_path()}));
    ASSERT_EQ(result.exit_code, 0) << result.error_output;
    create_cluster(
        {.imported_directory = fixture_directory_.get_path() / GetParam().cluster_directory});
    if (has_operator_log()) {
      std::filesystem::copy(get_stage_path("cluster/operator-log"),
                            get_cluster().get_directory() / "operator-log");
    }
  }

  [[nodiscard]] bool has_operator_log() const {
    return std::filesystem::exists(get_stage_path("cluster/operator-log"));
  }

  // Installs the marks that the fixture has, as in an upgrade without a reboot.
  void install_high_water_marks() {
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    for (const Principal node : list_nodes(Role::kMemoryNode)) {
      const std::filesystem::path mark = get_stage_path(fmt::format("mark-{}", node.index));
      if (std::filesystem::exists(mark)) {
        const std::filesystem::path directory =
            config::get_runtime_directory(get_cluster().get_config(), {node.index});
        std::filesystem::create_directory(directory);
        std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
        std::filesystem::copy(mark, directory / ("mark-" + boot_id));
      }
    }
  }

  // A memory node opens its store only once a majority has started.
  void wait_for_migration(uint32_t node_index) {
    ASSERT_TRUE(harness::wait_until([&] {
      const std::string status = require_value(get_cluster().run_cli({"status", "--json"})).output;
      return Json::parse(status)["memory_nodes"][node_index].contains("disk_bytes");
    }));
  }

  [[nodiscard]] std::filesystem::path get_stage_path(std::string_view name) const {
    return fixture_directory_.get_path() / GetParam().stage / name;
  }

  // Release 0.1.0 had no session events, so its fixture expects none.
  void expect_recorded_events() {
    const std::vector<Json> expected =
        parse_json_lines(harness::read_file_or_empty(get_stage_path("events")));
    std::vector<Json> events = parse_json_lines(
        run_successfully({"tail", "--from", "1", "--no-follow", "--json", "--events"}));
    ASSERT_GE(events.size(), expected.size());
    events.resize(expected.size());
    EXPECT_EQ(remove_added_members(events), remove_added_members(expected));
  }

  void expect_whole_history_and_trading() {
    const std::vector<Json> expected = remove_added_members(
        parse_json_lines(harness::read_file_or_empty(get_stage_path("stream"))));
    ASSERT_GT(expected.size(), 450);
    ASSERT_EQ(remove_added_members(read_stream()), expected);
    expect_recorded_events();

    // An initial client, a replaced key, an unclosed session and an added client.
    uint64_t slot = expected.size();
    for (const uint32_t client_id : {0, 1, 2, 4}) {
      EXPECT_EQ(Json::parse(submit_lines(client_id, "upgraded\n"))["slot"], ++slot);
    }
    EXPECT_THAT(run_expecting_error({"submit", "--client", "3", "--timeout", "2"}, "refused\n"),
                HasSubstr("revoked"));

    // The data directories now hold records of both releases.
    get_cluster().kill_nodes(get_cluster().get_config().list_nodes());
    require_value(get_cluster().start_all_nodes());
    std::vector<Json> stream = read_stream();
    ASSERT_EQ(stream.size(), slot);
    EXPECT_EQ(stream.back()["payload"], "upgraded");
    // This subscriber starts from a checkpoint of the fixture.
    const std::string generation = std::to_string(stream[300].value("generation", uint64_t{0}));
    EXPECT_EQ(parse_json_lines(run_successfully(
                  {"tail", "--from", "301", "--generation", generation, "--no-follow", "--json"})),
              std::vector<Json>(stream.begin() + 300, stream.end()));
    stream.resize(expected.size());
    EXPECT_EQ(remove_added_members(stream), expected);
    for (const Principal node : list_nodes(Role::kMemoryNode)) {
      wait_for_metric(node, "healthy", 1);
    }
    run_successfully({"verify"});
  }

 private:
  harness::TemporaryDirectory fixture_directory_ =
      require_value(harness::TemporaryDirectory::create());
};

TEST_P(UpgradeTest, DataDirectoriesOpenWholeAndTradingContinues) {
  install_high_water_marks();
  require_value(
      harness::replace_directory(get_stage_path("data"), get_cluster().get_directory() / "data"));
  require_value(get_cluster().start_all_nodes());
  expect_whole_history_and_trading();
}

class DiskUpgradeTest : public UpgradeTest {};

// In stage "granted", node 2 is the only one of these that holds the last orders.
TEST_P(DiskUpgradeTest, AnyMajorityOfDataDirectoriesHoldsTheWholeHistory) {
  require_value(
      harness::replace_directory(get_stage_path("data"), get_cluster().get_directory() / "data"));
  for (const uint32_t index : {2, 3, 4}) {
    require_value(get_cluster().start_node(harness::make_memory_node(index)));
    require_value(get_cluster().start_node({Role::kReplica, index}));
  }
  for (const uint32_t index : {2, 3, 4}) {
    wait_for_migration(index);
  }
  run_successfully({"admin", "vote-from-disk"});
  wait_for_metric({Role::kReplica, 2}, "committing", 1);
  require_value(get_cluster().start_all_nodes());
  expect_whole_history_and_trading();
}

class MemoryUpgradeTest : public UpgradeTest {
 protected:
  // Replaces the data directories and marks of all memory nodes.
  void install_fixture() {
    for (const Principal node : list_nodes(Role::kMemoryNode)) {
      std::filesystem::remove_all(
          config::get_runtime_directory(get_cluster().get_config(), {node.index}));
    }
    install_high_water_marks();
    require_value(
        harness::replace_directory(get_stage_path("data"), get_cluster().get_directory() / "data"));
  }
};

TEST_P(MemoryUpgradeTest, DataDirectoriesWithoutMarksAreNeverTakenForSynced) {
  require_value(
      harness::replace_directory(get_stage_path("data"), get_cluster().get_directory() / "data"));
  const auto read_offline_warnings = [&] {
    return require_value(get_cluster().run_cli({"inspect", "--offline"}, "")).error_output;
  };
  EXPECT_THAT(read_offline_warnings(), HasSubstr("warning"));
  EXPECT_THAT(run_expecting_error({"admin", "set-durability", "disk"}), HasSubstr("unsynced"));
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    require_value(get_cluster().start_node(node));
  }
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    wait_for_migration(node.index);
    wait_for_metric(node, "waiting", 1);
  }
  EXPECT_THAT(run_expecting_error({"admin", "vote-from-disk"}), HasSubstr("accept-loss"));
  run_successfully({"admin", "set-durability", "disk"});
  get_cluster().kill_nodes(list_nodes(Role::kMemoryNode));
  EXPECT_THAT(read_offline_warnings(), HasSubstr("warning"));
}

// A store of release 0.2.0 does not state its durability (journal/durability-of-old-stores.md).
TEST_P(MemoryUpgradeTest, StoreThatStatesNoDurabilityIsJudgedByTheClusterFileOfItsFirstStart) {
  const std::filesystem::path data_directory = get_cluster().get_directory() / "data";
  install_high_water_marks();
  require_value(harness::replace_directory(get_stage_path("data"), data_directory));
  require_value(get_cluster().start_all_nodes());
  // Release 0.2.0 signed the same cluster file without any running node.
  run_successfully({"admin", "set-durability", "disk"});
  get_cluster().kill_nodes(get_cluster().get_config().list_nodes());
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    std::filesystem::remove_all(
        config::get_runtime_directory(get_cluster().get_config(), {node.index}));
  }
  require_value(harness::replace_directory(get_stage_path("data"), data_directory));
  const auto inspect_stores = [&] {
    const harness::CommandResult result =
        require_value(get_cluster().run_cli({"inspect", "--offline"}, ""));
    EXPECT_EQ(result.exit_code, 0) << result.error_output;
    return result.error_output;
  };
  EXPECT_THAT(inspect_stores(), testing::Not(HasSubstr("may lack writes")));

  // The operator meets the precondition of the upgrade, and the stores record that durability.
  run_successfully({"admin", "set-durability", "memory"});
  EXPECT_THAT(inspect_stores(), HasSubstr("may lack writes"));
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    require_value(get_cluster().start_node(node));
  }
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    wait_for_migration(node.index);
    wait_for_metric(node, "waiting", 1);
  }
  EXPECT_THAT(run_expecting_error({"admin", "vote-from-disk"}), HasSubstr("accept-loss"));
  run_successfully({"admin", "set-durability", "disk"});
  get_cluster().kill_nodes(list_nodes(Role::kMemoryNode));
  EXPECT_THAT(inspect_stores(), HasSubstr("may lack writes"));
}

TEST_P(MemoryUpgradeTest, StoreFromBeforeANewKeyIsOldAlthoughItReachesItsMark) {
  install_fixture();
  require_value(get_cluster().start_all_nodes());
  submit_lines(0, "upgraded\n");
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    wait_for_metric(node, "healthy", 1);
  }
  run_successfully({"admin", "replace-memory-node", "--id", "0"});
  get_cluster().kill_nodes(get_cluster().get_config().list_nodes());
  install_fixture();
  const std::string nodes =
      require_value(get_cluster().run_cli({"inspect", "--offline"}, "")).error_output;
  EXPECT_THAT(nodes, testing::ContainsRegex("memory-0: [^\n]*may lack writes"));
  EXPECT_THAT(nodes, testing::Not(testing::ContainsRegex("memory-1: [^\n]*may lack writes")));
}

// cluster.toml has three keys whose replacements no store holds, as after release 0.2.0 restored an
// earlier backup without the operator's log.
TEST_P(MemoryUpgradeTest, TradingContinuesIfNoStoreHoldsTheReplacements) {
  // The harness keeps the initial keys, so only `status` reaches the replaced nodes.
  const auto count_memory_nodes = [&](const std::string& state) {
    const Json nodes = read_status()["memory_nodes"];
    return std::count_if(nodes.begin(), nodes.end(),
                         [&](const Json& node) { return node["state"] == state; });
  };
  install_fixture();
  require_value(get_cluster().start_all_nodes());
  for (const uint32_t index : {0, 1, 2}) {
    submit_lines(0, "abandoned\n");
    ASSERT_TRUE(harness::wait_until([&] { return count_memory_nodes("healthy") == 5; }));
    run_successfully({"admin", "replace-memory-node", "--id", std::to_string(index)});
    require_value(get_cluster().start_node(harness::make_memory_node(index)));
  }
  get_cluster().kill_nodes(get_cluster().get_config().list_nodes());
  std::filesystem::remove_all(get_cluster().get_directory() / "operator-log");
  install_fixture();
  for (const Principal node : get_cluster().get_config().list_nodes()) {
    require_value(get_cluster().start_node(node));
  }
  wait_for_metric(harness::make_memory_node(4), "open_links", 1);
  ASSERT_TRUE(harness::wait_until([&] { return count_memory_nodes("down") == 0; }));
  EXPECT_EQ(Json::parse(submit_lines(0, "upgraded\n"))["slot"],
            parse_json_lines(harness::read_file_or_empty(get_stage_path("stream"))).size() + 1);
}

// Retention has removed both a revocation and the registration that superseded it.
class SupersededRevocationTest : public MemoryUpgradeTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MemoryUpgradeTest::SetUp());
    install_fixture();
    require_value(get_cluster().start_all_nodes());
    submit_lines(0, "upgraded\n");
    // Release 0.2.0 signed such a change: the revoked client 3 gets its key back. The operator's
    // log holds only the revocation.
    const config::ClusterConfig& config = get_cluster().get_config();
    const crypto::PrivateKey& key = get_cluster().get_observer().get_key();
    uint64_t last_number = 0;
    for (const Principal node : list_nodes(Role::kReplica)) {
      last_number = std::max(last_number, query_metric(node, "registry_number"));
    }
    const config::RegistryChange change{last_number + 1,
                                        config::AddClient{{3}, config.initial_client_keys[3]}};
    std::ignore = net::query_nodes(config, key,
                                   {.nodes = list_nodes(Role::kReplica),
                                    .request = wire::encode_message(session::RegistryChangeRequest{
                                        config::sign_statement(change, config.id, key)}),
                                    .reply_type = session::OperatorReply::kType});
    for (const Principal node : list_nodes(Role::kReplica)) {
      wait_for_metric(node, "registry_number", change.number);
    }
    const uint64_t slot = Json::parse(submit_lines(3, "registered again\n"))["slot"];
    run_successfully({"admin", "set-retention", "--max-bytes", "1", "--force"});
    for (const Principal node : list_nodes(Role::kMemoryNode)) {
      ASSERT_TRUE(harness::wait_until([&] {
        submit_lines(0, std::string(8000, 'x') + "\n");
        return query_metric(node, "retention_slot") > slot;
      }));
    }
  }

  void erase_memory_majority() {
    get_cluster().kill_nodes(get_cluster().get_config().list_nodes());
    for (const Principal node : list_nodes(Role::kMemoryNode)) {
      if (node.index < 3) {
        require_value(get_cluster().erase_disk({node.index}));
      }
      require_value(get_cluster().start_node(node));
      wait_for_metric(node, "open_links", 1);
    }
  }
};

TEST_P(SupersededRevocationTest, IsNotRepeatedOnceTheRegistryIsRecorded) {
  EXPECT_THAT(run_successfully({"admin", "record-registry"}), HasSubstr("Client 3 is registered"));
  erase_memory_majority();
  run_successfully({"admin", "accept-loss", "--keep-unproven"});
  require_value(get_cluster().start_all_nodes());
  submit_lines(3, "restored\n");
}

TEST_P(SupersededRevocationTest, IsRepeatedOnlyOnRequestAndThenReported) {
  erase_memory_majority();
  EXPECT_THAT(run_expecting_error({"admin", "accept-loss", "--keep-unproven"}),
              HasSubstr("--allow-incomplete-operator-log"));
  EXPECT_THAT(run_successfully(
                  {"admin", "accept-loss", "--keep-unproven", "--allow-incomplete-operator-log"}),
              HasSubstr("Client 3 is revoked"));
  require_value(get_cluster().start_all_nodes());
  EXPECT_THAT(run_expecting_error({"submit", "--client", "3", "--timeout", "5"}, "restored\n"),
              HasSubstr("revoked"));
}

TEST_P(UpgradeTest, BackupRestoresWholeAndTradingContinues) {
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    require_value(get_cluster().erase_disk({node.index}));
    run_successfully(
        {"restore", "--input", get_stage_path("backup"), "--id", std::to_string(node.index)});
    require_value(get_cluster().start_node(node));
    wait_for_metric(node, "open_links", 1);
  }
  run_successfully({"admin", "accept-loss", "--allow-incomplete-operator-log"});
  require_value(get_cluster().start_all_nodes());
  expect_whole_history_and_trading();
}

TEST_P(UpgradeTest, RecordedKeysAndRevocationsSurviveTheLossOfTheirHistory) {
  install_high_water_marks();
  require_value(
      harness::replace_directory(get_stage_path("data"), get_cluster().get_directory() / "data"));
  require_value(get_cluster().start_all_nodes());
  submit_lines(0, "upgraded\n");
  // One change retires the first key of client 1.
  const int retirement_count = GetParam().has_retired_keys ? 0 : 1;
  EXPECT_THAT(run_successfully({"admin", "record-registry"}),
              HasSubstr(fmt::format(": {}.", retirement_count + (has_operator_log() ? 0 : 4))));
  EXPECT_THAT(run_successfully({"admin", "record-registry"}), HasSubstr(": 0."));

  get_cluster().kill_nodes(get_cluster().get_config().list_nodes());
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    require_value(get_cluster().erase_disk({node.index}));
    require_value(get_cluster().start_node(node));
    wait_for_metric(node, "open_links", 1);
  }
  EXPECT_THAT(run_successfully({"admin", "accept-loss"}), HasSubstr("keeps the first 0 slots"));
  require_value(get_cluster().start_all_nodes());
  // A replaced key and an added client.
  EXPECT_EQ(Json::parse(submit_lines(1, "restored\n"))["slot"], 1);
  EXPECT_EQ(Json::parse(submit_lines(4, "restored\n"))["slot"], 2);
  EXPECT_THAT(run_expecting_error({"submit", "--client", "3", "--timeout", "2"}, "refused\n"),
              HasSubstr("revoked"));
}

Fixture make_version_1_fixture(const std::string& stage) {
  return {"version-1.tar.xz", "cluster", stage};
}
Fixture make_version_2_fixture(const std::string& durability) {
  return {"version-2.tar.xz", durability + "/cluster", durability};
}

INSTANTIATE_TEST_SUITE_P(Version1, UpgradeTest,
                         testing::Values(make_version_1_fixture("granted"),
                                         make_version_1_fixture("revoked")),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Version1, DiskUpgradeTest,
                         testing::Values(make_version_1_fixture("granted"),
                                         make_version_1_fixture("revoked")),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Version2, UpgradeTest,
                         testing::Values(make_version_2_fixture("disk"),
                                         make_version_2_fixture("memory")),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Version2, MemoryUpgradeTest,
                         testing::Values(make_version_2_fixture("memory")),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Version2, SupersededRevocationTest,
                         testing::Values(make_version_2_fixture("memory")),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Version2, DiskUpgradeTest, testing::Values(make_version_2_fixture("disk")),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Version3, UpgradeTest,
                         testing::Values(Fixture{"version-3.tar.xz", "disk/cluster", "disk"}),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Version4, UpgradeTest,
                         testing::Values(Fixture{"version-4.tar.xz", "disk/cluster", "disk",
                                                 /*has_retired_keys=*/true}),
                         testing::PrintToStringParamName());

Fixture make_release_0_3_fixture() {
  return {"release-0.3.0.tar.xz", "disk/cluster", "disk", /*has_retired_keys=*/true};
}

INSTANTIATE_TEST_SUITE_P(Release0_3, UpgradeTest, testing::Values(make_release_0_3_fixture()),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Release0_3, DiskUpgradeTest, testing::Values(make_release_0_3_fixture()),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Release0_4, UpgradeTest,
                         testing::Values(Fixture{"release-0.4.0.tar.xz", "disk/cluster", "disk",
                                                 /*has_retired_keys=*/true}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace fenceline
