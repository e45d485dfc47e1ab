// Key replacements that some processes miss.
#include <gmock/gmock.h>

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
    operator_peer.send_to(simulation.get_replicas(), sequencer::RegistryChangeRequest{change});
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
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// Ignores the memory nodes, and tells clients that their sessions ended.
class FalseSessionEnd final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    if (const auto request = faulty::decode_frame<sequencer::AttestationRequest>(frame)) {
      send_lie(link, sequencer::SessionEnd{request->session, request->first_sequence});
    } else if (peer.role != Role::kMemoryNode) {
      deliver_frame(link, frame);
    }
  }
};

TEST_F(OperatorScenario, ClientDoesNotBelieveTheOnlyReplicaThatItReaches) {
  ClientProcess& client = simulation.get_client(0);
  client.get_options().has_standby_connections = false;
  client.restart();
  simulation.stop_load();
  ASSERT_TRUE(simulation.wait_until_ready());

  std::ranges::for_each(simulation.get_replicas({0, 1, 2, 4}), &Process::crash);
  ReplicaProcess& liar = simulation.get_replica(3);
  liar.set_lie([](auto& context) { return std::make_unique<FalseSessionEnd>(context); });
  client.submit_orders(1);
  simulation.run_for(1s);
  EXPECT_GT(liar.get_metric("lies_told_total"), 0);
  EXPECT_EQ(client.get_pending_count(), 1);

  simulation.heal();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
