// Reads of a ClusterSnapshot while the cluster continues.
#include <gtest/gtest.h>

#include "history/site_nodes.h"
#include "simulation/loss_operator.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

TEST(SnapshotReads, TailThatIsTrimmedAfterTheSnapshotIsStreamedOnce) {
  SimulationOptions options;
  options.cluster.tuning = {.checkpoint_interval_bytes = 4 * kMiB};
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  const auto commit_mebibytes = [&](size_t count) {
    ClientProcess& client = simulation.get_client(0);
    for (size_t index = 0; index < 8 * count; ++index) {
      ASSERT_EQ(client.submit_orders(16, kMaxOrderBytes), 16U);
      ASSERT_TRUE(simulation.wait_until([&] { return !client.is_waiting(); }));
    }
  };
  commit_mebibytes(3);
  LossOperator reader(simulation);
  const history::LinkOpener open_link = [&](const config::ClusterConfig& /*site*/, Principal node) {
    return reader.open_link({node.index});
  };
  const history::TaskRunner run_tasks = history::run_in_sequence;
  history::SiteNodes nodes(simulation.get_config(), open_link, run_tasks);
  Result<history::ClusterSnapshot> snapshot = nodes.take_snapshot(/*must_be_sealed=*/false);
  ASSERT_TRUE(snapshot);
  const uint64_t last_slot = simulation.get_history().get_known_slot();
  commit_mebibytes(5);
  ASSERT_TRUE(simulation.wait_until([&] {
    return std::ranges::all_of(simulation.get_memory_nodes(), [&](const Process* node) {
      return node->get_metric("trim_slot") > last_slot;
    });
  }));

  size_t request_count = 0;
  reader.set_frame_hook([&] { ++request_count; });
  size_t byte_count = 0;
  ASSERT_TRUE(snapshot->visit_batches(snapshot->get_newest_checkpoint().batch_count,
                                      snapshot->get_decided_batch_count(), [&](ByteView batch) {
                                        byte_count += batch.size();
                                        return Result<>();
                                      }));
  EXPECT_GT(byte_count, 3 * memory::kMaxRunBytes);
  // One read finds the registers trimmed, and the other streams the history.
  EXPECT_EQ(request_count, 2U);
}

}  // namespace
}  // namespace fenceline::simulation
