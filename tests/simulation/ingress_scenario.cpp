#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {

SimulationOptions make_spread_options(uint32_t client_count) {
  SimulationOptions options;
  options.cluster.client_count = client_count;
  options.cluster.tuning.leader_ingress_commit_time = {};
  return options;
}

void wait_for_placement(Simulation& simulation) {
  check_waits(simulation, kMaxWait);
  // A client follows hints only after a prompt answer, and its opening waited for the cluster.
  for (size_t index = 0; index < simulation.get_clients().size(); ++index) {
    simulation.get_client(index).read_latest_slot();
  }
  simulation.run_for(std::chrono::milliseconds(1200));
}

void set_delay(ReplicaProcess& replica,
               const std::function<Duration(const faulty::Request&)>& get_delay) {
  replica.set_lie(
      [get_delay](faulty::LieContext& context) { return faulty::make_delay(context, get_delay); });
}

void check_term(Simulation& simulation, uint64_t expected_term) {
  if (const uint64_t term = simulation.get_epoch().term; term != expected_term) {
    simulation.get_history().report_violation("P5: the term is {}, expected {}", term,
                                              expected_term);
  }
}

Duration get_median_latency(Simulation& simulation, Duration period,
                            std::optional<uint32_t> client) {
  std::vector<Duration> latencies;
  for (const OrderRecord& order : simulation.get_history().get_orders()) {
    if (order.acknowledged_slot != 0 && order.submit_time >= simulation.get_time() - period &&
        order.client == client.value_or(order.client)) {
      latencies.push_back(order.latency);
    }
  }
  std::ranges::sort(latencies);
  return latencies.empty() ? Duration::max() : latencies[latencies.size() / 2];
}

void check_equal_latencies(Simulation& simulation, Duration period) {
  const Duration favored_latency = get_median_latency(simulation, period, 0);
  for (uint32_t client = 1; client < simulation.get_clients().size(); ++client) {
    const Duration excess = get_median_latency(simulation, period, client) - favored_latency;
    if (excess > std::chrono::milliseconds(10)) {
      simulation.get_history().report_violation("P5: client {} is {} us behind client 0", client,
                                                excess / std::chrono::microseconds(1));
    }
  }
}

}  // namespace fenceline::simulation
