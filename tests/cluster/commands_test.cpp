// The contracts of `submit`, `tail`, `read` and `status`, and the errors of common mistakes.
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/files.h"
#include "command_fixture.h"
#include "config/cluster_directory.h"

namespace fenceline {
namespace {

using harness::make_memory_node;
using ::testing::AllOf;
using ::testing::HasSubstr;

std::string generate_lines(uint32_t client_id, size_t first_line, size_t last_line) {
  std::string text;
  for (size_t line = first_line; line <= last_line; ++line) {
    text += fmt::format("client {} line {}\n", client_id, line);
  }
  return text;
}

TEST_F(CommandTest, ConcurrentSubmittersLoseNothingWhenTheLeaderIsKilled) {
  constexpr uint32_t kClientCount = 8;
  constexpr size_t kLineCount = 2000;
  start_cluster();
  const std::filesystem::path directory = get_cluster().get_directory();
  const auto get_output_path = [&](uint32_t id) {
    return directory / fmt::format("submit-{}", id);
  };
  std::vector<harness::Process> submitters;
  for (uint32_t id = 0; id < kClientCount; ++id) {
    submitters.push_back(require_value(harness::Process::start(
        {.arguments = {harness::get_program_path("fenceline"), "submit", "--cluster", directory,
                       "--client", std::to_string(id)},
         .output_path = get_output_path(id)})));
    require_value(submitters[id].write_input(generate_lines(id, 1, 1)));
    ASSERT_TRUE(
        harness::wait_until([&] { return !std::filesystem::is_empty(get_output_path(id)); }));
  }
  const Principal leader = find_leader();
  for (uint32_t id = 0; id < kClientCount; ++id) {
    require_value(submitters[id].write_input(generate_lines(id, 2, kLineCount / 2)));
  }
  get_cluster().kill_nodes({leader});
  for (uint32_t id = 0; id < kClientCount; ++id) {
    require_value(submitters[id].write_input(generate_lines(id, kLineCount / 2 + 1, kLineCount)));
    submitters[id].close_input();
    ASSERT_EQ(submitters[id].wait_for_exit(harness::kDefaultTimeout), 0);
  }

  const std::vector<Json> stream = read_stream();
  ASSERT_EQ(stream.size(), kClientCount * kLineCount);
  for (uint32_t id = 0; id < kClientCount; ++id) {
    size_t line = 0;
    size_t previous_slot = 0;
    for (const Json& acknowledgment :
         parse_json_lines(harness::read_file_or_empty(get_output_path(id)))) {
      const size_t slot = acknowledgment.at("slot");
      ASSERT_EQ(acknowledgment.at("line"), ++line);
      ASSERT_GT(slot, std::exchange(previous_slot, slot));
      ASSERT_EQ(stream.at(slot - 1).at("payload"), fmt::format("client {} line {}", id, line));
    }
    EXPECT_EQ(line, kLineCount);
  }
}

TEST_F(CommandTest, GatewayRefusesAnEmptyLoginFile) {
  create_cluster();
  require_value(
      write_file(get_cluster().get_directory() / "gateway.toml", "", FileAccess::kOwnerOnly));
  EXPECT_THAT(
      run_expecting_error(
          {"gateway", "--order-port", std::to_string(get_cluster().get_config().replicas[0].port),
           "--feed-port", std::to_string(get_cluster().get_config().replicas[1].port)}),
      HasSubstr("defines no login"));
}

TEST_F(CommandTest, SubmitSkipsBlankLinesAndKeepsThePaddingOfOrders) {
  start_cluster();
  EXPECT_EQ(submit_lines(3, " \t \r\n padded \n  "), "{\"line\": 2, \"slot\": 1}\n");
  EXPECT_EQ(read_stream().at(0).at("payload"), " padded ");
}

TEST_F(CommandTest, SubmitAcceptsFilesAsEditorsSaveThemAndTailKeepsTextIntact) {
  start_cluster();
  EXPECT_EQ(submit_lines(3,
                         "\xEF\xBB\xBF"
                         "first\r\n\r\n\"q\\\t\xC3\xA9\n\n\xFF\x01\nlast"),
            "{\"line\": 1, \"slot\": 1}\n{\"line\": 3, \"slot\": 2}\n"
            "{\"line\": 5, \"slot\": 3}\n{\"line\": 6, \"slot\": 4}\n");
  const std::vector<Json> stream = read_stream();
  ASSERT_EQ(stream.size(), 4);
  EXPECT_EQ(stream[0].at("payload"), "first");
  EXPECT_EQ(stream[0].at("client"), 3);
  EXPECT_EQ(stream[0].at("void"), false);
  EXPECT_EQ(stream[1].at("payload"), "\"q\\\t\xC3\xA9");
  EXPECT_EQ(stream[2].at("payload_base64"), "/wE=");
  EXPECT_EQ(run_successfully({"tail", "--from", "04", "--no-follow"}), "4\tclient-3\tlast\n");
  EXPECT_EQ(run_successfully({"tail", "--from", "5", "--no-follow"}), "");
}

TEST_F(CommandTest, SubmitStopsAtAnOversizedLineAfterAcknowledgingTheLinesBeforeIt) {
  start_cluster();
  const harness::CommandResult result = require_value(
      get_cluster().run_cli({"submit", "--client", "0"},
                            std::string(8192, 'a') + "\r\n" + std::string(8193, 'b') + "\nc\n"));
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_EQ(result.output, "{\"line\": 1, \"slot\": 1}\n");
  EXPECT_THAT(result.error_output, HasSubstr("line 2 is longer than the order limit of 8192"));
  EXPECT_THAT(run_expecting_error({"submit", "--client", "0"}, "\xFF\xFEx"), HasSubstr("UTF-16"));
  EXPECT_THAT(run_expecting_error({"submit", "--client", "0"}, "a\rb\r"), HasSubstr("CR alone"));
  EXPECT_EQ(read_stream().size(), 1);
}

TEST_F(CommandTest, SubmitRefusesInputThatIsNotTextUnlessItIsBinary) {
  using namespace std::string_literals;
  start_cluster();
  const std::string mark = "\xEF\xBB\xBF";
  const std::vector<std::pair<std::string, std::string>> inputs_and_errors = {
      {"B\0U\0Y\0\n\0"s, "line 1 contains a NUL byte"},
      {"\n\0B\0"s, "line 2 contains a NUL byte"},
      {"PK\x03\x04\n\0"s, "line 1 starts like a compressed file"},
      {"\x1F\x8B\x08\x08\n\0"s, "line 1 starts like a compressed file"},
      {mark + "BUY 1" + mark + "BUY 2\n", "line 1 contains a byte order mark"}};
  for (const auto& [input, expected_error] : inputs_and_errors) {
    EXPECT_THAT(run_expecting_error({"submit", "--client", "0"}, input),
                AllOf(HasSubstr(expected_error), HasSubstr("--binary")));
  }
  submit_lines(0, mark + "BUY 1\r\n" + mark + "\r\n" + mark + mark + "BUY 2\r\n");
  run_successfully({"submit", "--client", "0", "--binary"}, mark + "a\0b\r\n\n \n"s);
  std::vector<std::string> payloads;
  for (const Json& row : read_stream()) {
    payloads.push_back(row.at("payload"));
  }
  EXPECT_THAT(payloads, testing::ElementsAre("BUY 1", "BUY 2", mark + "a\0b\r"s, " "));
}

TEST_F(CommandTest, SubmitWithAFirstOrderNumberDeliversNoLineTwice) {
  start_cluster();
  const auto make_arguments = [](const std::string& first_order_number) {
    return Arguments{"submit", "--client", "0", "--first-order-number", first_order_number};
  };
  run_successfully(make_arguments("1"), "a\n\nb\n");
  submit_lines(1, "other\n");
  EXPECT_EQ(run_successfully(make_arguments("1"), "a\n\nb\nc\n"),
            "{\"line\": 1, \"slot\": 1}\n{\"line\": 3, \"slot\": 2}\n{\"line\": 4, \"slot\": 4}\n");
  EXPECT_THAT(
      run_expecting_error(make_arguments("2"), "b\nC\nd\n"),
      AllOf(HasSubstr("line 2 and all later"), HasSubstr("number 3 was delivered at slot 4")));
  EXPECT_THAT(run_expecting_error(make_arguments("5"), "e\n"), HasSubstr("client 0 is 4"));
  EXPECT_EQ(read_stream().size(), 4);
}

TEST_F(CommandTest, ReadShowsAPayloadOnlyToItsOwner) {
  start_cluster();
  submit_lines(0, "one\ntwo\n");
  EXPECT_EQ(run_successfully({"read", "--client", "1"}), "{\"last_slot\": 2}\n");
  EXPECT_EQ(Json::parse(run_successfully({"read", "--client", "0", "--slot", "2"})).at("payload"),
            "two");
  const Json foreign = Json::parse(run_successfully({"read", "--client", "1", "--slot", "2"}));
  EXPECT_TRUE(foreign.contains("timestamp_ns"));
  EXPECT_FALSE(foreign.contains("client"));
  EXPECT_EQ(Json::parse(run_successfully({"read", "--client", "0", "--slot", "2"})).at("client"),
            0);
  EXPECT_FALSE(foreign.contains("payload"));
  EXPECT_THAT(run_expecting_error({"read", "--client", "0", "--slot", "3"}), HasSubstr("slot 3"));
}

TEST_F(CommandTest, StatusShowsTheBackupPathAfterTwoMemoryNodesFail) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()}});
  EXPECT_TRUE(harness::wait_until([&] {
    return read_status().at("tolerable_failures") == Json{{"replicas", 2}, {"memory_nodes", 2}};
  }));
  get_cluster().kill_nodes({make_memory_node(0)});
  get_cluster().pause_node(make_memory_node(3));
  submit_lines(0, "order\n");
  const Json status = read_status();
  EXPECT_EQ(status.at("path"), "backup");
  EXPECT_EQ(status.at("last_slot"), 1);
  EXPECT_EQ(status.at("memory_nodes").at(3).at("state"), "down");
  EXPECT_EQ(status.at("tolerable_failures").at("memory_nodes"), 0);
}

TEST_F(CommandTest, CrashOnlyClusterTradesOnOneReplicaAndThreeMemoryNodes) {
  start_cluster({.cluster = {.max_byzantine_replicas = 0}});
  submit_lines(0, "before\n");
  get_cluster().kill_nodes({find_leader(), find_follower(1), find_follower(2), find_follower(3),
                            make_memory_node(1), make_memory_node(2)});
  EXPECT_EQ(submit_lines(0, "after\n"), "{\"line\": 1, \"slot\": 2}\n");
}

TEST_F(CommandTest, ReplicaRunsWithFewerDescriptorsThanClients) {
  start_cluster();
  const Principal node = harness::make_replica(0);
  get_cluster().kill_nodes({node});
  const std::filesystem::path log_path = get_cluster().get_directory() / "limited.log";
  const harness::Process replica = require_value(harness::Process::start(
      {.arguments = {"prlimit", "--nofile=128", harness::get_program_path("fenceline"), "replica",
                     "--cluster", get_cluster().get_directory(), "--id", "0"},
       .error_path = log_path}));
  ASSERT_TRUE(harness::wait_until([&] {
    return read_status().at("replicas").at(0).at("state") != "down" &&
           absl::StrContains(harness::read_file_or_empty(log_path), "share links");
  }));
  EXPECT_THAT(harness::read_file_or_empty(log_path), HasSubstr("ulimit"));
}

TEST_F(CommandTest, CommonMistakesNameTheirCauseAndRemedy) {
  create_cluster();
  const std::filesystem::path directory = get_cluster().get_directory();
  const auto names_stopped_cluster = AllOf(HasSubstr("refused"), HasSubstr("fenceline status"));
  EXPECT_THAT(run_expecting_error({"submit", "--client", "0", "--timeout", "2"}, "a\n"),
              names_stopped_cluster);
  EXPECT_THAT(run_expecting_error({"tail", "--timeout", "2"}), names_stopped_cluster);
  EXPECT_THAT(run_expecting_error({"read", "--client", "0", "--timeout", "2"}),
              names_stopped_cluster);
  EXPECT_THAT(run_expecting_error({"status"}), HasSubstr("no node answered; start the nodes"));
  EXPECT_THAT(run_expecting_error({"verify"}), HasSubstr("no memory node is readable"));
  EXPECT_THAT(run_expecting_error({"submit", "--client", "9999"}),
              AllOf(HasSubstr("key of client-9999 is missing"), HasSubstr("admin add-client")));

  const std::string program = harness::get_program_path("fenceline");
  EXPECT_THAT(require_value(harness::run_command({program, "init", directory})).error_output,
              HasSubstr("never overwrites"));
  EXPECT_THAT(require_value(harness::run_command({"prlimit", "--nofile=32", program, "replica",
                                                  "--cluster", directory, "--id", "0"}))
                  .error_output,
              AllOf(HasSubstr("descriptors"), HasSubstr("ulimit")));

  const std::filesystem::path path = config::get_config_path(directory);
  require_value(write_file(
      path, absl::StrReplaceAll(harness::read_file_or_empty(path), {{"durability", "durabilty"}}),
      FileAccess::kPublic));
  EXPECT_THAT(run_expecting_error({"memory", "--id", "0"}),
              HasSubstr("durabilty is not a known key; use one of"));
}

}  // namespace
}  // namespace fenceline
