#include "simulation/random_run.h"

#include "simulation/fault_injector.h"
#include "simulation/lease_promises.h"
#include "simulation/loss_operator.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

void draw_cluster_shape(config::ClusterOptions& cluster, Random& random) {
  if (random.draw_chance(40)) {
    cluster.replica_count = random.draw_element<uint32_t>({3, 3, 4, 5, 7});
    cluster.memory_node_count = random.draw_element<uint32_t>({3, 3, 4, 5, 5, 7});
    cluster.max_byzantine_replicas = random.draw_chance(40) ? 0 : (cluster.replica_count - 1) / 2;
  }
  if (random.draw_chance(30)) {
    cluster.durability = config::Durability::kMemory;
  }
  cluster.client_count =
      random.draw_chance(10) ? random.draw_between(24, 60) : random.draw_between(2, 5);
}

void draw_tuning(config::Tuning& tuning, Random& random) {
  tuning.checkpoint_interval_bytes = random.draw_element<uint64_t>({8, 32, 64}) * kKiB;
  tuning.max_batches_in_flight = random.draw_element<uint64_t>({2, 16, 256});
  if (random.draw_chance(15)) {
    const int64_t divisor = random.draw_between(2, 10);
    tuning.leader_timeout /= divisor;
    tuning.abort_timeout /= divisor;
    tuning.ingress_timeout /= divisor;
  }
}

NetworkOptions draw_network_options(Random& random) {
  return {.max_delay = random.draw_element<Duration>({50us, 200us, 1ms, 4ms}),
          .delay_spike_period = random.draw_element<uint32_t>({0, 200, 5000}),
          .loss_period = random.draw_chance(20) ? random.draw_element<uint32_t>({100, 1000}) : 0,
          .dead_link_timeout = random.draw_element<Duration>({200ms, 1s, 3s}),
          .socket_buffer_bytes = random.draw_element<size_t>({4 * kKiB, 256 * kKiB}),
          .receive_window_bytes = random.draw_element<size_t>({16 * kKiB, 6 * kMiB})};
}

DatagramOptions draw_datagram_options(uint64_t seed) {
  Random random(seed);
  return {.loss_percent = random.draw_element<uint32_t>({0, 1, 10, 30}),
          .duplication_percent = random.draw_element<uint32_t>({0, 10}),
          .max_extra_delay = random.draw_element<Duration>({0us, 500us, 20ms})};
}

SimulationOptions draw_simulation_options(Random& random, bool is_verbose) {
  SimulationOptions options{.seed = random.draw_integer(),
                            .scripted_client_count = 1,
                            .subscriber_count = 2,
                            .network = draw_network_options(random),
                            .is_verbose = is_verbose};
  draw_cluster_shape(options.cluster, random);
  draw_tuning(options.cluster.tuning, random);
  options.clients_per_lease = options.seed % 4;
  options.sharing_client_count = options.seed % 3 == 0 ? 3 : 0;
  if (options.seed % 7 < 2) {
    options.cluster.mirror_count = options.seed % 7 == 0 ? 1 : 3;
    options.downstream_mirror_count = options.cluster.mirror_count / 3;
  }
  if (options.seed % 5 != 0) {
    options.network.datagrams = draw_datagram_options(options.seed);
  }
  if (options.seed % 2 == 0) {
    options.cluster.tuning.leader_ingress_commit_time = {};
  }
  return options;
}

std::string describe_options(const SimulationOptions& options) {
  const config::ClusterOptions& cluster = options.cluster;
  return fmt::format(
      "n={} m={} f={} durability={} checkpoint_interval_bytes={} max_batches_in_flight={} "
      "leader_timeout_ms={} max_delay_us={} delay_spike_period={} dead_link_timeout_ms={} "
      "clients={} loss_period={} receive_window_bytes={} datagram_loss_percent={} mirrors={}",
      cluster.replica_count, cluster.memory_node_count, cluster.max_byzantine_replicas,
      cluster.durability == config::Durability::kDisk ? "disk" : "memory",
      cluster.tuning.checkpoint_interval_bytes, cluster.tuning.max_batches_in_flight,
      cluster.tuning.leader_timeout / 1ms, options.network.max_delay / 1us,
      options.network.delay_spike_period, options.network.dead_link_timeout / 1ms,
      cluster.client_count, options.network.loss_period, options.network.receive_window_bytes,
      options.network.datagrams.value_or(DatagramOptions{}).loss_percent, cluster.mirror_count);
}

// The load of a run is far below peak, so a machine must be slow for its queues to form.
void draw_machine_costs(const ProcessGroup& nodes, Random& random) {
  for (Process* node : nodes) {
    const auto factor = random.draw_element<int64_t>({1, 3, 10});
    MachineCosts costs = kSmallMachineCosts;
    costs.socket_call_time *= factor;
    costs.handshake_time *= factor;
    costs.frame_time *= factor;
    node->set_machine_costs(costs);
    node->write_trace(fmt::format("machine costs times {}", factor));
  }
}

// Writes history that the operator's retention rule removes, if the run has one.
void write_expired_history(Simulation& simulation) {
  for (Process* process : simulation.get_network().get_processes()) {
    process->set_clock_skew(-2 * kRetentionAge);
  }
  simulation.start_load({.mean_interval = 2ms});
  simulation.run_for(200ms);
  simulation.heal();
  const auto has_current_timestamp = [&] {
    const auto& slots = simulation.get_history().get_slots();
    return !slots.empty() && WallTime(Duration(slots.rbegin()->second.timestamp_ns)) >
                                 simulation.get_replica(0).get_wall_time() - 1s;
  };
  if (!simulation.wait_until(has_current_timestamp)) {
    simulation.get_history().report_violation("P5: the log's time did not follow a clock step");
  }
}

// After the faults, leases must last while their clients run, and end once those are dead.
void check_leases(Simulation& simulation) {
  const SubscriberProcess& subscriber =
      simulation.get_subscriber(simulation.get_subscribers().size() - 1);
  check_leases_last(simulation, subscriber, simulation.get_clients());
  std::ranges::for_each(simulation.get_clients(), &Process::cut_power);
  check_leases_end(simulation, subscriber, simulation.get_clients());
}

}  // namespace

RunResult run_seed(uint64_t seed, bool is_verbose, Duration wait_report_threshold) {
  Random random(seed);
  const SimulationOptions options = draw_simulation_options(random, is_verbose);
  Simulation simulation(options);
  simulation.get_scheduler().write_trace("simulation", describe_options(options));
  for (const auto& [id, mirror] : simulation.get_config().mirrors) {
    simulation.add_subscriber(/*from_slot=*/1, id);
  }
  if (random.draw_chance(25)) {
    draw_machine_costs(simulation.get_replicas(), random);
    draw_machine_costs(simulation.get_memory_nodes(), random);
  }

  PromiseOptions promises;
  if (random.draw_chance(20)) {
    write_expired_history(simulation);
    promises.first_retained_slot = simulation.get_history().get_slots().size() + 1;
  }

  // Dense load keeps several batches in flight; sparse load affords a longer run.
  const Duration load_interval = random.draw_element<Duration>({1ms, 4ms, 10ms, 20ms});
  simulation.start_load({.mean_interval = load_interval});
  FaultInjector injector(simulation);
  if (seed >= kFirstRotatingSeed) {
    injector.enable_rotations();
  }
  injector.run_faults(600ms + 200 * load_interval);
  injector.end_faults();
  simulation.end_outage();
  promises.closed_client_count = injector.is_locking_out_client() ? 1 : 0;
  simulation.get_network().get_options().delay_spike_period = 0;

  std::vector<std::string> long_waits;
  const auto check_run = [&] {
    const bool has_passed = check_promises(simulation, promises).empty();
    for (const checker::Violation& wait :
         simulation.get_history().get_waits().check_waits(wait_report_threshold).violations) {
      long_waits.push_back(wait.evidence);
    }
    return has_passed;
  };
  // The lease checks take several times the virtual time of the rest of the run.
  if (check_run() && options.clients_per_lease > 0 && random.draw_chance(10)) {
    check_leases(simulation);
  } else if (simulation.get_history().get_violations().empty() && random.draw_chance(15)) {
    promises.first_retained_slot =
        run_random_loss(simulation, promises.first_retained_slot, injector.get_completed_changes());
    check_run();
    if (!simulation.wait_until([&] { return !injector.has_pending_change(); })) {
      simulation.get_history().report_violation("P5: a registry change did not complete");
    }
  }
  // The run's only client can have been locked out during the check.
  if (promises.closed_client_count == 1 && simulation.get_clients().size() == 1 &&
      simulation.get_history().get_acknowledged_count() == 0) {
    if (!simulation.wait_until([&] { return !injector.is_locking_out_client(); })) {
      simulation.get_history().report_violation("P5: a client's lockout did not end");
    }
    promises.closed_client_count = 0;
    check_run();
  }
  return {.violations = simulation.get_history().get_violations(),
          .long_waits = long_waits,
          .acknowledged_count = simulation.get_history().get_acknowledged_count(),
          .traffic_hash = simulation.get_network().get_traffic_hash()};
}

}  // namespace fenceline::simulation
