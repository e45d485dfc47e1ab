// A log that 5 replicas with f = 2 start, and 3 others with f = 1 continue.
#include <gtest/gtest.h>

#include "config/config_signatures.h"
#include "config/generation.h"
#include "log_fixture.h"

namespace fenceline::session::log_fixture {
namespace {

constexpr uint64_t kGeneration = config::kGenerationsPerMembership + config::kMinGenerationNumber;

struct MembershipChangeTest : LogFixture, testing::Test {
  // The state machine keeps a reference to `config`.
  MembershipChangeTest() { config = successor.config; }

  bool start_generation(uint64_t number = kGeneration) {
    term = number * config::kMaxTermsPerSecond;
    return apply_batch(config::encode_operator_batch(
        config::sign_statement(config::make_start_change(number), config.id, operator_key)));
  }

  // Returns whether the log's time has reached `time` after the statements of `replica_count`
  // replicas of `cluster`.
  bool state_time(const config::GeneratedCluster& cluster, uint32_t replica_count, WallTime time) {
    BatchHeader header{.timestamp = time};
    for (ReplicaId id; id.value < replica_count; ++id.value) {
      header.clocks.push_back(ReplicaSigner(cluster.config, id, cluster.keys.at(to_principal(id)))
                                  .sign_clock(batches.size(), time, {}, state.get_generation()));
    }
    apply_batch(wire::encode(header));
    return state.get_timestamp() == time;
  }

  const crypto::PrivateKey& operator_key = get_cluster().keys.at(kOperatorPrincipal);
  const config::GeneratedCluster successor =
      config::generate_successor(get_cluster().config,
                                 {.replica_count = 3, .max_byzantine_replicas = 1}, {2},
                                 operator_key)
          .value();
};

TEST_F(MembershipChangeTest, EachPartOfTheLogNeedsTheQuorumOfItsOwnMembership) {
  EXPECT_FALSE(state_time(successor, 3, kStartTime));
  EXPECT_FALSE(state_time(get_cluster(), 2, kStartTime));
  EXPECT_TRUE(state_time(get_cluster(), 3, kStartTime));
  ASSERT_TRUE(start_generation());
  EXPECT_FALSE(state_time(get_cluster(), 5, kStartTime + 1h));
  EXPECT_FALSE(state_time(successor, 1, kStartTime + 1h));
  EXPECT_TRUE(state_time(successor, 2, kStartTime + 1h));
}

TEST_F(MembershipChangeTest, FormerReplicaIsAnIngressOnlyBeforeTheChange) {
  SessionWriter session(kAlice, 1);
  ASSERT_TRUE(apply_entries({session.make_move({4}), session.make_orders()}, {4}));
  EXPECT_EQ(state.get_last_slot(), 1);
  ASSERT_TRUE(start_generation());
  EXPECT_FALSE(apply_entries({session.make_orders()}, {4}));
  EXPECT_FALSE(state.requires_signed_bundles({4}, term));
}

TEST_F(MembershipChangeTest, FormerReplacementCertifiesNoKeyAfterTheChange) {
  const Principal replica{Role::kReplica, 0};
  const config::ReplaceNode action =
      config::make_replacement(get_cluster().config, replica, {7}, operator_key);
  apply_entries({make_registry_entry({1, action})});
  ASSERT_NE(state.find_replaced_node(replica), nullptr);
  ASSERT_TRUE(start_generation());
  EXPECT_EQ(state.find_replaced_node(replica), nullptr);
  const uint64_t number = state.get_registry_number() + 1;
  apply_entries({make_registry_entry({number, action})});
  EXPECT_EQ(state.get_registry_number(), number);
  EXPECT_EQ(state.find_replaced_node(replica), nullptr);
}

TEST_F(MembershipChangeTest, CheckpointSelectsItsMembership) {
  ASSERT_TRUE(state_time(get_cluster(), 3, kStartTime));
  const Bytes former_checkpoint = state.encode_checkpoint();
  ASSERT_TRUE(start_generation());
  const Bytes current_checkpoint = state.encode_checkpoint();
  ASSERT_TRUE(state.restore_checkpoint(former_checkpoint));
  EXPECT_FALSE(state_time(get_cluster(), 2, kStartTime + 1h));
  ASSERT_TRUE(state.restore_checkpoint(current_checkpoint));
  EXPECT_TRUE(state_time(successor, 2, kStartTime + 1h));
  EXPECT_FALSE(StateMachine(get_cluster().config).restore_checkpoint(current_checkpoint));
}

TEST_F(MembershipChangeTest, GenerationOfAnUnknownMembershipDoesNotStart) {
  EXPECT_FALSE(start_generation(kGeneration + config::kGenerationsPerMembership));
  EXPECT_EQ(state.get_generation(), 0);
}

}  // namespace
}  // namespace fenceline::session::log_fixture
