// Running clients and subscribers whose addresses lead to the site of an earlier generation again.
#include <gmock/gmock.h>

#include "config/cluster_directory.h"
#include "fenceline/client.h"
#include "fenceline/subscriber.h"
#include "restore_fixture.h"

namespace fenceline {
namespace {

class OutdatedGenerationTest : public RestoreTest {
 protected:
  // Stops all nodes, and exchanges each one's data and mark with those that the last call put
  // aside.
  void exchange_sites() {
    const config::ClusterConfig& config = get_cluster().get_config();
    get_cluster().kill_nodes(config.list_nodes());
    for (MemoryNodeId id; id.value < config.get_memory_node_count(); ++id.value) {
      for (const std::filesystem::path& path :
           {config::get_data_directory(get_cluster().get_directory(), id),
            config::get_runtime_directory(config, id)}) {
        const std::filesystem::path other_path = path.string() + "-other-site";
        if (std::filesystem::exists(other_path)) {
          std::filesystem::remove_all(path);
          std::filesystem::rename(other_path, path);
        } else {
          std::filesystem::rename(path, other_path);
        }
      }
    }
  }
};

TEST_F(OutdatedGenerationTest, RunningClientAndSubscriberGetAnError) {
  start_cluster();
  trade_across_backup();
  exchange_sites();
  restore_memory_nodes();
  accept_loss();
  require_value(get_cluster().start_all_nodes());

  Poller poller = require_value(Poller::create());
  const Cluster cluster = require_value(Cluster::load(get_cluster().get_directory()));
  std::vector<ErrorCode> codes;
  const auto record_error = [&](const Error& error) { codes.push_back(error.code); };
  const Subscriber subscriber =
      require_value(Subscriber::connect(poller, cluster, {.on_error = record_error}));
  Client client = require_value(Client::connect(poller, cluster, 1, {.on_closed = record_error}));
  ASSERT_TRUE(
      poller.poll_until([&] { return client.is_ready() && subscriber.get_next_slot() == 3; },
                        harness::kDefaultTimeout));

  exchange_sites();
  require_value(get_cluster().start_all_nodes());
  require_value(client.submit("for the later generation"));
  EXPECT_TRUE(poller.poll_until([&] { return codes.size() == 2; }, harness::kDefaultTimeout));
  EXPECT_THAT(codes,
              testing::ElementsAre(ErrorCode::kOutdatedGeneration, ErrorCode::kOutdatedGeneration));
  EXPECT_EQ(subscriber.get_next_slot(), 3);
  EXPECT_THAT(run_successfully({"status"}), testing::HasSubstr("generation 0, REPLACED by"));
  EXPECT_EQ(read_status()["last_slot"], 4);
}

}  // namespace
}  // namespace fenceline
