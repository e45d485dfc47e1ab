// Injects one lasting fault under load, with default timeouts, and prints the longest time that an
// order waits. docs/concepts/faults.md quotes the output.
#include <gmock/gmock.h>

#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSeedCount = 3;

struct Fault {
  std::string name;
  std::function<void(Simulation&)> inject;
  // A counter of the replicas that shows that the fault took effect; empty if there is none.
  std::string expected_counter;
  // Whether clients spread over all ingresses instead of gathering on the leader.
  bool is_spread = false;
};

void PrintTo(const Fault& fault, std::ostream* output) { *output << fault.name; }

std::function<void(Simulation&)> stop_nodes(Role role, const std::vector<uint32_t>& indexes,
                                            void (Process::*stop)()) {
  return [=](Simulation& simulation) {
    for (Process* node : role == Role::kReplica ? simulation.get_replicas(indexes)
                                                : simulation.get_memory_nodes(indexes)) {
      (node->*stop)();
    }
  };
}

std::function<void(Simulation&)> start_lies(const std::vector<uint32_t>& indexes,
                                            faulty::Behavior behavior) {
  return [=](Simulation& simulation) {
    for (const uint32_t index : indexes) {
      simulation.get_replica(index).set_behavior(behavior);
    }
    // Client 0 has to try a liar as its ingress.
    const ProcessGroup correct_replicas =
        subtract_group(simulation.get_replicas(), simulation.get_replicas(indexes));
    simulation.get_network().disconnect_groups(simulation.get_clients({0}), correct_replicas);
    simulation.run_for(100ms);
    simulation.get_network().heal();
  };
}

bool needs_leadership(faulty::Behavior behavior) {
  using enum faulty::Behavior;
  return behavior == kMalform || behavior == kStopTime;
}

std::vector<Fault> list_faults() {
  const Role replica = Role::kReplica;
  const Role memory = Role::kMemoryNode;
  std::vector<Fault> faults = {
      {"crash_leader", stop_nodes(replica, {0}, &Process::crash), "leader_changes_total"},
      {"pause_leader", stop_nodes(replica, {0}, &Process::pause), "leader_changes_total"},
      {"pause_two_leaders", stop_nodes(replica, {0, 1}, &Process::pause), "leader_changes_total"},
      {"pause_two_followers", stop_nodes(replica, {1, 2}, &Process::pause)},
      {"pause_memory_node", stop_nodes(memory, {0}, &Process::pause)},
      {"crash_two_memory_nodes", stop_nodes(memory, {0, 1}, &Process::crash), "aborts_total"},
      {"pause_two_memory_nodes", stop_nodes(memory, {0, 1}, &Process::pause), "aborts_total"},
  };
  for (size_t index = 1; index < faulty::kBehaviorNames.size(); ++index) {
    const auto behavior = static_cast<faulty::Behavior>(index);
    const std::string name(to_string(behavior));
    // These three affect only the bundles of other ingresses, which need clients for that.
    if (behavior == faulty::Behavior::kIsolate || behavior == faulty::Behavior::kFeignOverload ||
        behavior == faulty::Behavior::kImpersonate) {
      faults.push_back({name + "_two_leaders", start_lies({0, 1}, behavior)});
      faults.push_back({name + "_two_leaders_spread", start_lies({0, 1}, behavior),
                        "lies_told_total", /*is_spread=*/true});
      continue;
    }
    faults.push_back({name + "_two_leaders", start_lies({0, 1}, behavior), "lies_told_total"});
    if (!needs_leadership(behavior)) {
      faults.push_back({name + "_two_followers", start_lies({1, 2}, behavior), "lies_told_total"});
    }
  }
  return faults;
}

class FaultImpact : public testing::TestWithParam<Fault> {};

TEST_P(FaultImpact, EveryOrderIsAcknowledgedWithinTheRecoveryTimeout) {
  const Fault& fault = GetParam();
  Duration max_latency{};
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SimulationOptions options{.seed = seed};
    if (fault.is_spread) {
      options.cluster.tuning.leader_ingress_commit_time = 0us;
    }
    Simulation simulation(options);
    simulation.run_for(200ms);
    simulation.start_load({.read_percent = 20});
    fault.inject(simulation);
    // The delay of "slow" takes seconds to reach the timeouts.
    simulation.run_for(fault.name == "slow_two_leaders" ? 8s : 2s);

    EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
    if (!fault.expected_counter.empty()) {
      EXPECT_GT(sum_metric(simulation.get_replicas(), fault.expected_counter), 0U);
    }
    if (fault.name.find("leader") == std::string::npos) {
      EXPECT_EQ(simulation.get_epoch().term, 0U);
    }
    max_latency = std::max(max_latency, simulation.get_history().get_max_latency());
  }
  EXPECT_LT(max_latency, kRecoveryTimeout);
  fmt::print("{}: longest wait {:.1f} ms\n", fault.name, max_latency / 1.0ms);
}

INSTANTIATE_TEST_SUITE_P(, FaultImpact, testing::ValuesIn(list_faults()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace fenceline::simulation
