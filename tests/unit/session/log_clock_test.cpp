#include <gtest/gtest.h>

#include "config/config_signatures.h"
#include "crypto/text_encoding.h"
#include "log_fixture.h"

namespace fenceline::session::log_fixture {
namespace {

constexpr WallTime kNextDay = kStartTime + 24h;

class LogClockTest : public testing::Test, public LogFixture {
 protected:
  // Applies a batch of format `version` in which each of `replicas` states `time` and `lease_time`.
  bool apply_statements(const std::vector<uint32_t>& replicas, WallTime time, Duration lease_time,
                        uint8_t version = wire::kBaseFormat) {
    BatchHeader header{.version = version, .timestamp = time};
    for (const uint32_t replica : replicas) {
      header.clocks.push_back(sign_statement({replica}, time, lease_time, version));
    }
    return apply_batch(wire::encode(header));
  }

  ClockStatement sign_statement(ReplicaId replica, WallTime time, Duration lease_time,
                                uint8_t version) {
    ClockStatement statement = make_signer(replica).sign_clock(batches.size(), time, lease_time);
    if (version < wire::kBaseFormat) {
      statement.signature.value =
          get_key(replica).sign("fenceline clock v" + std::to_string(version),
                                wire::encode(config.id, replica, statement.batch_count, time,
                                             lease_time, statement.generation));
    }
    return statement;
  }

  // Replicas 3 and 4 lie and are replaced. Then replica 2 lies.
  void apply_successive_lies(uint8_t version) {
    apply_statements({0, 1, 2}, kStartTime, 0s, version);
    apply_statements({3, 4}, kNextDay, 24h, version);
    for (const uint32_t replica : {3, 4}) {
      const crypto::PrivateKey key(crypto::Secret{static_cast<uint8_t>(replica)});
      const Bytes entry = make_registry_entry(
          {state.get_registry_number() + 1,
           config::make_replacement(config, to_principal(ReplicaId{replica}), key.get_public_key(),
                                    get_cluster().keys.at(kOperatorPrincipal))});
      apply_batch(wire::encode(BatchHeader{.version = version}, Bundle{.entries = entry}));
    }
    ASSERT_EQ(state.get_registry_number(), 2U);
    apply_statements({2}, kNextDay, 24h, version);
  }
};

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
    apply_statements({0}, kNextDay, statement_index * 500ms);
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

TEST_F(LogClockTest, StatementsOfReplacedKeysDoNotCount) {
  apply_successive_lies(wire::kBaseFormat);
  EXPECT_EQ(state.get_timestamp(), kStartTime + kMaxClockLead);
  EXPECT_EQ(state.get_lease_time(), 0s);
}

TEST_F(LogClockTest, StatementsOfStoppedReplicasExpire) {
  apply_statements({0, 1, 2}, kStartTime, 0s);
  apply_statements({3, 4}, kNextDay, 24h);
  apply_statements({0, 1, 2}, kStartTime + 2s, 2s);
  apply_statements({2}, kNextDay, 24h);
  EXPECT_EQ(state.get_timestamp(), kStartTime + 2s + kMaxClockLead);
  EXPECT_EQ(state.get_lease_time(), 2s);
}

TEST_F(LogClockTest, LastReplicaOfACrashOnlyClusterIgnoresTheClockOfAStoppedOne) {
  config.max_byzantine_replicas = 0;
  apply_clocks({kStartTime, kStartTime, kStartTime, kStartTime, kNextDay}, kStartTime);
  for (Duration elapsed = 500ms; elapsed <= 10s; elapsed += 500ms) {
    apply_statements({0}, kStartTime + elapsed, elapsed);
    ASSERT_EQ(state.get_timestamp(), kStartTime + elapsed);
  }
}

TEST_F(LogClockTest, FrequentStatementsOfLiarsExpireNoOtherStatement) {
  apply_statements({0, 1, 2}, kStartTime, 0s);
  for (int statement_index = 0; statement_index < 20; ++statement_index) {
    apply_statements({3, 4}, WallTime{}, 24h);
  }
  apply_clocks({}, kStartTime + 1s);
  EXPECT_EQ(state.get_timestamp(), kStartTime + 1s);
}

// Release 0.2.0 computed the expected digest, which covers the checkpoint after each step.
TEST_F(LogClockTest, Version2HistoryReplaysUnderItsOwnRules) {
  crypto::Digest digest{};
  const auto hash_checkpoint = [&] {
    digest = crypto::extend_digest(digest, state.encode_checkpoint());
    ASSERT_TRUE(state.restore_checkpoint(state.encode_checkpoint()));
  };
  apply_successive_lies(2);
  EXPECT_EQ(state.get_timestamp(), kNextDay);
  hash_checkpoint();

  ASSERT_TRUE(state.restore_checkpoint({}));
  config.max_byzantine_replicas = 0;
  apply_statements({0, 1, 2, 3}, kStartTime, 0s, 2);
  apply_statements({4}, kNextDay, 0s, 2);
  for (Duration elapsed = 500ms; elapsed <= 10s; elapsed += 500ms) {
    apply_statements({0}, kStartTime + elapsed, elapsed, 2);
    hash_checkpoint();
  }
  EXPECT_EQ(crypto::encode_hex(digest),
            "9b85d92479f2f346aad3b66d8b31dab42a556082d0199f07fcbf5b614e7c82ba");
}

// Release 0.2.0 skipped such a batch, so its checkpoints lack the effects.
TEST_F(LogClockTest, ReplayIgnoresAVersion3BatchThatLiarsWroteBeforeTheUpgrade) {
  apply_statements({0, 1, 2}, kStartTime, 0s, 2);
  const Bytes checkpoint = state.encode_checkpoint();
  const BatchHeader header{
      .version = 3,
      .timestamp = kNextDay,
      .clocks = {sign_statement({2}, kStartTime + 1s, 1s, 2), sign_statement({3}, kNextDay, 1s, 3),
                 sign_statement({4}, kNextDay, 1s, 3)}};
  const Bytes move = SessionWriter(kAlice, 1).make_move();
  EXPECT_FALSE(apply_batch(wire::encode(header, Bundle{.entries = move})));
  EXPECT_TRUE(state.matches_checkpoint(checkpoint));
}

TEST_F(LogClockTest, ReplicaThatStartedBesideTheEarlierReleaseCannotStartTheBaseFormat) {
  apply_statements({0, 1, 2}, kStartTime, 0s, 3);
  const Bytes checkpoint = state.encode_checkpoint();
  const BatchHeader header{.clocks = {make_signer({2}).sign_clock(/*batch_count=*/0, kStartTime),
                                      make_signer({3}).sign_clock(1, kStartTime),
                                      make_signer({4}).sign_clock(1, kStartTime)}};
  apply_batch(wire::encode(header));
  EXPECT_EQ(state.encode_checkpoint(), checkpoint);
  apply_statements({2, 3, 4}, kStartTime, 0s);
  EXPECT_EQ(state.get_format_version(), wire::kBaseFormat);
}

TEST_F(LogClockTest, UpgradeEndsVersion2AndDiscardsItsStatements) {
  apply_statements({0, 1, 2}, kStartTime, 5s, 2);
  apply_statements({3, 4}, kNextDay, 24h, 2);
  apply_clocks({kStartTime + 1h, kStartTime + 1h, kNextDay}, kStartTime + 1h);
  EXPECT_FALSE(apply_statements({2, 3, 4}, kNextDay, 24h, 2));
  EXPECT_EQ(state.get_timestamp(), kStartTime + 1h);
  EXPECT_EQ(state.get_lease_time(), 5s);
}

}  // namespace
}  // namespace fenceline::session::log_fixture
