#include "monitoring/failure_tolerance.h"

#include <gmock/gmock.h>

namespace fenceline::monitoring {
namespace {

using testing::FieldsAre;

class FailureToleranceTest : public testing::Test {
 protected:
  FailureToleranceTest() {
    links.replica_links.fill(0b11111);
    links.memory_links.fill(0b11111);
    quorums.witness = quorums.memory_majority = 3;
  }

  ClusterLinks links{0b11111, 0b11111};
  config::Quorums quorums{};
};

TEST_F(FailureToleranceTest, FullyConnectedNodesBeyondTheQuorumsCanFail) {
  EXPECT_THAT(compute_failure_tolerance(links, quorums), FieldsAre(2, 2));
  links.committing_replicas = 0b01111;
  links.healthy_memory_nodes = 0b00011;
  EXPECT_THAT(compute_failure_tolerance(links, quorums), FieldsAre(1, 0));
}

TEST_F(FailureToleranceTest, MissingReplicaLinksLowerTheTolerance) {
  links.replica_links[4] = 0b00011;
  EXPECT_THAT(compute_failure_tolerance(links, quorums), FieldsAre(1, 2));
}

TEST_F(FailureToleranceTest, WitnessesMustShareAMemoryMajority) {
  links.memory_links[0] = 0b00111;
  links.memory_links[1] = 0b11100;
  EXPECT_THAT(compute_failure_tolerance(links, quorums), FieldsAre(1, 2));
  links.memory_links[2] = 0b01111;
  EXPECT_THAT(compute_failure_tolerance(links, quorums), FieldsAre(1, 1));
}

TEST_F(FailureToleranceTest, ZoneIsCriticalIfEitherQuorumNeedsItsNodes) {
  config::ClusterConfig config;
  for (const char* zone : {"a", "b", "c", "a", "b"}) {
    config.replicas.push_back({.zone = zone});
    config.memory_nodes.push_back({.zone = zone});
  }
  EXPECT_THAT(find_critical_zones(links, config), testing::Optional(testing::IsEmpty()));
  links.committing_replicas = 0b11110;
  EXPECT_THAT(*find_critical_zones(links, config), testing::ElementsAre("b"));
  links.healthy_memory_nodes = 0b11101;
  EXPECT_THAT(*find_critical_zones(links, config), testing::ElementsAre("a", "b"));
  config.replicas[2].zone.clear();
  EXPECT_EQ(find_critical_zones(links, config), std::nullopt);
}

}  // namespace
}  // namespace fenceline::monitoring
