// Refusals of client keys by replicas that lag behind the registry.
#include <gmock/gmock.h>

#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

// The parameter is SimulationOptions::sharing_client_count.
class KeyRefusalScenario : public testing::TestWithParam<uint32_t> {};

TEST_P(KeyRefusalScenario, ReplicasThatLagBehindARegistrationNeverRefuseItsKey) {
  Simulation simulation({.sharing_client_count = GetParam()});
  ASSERT_TRUE(simulation.wait_until_ready());
  ScriptedPeer& administrator = simulation.add_scripted_peer(kOperatorPrincipal);
  simulation.run_for(100ms);
  ReplicaProcess& leader = simulation.get_leader();
  const ProcessGroup followers = subtract_group(simulation.get_replicas(), {&leader});
  simulation.get_network().set_extra_delay(simulation.get_memory_nodes(), followers, 20ms);

  const crypto::PrivateKey key({77});
  administrator.send_to(simulation.get_replicas(),
                        session::RegistryChangeRequest{config::sign_statement(
                            config::RegistryChange{1, config::AddClient{{4}, key.get_public_key()}},
                            simulation.get_config().id, administrator.get_key())});
  ASSERT_TRUE(simulation.wait_until([&] { return leader.get_metric("registry_number") == 1; }));
  ASSERT_EQ(sum_metric(followers, "registry_number"), 0U);
  leader.crash();
  ClientProcess& client = simulation.add_client({4}, key);
  const auto is_refused = [&] {
    return client.get_core().get_connection_error().value_or(Error{}).message.find("revoked") !=
           std::string::npos;
  };
  ASSERT_TRUE(simulation.run_until([&] { return client.is_ready() || is_refused(); }));
  EXPECT_FALSE(is_refused());
}

INSTANTIATE_TEST_SUITE_P(OwnAndSharedLinks, KeyRefusalScenario, testing::Values(0, 5));

}  // namespace
}  // namespace fenceline::simulation
