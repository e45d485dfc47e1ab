// Restores and history generations, through the `fenceline` program.
#include <gmock/gmock.h>

#include "fenceline/subscriber.h"
#include "restore_fixture.h"

namespace fenceline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class GenerationTest : public RestoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    trade_across_backup();
  }

  std::vector<std::string> read_payloads() {
    std::vector<std::string> payloads;
    for (const Json& order : read_stream()) {
      payloads.push_back(order["payload"]);
    }
    return payloads;
  }
};

TEST_F(GenerationTest, TailResumesOnlyWithinTheKeptHistory) {
  restore_memory_nodes();
  const std::string report = accept_loss();
  submit_lines(0, "new 3\nnew 4\nnew 5\n");
  EXPECT_THAT(run_expecting_error({"tail", "--from", "5", "--no-follow"}),
              HasSubstr("only the first 2 slots"));
  EXPECT_THAT(report, HasSubstr("keeps the first 2 slots"));
  const std::vector<Json> orders =
      parse_json_lines(run_successfully({"tail", "--from", "3", "--no-follow", "--json"}));
  ASSERT_EQ(orders.size(), 3);
  EXPECT_THAT(run_successfully({"tail", "--from", "5", "--no-follow", "--generation",
                                orders[1]["generation"].dump()}),
              HasSubstr("new 5"));
  run_successfully({"verify"});
}

TEST_F(GenerationTest, LiveSubscriberBeyondTheKeptHistoryGetsAnError) {
  Poller poller = require_value(Poller::create());
  std::optional<ErrorCode> code;
  const Subscriber subscriber = require_value(
      Subscriber::connect(poller, require_value(Cluster::load(get_cluster().get_directory())),
                          {.on_error = [&](const Error& error) { code = error.code; }}));
  ASSERT_TRUE(
      poller.poll_until([&] { return subscriber.get_next_slot() == 5; }, harness::kDefaultTimeout));
  restore_memory_nodes();
  accept_loss();
  submit_lines(0, "new 3\nnew 4\nnew 5\n");
  ASSERT_TRUE(poller.poll_until([&] { return code.has_value(); }, harness::kDefaultTimeout));
  EXPECT_EQ(code, ErrorCode::kHistoryChanged);
  EXPECT_EQ(subscriber.get_next_slot(), 5);
}

TEST_F(GenerationTest, RevocationsAndKeyReplacementsSurviveARestore) {
  run_successfully({"admin", "revoke-client", "--client", "1"});
  run_successfully({"admin", "add-client", "--client", "2", "--replace-key"});
  run_successfully({"admin", "replace-replica", "--id", "4"});
  get_cluster().kill_nodes({{Role::kReplica, 0}, {Role::kReplica, 1}, {Role::kReplica, 4}});
  require_value(get_cluster().start_node({Role::kReplica, 4}));
  restore_memory_nodes();
  const std::string report = accept_loss();
  submit_lines(2, "new key\n");
  run_expecting_error({"submit", "--client", "1", "--timeout", "1"}, "revoked\n");
  EXPECT_THAT(read_payloads(), ElementsAre("kept 1", "kept 2", "new key"));
  EXPECT_THAT(report, HasSubstr("operator's log: 3"));
}

TEST_F(GenerationTest, IntactNodesThatStopAfterAcceptLossLeaveTheirHistory) {
  restore_memory_nodes(3);
  start_memory_node(3);
  start_memory_node(4);
  get_cluster().kill_nodes(list_nodes(Role::kReplica));
  accept_loss();
  get_cluster().kill_nodes({{Role::kMemoryNode, 3}, {Role::kMemoryNode, 4}});
  for (const Principal replica : list_nodes(Role::kReplica)) {
    require_value(get_cluster().start_node(replica));
  }
  submit_lines(0, "new 5\n");
  EXPECT_THAT(read_payloads(), ElementsAre("kept 1", "kept 2", "old 3", "old 4", "new 5"));
}

TEST_F(GenerationTest, AbsentNodesThatReturnDoNotReviveTheirHistory) {
  restore_memory_nodes(3);
  EXPECT_THAT(run_expecting_error({"admin", "accept-loss"}),
              HasSubstr("2 of the memory nodes did not answer"));
  run_successfully({"admin", "accept-loss", "--keep-unproven", "--absent-disks-are-erased"});
  submit_lines(0, "new 3\n");
  start_memory_node(3);
  start_memory_node(4);
  submit_lines(0, "new 4\n");
  EXPECT_THAT(read_payloads(), ElementsAre("kept 1", "kept 2", "new 3", "new 4"));
}

TEST_F(GenerationTest, AcceptLossLeavesAnIntactClusterUnchanged) {
  EXPECT_THAT(accept_loss(), HasSubstr("nothing was changed"));
  submit_lines(0, "old 5\n");
  EXPECT_FALSE(read_stream().back().contains("generation"));
}

}  // namespace
}  // namespace fenceline
