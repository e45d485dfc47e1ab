#include "replica/stall_detector.h"

#include <gtest/gtest.h>

namespace fenceline::replica {
namespace {

using std::chrono::seconds;

constexpr session::ReplicaMask kAllReplicas = 0b11111;
constexpr session::ReplicaMask kWithoutReplica2 = 0b11011;

class StallDetectorTest : public testing::Test {
 protected:
  StallDetectorTest() {
    config_.replicas.resize(5);
    config_.max_byzantine_replicas = 2;
  }

  bool is_stalled_after(Duration delay, session::ReplicaMask running_replicas = kAllReplicas) {
    now_ += delay;
    return detector_.add_sample(now_, running_replicas, oldest_bundle_time_, counters_);
  }

  config::ClusterConfig config_;
  StallDetector detector_{config_};
  sequencer::Counters counters_;
  TimePoint now_;
  std::optional<TimePoint> oldest_bundle_time_;
};

TEST_F(StallDetectorTest, IdleReplicaNeedsOnlyAWitnessQuorum) {
  EXPECT_FALSE(is_stalled_after(seconds(100), 0b00111));
  EXPECT_TRUE(is_stalled_after(seconds(1), 0b00011));
}

TEST_F(StallDetectorTest, ClientCannotFakeAStallWhileAllReplicasRun) {
  counters_.rejected_mac_sets.set();
  EXPECT_FALSE(is_stalled_after(seconds(1)));
}

TEST_F(StallDetectorTest, RejectedMacsCountAsFailuresUntilTheyExpire) {
  counters_.rejected_mac_sets.set(0b11000).set(kAllReplicas);
  EXPECT_TRUE(is_stalled_after(seconds(1), kWithoutReplica2));
  EXPECT_FALSE(is_stalled_after(seconds(1)));
  EXPECT_TRUE(is_stalled_after(seconds(1), kWithoutReplica2));
  EXPECT_FALSE(is_stalled_after(StallDetector::kEvidenceLifetime, kWithoutReplica2));
}

TEST_F(StallDetectorTest, OrdersAfterAMoveRefuteEarlierRejections) {
  counters_.rejected_mac_sets.set(0b11000);
  EXPECT_TRUE(is_stalled_after(seconds(1), kWithoutReplica2));
  EXPECT_TRUE(is_stalled_after(seconds(1), kWithoutReplica2));
  detector_.record_entry(ClientId{7}, session::EntryKind::kMove);
  EXPECT_TRUE(is_stalled_after(seconds(1), kWithoutReplica2));
  detector_.record_entry(ClientId{7}, session::EntryKind::kOrders);
  EXPECT_FALSE(is_stalled_after(seconds(0), kWithoutReplica2));
  EXPECT_FALSE(is_stalled_after(seconds(5), kWithoutReplica2));
}

TEST_F(StallDetectorTest, WithheldMacsAreAStallButOneLostRequestIsNot) {
  for (const auto& [requests, answers] : {std::pair(&sequencer::Counters::awaited_acknowledgments,
                                                    &sequencer::Counters::relayed_acknowledgments),
                                          std::pair(&sequencer::Counters::forwarded_status_queries,
                                                    &sequencer::Counters::relayed_statuses)}) {
    ++(counters_.*requests);
    EXPECT_FALSE(is_stalled_after(seconds(1)));
    EXPECT_FALSE(is_stalled_after(seconds(3)));
    ++(counters_.*requests);
    EXPECT_TRUE(is_stalled_after(seconds(1)));
    ++(counters_.*answers);
    EXPECT_FALSE(is_stalled_after(seconds(1)));
  }
}

TEST_F(StallDetectorTest, CensoredBundleIsAStall) {
  oldest_bundle_time_ = now_;
  EXPECT_FALSE(is_stalled_after(seconds(1)));
  EXPECT_TRUE(is_stalled_after(seconds(2)));
}

}  // namespace
}  // namespace fenceline::replica
