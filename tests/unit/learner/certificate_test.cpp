#include "learner/certificate.h"

#include <gtest/gtest.h>

#include "learner/membership.h"
#include "scripted_memory.h"

namespace fenceline::learner {
namespace {

constexpr Epoch kEpoch{6, 1};
const Opening kOpening{.anchor = {{2, 3}, 40, {9}}, .epoch = kEpoch, .anchor_batch_count = 70};

bool is_valid(const Certificate& certificate, Epoch epoch = kEpoch) {
  const config::ClusterConfig& config = get_test_cluster().config;
  return verify_certificate(certificate, epoch, config,
                            Membership(config).get_signing_keys(epoch, {}));
}

TEST(Certificate, NeedsAWitnessQuorumOfDistinctSigners) {
  EXPECT_TRUE(is_valid(make_certificate(kOpening, {0, 2, 4})));
  EXPECT_FALSE(is_valid(make_certificate(kOpening, {0, 2})));
  EXPECT_FALSE(is_valid(make_certificate(kOpening, {0, 2, 2})));
  EXPECT_FALSE(is_valid(make_certificate(kOpening, {2, 0, 2})));
}

TEST(Certificate, IsBoundToItsEpochAndStatement) {
  Certificate certificate = make_certificate(kOpening);
  EXPECT_FALSE(is_valid(certificate, {6, 3}));
  --certificate.opening.anchor_batch_count;
  EXPECT_FALSE(is_valid(certificate));
}

TEST(Certificate, RejectsASignerOutsideTheCluster) {
  Certificate certificate = make_certificate(kOpening);
  certificate.signatures.back().replica = {77};
  EXPECT_FALSE(is_valid(certificate));
}

TEST(Certificate, LeaderAloneOpensOnlyALogThatMemoryNodesRefuseToWrite) {
  const auto make_granted = [](uint32_t signer, uint64_t term) {
    Certificate certificate = make_certificate(kOpening, {signer});
    certificate.version_1_grant = sign_as_operator(migration::Version1GrantStatement{term, {}});
    return certificate;
  };
  EXPECT_FALSE(is_valid(make_certificate(kOpening, {1})));
  EXPECT_FALSE(is_valid(make_granted(2, 6)));
  EXPECT_FALSE(is_valid(make_granted(1, 1)));
  Certificate granted = make_granted(1, 6);
  EXPECT_TRUE(is_valid(granted));
  EXPECT_EQ(wire::get_encoded_size(granted), migration::kVersion1GrantCertificateBytes);
  granted.signatures = make_certificate(kOpening, {1, 2, 3}).signatures;
  EXPECT_FALSE(is_valid(granted));
}

TEST(Certificate, NoWitnessQuorumHasTheSizeThatMemoryNodesRefuse) {
  for (Certificate certificate; certificate.signatures.size() <= kMaxNodeCount;
       certificate.signatures.emplace_back()) {
    EXPECT_NE(wire::get_encoded_size(certificate), migration::kVersion1GrantCertificateBytes);
  }
}

TEST(Certificate, StartsWithTheAnchorThatMemoryNodesFollow) {
  EXPECT_EQ(memory::decode_anchor(wire::encode(make_certificate(kOpening))), kOpening.anchor);
}

}  // namespace
}  // namespace fenceline::learner
