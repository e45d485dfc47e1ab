#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/cluster_file.h"
#include "config/cluster_generator.h"
#include "config/config_signatures.h"
#include "config/generation.h"
#include "config/replica_moves.h"
#include "config/standby.h"

namespace fenceline::config {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

constexpr Principal kReplica{Role::kReplica, 1};
constexpr WallTime kNow{1'800'000'000s};

struct SuccessorTest : testing::Test {
  const GeneratedCluster cluster =
      generate_cluster({.replica_count = 3, .memory_node_count = 3, .max_byzantine_replicas = 1},
                       {1})
          .value();
  const crypto::PrivateKey& operator_key = cluster.keys.at(kOperatorPrincipal);
  const ClusterConfig& first = cluster.config;
  ClusterConfig second = generate_successor(first, {}, {2}, operator_key).value().config;
};

TEST_F(SuccessorTest, FileKeepsTheIdentityAndTheFormerMembership) {
  const ClusterConfig parsed = parse_config(format_config(second), "cluster.toml").value();
  EXPECT_EQ(parsed.id, first.id);
  EXPECT_EQ(parsed.stream_key, first.stream_key);
  EXPECT_EQ(parsed.initial_client_keys, first.initial_client_keys);
  EXPECT_EQ(parsed.get_quorums().witness, 3);
  const ClusterConfig former = select_membership(parsed, 0);
  EXPECT_EQ(wire::encode(former.get_membership(0)), wire::encode(first.get_membership(0)));
  EXPECT_EQ(former.get_leader(4), first.get_leader(4));
}

TEST_F(SuccessorTest, FileWithAStandbyYieldsTheNextMembership) {
  const GeneratedCluster standby =
      generate_standby(first, "west", {.base_port = 7500, .mirror_count = 3}, {2}, operator_key)
          .value();
  const ClusterConfig parsed = parse_config(format_config(standby.config), "cluster.toml").value();
  EXPECT_EQ(parsed.replicas, first.replicas);
  EXPECT_EQ(parsed.list_standby_mirrors().size(), 3);
  const ClusterConfig promoted =
      parse_config(format_config(get_standby_config(parsed)), "cluster.toml").value();
  EXPECT_EQ(promoted.site, "west");
  EXPECT_EQ(promoted.get_membership_number(), 1);
  EXPECT_TRUE(promoted.list_standby_mirrors().empty());

  const crypto::PublicKey old_key = first.get_node(kReplica).key;
  const crypto::PublicKey new_key = standby.keys.at(kReplica).get_public_key();
  EXPECT_EQ(select_server_config(parsed, kReplica, old_key)->get_replica_count(), 3);
  EXPECT_EQ(select_server_config(parsed, kReplica, new_key)->get_replica_count(), 5);
  EXPECT_THAT(select_server_config(promoted, kReplica, old_key).error().message,
              HasSubstr("has been replaced"));

  const auto sign_generation = [&](const ClusterConfig& config, const crypto::PrivateKey& key) {
    return sign_statement(
        make_generation(config, choose_generation_number(config, 0, kNow).value(), 0), config.id,
        key);
  };
  EXPECT_TRUE(is_promotion(parsed, sign_generation(promoted, operator_key)));
  EXPECT_FALSE(is_promotion(parsed, sign_generation(parsed, operator_key)));
  EXPECT_FALSE(is_promotion(parsed, sign_generation(promoted, standby.keys.at(kReplica))));
}

TEST_F(SuccessorTest, StandbyNeedsItsOwnPortsAValidNameAndItsSignature) {
  EXPECT_THAT(
      generate_standby(first, "west", {.mirror_count = 1}, {2}, operator_key).error().message,
      HasSubstr("another --base-port"));
  const ClusterOptions options{.base_port = 7500, .mirror_count = 1};
  EXPECT_THAT(generate_standby(first, "../west", options, {2}, operator_key).error().message,
              HasSubstr("the site name is"));
  ClusterConfig edited = generate_standby(first, "west", options, {2}, operator_key)->config;
  edited.standby.value().max_byzantine_replicas = 0;
  EXPECT_THAT(parse_config(format_config(edited), "cluster.toml").error().message,
              HasSubstr("in the standby site, signature does not match"));
}

TEST_F(SuccessorTest, LossAfterAPlannedPromotionSharesTheSlotsOfTheWholeLineage) {
  constexpr uint64_t kPromoted = kGenerationsPerMembership + kMinGenerationNumber;
  Generation promoted = make_generation(second, kPromoted, 0);
  promoted.shared_prefixes = {{0, 10, 100}};
  mark_lossless(promoted, Generation{});
  EXPECT_EQ(promoted.get_lineage(kPromoted), 0);
  EXPECT_EQ(promoted.get_lineage_prefix(0).last_slot, UINT64_MAX);

  Generation restored = make_generation(second, kPromoted + 1, kPromoted);
  restored.shared_prefixes = {{0, 10, 100}, {kPromoted, 15, 150}};
  inherit_lineages(restored, promoted);
  EXPECT_EQ(restored.get_lineage(restored.number), restored.number);
  EXPECT_EQ(restored.get_lineage_prefix(0).last_slot, 150);
  EXPECT_EQ(restored.get_shared_prefix(0).last_slot, 100);
}

TEST_F(SuccessorTest, GenerationThatALosslessPromotionReplacedSharesItsLineage) {
  constexpr uint64_t kAbandoned = kGenerationsPerMembership + kMinGenerationNumber;
  Generation promoted = make_generation(second, kAbandoned + 2, 0);
  promoted.shared_prefixes = {{0, 10, 100}, {kAbandoned, 5, 50}};
  EXPECT_EQ(promoted.get_lineage_prefix(kAbandoned).last_slot, 50);
  mark_lossless(promoted, Generation{});
  EXPECT_EQ(promoted.get_lineage_prefix(kAbandoned).last_slot, UINT64_MAX);
  EXPECT_EQ(promoted.get_shared_prefix(kAbandoned).last_slot, 50);
  // The promotion has proven nothing about a generation that its operator did not know.
  EXPECT_EQ(promoted.get_lineage_prefix(kAbandoned + 1).last_slot, 0);
}

TEST_F(SuccessorTest, SignatureCoversTheFormerMemberships) {
  const std::string text = absl::StrReplaceAll(
      format_config(second), {{"max_byzantine_replicas = 1", "max_byzantine_replicas = 0"}});
  EXPECT_THAT(parse_config(text, "cluster.toml").error().message,
              HasSubstr("signature does not match"));
}

TEST_F(SuccessorTest, FileRefusesTheNodesOfAnotherMembership) {
  ClusterConfig mixed = first;
  mixed.get_node(kReplica) = second.get_node(kReplica);
  EXPECT_THAT(parse_config(format_config(mixed), "cluster.toml").error().message,
              HasSubstr("belongs to membership 1"));
  EXPECT_THAT(generate_successor(first, {}, {1}, operator_key).error().message,
              HasSubstr("give it a new key"));
}

TEST_F(SuccessorTest, KeysAndMovesOfOneMembershipDoNotApplyInAnother) {
  EXPECT_FALSE(apply_newer_key(first, kReplica, first.get_node(kReplica),
                               second.get_node(kReplica).get_certified_key()));
  const ReplaceNode former = make_replacement(first, kReplica, {7}, operator_key);
  EXPECT_FALSE(apply_newer_key(second, kReplica, second.get_node(kReplica),
                               former.replacement.get_certified_key()));
  const ReplaceNode current = make_replacement(second, kReplica, {7}, operator_key);
  EXPECT_TRUE(apply_newer_key(second, kReplica, second.get_node(kReplica),
                              current.replacement.get_certified_key()));
  sign_move(second, {kReplica.index}, operator_key);
  ReplicaMoves message;
  message.add_move({kReplica.index}, second.get_node(kReplica));
  EXPECT_THAT(select_newer_moves(first, first.replicas, message).value(), testing::IsEmpty());
}

TEST_F(SuccessorTest, NoLaterGenerationOfTheFormerMembershipOutranksIt) {
  const uint64_t promotion = choose_generation_number(second, 0, kNow).value();
  EXPECT_EQ(get_generation_membership(promotion), 1);
  EXPECT_LT(choose_generation_number(first, 0, WallTime::max()).value(), promotion);
  EXPECT_EQ(choose_generation_number(first, promotion, kNow).error().code,
            ErrorCode::kOutdatedGeneration);
  EXPECT_EQ(choose_generation_number(second, promotion, kNow - 1h).value(), promotion + 1);
  EXPECT_EQ(choose_generation_number(second, 0, kNow + 5s).value(), promotion + 5);
}

TEST_F(SuccessorTest, GenerationNeedsAFileWithItsMembership) {
  const Generation generation =
      make_generation(second, choose_generation_number(second, 0, kNow).value(), 0);
  EXPECT_TRUE(validate_membership(second, generation));
  EXPECT_TRUE(validate_membership(second, Generation{}));
  EXPECT_THAT(validate_membership(first, generation).error().message, HasSubstr("has replaced"));
  const ClusterConfig sibling =
      generate_successor(first, {.max_byzantine_replicas = 1}, {3}, operator_key).value().config;
  EXPECT_THAT(validate_membership(sibling, generation).error().message,
              HasSubstr("max_byzantine_replicas"));
}

TEST_F(SuccessorTest, SignatureCoversTheSuccessionOfAGeneration) {
  const SignedGeneration original =
      sign_statement(make_generation(first, kMinGenerationNumber + 1, 0), first.id, operator_key);
  ASSERT_TRUE(original.is_authentic(first));
  SignedGeneration edited = original;
  edited.statement.succession.value().predecessor = kMinGenerationNumber;
  EXPECT_FALSE(edited.is_authentic(first));
  edited.statement.succession.reset();
  EXPECT_FALSE(edited.is_authentic(first));
}

}  // namespace
}  // namespace fenceline::config
