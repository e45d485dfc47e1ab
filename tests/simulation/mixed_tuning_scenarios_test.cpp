// Nodes whose cluster files differ in their checkpoint intervals and windows.
#include <gmock/gmock.h>

#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

class MixedTuningScenario : public testing::Test {
 protected:
  void restart_node(Process& node, uint64_t interval_bytes, uint64_t window_bytes) {
    simulation.get_config().tuning.checkpoint_interval_bytes = interval_bytes;
    simulation.get_config().tuning.region_window_bytes = window_bytes;
    node.restart();
    simulation.run_for(1s);
  }

  // Writes about four windows of 512 KiB.
  void expect_trims_without_a_leader_change() {
    ASSERT_TRUE(simulation.wait_until_ready());
    const uint64_t term = simulation.get_epoch().term;
    for (int count = 0; count < 200; ++count) {
      simulation.get_client(0).submit_orders(10, 1000);
      simulation.run_for(10ms);
    }
    EXPECT_TRUE(simulation.wait_until_ready());
    EXPECT_EQ(simulation.get_epoch().term, term);
    EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
  }

  Simulation simulation;
};

TEST_F(MixedTuningScenario, ReplicasWithFiveIntervalsAgreeOnCheckpoints) {
  for (uint32_t id = 0; id < 5; ++id) {
    restart_node(simulation.get_replica(id), 30'011 + 23'003 * id, 512 * kKiB);
  }
  expect_trims_without_a_leader_change();
}

TEST_F(MixedTuningScenario, ReplicasShortenAnIntervalThatExceedsTheNodesWindows) {
  for (uint32_t id = 0; id < 5; ++id) {
    restart_node(simulation.get_replica(id), 4 * kMiB, 16 * kMiB);
  }
  expect_trims_without_a_leader_change();
}

}  // namespace
}  // namespace fenceline::simulation
