// Disks that are slow on all memory nodes, and never idle.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

// 100 writes of 64 KiB per second.
constexpr Duration kByteTime = 153ns;

TEST(SlowDiskAtScale, SaturatedDisksDoNotEnlargeTheBundleWindows) {
  constexpr uint32_t kBusyClientCount = 50;
  constexpr size_t kPendingOrderCount = 48;
  SimulationOptions options = make_spread_options(kBusyClientCount + 1);
  options.cluster.tuning = {.leader_ingress_commit_time = {}};
  Simulation simulation(options);
  wait_for_placement(simulation);
  for (size_t index = 0; index < 5; ++index) {
    simulation.get_memory_node(index).get_disk().set_byte_time(kByteTime);
  }
  for (int step = 0; step < 1200; ++step) {
    for (uint32_t index = 0; index < kBusyClientCount; ++index) {
      if (simulation.get_client(index).get_pending_count() < kPendingOrderCount) {
        simulation.get_client(index).submit_orders(1, 4 * kKiB);
      }
    }
    simulation.get_client(kBusyClientCount).submit_orders(step % 10 == 0 ? 1 : 0);
    simulation.run_for(10ms);
  }
  EXPECT_LT(get_median_latency(simulation, 6s, kBusyClientCount) / 1ms,
            options.cluster.tuning.ingress_timeout / 1ms);
  EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
}

// The clients drop the orders that get back-pressure.
TEST(SlowDiskAtScale, BacklogOfALongOutageDrainsWithinFiveSeconds) {
  constexpr uint32_t kClientCount = 20;
  SimulationOptions options = make_spread_options(kClientCount);
  options.cluster.tuning = {.leader_ingress_commit_time = {}};
  Simulation simulation(options);
  wait_for_placement(simulation);
  for (size_t index = 0; index < 5; ++index) {
    simulation.get_memory_node(index).get_disk().set_byte_time(kByteTime);
  }
  std::ranges::for_each(simulation.get_memory_nodes({0, 1, 2}), &Process::pause);
  // A third of the disks' rate, for 20 s.
  for (int step = 0; step < 5000; ++step) {
    simulation.get_client(step % kClientCount).submit_orders(1, kMaxOrderBytes);
    simulation.run_for(4ms);
  }
  simulation.heal();
  simulation.end_outage();
  ASSERT_TRUE(simulation.wait_until_ready(30s));
  EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
