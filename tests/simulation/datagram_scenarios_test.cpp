// Loss, duplication and reordering of datagrams cost time only.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

class DatagramScenario : public testing::Test {
 protected:
  // The orders of 3,000 bytes travel on the stream, so datagrams overtake and follow them.
  void run_load(const DatagramOptions& datagrams) {
    wait_for_placement(simulation);
    startup_count = count_retransmissions();
    simulation.get_network().get_options().datagrams = datagrams;
    simulation.start_load({.mean_interval = 1ms});
    for (size_t step = 0; step < 200; ++step) {
      simulation.get_client(step % simulation.get_clients().size()).submit_orders(1, 3000);
      simulation.run_for(10ms);
    }
    EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
    EXPECT_EQ(simulation.get_epoch().term, 0U);
    EXPECT_EQ(simulation.get_history().count_void_slots(), 0U);
    EXPECT_EQ(sum_metric(simulation.get_clients(), "ingress_timeouts_total"), 0U);
  }

  uint64_t count_retransmissions() {
    return sum_metric(simulation.get_clients(), "retransmissions_total") - startup_count;
  }

  Simulation simulation{make_spread_options()};
  // The retransmissions while the cluster started.
  uint64_t startup_count = 0;
};

TEST_F(DatagramScenario, DuplicationAndReorderingNeedNoRetransmission) {
  run_load({.duplication_percent = 30, .max_extra_delay = 3ms});
  EXPECT_EQ(count_retransmissions(), 0U);
  EXPECT_LT(simulation.get_history().get_max_latency(), 20ms);
}

TEST_F(DatagramScenario, RetransmissionsRepairLoss) {
  run_load({.loss_percent = 20, .duplication_percent = 10, .max_extra_delay = 3ms});
  EXPECT_GT(count_retransmissions(), 0U);
}

TEST_F(DatagramScenario, StreamRepairsTheLossOfAllDatagrams) {
  run_load({.loss_percent = 100});
  EXPECT_GT(count_retransmissions(), 0U);
}

TEST_F(DatagramScenario, LossAfterAnOutageIsRepairedBeforeTheIngressTimeout) {
  wait_for_placement(simulation);
  ClientProcess& client = simulation.get_client(0);
  std::ranges::for_each(simulation.get_memory_nodes(), &Process::pause);
  client.submit_orders(1);
  simulation.run_for(350ms);
  simulation.heal();
  simulation.end_outage();
  ASSERT_TRUE(simulation.wait_until_ready());

  simulation.get_network().get_options().datagrams = DatagramOptions{.loss_percent = 100};
  client.submit_orders(1);
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 0U);
  EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
