#include "base/core_claim.h"

#include <gtest/gtest.h>

namespace fenceline {
namespace {

int count_allowed_cores() {
  cpu_set_t mask{};
  ::sched_getaffinity(0, sizeof(mask), &mask);
  return CPU_COUNT(&mask);
}

class CoreClaimTest : public testing::Test {
 protected:
  void TearDown() override { avoidance.restore_affinity(); }

  const int core_count = count_allowed_cores();
  CoreTable table{};
  std::vector<CoreClaim> claims = std::vector<CoreClaim>(core_count, CoreClaim(table));
  CoreAvoidance avoidance{table};
  TimePoint now{std::chrono::hours(1)};
};

TEST_F(CoreClaimTest, ClaimsAreExclusiveUntilTheyLapseAndKeepTheAffinityMask) {
  CoreClaim extra_claim(table);
  for (int round = 0; round < 3; ++round) {
    for (CoreClaim& claim : claims) {
      EXPECT_TRUE(claim.occupy_core(now));
    }
    now += CoreClaim::kLeaseDuration / 2;
    EXPECT_FALSE(extra_claim.occupy_core(now));
  }
  EXPECT_TRUE(extra_claim.occupy_core(now + CoreClaim::kLeaseDuration));
  EXPECT_EQ(count_allowed_cores(), core_count);
}

TEST_F(CoreClaimTest, GroupHoldsNoMoreClaimsThanItsLimit) {
  CoreClaim first_claim(table, {.group_id = 7, .max_claim_count = 1});
  CoreClaim second_claim(table, {.group_id = 7, .max_claim_count = 1});
  ASSERT_TRUE(first_claim.occupy_core(now));
  now += CoreClaim::kLeaseDuration / 2;
  EXPECT_FALSE(second_claim.occupy_core(now));
  EXPECT_TRUE(first_claim.occupy_core(now));
  EXPECT_EQ(CoreClaim(table, {.group_id = 8, .max_claim_count = 1}).occupy_core(now),
            core_count > 1);
  first_claim.release_core();
  EXPECT_TRUE(second_claim.occupy_core(now));
}

TEST_F(CoreClaimTest, SleepingThreadAvoidsAClaimedCoreUntilItIsReleased) {
  ASSERT_TRUE(claims[0].occupy_core(now));
  avoidance.apply_claims(now, /*runnable_thread_count=*/1);
  EXPECT_EQ(count_allowed_cores(), std::max(core_count - 1, 1));
  claims[0].release_core();
  avoidance.update_affinity(now);
  EXPECT_EQ(count_allowed_cores(), core_count);
}

TEST_F(CoreClaimTest, SleepingThreadUsesEveryCoreOfAnOversubscribedMachine) {
  ASSERT_TRUE(claims[0].occupy_core(now));
  avoidance.apply_claims(now, /*runnable_thread_count=*/CPU_SETSIZE + 1);
  EXPECT_EQ(count_allowed_cores(), core_count);
}

}  // namespace
}  // namespace fenceline
