// Readers of a cluster that has grown from 3 + 3 nodes with f = 1 to 5 + 5 with f = 2.
#include <gtest/gtest.h>

#include "config/config_signatures.h"
#include "learner/learner.h"
#include "scripted_memory.h"

namespace fenceline::learner {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kGeneration = config::kGenerationsPerMembership + config::kMinGenerationNumber;
constexpr Epoch kFormerEpoch{7, 1};
constexpr Epoch kCurrentEpoch{kGeneration * config::kMaxTermsPerSecond, 1};
constexpr uint64_t kSharedBatchCount = 10;

struct FormerMembershipTest : testing::Test {
  FormerMembershipTest() { generation.shared_prefixes = {{0, kSharedBatchCount}}; }

  static memory::CertifiedCheckpoint certify_checkpoint(Epoch epoch,
                                                        const config::GeneratedCluster& signers,
                                                        uint32_t signer_count,
                                                        uint64_t batch_count = kSharedBatchCount) {
    memory::CertifiedCheckpoint certified{
        {.prefix = {epoch, 1},
         .batch_count = batch_count,
         .state_digest = crypto::compute_digest(wire::encode(CheckpointState{}))}};
    for (ReplicaId id; id.value < signer_count; ++id.value) {
      certified.signatures.push_back(
          {id, memory::sign_checkpoint(certified.checkpoint, signers.config.id,
                                       signers.keys.at(to_principal(id)))});
    }
    return certified;
  }

  [[nodiscard]] bool is_accepted(const memory::CertifiedCheckpoint& certified) const {
    return membership.verify_checkpoint(certified, generation);
  }

  // Connects `client` to five nodes that are active in `generation` and hold `checkpoint`.
  void connect_nodes(MemoryClient& client, memory::Checkpoint checkpoint) const {
    checkpoint.certificate = wire::encode(Certificate{});
    for (uint32_t node = 0; node < 5; ++node) {
      const wire::LinkId link = get_memory_link(node);
      client.on_link_up(link, to_principal(MemoryNodeId{node}), /*is_outgoing=*/true);
      client.on_frame(link, wire::encode_message(memory::GenerationReport{
                                {config::sign_statement(generation, config.id, operator_key)}}));
      client.on_frame(link, wire::encode_message(memory::CheckpointReport{checkpoint}));
      client.on_frame(link, wire::encode_message(make_table(kCurrentEpoch)));
    }
  }

  // Answers the next request of `learner` with `certified`, and returns whether it has restored
  // that.
  bool offer_checkpoint(MemoryClient& client, Learner& learner,
                        const memory::CertifiedCheckpoint& certified) {
    host.advance_time(1s);
    learner.poll();
    const Bytes state = wire::encode(CheckpointState{});
    size_t request_count = 0;
    for (uint32_t node = 0; node < 5; ++node) {
      for (const auto& request : host.take_sent<memory::CheckpointRequest>(get_memory_link(node))) {
        ++request_count;
        client.on_frame(get_memory_link(node), wire::encode_message(memory::CheckpointReply{
                                                   request.request_id, {}, certified, state}));
      }
    }
    EXPECT_EQ(request_count, 1);
    learner.poll();
    return learner.is_following();
  }

  config::GeneratedCluster former =
      config::generate_cluster(
          {.replica_count = 3, .memory_node_count = 3, .max_byzantine_replicas = 1}, {1})
          .value();
  const crypto::PrivateKey operator_key = former.keys.at(kOperatorPrincipal);
  const config::GeneratedCluster current =
      config::generate_successor(former.config, {}, {2}, operator_key).value();
  const config::ClusterConfig& config = current.config;
  config::Generation generation = config::make_generation(config, kGeneration, 0);
  Membership membership{config};
  RecordingHost host;
  RecordingListener listener;
};

TEST_F(FormerMembershipTest, CheckpointNeedsTheWitnessQuorumOfItsOwnMembership) {
  EXPECT_TRUE(is_accepted(certify_checkpoint(kFormerEpoch, former, 2)));
  EXPECT_FALSE(is_accepted(certify_checkpoint(kFormerEpoch, former, 1)));
  EXPECT_FALSE(is_accepted(certify_checkpoint(kFormerEpoch, current, 5)));
  EXPECT_TRUE(is_accepted(certify_checkpoint(kCurrentEpoch, current, 3)));
  EXPECT_FALSE(is_accepted(certify_checkpoint(kCurrentEpoch, current, 2)));
  EXPECT_FALSE(is_accepted(certify_checkpoint(kCurrentEpoch, former, 3)));
  EXPECT_FALSE(is_accepted(certify_checkpoint({2 * kCurrentEpoch.term, 1}, current, 5)));
}

TEST_F(FormerMembershipTest, FormerMembersCertifyNothingBeyondTheSharedHistory) {
  EXPECT_FALSE(is_accepted(certify_checkpoint(kFormerEpoch, former, 3, kSharedBatchCount + 1)));
}

TEST_F(FormerMembershipTest, FormerReplacementAffectsOnlyFormerCheckpoints) {
  const Principal replica{Role::kReplica, 0};
  const crypto::PrivateKey key(crypto::Secret{9});
  const config::SignedRegistryChange change = config::sign_statement(
      config::RegistryChange{
          1, config::make_replacement(former.config, replica, key.get_public_key(), operator_key)},
      config.id, operator_key);
  ASSERT_TRUE(membership.add_change(change));
  EXPECT_TRUE(is_accepted(certify_checkpoint(kFormerEpoch, former, 2)));
  former.keys.insert_or_assign(replica, key);
  EXPECT_TRUE(is_accepted(certify_checkpoint(kFormerEpoch, former, 2)));
  config::GeneratedCluster mixed = current;
  mixed.keys.insert_or_assign(replica, key);
  EXPECT_FALSE(is_accepted(certify_checkpoint(kCurrentEpoch, mixed, 3)));
  EXPECT_EQ(membership.find_principal(key.get_public_key()), std::nullopt);
  const std::vector<memory::NodeChange> applied = {{change, kFormerEpoch}};
  EXPECT_EQ(membership.get_signing_keys(kCurrentEpoch, applied),
            config.get_membership(1).replica_keys);
}

TEST_F(FormerMembershipTest, SubscriberRefusesACheckpointThatTheWrongMembersSigned) {
  MemoryClient client(host, config, 0);
  Learner learner(client, listener, {});
  connect_nodes(client, certify_checkpoint(kCurrentEpoch, current, 3).checkpoint);
  EXPECT_FALSE(offer_checkpoint(client, learner, certify_checkpoint(kCurrentEpoch, former, 3)));
  EXPECT_TRUE(offer_checkpoint(client, learner, certify_checkpoint(kFormerEpoch, former, 2)));
}

TEST_F(FormerMembershipTest, ReplicaStartsOnlyFromACheckpointOfItsMembership) {
  MemoryClient client(host, config, 0);
  Checkpointer checkpointer(client, current.keys.at({Role::kReplica, 0}), listener);
  Learner learner(client, listener, {}, &checkpointer);
  connect_nodes(client, certify_checkpoint(kCurrentEpoch, current, 3).checkpoint);
  EXPECT_FALSE(offer_checkpoint(client, learner, certify_checkpoint(kFormerEpoch, former, 2)));
  EXPECT_TRUE(offer_checkpoint(client, learner, certify_checkpoint(kCurrentEpoch, current, 3)));
}

}  // namespace
}  // namespace fenceline::learner
