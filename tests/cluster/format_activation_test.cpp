// The programs of this release meet the entry with which a later release activates its format.
#include <gmock/gmock.h>

#include "command_fixture.h"
#include "net/status_query.h"
#include "session/client_protocol.h"

namespace fenceline {
namespace {

using testing::HasSubstr;
using FormatActivationTest = CommandTest;

TEST_F(FormatActivationTest, EveryReaderStopsAtALaterFormatAndNamesThePosition) {
  start_cluster();
  submit_lines(0, "first\nsecond\n");
  EXPECT_EQ(read_status()["format"], wire::kBaseFormat);

  const config::ClusterConfig& config = get_cluster().get_config();
  const crypto::PrivateKey& key = get_cluster().get_observer().get_key();
  const config::RegistryChange change{
      1, config::ActivateFormat{static_cast<FormatLevel>(wire::kCurrentFormat + 1)}};
  std::ignore = net::query_nodes(config, key,
                                 {.nodes = list_nodes(Role::kReplica),
                                  .request = wire::encode_message(session::RegistryChangeRequest{
                                      config::sign_statement(change, config.id, key)}),
                                  .reply_type = session::OperatorReply::kType});
  const std::string expected_error =
      fmt::format("the log has format {} after slot 2,", wire::kCurrentFormat + 1);
  for (const Principal node : list_nodes(Role::kReplica)) {
    ASSERT_TRUE(harness::wait_until(
        [&] { return get_cluster().read_log(node).find(expected_error) != std::string::npos; }));
    EXPECT_EQ(require_value(get_cluster().stop_node(node)), 1);
  }

  const harness::CommandResult result =
      require_value(get_cluster().run_cli({"tail", "--from", "1", "--json"}));
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_EQ(parse_json_lines(result.output).size(), 2);
  EXPECT_THAT(result.error_output, HasSubstr(expected_error));
  EXPECT_THAT(run_expecting_error({"inspect"}), HasSubstr(expected_error));
  EXPECT_THAT(require_value(get_cluster().run_cli({"verify"})).output, HasSubstr(expected_error));

  get_cluster().kill_nodes(list_nodes(Role::kMemoryNode));
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    if (node.index < 3) {
      require_value(get_cluster().erase_disk({node.index}));
    }
    require_value(get_cluster().start_node(node));
    wait_for_metric(node, "open_links", 1);
  }
  EXPECT_THAT(run_expecting_error({"admin", "accept-loss"}), HasSubstr(expected_error));
}

}  // namespace
}  // namespace fenceline
