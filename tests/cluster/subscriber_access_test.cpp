// Named subscribers, revocations and rotations of the stream key, on real processes.
#include <gmock/gmock.h>

#include "base/files.h"
#include "restore_fixture.h"

namespace fenceline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::chrono::seconds kExitTimeout(60);

class SubscriberAccessTest : public RestoreTest {
 protected:
  void start_cluster_with_mirror() {
    harness::LocalClusterOptions options;
    options.cluster.mirror_count = 1;
    start_cluster(options);
  }

  std::filesystem::path get_path(const std::string& name) {
    return get_cluster().get_directory() / name;
  }
  void add_subscriber(const std::string& name) {
    run_successfully({"admin", "add-subscriber", "--name", name});
  }
  void rotate_stream_key() { run_successfully({"admin", "rotate-stream-key", "--no-wait"}); }
  Json list_subscribers() {
    return Json::parse(run_successfully({"admin", "list-subscribers", "--json"}));
  }

  static std::vector<std::string> parse_payloads(const std::string& output) {
    std::vector<std::string> payloads;
    for (const Json& row : parse_json_lines(output)) {
      payloads.push_back(row.at("payload"));
    }
    return payloads;
  }
  std::vector<std::string> read_payloads(const std::string& name) {
    return parse_payloads(
        run_successfully({"tail", "--subscriber", name, "--no-follow", "--json"}));
  }

  // Returns once it has printed an order. Its standard error goes to the file `source`.
  harness::Process start_tail(const std::string& name, const std::string& source) {
    const std::filesystem::path output_path = get_path(source + ".out");
    harness::Process process = require_value(harness::Process::start(
        {.arguments = {harness::get_program_path("fenceline"), "tail", "--cluster",
                       get_cluster().get_directory(), "--subscriber", name, "--source", source},
         .output_path = output_path,
         .error_path = get_path(source)}));
    EXPECT_TRUE(harness::wait_until(
        [&] { return !read_file(output_path, FileAccess::kPublic).value_or("").empty(); }));
    return process;
  }
};

TEST_F(SubscriberAccessTest, RevocationEndsRunningSubscribersAndRefusesNewOnes) {
  start_cluster_with_mirror();
  submit_lines(0, "a\n");
  add_subscriber("risk");
  add_subscriber("engine");
  std::map<std::string, harness::Process> tails;
  for (const char* source : {"memory-nodes", "mirrors"}) {
    tails.emplace(source, start_tail("risk", source));
  }
  EXPECT_TRUE(harness::wait_until(
      [&] { return list_subscribers().at("subscribers").at(0).at("connections") == 2; }));

  run_successfully({"admin", "revoke-subscriber", "--name", "risk"});
  for (auto& [source, process] : tails) {
    EXPECT_EQ(process.wait_for_exit(kExitTimeout), 1) << source;
    EXPECT_THAT(require_value(read_file(get_path(source), FileAccess::kPublic)),
                HasSubstr("revoked this key of subscriber risk"));
    EXPECT_THAT(run_expecting_error({"tail", "--subscriber", "risk", "--source", source}),
                HasSubstr("revoked"));
  }
  run_successfully({"admin", "revoke-subscriber", "--name", "risk"});
  submit_lines(0, "b\n");
  EXPECT_THAT(read_payloads("engine"), ElementsAre("a", "b"));
  EXPECT_EQ(read_stream().size(), 2);
  add_subscriber("risk");
  EXPECT_THAT(read_payloads("risk"), ElementsAre("a", "b"));
}

TEST_F(SubscriberAccessTest, BadInputChangesNothing) {
  start_cluster();
  add_subscriber("risk");
  const Json before = list_subscribers();
  for (const std::string& name :
       {std::string("../operator"), std::string("a b"), std::string(33, 'a')}) {
    EXPECT_THAT(run_expecting_error({"admin", "add-subscriber", "--name", name}),
                HasSubstr("must be 1 to 32"));
    EXPECT_THAT(run_expecting_error({"tail", "--subscriber", name}), HasSubstr("must be 1 to 32"));
  }
  EXPECT_THAT(run_expecting_error({"admin", "add-subscriber", "--name", "risk"}),
              HasSubstr("already exists"));
  EXPECT_THAT(run_expecting_error({"admin", "revoke-subscriber", "--name", "other"}),
              HasSubstr("no subscriber other"));
  EXPECT_THAT(run_expecting_error({"tail", "--subscriber", "other"}),
              HasSubstr("subscriber-other.key"));
  EXPECT_THAT(run_expecting_error({"admin", "revoke-mirror", "--id", "3"}), HasSubstr("mirror-3"));
  std::filesystem::remove(get_path("keys/subscriber.key"));
  EXPECT_THAT(run_expecting_error({"admin", "rotate-stream-key"}), HasSubstr("subscriber.key"));
  EXPECT_EQ(list_subscribers(), before);
}

TEST_F(SubscriberAccessTest, RotationsUnderLoadKeepEveryPromise) {
  harness::LocalClusterOptions options{.replica_program = harness::ReplicaProgram::kFaulty};
  start_cluster(options);
  add_subscriber("engine");
  set_load_subscriber("engine");
  start_load();
  for (const uint32_t distance : {1, 2}) {
    require_value(get_cluster().start_lie({find_follower(distance).index}, "false_hints"));
  }
  for (int count = 0; count < 3; ++count) {
    rotate_stream_key();
    wait_for_progress();
  }
  finish_load();
  EXPECT_THAT(run_expecting_error({"tail"}), HasSubstr("revoked the shared key"));
}

TEST_F(SubscriberAccessTest, PausedClientAndRepeatedWorkCrossARotation) {
  start_cluster();
  add_subscriber("engine");
  add_subscriber("risk");
  harness::Process client = require_value(
      harness::Process::start({.arguments = {harness::get_program_path("fenceline"), "submit",
                                             "--cluster", get_cluster().get_directory(), "--client",
                                             "0", "--first-order-number", "1"}}));
  require_value(client.write_input("a\n"));
  ASSERT_TRUE(harness::wait_until([&] { return read_stream().size() == 1; }));
  client.pause();
  run_successfully({"admin", "revoke-subscriber", "--name", "risk"});
  EXPECT_THAT(run_successfully({"admin", "rotate-stream-key"}), HasSubstr("Waiting 5 s"));
  require_value(client.write_input("b\n"));
  client.close_input();
  client.resume();
  EXPECT_EQ(client.wait_for_exit(kExitTimeout), 0);
  rotate_stream_key();
  run_successfully({"submit", "--client", "0", "--first-order-number", "1"}, "a\nb\nc\n");

  add_subscriber("audit");
  EXPECT_THAT(read_payloads("engine"), ElementsAre("a", "b", "c"));
  EXPECT_THAT(read_payloads("audit"), ElementsAre("a", "b", "c"));
  run_successfully({"backup", "--output", get_path("backup")});
  const auto export_backup = [&](const std::string& name) {
    return require_value(
        get_cluster().run_cli({"export", "--archive", get_path("backup"), "--subscriber", name}));
  };
  EXPECT_THAT(parse_payloads(export_backup("audit").output), ElementsAre("a", "b", "c"));
  for (const char* name : {"risk", ""}) {
    const harness::CommandResult result = export_backup(name);
    EXPECT_THAT(parse_payloads(result.output), ElementsAre("a"));
    EXPECT_THAT(result.error_output, HasSubstr("slot 2 is encrypted for stream key 1"));
    EXPECT_EQ(result.exit_code, 1);
  }
}

TEST_F(SubscriberAccessTest, RestoreRepeatsWhatRecordRegistryHasLogged) {
  start_cluster();
  add_subscriber("risk");
  trade_across_backup();
  run_successfully({"admin", "revoke-subscriber", "--name", "risk"});
  rotate_stream_key();
  add_subscriber("engine");
  std::filesystem::remove_all(get_path("operator-log"));
  run_successfully({"admin", "record-registry"});

  restore_memory_nodes();
  accept_loss();
  submit_lines(1, "new 3\n");
  EXPECT_THAT(read_payloads("engine"), ElementsAre("kept 1", "kept 2", "new 3"));
  EXPECT_EQ(list_subscribers().at("stream_key_number"), 1);
  EXPECT_THAT(run_expecting_error({"tail", "--subscriber", "risk"}), HasSubstr("revoked"));
}

TEST_F(SubscriberAccessTest, RevokedMirrorIsCutOffAndItsSuccessorGetsANewKey) {
  start_cluster_with_mirror();
  const Principal mirror{Role::kMirror, 0};
  const config::NodeConfig node = get_cluster().get_config().get_node(mirror);
  run_successfully({"admin", "revoke-mirror", "--id", "0"});
  EXPECT_TRUE(harness::wait_until([&] { return query_metric(mirror, "serving") == 0; }));
  EXPECT_TRUE(read_status().at("mirrors").empty());

  run_successfully({"admin", "add-mirror", "--id", "0", "--host", node.host, "--port",
                    std::to_string(node.port), "--metrics-port",
                    std::to_string(node.metrics_port)});
  require_value(get_cluster().start_node(mirror));
  submit_lines(0, "a\n");
  EXPECT_THAT(
      parse_payloads(run_successfully({"tail", "--source", "mirrors", "--no-follow", "--json"})),
      ElementsAre("a"));
}

}  // namespace
}  // namespace fenceline
