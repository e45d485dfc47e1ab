#include "simulation/machine.h"

#include <gmock/gmock.h>

#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kTime{1h};

TEST(MachineTest, BusyClientThreadDelaysClientLinksOnly) {
  Machine machine({.socket_call_time = 1ms, .handshake_time = 10ms});
  machine.charge_handshake(kTime, Role::kClient);
  EXPECT_GT(machine.get_client_read_time(), kTime + 9ms);
  EXPECT_EQ(machine.charge_write(kTime, Role::kClient, 1), kTime + 11ms);
  EXPECT_EQ(machine.charge_write(kTime, Role::kReplica, 1), kTime + 1ms);
}

TEST(MachineTest, AllLinksShareTheCoreThreadAndTheInterface) {
  Machine machine({.frame_time = 1ms, .transmit_byte_time = 1us});
  EXPECT_EQ(machine.charge_write(kTime, Role::kClient, 1000), kTime + 1ms);
  EXPECT_EQ(machine.charge_write(kTime, Role::kReplica, 1000), kTime + 2ms);
  machine.charge_read(kTime, Role::kClient, /*frame_count=*/3, /*byte_count=*/100);
  EXPECT_EQ(machine.get_core_idle_time(), kTime + 3ms);
}

TEST(MachineTest, ProcessingCostsDelayAnAcknowledgment) {
  Simulation simulation;
  ASSERT_TRUE(simulation.wait_until_ready());
  for (Process* replica : simulation.get_replicas()) {
    replica->set_machine_costs({.byte_time = 1us});
  }
  simulation.get_client(0).submit_orders(1, 4000);
  EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
  // The leader writes the order to at least 3 memory nodes.
  EXPECT_GT(simulation.get_history().get_orders().front().latency, 3 * 4ms);
}

TEST(NetworkTest, FullReceiveWindowHoldsFramesAtTheSender) {
  Simulation simulation({.network = {.receive_window_bytes = 4 * kKiB}});
  ASSERT_TRUE(simulation.wait_until_ready());
  Process& node = simulation.get_memory_node(0);
  node.pause();
  simulation.start_load();
  simulation.run_for(1s);
  size_t blocked_count = 0;
  for (const auto& [link, socket] : node.get_sockets()) {
    if (!socket->packets.empty() && socket->packets.back().frame) {
      EXPECT_LT(socket->window_bytes - socket->packets.back().frame->size(), 4 * kKiB);
    }
    blocked_count += socket->blocked_packets.size();
  }
  EXPECT_GT(blocked_count, 0);
  node.resume();
  simulation.get_memory_node(1).crash();
  simulation.get_memory_node(2).crash();
  EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
}

TEST(NetworkTest, LostFramesArriveAfterTheRetransmissionTimeout) {
  Simulation simulation({.network = {.loss_period = 100}});
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.start_load();
  simulation.run_for(2s);
  EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
  EXPECT_GE(simulation.get_history().get_max_latency(), 200ms);
}

}  // namespace
}  // namespace fenceline::simulation
