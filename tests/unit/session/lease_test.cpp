// The lease time, and the renewal and expiry of leases in the state machine.
#include <gmock/gmock.h>

#include "log_fixture.h"

namespace fenceline::session::log_fixture {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LeaseTest : public testing::Test, public LogFixture {
 protected:
  SessionWriter open_session(ClientId client, const crypto::PrivateKey& key, uint64_t session = 1) {
    SessionWriter writer(client, session, Numbering::kContinue, session, key.get_public_key());
    apply_entries({writer.make_move()});
    return writer;
  }

  // Replica r states `lease_times[r]`.
  void state_lease_times(const std::vector<Duration>& lease_times) {
    BatchHeader header;
    for (uint32_t index = 0; index < lease_times.size(); ++index) {
      header.clocks.push_back(
          make_signer({index}).sign_clock(batches.size(), kStartTime, lease_times[index]));
    }
    apply_batch(wire::encode(header));
  }
  void set_lease_time(Duration time) { state_lease_times({time, time, time}); }

  void expect_expiry(ClientId client, Duration time) {
    set_lease_time(time - 1ns);
    EXPECT_TRUE(state.find_client(client)->is_session_open);
    set_lease_time(time);
    EXPECT_TRUE(state.find_client(client)->is_lease_expired);
  }

  const crypto::PrivateKey lease_key{crypto::Secret{7}};
  const crypto::PrivateKey other_key{crypto::Secret{8}};
  SessionWriter alice = open_session(kAlice, lease_key);
};

TEST_F(LeaseTest, ClocksOfAnAbandonedHistoryExpireNoLease) {
  apply_entries({make_registry_entry({1, config::StartGeneration{7}})});
  ASSERT_EQ(state.get_generation(), 7);
  // A leader replays what correct replicas stated in generation 0, a day after the backup.
  set_lease_time(24h);
  EXPECT_EQ(state.get_lease_time(), 0s);
}

TEST_F(LeaseTest, NoOrderCommitsAfterTheExpiry) {
  SessionWriter unleased(kBob, 1);
  apply_entries({unleased.make_move(), alice.make_orders()});
  expect_expiry(kAlice, kLeaseDuration);
  apply_entries(
      {alice.make_orders(), alice.make_move(), alice.make_orders(), unleased.make_orders()});
  EXPECT_EQ(state.get_last_slot(), 2);
  EXPECT_THAT(close_causes, ElementsAre(CloseCause::kLeaseExpired));
}

TEST_F(LeaseTest, TimedRenewalNeedsNeitherASessionNorItsIngress) {
  open_session(kBob, lease_key);
  apply_entries({make_registry_entry({1, config::RevokeClient{kAlice}})});
  set_lease_time(5s);
  apply_entries({encode_renewal_entry(make_timed_renewal(lease_key, 5s))}, kOtherIngress);
  expect_expiry(kBob, 5s + kLeaseDuration);
}

// Release 0.2.0 skipped the whole batch.
TEST_F(LeaseTest, TimedRenewalIsMalformedInFormatVersion2) {
  const Bytes renewal = encode_renewal_entry(make_timed_renewal(lease_key, 2s));
  for (const uint8_t version : {2, 3}) {
    const Bytes batch = wire::encode(BatchHeader{.version = version}, Bundle{.entries = renewal});
    EXPECT_EQ(BatchDecoder().decode_batch(batch, config.get_replica_count()), version == 3);
  }
}

TEST_F(LeaseTest, WithheldOrReplayedTimedRenewalGainsNoTime) {
  const Bytes renewal = encode_renewal_entry(make_timed_renewal(lease_key, 2s));
  set_lease_time(10s);
  apply_entries({renewal, renewal, encode_renewal_entry(make_timed_renewal(lease_key, 1s))});
  expect_expiry(kAlice, 2s + kLeaseDuration);
}

TEST_F(LeaseTest, TimedRenewalNeedsTheSignatureOfTheLeaseKeyInThisGeneration) {
  TimedRenewal foreign_renewal = make_timed_renewal(other_key, 5s);
  foreign_renewal.lease_key = lease_key.get_public_key();
  TimedRenewal postdated_renewal = make_timed_renewal(lease_key, 0s);
  postdated_renewal.lease_time = 5s;
  TimedRenewal releasing_renewal = make_timed_renewal(lease_key, 0s);
  releasing_renewal.released_sessions = {alice.get_identity()};
  for (const TimedRenewal& renewal : {foreign_renewal, postdated_renewal, releasing_renewal,
                                      make_timed_renewal(lease_key, 5s, {}, /*generation=*/7)}) {
    apply_entries({encode_renewal_entry(renewal)});
  }
  expect_expiry(kAlice, kLeaseDuration);
}

TEST_F(LeaseTest, TimedRenewalReleasesOnlySessionsOfItsLease) {
  const SessionIdentity session = open_session(kBob, other_key).get_identity();
  apply_entries(
      {encode_renewal_entry(make_timed_renewal(other_key, 0s, {alice.get_identity(), session}))});
  EXPECT_THAT(close_causes, ElementsAre(CloseCause::kAbandoned));
  EXPECT_TRUE(state.find_client(kAlice)->is_session_open);
}

TEST_F(LeaseTest, OneRenewalCoversAllSessionsOfTheLease) {
  open_session(kBob, lease_key);
  set_lease_time(5s);
  apply_entries({alice.make_renewal(lease_key), alice.make_renewal(lease_key)});
  expect_expiry(kBob, 5s + kLeaseDuration);
}

TEST_F(LeaseTest, WithheldRenewalOrMoveGainsNoTime) {
  set_lease_time(1s);
  apply_entries({alice.make_renewal(lease_key)});
  set_lease_time(10s);
  const Bytes renewal = alice.make_renewal(lease_key);
  apply_entries({renewal, renewal, alice.make_move()});
  expect_expiry(kAlice, 1s + kLeaseDuration);
}

TEST_F(LeaseTest, ReplayedRenewalIsSkippedEvenWithTheCurrentTag) {
  apply_entries({alice.make_renewal(lease_key)});
  const size_t record_count = records.size();
  apply_entries({encode_entry({EntryKind::kLeaseRenewal, kAlice, 0,
                               get_digest_tag(alice.get_digest()), records.back().payload})});
  EXPECT_EQ(records.size(), record_count);
}

TEST_F(LeaseTest, ClientWithoutTheKeyNeitherExtendsNorReleases) {
  set_lease_time(5s);
  apply_entries({open_session(kBob, lease_key).make_renewal(other_key, {alice.get_identity()})});
  apply_entries({open_session(kBob, other_key, 2).make_renewal(other_key, {alice.get_identity()})});
  expect_expiry(kAlice, kLeaseDuration);
}

TEST_F(LeaseTest, SessionThatJoinsAnExpiringLeaseGetsTheWholeDuration) {
  set_lease_time(10s);
  open_session(kBob, lease_key);
  expect_expiry(kBob, 10s + kLeaseDuration);
}

TEST_F(LeaseTest, RenewalReleasesOnlyTheNamedSession) {
  const SessionIdentity first_session = open_session(kBob, lease_key).get_identity();
  apply_entries({alice.make_renewal(lease_key, {first_session})});
  open_session(kBob, lease_key, 2);
  apply_entries({alice.make_renewal(lease_key, {first_session})});
  EXPECT_THAT(close_causes, ElementsAre(CloseCause::kAbandoned));
}

TEST_F(LeaseTest, NeitherTwoLiarsNorWallClocksMoveTheLeaseTime) {
  state_lease_times({Duration::max(), Duration::max(), 1s, 2s, 3s});
  EXPECT_EQ(state.get_lease_time(), 3s);
  state_lease_times({Duration::min(), Duration::min(), 4s, 5s, 6s});
  apply_clocks({kStartTime + 24h, kStartTime + 24h, kStartTime + 24h}, kStartTime + 24h);
  EXPECT_EQ(state.get_lease_time(), 4s);
  EXPECT_THAT(close_causes, IsEmpty());
}

TEST_F(LeaseTest, CheckpointKeepsTheExpiry) {
  set_lease_time(5s);
  apply_entries({alice.make_move(), alice.make_renewal(lease_key)});
  const Bytes checkpoint = state.encode_checkpoint();
  ASSERT_TRUE(state.restore_checkpoint(checkpoint));
  expect_expiry(kAlice, 5s + kLeaseDuration);
}

}  // namespace
}  // namespace fenceline::session::log_fixture
