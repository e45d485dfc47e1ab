#include "client/routing/ingress_timer.h"

#include "client_fixture.h"

namespace fenceline::client {
namespace {

constexpr Duration kMinTimeout = std::chrono::milliseconds(100);

class IngressTimerTest : public ClientTest {
 protected:
  ClientContext context{.host = cluster,
                        .config = &cluster.get_config(),
                        .id = ClientId{0},
                        .key = cluster.get_key(to_principal(ClientId{0}))};
  ReplicaSet replicas{context};
  IngressTimer timer{replicas, kMinTimeout};
};

TEST_F(IngressTimerTest, TimeoutStaysWhileNoIngressReplies) {
  for (ReplicaId ingress; ingress.value < ScriptedCluster::kReplicaCount; ++ingress.value) {
    EXPECT_FALSE(timer.record_timeout(ingress, /*slow_replicas=*/0));
  }
  EXPECT_EQ(timer.get_timeout(), kMinTimeout);
}

TEST_F(IngressTimerTest, TimeoutGrowsOnceAWitnessQuorumRepliesLate) {
  for (ReplicaId ingress; ingress.value < replicas.get_quorum_size(); ++ingress.value) {
    EXPECT_EQ(timer.get_timeout(), kMinTimeout);
    timer.record_reply(ingress);
    std::ignore = timer.record_timeout(ingress, /*slow_replicas=*/0);
  }
  EXPECT_GT(timer.get_timeout(), kMinTimeout);
}

}  // namespace
}  // namespace fenceline::client
