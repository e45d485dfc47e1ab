// Busy clients that read their acknowledged orders back, through stalls after which those reads
// miss the replicas' caches.
#include <cmath>

#include <gmock/gmock.h>

#include "simulation/promises.h"
#include "simulation/scripted_ingress.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

// A sixteenth of the peak load, and of the checkpoint interval that sizes the caches.
constexpr uint32_t kClientCount = 125;
constexpr double kOrdersPerSecond = 18'750;
constexpr uint64_t kCheckpointIntervalBytes = 2 * kMiB;
constexpr size_t kOrderBytes = 140;
constexpr double kZipfExponent = 1.3;
constexpr uint32_t kReadPercent = 15;

class ReadBacklogAtScale : public testing::Test {
 protected:
  static SimulationOptions make_options() {
    SimulationOptions options{.cluster = {}};
    options.cluster.client_count = kClientCount;
    options.cluster.tuning.checkpoint_interval_bytes = kCheckpointIntervalBytes;
    options.cluster.tuning.min_leader_bytes_per_second /= 4;
    options.network = {.min_delay = 1ms,
                       .max_delay = 3ms,
                       .socket_buffer_bytes = 4 * kMiB,
                       .datagrams = DatagramOptions{}};
    return options;
  }

  void SetUp() override {
    for (Process* replica : simulation.get_replicas()) {
      replica->set_machine_costs(kSmallMachineCosts);
    }
    for (uint32_t index = 0; index < kClientCount; ++index) {
      simulation.get_client(index).set_read_back_percent(kReadPercent);
      total_weight += weights.emplace_back(std::pow(index + 1, -kZipfExponent));
    }
    ASSERT_TRUE(simulation.wait_until_ready());
    run_load(2s);
  }

  void run_load(Duration duration) {
    constexpr Duration kStep = 5ms;
    for (; duration > 0s; duration -= kStep) {
      for (uint32_t index = 0; index < kClientCount; ++index) {
        due_counts[index] += kOrdersPerSecond * weights[index] / total_weight * (kStep / 1.0s);
        if (const auto order_count = static_cast<size_t>(due_counts[index])) {
          due_counts[index] -= static_cast<double>(
              simulation.get_client(index).submit_orders(order_count, kOrderBytes));
        }
      }
      simulation.run_for(kStep);
    }
  }

  void expect_recovery_from_pause(const ProcessGroup& nodes, Duration duration) {
    std::ranges::for_each(nodes, &Process::pause);
    run_load(duration);
    simulation.heal();
    simulation.end_outage();
    run_load(kRecoveryTimeout + 2s);
    EXPECT_FALSE(simulation.get_history().get_waits().has_wait_since(simulation.get_time() - 2s));
    EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
  }

  Simulation simulation{make_options()};
  // Both are indexed by client.
  std::vector<double> weights;
  std::vector<double> due_counts = std::vector<double>(kClientCount);
  double total_weight = 0;
};

TEST_F(ReadBacklogAtScale, OrdersAndReadsRecoverFromALeaderPause) {
  expect_recovery_from_pause({&simulation.get_leader()}, 2s);
}

TEST_F(ReadBacklogAtScale, OrdersAndReadsRecoverFromRepeatedOutages) {
  for (int outage = 0; outage < 3 && !HasFailure(); ++outage) {
    expect_recovery_from_pause(simulation.get_memory_nodes({1, 2, 3}), 5s);
  }
}

TEST_F(ReadBacklogAtScale, OrdersAndReadsRecoverAlthoughTwoIngressesDiscardReads) {
  const auto discard_slot_query = [](Bytes& frame) {
    const auto request = faulty::decode_frame<session::QueryRequest>(frame);
    if (request && std::holds_alternative<session::SlotQuery>(request->query)) {
      frame.clear();
    }
  };
  for (const size_t index : {0, 1}) {
    set_ingress_script(simulation.get_replica(index), {.rewrite_request = discard_slot_query});
  }
  expect_recovery_from_pause(simulation.get_memory_nodes({1, 2, 3}), 5s);
}

}  // namespace
}  // namespace fenceline::simulation
