#include "learner/certificate.h"

#include <gtest/gtest.h>

#include "learner/membership.h"
#include "scripted_memory.h"

namespace fenceline::consensus {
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

TEST(Certificate, LeaderAloneOpensNothingEvenWithAVersion1Grant) {
  Certificate certificate = make_certificate(kOpening, {1});
  EXPECT_FALSE(is_valid(certificate));
  certificate.version_1_grant.emplace();
  EXPECT_FALSE(is_valid(certificate));
}

TEST(Certificate, StartsWithTheAnchorThatMemoryNodesFollow) {
  EXPECT_EQ(memory::decode_anchor(wire::encode(make_certificate(kOpening))), kOpening.anchor);
}

}  // namespace
}  // namespace fenceline::consensus
