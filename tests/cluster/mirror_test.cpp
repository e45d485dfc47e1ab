// Mirrors on real processes: their commands, and their consumers across faults.
#include <gmock/gmock.h>

#include "command_fixture.h"

namespace fenceline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Principal kFirstMirror{Role::kMirror, 0};
constexpr Principal kSecondMirror{Role::kMirror, 1};

class MirrorTest : public CommandTest {
 protected:
  void add_mirror(uint32_t id, Arguments arguments = {}) {
    arguments.insert(arguments.begin(),
                     {"admin", "add-mirror", "--id", std::to_string(id), "--host", "127.0.0.1",
                      "--port", std::to_string(get_cluster().get_spare_port(2 * id)),
                      "--metrics-port", std::to_string(get_cluster().get_spare_port(2 * id + 1))});
    run_successfully(arguments);
  }

  void wait_for_mirror_state(size_t index, std::string_view state) {
    ASSERT_TRUE(harness::wait_until([&] {
      return read_status().at("mirrors").at(index).at("state") == state;
    })) << state;
  }

  std::vector<Json> read_mirrors(Arguments arguments) {
    arguments.insert(arguments.begin(), {"tail", "--source", "mirrors", "--json"});
    return parse_json_lines(run_successfully(arguments));
  }
};

TEST_F(MirrorTest, RunningServersAcceptMirrorsThatTheirFilesDoNotList) {
  start_cluster();
  submit_lines(0, "a\nb\nc\n");
  EXPECT_THAT(run_expecting_error({"tail", "--source", "mirrors"}), HasSubstr("add-mirror"));
  add_mirror(0);
  require_value(get_cluster().start_node(kFirstMirror));
  wait_for_mirror_state(0, "current");
  add_mirror(1, {"--upstream", "0"});
  require_value(get_cluster().start_node(kSecondMirror));
  wait_for_mirror_state(1, "current");

  submit_lines(1, "d\n");
  EXPECT_EQ(read_mirrors({"--mirror", "1", "--no-follow"}), read_stream());
  const std::vector<Json> range = read_mirrors({"--from", "2", "--to", "3"});
  ASSERT_EQ(range.size(), 2);
  EXPECT_EQ(range[1].at("payload"), "c");
  EXPECT_EQ(range[1].at("order_number"), 3);
  EXPECT_THAT(read_mirrors({"--from", "latest", "--no-follow"}), ElementsAre());
  EXPECT_THAT(run_expecting_error({"tail", "--from", "latest", "--to", "4"}),
              HasSubstr("starts at slot 5"));

  // A repetition keeps the key of the running mirror.
  add_mirror(0, {"--zone", "east"});
  EXPECT_EQ(read_status().at("mirrors").at(0).at("zone"), "east");
  get_cluster().kill_nodes({kFirstMirror});
  wait_for_mirror_state(1, "disconnected");
  EXPECT_TRUE(
      harness::wait_until([&] { return read_status().at("mirrors").at(1).at("lag_seconds") > 1; }));
  EXPECT_EQ(read_status().at("mirrors").at(0).at("state"), "down");
}

TEST_F(MirrorTest, CommandsRefuseInvalidMirrors) {
  create_cluster();
  EXPECT_THAT(run_expecting_error({"mirror", "--id", "0"}), HasSubstr("add-mirror"));
  EXPECT_THAT(run_expecting_error({"admin", "add-mirror", "--id", "0", "--host", "a:1"}),
              HasSubstr("without a port"));
  EXPECT_THAT(
      run_expecting_error({"admin", "add-mirror", "--id", "0", "--host", "a", "--upstream", "0"}),
      HasSubstr("lower id"));
  add_mirror(0);
  add_mirror(1, {"--upstream", "0"});
  EXPECT_THAT(run_expecting_error({"tail", "--source", "mirrors", "--mirror", "2"}),
              HasSubstr("mirror-2 is not in"));
  EXPECT_THAT(run_expecting_error({"admin", "remove-mirror", "--id", "0"}),
              HasSubstr("mirror-1 cannot follow"));
  run_successfully({"admin", "remove-mirror", "--id", "1"});
  EXPECT_THAT(run_expecting_error({"mirror", "--id", "1"}), HasSubstr("add-mirror"));
}

TEST_F(MirrorTest, ConsumersMoveWhenAMirrorIsPausedOrKilled) {
  start_cluster({.cluster = {.mirror_count = 2}});
  bench::Workload workload = make_background_workload();
  workload.mirror_subscriber_count = 4;
  start_load(workload);

  get_cluster().pause_node(kFirstMirror);
  wait_for_metric(kSecondMirror, "consumers", 4);
  wait_for_progress();
  get_cluster().resume_node(kFirstMirror);
  wait_for_metric(kFirstMirror, "current", 1);

  get_cluster().kill_nodes({kSecondMirror});
  wait_for_metric(kFirstMirror, "consumers", 4);
  wait_for_progress();

  // The restarted mirror serves from its own disk and the log.
  require_value(get_cluster().start_node(kSecondMirror));
  get_cluster().kill_nodes({kFirstMirror});
  wait_for_progress();
  EXPECT_GT(finish_load().mirror_delivery_latency.get_count(), 0);
}

TEST_F(MirrorTest, StatusNamesTheZonesWhoseLossStopsTrading) {
  start_cluster({.cluster = {.zones = {"a", "b", "c"}}});
  ASSERT_TRUE(harness::wait_until([&] { return read_status().at("survives_zone_loss") == true; }));
  get_cluster().kill_nodes({harness::make_memory_node(0)});
  ASSERT_TRUE(harness::wait_until(
      [&] { return read_status().at("critical_zones") == Json::array({"b"}); }));
  EXPECT_THAT(run_successfully({"status"}), HasSubstr("DOES NOT SURVIVE the loss of zone b"));
}

}  // namespace
}  // namespace fenceline
