// The conditions under which a client uses the key attestation of another client of its pool.
#include "client/routing/link_verifier.h"

#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;

class LinkVerifierTest : public ClientTest {
 protected:
  // Whether a new link to replica 0 needs no attestation of its own.
  bool is_new_link_verified() {
    verifier.on_link_up({ScriptedCluster::kReplicaCount}, {0});
    return deliver_frame() == LinkVerifier::HoldResult::kLinkVerified;
  }

  LinkVerifier::HoldResult deliver_frame() {
    shared.delivery_time = cluster.get_uptime();
    return verifier.hold_frame({0}, {});
  }

  ClientContext context{.host = cluster,
                        .config = &cluster.get_config(),
                        .id = ClientId{0},
                        .key = cluster.get_key(to_principal(ClientId{0}))};
  ReplicaSet replicas{context};
  SharedKeyAttestation shared{.request_time = cluster.get_uptime(),
                              .memory_nodes = cluster.get_config().memory_nodes};
  LinkVerifier verifier{context, replicas, &shared};
};

TEST_F(LinkVerifierTest, SharedAttestationExcludesReplacedKeys) {
  const wire::CertifiedKey key = replicas.get_node({1}).get_certified_key();
  shared.key_versions = {key.version, key.version + 1};
  EXPECT_TRUE(is_new_link_verified());
  EXPECT_FALSE(replicas.is_current_key({1}, key));
}

TEST_F(LinkVerifierTest, SharedAttestationMustFollowTheStartOfTheClient) {
  shared.request_time -= 1ns;
  EXPECT_FALSE(is_new_link_verified());
}

TEST_F(LinkVerifierTest, SharedAttestationMustFollowTheConnection) {
  shared.connection_times[0] = shared.request_time + 1ns;
  EXPECT_FALSE(is_new_link_verified());
}

TEST_F(LinkVerifierTest, SharedAttestationMustBeVerifiedUnderTheSameKeys) {
  shared.memory_nodes[0].key = {};
  EXPECT_FALSE(is_new_link_verified());
}

TEST_F(LinkVerifierTest, SharedAttestationMustBeVerifiedUnderTheLatestKnownKeys) {
  config::ClusterConfig config = cluster.get_config();
  config.memory_nodes[0].key = {};
  config::LatestConfig latest_config(config);
  context.latest_config = &latest_config;
  EXPECT_FALSE(is_new_link_verified());
}

TEST_F(LinkVerifierTest, SharedAttestationExpiresFromItsRequest) {
  cluster.wall_time += config::kMinKeyAttestationInterval - 1s;
  EXPECT_TRUE(is_new_link_verified());
  cluster.wall_time = WallTime(shared.request_time + config::kKeyAttestationLifetime);
  EXPECT_EQ(deliver_frame(), LinkVerifier::HoldResult::kHeld);
}

}  // namespace
}  // namespace fenceline::client
