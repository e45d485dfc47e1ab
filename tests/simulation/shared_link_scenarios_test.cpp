// Clients with ClientOptions::should_share_links.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr uint32_t kClientCount = 15;

SimulationOptions make_sharing_options() {
  SimulationOptions options = make_spread_options(kClientCount);
  options.sharing_client_count = kClientCount;
  return options;
}

class SharedLinkScenario : public testing::Test {
 protected:
  void SetUp() override { wait_for_placement(simulation); }

  uint64_t count_moves(const ProcessGroup& excluded = {}) {
    return sum_metric(subtract_group(simulation.get_clients(), excluded), "session_moves_total");
  }
  void expect_service(Duration duration) {
    simulation.start_load();
    simulation.run_for(duration);
    check_waits(simulation, kMaxWait);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }

  // Of the key attestations that the clients request while `run` runs.
  size_t count_attestation_requests(const std::function<void()>& run) {
    size_t request_count = 0;
    network.set_frame_filter([&](Process& sender, Process& /*receiver*/, ByteView frame) {
      const auto message = faulty::decode_frame<session::ChannelFrame>(frame);
      if (sender.get_principal().role == Role::kClient && message &&
          faulty::decode_frame<config::KeyAttestationRequest>(message->frame)) {
        ++request_count;
      }
      return FrameAction::kDeliver;
    });
    run();
    network.set_frame_filter({});
    return request_count;
  }
  void commit_order() {
    ASSERT_EQ(first_client.submit_orders(1), 1U);
    ASSERT_TRUE(simulation.wait_until_ready());
  }

  Simulation simulation{make_sharing_options()};
  Network& network = simulation.get_network();
  // It dials the carrier to replica 0.
  ClientProcess& first_client = simulation.get_client(0);
};

TEST_F(SharedLinkScenario, IdleClientsHoldOneLinkPerReplicaAndSendNothing) {
  simulation.run_for(2s);
  size_t frame_count = 0;
  network.set_frame_filter([&](Process& sender, Process& receiver, ByteView /*frame*/) {
    if (sender.get_principal().role == Role::kClient ||
        receiver.get_principal().role == Role::kClient) {
      ++frame_count;
    }
    return FrameAction::kDeliver;
  });
  simulation.run_for(5s);
  EXPECT_EQ(frame_count, 0);
  for (const Process* replica : simulation.get_replicas()) {
    EXPECT_EQ(replica->get_metric("shared_links"), 1);
  }
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "client_links"), 2 * kClientCount);
}

TEST_F(SharedLinkScenario, NewConnectionNeedsANewKeyAttestation) {
  // This attestation is the pool's latest, and follows the start of every client.
  simulation.get_client(1).restart();
  simulation.run_for(3s);
  EXPECT_EQ(count_attestation_requests([&] { commit_order(); }), 0U);
  network.reset_links(simulation.get_replicas(), simulation.get_connections());
  EXPECT_GT(count_attestation_requests([&] { commit_order(); }), 0U);
}

TEST_F(SharedLinkScenario, KeyAttestationExpiresOnAConnectionThatStaysUp) {
  simulation.run_for(3s);
  std::ranges::for_each(simulation.get_replicas(), &Process::pause);
  std::ranges::for_each(simulation.get_memory_nodes(), &Process::pause);
  simulation.run_for(config::kKeyAttestationLifetime);
  simulation.heal();
  simulation.end_outage();
  simulation.run_for(5s);
  EXPECT_GT(count_attestation_requests([&] { commit_order(); }), 0U);
}

TEST_F(SharedLinkScenario, LeaderCrashLosesNoOrder) {
  simulation.start_load();
  simulation.run_for(100ms);
  simulation.get_leader().crash();
  expect_service(1s);
}

TEST_F(SharedLinkScenario, ClientsLeaveLyingIngresses) {
  simulation.get_replica(1).set_behavior(faulty::Behavior::kFalseAck);
  simulation.get_replica(2).set_behavior(faulty::Behavior::kSilent);
  const uint64_t move_count = count_moves();
  expect_service(2s);
  EXPECT_GT(count_moves(), move_count);
}

TEST_F(SharedLinkScenario, ReconnectBurstAndDestructionOfOneClientMoveNoOtherSession) {
  simulation.start_load();
  const uint64_t move_count = count_moves({&first_client});
  first_client.reconnect();
  simulation.run_for(100ms);
  ASSERT_EQ(first_client.submit_orders(2000, 1000), 2000);
  simulation.run_for(1s);
  first_client.restart();
  expect_service(1s);
  EXPECT_EQ(count_moves({&first_client}), move_count);
}

TEST_F(SharedLinkScenario, RevokedDialerLosesOnlyItsOwnAccess) {
  simulation.start_load();
  const uint64_t move_count = count_moves({&first_client});
  ScriptedPeer& operator_peer = simulation.add_scripted_peer(kOperatorPrincipal);
  operator_peer.send_to(simulation.get_replicas(),
                        session::RegistryChangeRequest{config::sign_statement(
                            config::RegistryChange{1, config::RevokeClient{}},
                            simulation.get_config().id, operator_peer.get_key())});
  simulation.run_for(3s);
  EXPECT_EQ(first_client.get_close_error().value().code, ErrorCode::kUnauthorized);
  EXPECT_EQ(count_moves({&first_client}), move_count);

  // The revoked key dials replica 0 first, and client 5 waits for the same carrier.
  simulation.stop_load();
  std::ranges::for_each(simulation.get_clients(), &Process::crash);
  std::ranges::for_each(simulation.get_clients(), &Process::start);
  simulation.run_for(100ms);
  EXPECT_EQ(simulation.get_client(5).get_core().get_ingress(), ReplicaId{0});
  EXPECT_EQ(sum_metric(simulation.get_clients(), "opened_sessions_total"), kClientCount - 1);
  EXPECT_EQ(first_client.get_core().get_connection_error().value().code, ErrorCode::kUnauthorized);
  first_client.crash();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(SharedLinkScenario, IdleChannelsDoNotKeepSilentCarriersOpen) {
  network.hold_frames(simulation.get_replicas(), simulation.get_connections());
  ASSERT_EQ(first_client.submit_orders(1), 1);
  check_waits(simulation, kMaxWait);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
