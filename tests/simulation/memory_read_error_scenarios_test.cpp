// Seeded read errors of memory nodes' disks, also during a start. No acknowledged order may be
// lost.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/promises.h"
#include "storage/layout.h"
#include "storage/partial_page.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

class ReadErrorScenario : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.start_load();
    simulation.run_for(1s);
    simulation.start_load({.mean_interval = 50ms});
  }
  void TearDown() override { EXPECT_THAT(check_promises(simulation), testing::IsEmpty()); }

  MemoryProcess& get_node(uint32_t index) { return simulation.get_memory_node(index); }
  [[nodiscard]] bool wait_until_healthy() {
    return simulation.wait_until(
        [&] { return sum_metric(simulation.get_memory_nodes(), "healthy") == 5; }, 60s);
  }

  Simulation simulation{{.seed = GetParam()}};
  Random& random = simulation.get_random();
  const std::vector<uint32_t> node_indexes{0, 1, 2, 3, 4};
};

TEST_P(ReadErrorScenario, TransientErrorsOnAnyNumberOfNodesLoseNothing) {
  const std::vector<uint32_t> faulty_nodes =
      random.draw_chance(50) ? node_indexes : random.draw_subset(node_indexes);
  const auto failure_percent = random.draw_element<uint32_t>({20, 70, 100});
  const auto name_part = random.draw_element<std::string>({"", "", ".seg", "manifest", "partial"});
  for (const uint32_t index : faulty_nodes) {
    get_node(index).get_disk().set_read_fault([&](const storage::DiskRequest& request) {
      return request.file_name.find(name_part) != std::string::npos &&
             random.draw_chance(failure_percent);
    });
  }
  simulation.add_subscriber();
  simulation.run_for(random.draw_duration(100ms, 3s));
  const bool is_power_cut = random.draw_chance(50);
  for (const uint32_t index : faulty_nodes) {
    if (is_power_cut) {
      get_node(index).cut_power();
    } else if (random.draw_chance(50)) {
      get_node(index).crash();
    }
  }
  simulation.heal();
  simulation.run_for(random.draw_duration(100ms, 1s));
  for (const uint32_t index : faulty_nodes) {
    get_node(index).get_disk().set_read_fault({});
  }
  simulation.heal();
  simulation.end_outage();
  EXPECT_TRUE(wait_until_healthy());
}

TEST_P(ReadErrorScenario, LastingErrorsOfDifferentPagesOnEveryNodeAreRepaired) {
  const uint64_t first_page = random.draw_below(10);
  for (const uint32_t index : node_indexes) {
    get_node(index).get_disk().set_unreadable_page(
        storage::get_segment_file_name(0),
        (first_page + uint64_t{3} * index) * storage::kPageBytes);
  }
  // Every node finds its damage before any can repair it.
  const ProcessGroup nodes = simulation.get_memory_nodes();
  simulation.get_network().disconnect_groups(nodes, nodes);
  simulation.run_for(4s);
  simulation.heal();
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_GT(sum_metric(simulation.get_memory_nodes(), "repairs_total"), 0);
  for (const uint32_t index : random.draw_sample(node_indexes, 2)) {
    get_node(index).crash();
  }
}

TEST_P(ReadErrorScenario, LastingErrorsAtAStartLoseNothing) {
  const std::vector<uint32_t> failed_nodes = random.draw_sample(node_indexes, 2);
  for (const uint32_t index : node_indexes) {
    get_node(index).cut_power();
    const bool has_failed_log = std::ranges::count(failed_nodes, index) > 0;
    get_node(index).get_disk().set_unreadable_page(
        has_failed_log ? storage::kPartialPageFileName
                       : storage::get_manifest_file_name(random.draw_below(2)),
        0);
  }
  simulation.heal();
  // Three disks are a bare majority. The other two nodes do not start.
  simulation.attest_disks(node_indexes);
  simulation.end_outage();
  simulation.run_for(random.draw_duration(100ms, 3s));
  for (const uint32_t index : failed_nodes) {
    EXPECT_FALSE(get_node(index).is_running());
    get_node(index).get_disk().set_read_fault({});
    get_node(index).restart_empty();
  }
  EXPECT_TRUE(wait_until_healthy());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReadErrorScenario, testing::Range<uint64_t>(1, 17));

}  // namespace
}  // namespace fenceline::simulation
