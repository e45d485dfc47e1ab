#include <gtest/gtest.h>

#include "log_fixture.h"

namespace fenceline::sequencer::log_fixture {
namespace {

constexpr WallTime kNextDay = kStartTime + 24h;

class LogClockTest : public testing::Test, public LogFixture {};

TEST_F(LogClockTest, FollowsTheLeaderBetweenStatements) {
  apply_clocks({kStartTime, kStartTime, kStartTime}, kStartTime + 1ms);
  apply_clocks({}, kStartTime + 300ms);
  apply_clocks({}, kStartTime + 200ms);
  EXPECT_EQ(state.get_timestamp(), kStartTime + 300ms);
}

TEST_F(LogClockTest, TwoReplicasCannotAdvanceTheTime) {
  for (int batch_index = 0; batch_index < 20; ++batch_index) {
    apply_clocks({WallTime::max(), kNextDay, kStartTime, kStartTime, kStartTime}, kNextDay);
  }
  EXPECT_EQ(state.get_timestamp(), kStartTime + kMaxClockLead);
}

TEST_F(LogClockTest, TwoReplicasCannotDelayTheTime) {
  apply_clocks({WallTime::min(), WallTime{}, kStartTime, kStartTime, kStartTime}, WallTime{});
  EXPECT_EQ(state.get_timestamp(), kStartTime);
}

TEST_F(LogClockTest, CatchesUpAtOnceAfterAnOutage) {
  apply_clocks({kStartTime, kStartTime, kStartTime}, kStartTime);
  apply_clocks({kNextDay, kNextDay, kNextDay}, kNextDay);
  EXPECT_EQ(state.get_timestamp(), kNextDay);
}

TEST_F(LogClockTest, IgnoresReplayedAndForgedStatements) {
  const ClockStatement replayed = make_signer(ReplicaId{2}).sign_clock(0, kNextDay);
  apply_clocks({kNextDay, kNextDay, kStartTime, kStartTime, kStartTime}, kStartTime);
  ClockStatement forged = make_signer(ReplicaId{0}).sign_clock(9, kNextDay);
  forged.replica = ReplicaId{3};
  apply_batch(wire::encode(BatchHeader{.timestamp = kStartTime, .clocks = {replayed, forged}}));
  EXPECT_EQ(state.get_timestamp(), kStartTime);
}

TEST_F(LogClockTest, AssignsNoSlotBeforeAQuorumHasStatedItsClocks) {
  apply_clocks({kStartTime, kStartTime}, kStartTime);
  const Bytes move = SessionWriter(kAlice, 1).make_move();
  EXPECT_FALSE(apply_batch(wire::encode(BatchHeader{}, Bundle{.entries = move})));
  EXPECT_EQ(state.get_entry_count(), 0U);
}

TEST_F(LogClockTest, CrashOnlyClusterFollowsAMajorityOfTheRunningReplicas) {
  config.max_byzantine_replicas = 0;
  apply_clocks({kNextDay, kNextDay, kStartTime, kStartTime, kStartTime}, kNextDay);
  EXPECT_EQ(state.get_timestamp(), kStartTime + kMaxClockLead);
  for (int statement_index = 0; statement_index < 10; ++statement_index) {
    apply_clocks({kNextDay}, kNextDay);
  }
  EXPECT_EQ(state.get_timestamp(), kNextDay);
}

TEST_F(LogClockTest, UpgradeReturnsAVersion1TimeThatRanAheadToTheClocks) {
  ASSERT_TRUE(apply_batch(wire::encode(uint8_t{1}, kNextDay)));
  ASSERT_EQ(state.get_timestamp(), kNextDay);
  apply_clocks({kStartTime, kStartTime, kStartTime}, kStartTime);
  EXPECT_EQ(state.get_timestamp(), kStartTime + kMaxClockLead);
}

TEST_F(LogClockTest, LiarsCannotLowerTheTimeAtTheUpgrade) {
  ASSERT_TRUE(apply_batch(wire::encode(uint8_t{1}, kStartTime)));
  apply_clocks({WallTime{}, WallTime{}, kStartTime}, kStartTime);
  EXPECT_EQ(state.get_timestamp(), kStartTime);
}

TEST_F(LogClockTest, LiarsCannotPreserveAVersion1TimeThatRanAhead) {
  ASSERT_TRUE(apply_batch(wire::encode(uint8_t{1}, kNextDay)));
  apply_clocks({kNextDay, kNextDay, kStartTime}, kNextDay);
  apply_clocks({kNextDay, kNextDay, kStartTime, kStartTime, kStartTime}, kNextDay);
  EXPECT_EQ(state.get_timestamp(), kStartTime + kMaxClockLead);
}

// Release 0.1.0 skipped such a batch, so its checkpoints lack the statements.
TEST_F(LogClockTest, ReplayIgnoresTheClocksThatLiarsWroteBeforeTheUpgrade) {
  StateMachine restored_state(config);
  apply_clocks({kStartTime, kStartTime}, kStartTime);

  const Bytes move = SessionWriter(kAlice, 1).make_move();
  const BatchHeader header{.clocks = {make_signer(ReplicaId{2}).sign_clock(1, kStartTime)}};
  apply_batch(wire::encode(header, Bundle{.entries = move}));
  restored_state.apply_batch(term, batches.back(), *this);
  EXPECT_EQ(state.get_entry_count(), restored_state.get_entry_count());
  EXPECT_TRUE(state.matches_checkpoint(restored_state.encode_checkpoint()));
}

}  // namespace
}  // namespace fenceline::sequencer::log_fixture
