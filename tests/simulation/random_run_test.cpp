#include "simulation/random_run.h"

#include <gmock/gmock.h>

namespace fenceline::simulation {
namespace {

constexpr uint64_t kSeedsPerTest = 25;

class FixedSeeds : public testing::TestWithParam<uint64_t> {};

TEST_P(FixedSeeds, KeepEveryPromise) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const RunResult result = run_seed(seed, /*is_verbose=*/false);
    EXPECT_THAT(result.violations, testing::IsEmpty())
        << "reproduce with: fenceline-simulator --verbose --seed " << seed;
    EXPECT_GT(result.acknowledged_count, 0U) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(RandomRun, FixedSeeds, testing::Range<uint64_t>(1, 200, kSeedsPerTest));
INSTANTIATE_TEST_SUITE_P(Rotations, FixedSeeds, testing::Values(kFirstRotatingSeed));
INSTANTIATE_TEST_SUITE_P(UnevenRetention, FixedSeeds, testing::Values(80161, 94197));
INSTANTIATE_TEST_SUITE_P(IsolatedReplicas, FixedSeeds, testing::Values(2963));

TEST(RandomRun, SeedDeterminesEveryFrame) {
  uint64_t previous_hash = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const uint64_t hash = run_seed(seed, /*is_verbose=*/false).traffic_hash;
    EXPECT_EQ(run_seed(seed, /*is_verbose=*/false).traffic_hash, hash) << "seed " << seed;
    EXPECT_NE(hash, previous_hash);
    previous_hash = hash;
  }
}

}  // namespace
}  // namespace fenceline::simulation
