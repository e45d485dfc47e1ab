#include "learner/membership.h"

#include <gtest/gtest.h>

#include "scripted_memory.h"

namespace fenceline::learner {
namespace {

constexpr Principal kReplica{Role::kReplica, 3};

// The parameter is whether the cluster file already holds the replacement.
struct MembershipTest : testing::TestWithParam<bool> {
  MembershipTest() {
    if (GetParam()) {
      config.replicas[kReplica.index] = {.key = new_key, .key_version = 1};
    }
  }

  config::ClusterConfig config = get_test_cluster().config;
  const crypto::PublicKey old_key = config.replicas[kReplica.index].key;
  const crypto::PublicKey new_key = crypto::PrivateKey(crypto::Secret{1}).get_public_key();
  config::SignedRegistryChange change = sign_as_operator(config::RegistryChange{
      1, config::ReplaceNode{kReplica, {.key = new_key, .key_version = 1}, old_key}});
  Membership membership{config};
};

TEST_P(MembershipTest, ReplacementLocksOutTheOldKey) {
  ASSERT_TRUE(membership.add_change(change));
  EXPECT_EQ(membership.find_principal(new_key), kReplica);
  EXPECT_EQ(membership.find_principal(old_key), std::nullopt);
  EXPECT_EQ(membership.find_principal(config.operator_key), kOperatorPrincipal);
}

TEST_P(MembershipTest, OldKeySignsUpToTheEpochInWhichTheNodeAppliedTheChange) {
  ASSERT_TRUE(membership.add_change(change));
  const std::vector<memory::NodeChange> applied = {{change, {4, 1}}};
  EXPECT_EQ(membership.get_signing_keys({4, 1}, applied)[kReplica.index], old_key);
  EXPECT_EQ(membership.get_signing_keys({4, 2}, applied)[kReplica.index], new_key);
  EXPECT_EQ(membership.get_signing_keys({4, 2}, {})[kReplica.index], old_key);
}

TEST_P(MembershipTest, RejectsAForgedChange) {
  ++change.statement.number;
  EXPECT_FALSE(membership.add_change(change));
  EXPECT_EQ(membership.get_change_count(), 0);
}

TEST_P(MembershipTest, EarlierReplacementDoesNotOverrideALaterClusterFile) {
  config.replicas[kReplica.index] = {.key = {2}, .key_version = 2};
  ASSERT_TRUE(membership.add_change(change));
  EXPECT_EQ(membership.find_principal(new_key), std::nullopt);
  EXPECT_EQ(membership.find_principal({2}), kReplica);
}

INSTANTIATE_TEST_SUITE_P(ClusterFile, MembershipTest, testing::Bool());

}  // namespace
}  // namespace fenceline::learner
