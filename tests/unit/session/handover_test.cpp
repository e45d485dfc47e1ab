// The causes that a client states, and the deferred close after a gateway's planned stop.
#include <gmock/gmock.h>

#include "log_fixture.h"

namespace fenceline::session::log_fixture {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum SessionCloseCause;

class HandoverTest : public testing::Test, public LogFixture {
 protected:
  SessionWriter open_session() {
    ++session_count;
    SessionWriter writer(kAlice, session_count, Numbering::kPermanent, session_count);
    apply_entries({writer.make_move()});
    return writer;
  }

  void stop_gateway() {
    apply_entries({first_session.make_orders(), first_session.make_close(kGatewayShutdown, 1)});
  }

  void set_lease_time(Duration time) {
    BatchHeader header;
    for (ReplicaId replica; replica.value < 3; ++replica.value) {
      header.clocks.push_back(make_signer(replica).sign_clock(batches.size(), kStartTime, time));
    }
    apply_batch(wire::encode(header));
  }

  uint8_t session_count = 0;
  SessionWriter first_session = open_session();
};

TEST_F(HandoverTest, StatedCauseIsReportedAtOnce) {
  const std::vector causes{kClosedByClient, kDisconnected, kHeartbeatTimeout,
                           kProtocolError,  kLoginRemoved, kGatewayError};
  apply_entries({first_session.make_close(causes.front())});
  for (const CloseCause cause : std::span(causes).subspan(1)) {
    apply_entries({open_session().make_close(cause)});
  }
  EXPECT_EQ(close_causes, causes);
}

TEST_F(HandoverTest, ClientCannotStateACauseOfTheLog) {
  for (const CloseCause cause :
       {kSuperseded, kRevoked, kLeaseExpired, kNewGeneration, kAbandoned, kHandedOver}) {
    EXPECT_FALSE(apply_entries({SessionWriter(first_session).make_close(cause)}));
  }
  EXPECT_THAT(close_causes, IsEmpty());
}

TEST_F(HandoverTest, ReplicaCannotAlterTheCause) {
  Bytes entry = first_session.make_close(kDisconnected);
  entry.at(entry.size() - sizeof(crypto::Signature) - 1) = static_cast<uint8_t>(kGatewayShutdown);
  EXPECT_TRUE(apply_entries({entry}));
  EXPECT_TRUE(state.find_client(kAlice)->is_session_open);
}

TEST_F(HandoverTest, NoOrderCommitsWhileTheCloseIsDeferred) {
  stop_gateway();
  apply_entries(
      {first_session.make_orders(), first_session.make_move(), first_session.make_orders()});
  EXPECT_EQ(state.get_last_slot(), 1);
  EXPECT_EQ(state.find_client(kAlice)->series.bound, (OrderNumberBound{1, /*is_exact=*/true}));
  EXPECT_THAT(close_causes, IsEmpty());
}

TEST_F(HandoverTest, OpeningBeforeTheDeadlineTakesOver) {
  stop_gateway();
  set_lease_time(kHandoverDuration - 1ns);
  open_session();
  set_lease_time(1h);
  EXPECT_THAT(close_causes, ElementsAre(kHandedOver));
  EXPECT_TRUE(state.find_client(kAlice)->is_session_open);
}

TEST_F(HandoverTest, DeadlineReportsTheShutdownAlsoAfterACheckpoint) {
  set_lease_time(5s);
  stop_gateway();
  StateMachine restored_state(config);
  ASSERT_TRUE(restored_state.restore_checkpoint(state.encode_checkpoint()));
  ASSERT_TRUE(state.restore_checkpoint(restored_state.encode_checkpoint()));
  set_lease_time(5s + kHandoverDuration - 1ns);
  EXPECT_THAT(close_causes, IsEmpty());
  set_lease_time(5s + kHandoverDuration);
  EXPECT_THAT(close_causes, ElementsAre(kGatewayShutdown));
  open_session();
  EXPECT_THAT(close_causes, ElementsAre(kGatewayShutdown));
}

TEST_F(HandoverTest, RepeatedLoginsWithoutOrdersKeepTheFirstDeadline) {
  stop_gateway();
  set_lease_time(10s);
  open_session();
  apply_entries({open_session().make_close(kDisconnected)});
  apply_entries({open_session().make_close(kDisconnected)});
  EXPECT_THAT(close_causes, ElementsAre(kHandedOver, kHandedOver, kHandedOver));
  set_lease_time(kHandoverDuration);
  EXPECT_THAT(close_causes, ElementsAre(kHandedOver, kHandedOver, kHandedOver, kDisconnected));
}

TEST_F(HandoverTest, OrderEndsTheHandover) {
  stop_gateway();
  SessionWriter session = open_session();
  apply_entries({session.make_orders(), session.make_close(kDisconnected)});
  EXPECT_THAT(close_causes, ElementsAre(kHandedOver, kDisconnected));
}

TEST_F(HandoverTest, LogoutEndsTheHandover) {
  stop_gateway();
  apply_entries({open_session().make_close(kClosedByClient)});
  apply_entries({open_session().make_close(kDisconnected)});
  EXPECT_THAT(close_causes, ElementsAre(kHandedOver, kClosedByClient, kDisconnected));
}

TEST_F(HandoverTest, SecondShutdownStartsANewDeadline) {
  stop_gateway();
  set_lease_time(10s);
  apply_entries({open_session().make_close(kGatewayShutdown)});
  set_lease_time(10s + kHandoverDuration - 1ns);
  open_session();
  EXPECT_THAT(close_causes, ElementsAre(kHandedOver, kHandedOver));
}

TEST_F(HandoverTest, RevocationReportsTheCloseAtOnceAndOnlyOnce) {
  stop_gateway();
  apply_entries({make_registry_entry({1, config::RevokeClient{kAlice}})});
  EXPECT_THAT(close_causes, ElementsAre(kRevoked));
  set_lease_time(1h);
  EXPECT_THAT(close_causes, ElementsAre(kRevoked));
}

}  // namespace
}  // namespace fenceline::session::log_fixture
