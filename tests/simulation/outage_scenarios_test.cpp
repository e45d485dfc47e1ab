// The backlog that an outage at peak leaves in the clients, on a network like that between virtual
// machines.
#include <cmath>
#include <numeric>

#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

// The clients of workloads/peak.json.
constexpr uint32_t kClientCount = 2000;
constexpr size_t kMaxPendingOrders = 1024;
constexpr size_t kOrderBytes = 64;
constexpr double kOrdersPerSecond = 300'000;
constexpr double kZipfExponent = 0.8;

class OutageAtScale : public testing::Test {
 protected:
  static SimulationOptions make_options() {
    SimulationOptions options{.cluster = {}, .subscriber_count = 4};
    options.cluster.client_count = kClientCount;
    options.network = {.min_delay = 1ms,
                       .max_delay = 3ms,
                       .socket_buffer_bytes = 4 * kMiB,
                       .datagrams = DatagramOptions{}};
    return options;
  }

  void SetUp() override {
    MachineCosts costs = kSmallMachineCosts;
    costs.transmit_byte_time = 2ns;
    for (Process* node : get_nodes()) {
      node->set_machine_costs(costs);
    }
    for (size_t index = 0; index < 5; ++index) {
      simulation.get_memory_node(index).get_disk().set_latency(1ms, 4ms);
    }
    double total_weight = 0;
    for (uint32_t client = 0; client < kClientCount; ++client) {
      total_weight += rates.emplace_back(std::pow(client + 1, -kZipfExponent));
    }
    for (double& rate : rates) {
      rate *= kOrdersPerSecond / total_weight;
    }
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.run_for(2s);
  }

  ProcessGroup get_nodes(const std::vector<uint32_t>& indexes = {}) {
    ProcessGroup nodes = simulation.get_replicas(indexes);
    std::ranges::copy(simulation.get_memory_nodes(indexes), std::back_inserter(nodes));
    return nodes;
  }

  size_t count_submittable_orders(uint32_t index) {
    return std::min(static_cast<size_t>(due_counts[index]),
                    kMaxPendingOrders - simulation.get_client(index).get_pending_count());
  }

  // Orders beyond a client's limit wait in the application, and follow as soon as there is room.
  void run_load(Duration duration) {
    constexpr Duration kStep = 10ms;
    for (; duration > 0s; duration -= kStep) {
      for (uint32_t index = 0; index < kClientCount; ++index) {
        ClientProcess& client = simulation.get_client(index);
        due_counts[index] += rates[index] * (kStep / 1.0s);
        if (const size_t order_count = count_submittable_orders(index); order_count > 0) {
          const size_t accepted_count = client.submit_orders(order_count, kOrderBytes);
          due_counts[index] -= static_cast<double>(accepted_count);
          accepted_counts[index] += accepted_count;
        }
        simulation.run_for(kStep / kClientCount);
      }
    }
  }

  // Call at the repair.
  void expect_prompt_recovery() {
    simulation.end_outage();
    const TimePoint repair_time = simulation.get_time();
    const std::vector<OrderRecord>& orders = simulation.get_history().get_orders();
    const size_t accepted_count = orders.size();
    // The backlog includes the orders that only back-pressure has kept in the application.
    std::vector<size_t> due_totals = accepted_counts;
    for (uint32_t index = 0; index < kClientCount; ++index) {
      due_totals[index] += count_submittable_orders(index);
    }
    EXPECT_GT(std::reduce(due_totals.begin(), due_totals.end()), 750'000U);
    const auto count_waiting_orders = [&] {
      size_t count = 0;
      for (uint32_t index = 0; index < kClientCount; ++index) {
        const size_t finished_count =
            accepted_counts[index] - simulation.get_client(index).get_pending_count();
        count += due_totals[index] - std::min(due_totals[index], finished_count);
      }
      return std::max<size_t>(count, std::ranges::count_if(std::span(orders).first(accepted_count),
                                                           [](const OrderRecord& order) {
                                                             return order.status !=
                                                                    OrderStatus::kCommitted;
                                                           }));
    };
    while (count_waiting_orders() > 0 && simulation.get_time() < repair_time + kMaxWait) {
      run_load(100ms);
    }
    fmt::print("the backlog took {} ms\n", (simulation.get_time() - repair_time) / 1ms);
    if (const size_t order_count = count_waiting_orders(); order_count > 0) {
      simulation.get_history().report_violation("P5: {} orders wait {} s after the repair",
                                                order_count, kMaxWait / 1s);
    }
    EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
    // count_waiting_orders takes a held order for finished with any outcome.
    EXPECT_EQ(std::ranges::count(orders, OrderStatus::kRefused, &OrderRecord::status), 0);
  }

  Simulation simulation{make_options()};
  // These are indexed by client.
  std::vector<size_t> accepted_counts = std::vector<size_t>(kClientCount);
  std::vector<double> rates;
  std::vector<double> due_counts = std::vector<double>(kClientCount);
};

TEST_F(OutageAtScale, BacklogDrainsWithinThreeSecondsOfAPowerCut) {
  run_load(200ms);
  std::ranges::for_each(get_nodes(), &Process::cut_power);
  run_load(5s);
  std::ranges::for_each(get_nodes({2, 3, 4}), &Process::start);
  simulation.attest_disks({2, 3, 4});
  expect_prompt_recovery();
}

TEST_F(OutageAtScale, BacklogDrainsWithinThreeSecondsOfAPowerCutWithoutAnOperator) {
  run_load(200ms);
  std::ranges::for_each(get_nodes(), &Process::cut_power);
  run_load(5s);
  std::ranges::for_each(get_nodes({2, 3, 4}), &Process::start);
  simulation.get_memory_node(1).start();
  expect_prompt_recovery();
}

TEST_F(OutageAtScale, BacklogDrainsWithinThreeSecondsOfAPartition) {
  run_load(200ms);
  Network& network = simulation.get_network();
  network.isolate_group(get_nodes({0, 1}));
  network.cut_both_ways(get_nodes({2}), get_nodes({3, 4}));
  run_load(4s);
  network.restore_routes(get_nodes({2}), get_nodes({3, 4}));
  expect_prompt_recovery();
}

}  // namespace
}  // namespace fenceline::simulation
