// Key replacements that some processes miss.
#include <gmock/gmock.h>

#include "learner/certificate.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class OperatorScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.start_load();
  }

  template <typename Statement>
  auto sign_as_operator(const Statement& statement) {
    return config::sign_statement(statement, simulation.get_config().id, operator_peer.get_key());
  }

  void replace_key(Principal node) {
    const crypto::PrivateKey new_key({++change_count});
    const config::ReplaceNode action = simulation.make_replacement(node, new_key);
    const auto change = sign_as_operator(config::RegistryChange{change_count, action});
    operator_peer.restart();
    operator_peer.send_to(simulation.get_replicas(), session::RegistryChangeRequest{change});
    ASSERT_TRUE(simulation.wait_until(
        [&] { return simulation.get_leader().get_metric("registry_number") == change_count; }));
    operator_peer.send_to(simulation.get_memory_nodes(), memory::OperatorRequest{change});
    simulation.run_for(50ms);
    simulation.start_replacement(action, new_key);
    simulation.run_for(500ms);
  }

  Simulation simulation;
  ScriptedPeer& operator_peer = simulation.add_scripted_peer(kOperatorPrincipal);
  uint8_t change_count = 0;
};

TEST_F(OperatorScenario, ClientAndSubscriberThatMissedTwoReplacementsOfEveryKeyReconnect) {
  Network& network = simulation.get_network();
  network.disconnect_groups({&simulation.get_client(0), &simulation.get_subscriber(0)},
                            network.get_processes());
  for (int round = 0; round < 2; ++round) {
    for (const Principal node : simulation.get_config().list_nodes()) {
      ASSERT_NO_FATAL_FAILURE(replace_key(node));
    }
  }
  simulation.heal();
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(OperatorScenario, HolderOfAVersion1GrantCannotReplaceTheHistory) {
  simulation.run_for(200ms);
  ReplicaProcess& holder = simulation.get_leader();
  const Epoch epoch{simulation.get_epoch().term, 999};
  std::ranges::for_each(simulation.get_replicas(), &Process::crash);

  // The certificate claims the empty history.
  ScriptedPeer& liar = simulation.add_scripted_peer(holder.get_principal());
  learner::Certificate certificate{.opening = {.epoch = epoch}};
  certificate.signatures = {
      {{holder.get_index()},
       sign_opening(certificate.opening, simulation.get_config().id, liar.get_key())}};
  certificate.version_1_grant = sign_as_operator(migration::Version1GrantStatement{epoch.term, {}});
  Bytes registers;
  memory::append_register(registers, wire::encode(certificate));
  liar.send_to(simulation.get_memory_nodes(), memory::FenceRequest{epoch, {7}});
  simulation.run_for(50ms);
  liar.send_to(simulation.get_memory_nodes(), memory::WriteRequest{epoch, {7}, 0, {}, {registers}});
  simulation.run_for(50ms);
  EXPECT_EQ(liar.get_received<memory::WriteRefusal>().size(), 5);

  std::ranges::for_each(simulation.get_replicas(), &Process::start);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
