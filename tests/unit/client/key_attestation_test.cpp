// The memory nodes' statements of the replicas' keys, which each link of a client needs.
#include "client_fixture.h"
#include "config/config_signatures.h"
#include "wire/key_refusal.h"

namespace fenceline::client {
namespace {

using config::KeyAttestationReply;

class KeyAttestationTest : public ClientTest {
 protected:
  KeyAttestationTest() { cluster.should_attest_links = false; }

  // Replicas 0 to 2 answer a new client under their initial keys. `edit_reply` gets the
  // attestations of memory nodes that know of no replacement.
  bool is_answer_believed(const std::function<void(KeyAttestationReply&)>& edit_reply) {
    cluster.start_client();
    EXPECT_TRUE(cluster.answer_queries());
    EXPECT_EQ(cluster.get_metric("answered_queries_total"), 0);
    KeyAttestationReply reply = cluster.attest_keys(0, cluster.get_config());
    edit_reply(reply);
    cluster.deliver_message({0}, reply);
    return cluster.get_metric("answered_queries_total") > 0;
  }

  // Memory node 2 signs again, after `certifier` has given `node` a new key.
  bool is_answer_believed_after_replacement(Principal node, Principal certifier) {
    const crypto::PrivateKey new_key({7});
    config::ClusterConfig config = cluster.get_config();
    config.get_node(node) =
        config::make_replacement(config, node, new_key.get_public_key(), cluster.get_key(certifier))
            .replacement;
    return is_answer_believed([&](KeyAttestationReply& reply) {
      reply.attestations[2] =
          config::sign_key_attestation(config, {2}, config.get_node(kSigner).get_certified_key(),
                                       node == kSigner ? new_key : cluster.get_key(kSigner),
                                       reply.attestations[2].statement.nonces);
    });
  }

  static constexpr Principal kSigner{Role::kMemoryNode, 2};
};

TEST_F(KeyAttestationTest, OneSignerThatKnowsOfAReplacementExcludesTheOldKey) {
  EXPECT_FALSE(is_answer_believed_after_replacement({Role::kReplica, 1}, kOperatorPrincipal));
  EXPECT_TRUE(is_answer_believed_after_replacement({Role::kReplica, 1}, kSubscriberPrincipal));
}

TEST_F(KeyAttestationTest, ReplacedSignerNeedsTheCertificateOfTheOperator) {
  EXPECT_TRUE(is_answer_believed_after_replacement(kSigner, kOperatorPrincipal));
  EXPECT_FALSE(is_answer_believed_after_replacement(kSigner, kSubscriberPrincipal));
}

TEST_F(KeyAttestationTest, OnlyAFreshAndUnalteredMajorityCounts) {
  KeyAttestationReply earlier_reply;
  EXPECT_TRUE(is_answer_believed([&](auto& reply) { earlier_reply = reply; }));
  EXPECT_FALSE(is_answer_believed([&](auto& reply) { reply = earlier_reply; }));
  EXPECT_FALSE(is_answer_believed([](auto& reply) { reply.attestations.pop_back(); }));
  EXPECT_FALSE(
      is_answer_believed([](auto& reply) { reply.attestations[2] = reply.attestations[0]; }));
  EXPECT_FALSE(is_answer_believed([](auto& reply) { reply.attestations[2].signer = {3}; }));
  EXPECT_FALSE(is_answer_believed([](auto& reply) { reply.attestations[2].signer = {99}; }));
  EXPECT_FALSE(is_answer_believed(
      [](auto& reply) { reply.attestations[2].statement.nonces.emplace_back(); }));
  EXPECT_EQ(cluster.get_metric("replica_links"), 0);
}

TEST_F(KeyAttestationTest, RunningClientVerifiesEachNewLink) {
  cluster.should_attest_links = true;
  cluster.start_ready_client();
  cluster.should_attest_links = false;
  cluster.close_replica_link(0);
  cluster.close_replica_link(1);
  cluster.connect_dialed_replicas();
  submit_orders({"a"});
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, testing::IsEmpty());

  const uint32_t ingress = cluster.get_ingress();
  cluster.deliver_message({ingress}, cluster.attest_keys(ingress, cluster.get_config()));
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, testing::ElementsAre(is_committed(1, 1)));
}

// Replicas 0 to 2 may have been replaced since the link came up.
TEST_F(KeyAttestationTest, StaleKeysAcknowledgeNothingOnAnOldLink) {
  cluster.should_attest_links = true;
  cluster.start_ready_client();
  cluster.should_attest_links = false;
  cluster.advance_time(config::kKeyAttestationLifetime);
  submit_orders({"a"});
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, testing::IsEmpty());

  cluster.deliver_message({0}, cluster.attest_keys(0, cluster.get_config()));
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, testing::ElementsAre(is_committed(1, 1)));
}

TEST_F(KeyAttestationTest, BusyLinkRenewsItsAttestationWithoutDelayingAnOrder) {
  cluster.should_attest_links = true;
  cluster.start_ready_client();
  cluster.should_attest_links = false;
  ASSERT_THAT(cluster.take_messages<config::KeyAttestationRequest>(0), testing::SizeIs(1));
  size_t renewal_count = 0;
  for (size_t order_count = 1; order_count <= 60; ++order_count) {
    cluster.advance_time(std::chrono::minutes(1));
    submit_orders({"a"});
    cluster.serve_requests();
    ASSERT_THAT(cluster.outcomes, testing::SizeIs(order_count));
    const KeyAttestationReply reply = cluster.attest_keys(0, cluster.get_config());
    if (!cluster.take_messages<config::KeyAttestationRequest>(0).empty()) {
      cluster.deliver_message({0}, reply);
      ++renewal_count;
    }
  }
  EXPECT_LE(renewal_count, std::chrono::minutes(60) / config::kMinKeyAttestationInterval);
}

// A refusal precedes the link, so nothing shows whether the keys of replicas 0 to 2 are current.
TEST_F(KeyAttestationTest, RefusalOfTheKeyNamesAStaleClusterFileAsAPossibleCause) {
  cluster.should_attest_links = true;
  ClientCore& client = cluster.start_ready_client();
  submit_orders({"a"});
  cluster.close_replica_link(0);
  cluster.close_replica_link(1);
  for (int step = 0; step < 50; ++step) {
    cluster.advance_time(std::chrono::milliseconds(100));
    for (const uint32_t replica : {0, 1, 2}) {
      if (cluster.dialed_keys.contains(replica)) {
        client.on_connect_failed(to_principal(ReplicaId{replica}),
                                 {ErrorCode::kUnauthorized, wire::kKeyRefusalMessage});
      }
    }
  }
  ASSERT_EQ(cluster.close_error_code, ErrorCode::kUnauthorized);
  EXPECT_THAT(cluster.outcomes, testing::ElementsAre(has_status(1, OrderStatus::kUnknown)));
  EXPECT_THAT(client.submit("b").error().message,
              testing::HasSubstr("revoked, or cluster.toml is stale"));
}

TEST_F(KeyAttestationTest, OneRootServesEveryNonceOfItsTree) {
  const config::ClusterConfig& config = cluster.get_config();
  for (std::vector<crypto::Digest> nonces(1); nonces.size() < 8;
       nonces.push_back(crypto::compute_digest(nonces.back()))) {
    const config::NonceTree tree(nonces);
    KeyAttestationReply reply;
    for (MemoryNodeId id{2}; id.value < 5; ++id.value) {
      reply.attestations.push_back(config::sign_key_attestation(
          config, id, config.memory_nodes[id.value].get_certified_key(),
          cluster.get_key(to_principal(id)), {tree.get_root()}));
    }
    for (size_t index = 0; index < nonces.size(); ++index) {
      reply.path = tree.get_path(index);
      EXPECT_TRUE(config::verify_key_attestations(config, nonces[index], reply));
      EXPECT_FALSE(config::verify_key_attestations(config, {1}, reply));
    }
  }
}

}  // namespace
}  // namespace fenceline::client
