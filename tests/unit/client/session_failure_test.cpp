// Tampered, superseded, revoked and closed sessions.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "client_fixture.h"
#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using sequencer::Entry;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class SessionFailureTest : public ClientTest {
 protected:
  // Acts as another process with the client's key.
  void open_rival_session(uint64_t number) {
    const Bytes payload = wire::encode(sequencer::SessionOpening{});
    Entry entry{.kind = sequencer::EntryKind::kOpenSession, .session = number, .payload = payload};
    entry.signature = sequencer::sign_entry(cluster.get_key(to_principal(ClientId{0})),
                                            cluster.get_config().id, entry);
    ASSERT_THAT(cluster.decide_entries({entry}), SizeIs(1));
  }

  void answer_escalation() {
    cluster.advance_time(LeaderMonitor::kMaxEscalationTimeout);
    cluster.answer_attestation_requests();
  }
};

TEST_F(SessionFailureTest, MismatchAtALaterEntryDoesNotCauseAResubmission) {
  cluster.start_ready_client();
  const std::vector<std::string> payloads = {"1", "2", "3", "4", "5", "6", "7"};
  const auto attestations = decide_orders(payloads, /*tampered_index=*/4);
  cluster.send_acknowledgment(attestations[0]);
  cluster.send_acknowledgment(attestations[1]);
  cluster.send_acknowledgment(attestations[6]);
  cluster.deliver_message({2, 3, 4}, sequencer::DirectAttestation{.attestation = attestations[6]});
  EXPECT_THAT(cluster.take_submitted_entries(), IsEmpty());

  cluster.answer_attestation_requests();
  cluster.commit_submissions();
  EXPECT_EQ(cluster.get_delivered_payloads(), payloads);
  EXPECT_THAT(
      cluster.outcomes,
      ElementsAre(is_committed(1, 1), is_committed(2, 2), is_committed(3, 3), is_committed(4, 4),
                  is_committed(5, 8), is_committed(6, 9), is_committed(7, 10)));
  EXPECT_EQ(cluster.get_metric("tampered_sessions_total"), 1);
  EXPECT_THAT(cluster.take_messages<sequencer::Complaint>(3), SizeIs(1));
}

TEST_F(SessionFailureTest, NewSessionIsSignedUntilTheTamperingTermEnds) {
  cluster.start_ready_client();
  decide_orders({"a"}, /*tampered_index=*/0);
  answer_escalation();
  cluster.commit_submissions();
  submit_orders({"b"});
  EXPECT_TRUE(cluster.take_submitted_entries().at(0).signature);
  cluster.enter_term(1);
  cluster.commit_submissions();
  submit_orders({"c"});
  EXPECT_FALSE(cluster.take_submitted_entries().at(0).signature);
}

TEST_F(SessionFailureTest, TwoLiarsCannotEndASession) {
  cluster.start_ready_client();
  const sequencer::Attestation attestation = decide_orders({"a"})[0];
  cluster.deliver_message({0, 1, 0}, sequencer::SessionEnd{.session = attestation.entry.session,
                                                           .end_sequence = 1,
                                                           .is_key_revoked = true});
  cluster.send_acknowledgment(attestation);
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
  EXPECT_TRUE(cluster.get_client().is_ready());
}

TEST_F(SessionFailureTest, LateAnswerAboutTheOpeningDoesNotMaskTheSessionEnd) {
  cluster.start_ready_client();
  submit_orders({"a"});
  const uint64_t session = cluster.take_submitted_entries().at(0).session;
  cluster.deliver_message({0, 1, 2}, sequencer::SessionEnd{.session = session, .end_sequence = 0});
  cluster.deliver_message({2, 3, 4}, sequencer::SessionEnd{.session = session, .end_sequence = 1});
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
}

TEST_F(SessionFailureTest, SupersededClientCommitsThePrefixAndRefusesTheRest) {
  ClientCore& client = cluster.start_ready_client();
  open_rival_session(decide_orders({"a"})[0].entry.session + 1);
  decide_orders({"b"});
  answer_escalation();
  EXPECT_THAT(cluster.outcomes,
              ElementsAre(is_committed(1, 1), has_status(2, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
  EXPECT_THAT(client.submit("c").error().message, testing::HasSubstr("another process"));
}

TEST_F(SessionFailureTest, RecoveryFromTamperingDoesNotSupersedeANewerProcess) {
  cluster.start_ready_client();
  open_rival_session(decide_orders({"a"}, /*tampered_index=*/0)[0].entry.session + 1);
  answer_escalation();
  cluster.commit_submissions();
  answer_escalation();
  EXPECT_EQ(cluster.get_metric("tampered_sessions_total"), 1);
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
  EXPECT_THAT(cluster.get_delivered_payloads(), IsEmpty());
}

TEST_F(SessionFailureTest, ExpiredEvidenceLeavesSentOrdersUnknown) {
  cluster.start_ready_client();
  const sequencer::AttestationsExpired notice{decide_orders({"a"})[0].entry.session, 1};
  cluster.backlog_bytes = kMiB;
  submit_orders({"unsent"});
  cluster.deliver_message({0, 1}, notice);
  EXPECT_FALSE(cluster.close_error_code);
  cluster.deliver_message({2}, notice);
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kUnknown),
                                            has_status(2, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kOutOfRetention);
}

TEST_F(SessionFailureTest, RevocationRefusesPendingOrders) {
  cluster.start_ready_client();
  const Bytes change =
      wire::encode(sign_as(kOperatorPrincipal, config::RegistryChange{1, config::RevokeClient{}}));
  cluster.decide_entries({{.kind = sequencer::EntryKind::kRegistryChange, .payload = change}});
  decide_orders({"a"});
  answer_escalation();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnauthorized);
}

TEST_F(SessionFailureTest, UsedSessionNumberCostsOneRetryAndLiarsCannotRaiseIt) {
  constexpr uint64_t kLatestSession = 5;
  for (uint64_t number = 1; number <= kLatestSession; ++number) {
    open_rival_session(number);
  }
  cluster.start_client();
  cluster.commit_submissions();
  cluster.deliver_message({0, 1}, sequencer::SessionEnd{.latest_session = UINT64_MAX - 1});
  answer_escalation();
  EXPECT_EQ(cluster.take_submitted_entries().at(0).session, kLatestSession + 1);
  EXPECT_EQ(cluster.get_metric("session_number_conflicts_total"), 1);
}

TEST_F(SessionFailureTest, CloseSessionFollowsThePendingOrders) {
  ClientCore& client = cluster.start_client();
  submit_orders({"a", "b"});
  client.close_session();
  EXPECT_FALSE(client.submit("c"));
  cluster.commit_submissions();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1), is_committed(2, 2)));
  EXPECT_THAT(cluster.session_events,
              ElementsAre(SessionEventKind::kOpened, SessionEventKind::kClosed));
  EXPECT_TRUE(cluster.close_error_code);
  EXPECT_THAT(cluster.dialed_keys, IsEmpty());
}

int draw_below(int bound) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0, bound)); }

// Drops, alters and replays entries, and withholds acknowledgments.
void run_lying_leader(ScriptedCluster& cluster, std::vector<Entry>& seen_entries) {
  for (Entry entry : cluster.take_submitted_entries()) {
    seen_entries.push_back(entry);
    const Entry& earlier_entry = seen_entries[draw_below(seen_entries.size())];
    const int action = draw_below(8);
    if (action == 0) {
      entry = earlier_entry;
    } else if (action == 1 && !entry.signature && !earlier_entry.signature) {
      entry.kind = earlier_entry.kind;
      entry.order_count = earlier_entry.order_count;
      entry.payload = earlier_entry.payload;
    }
    for (const sequencer::Attestation& attestation : cluster.decide_entries({entry})) {
      if (draw_below(3) != 0) {
        cluster.send_acknowledgment(attestation);
      }
    }
  }
}

RC_GTEST_PROP(SessionProperty, EveryOrderIsDeliveredOnceAtItsAcknowledgedSlot, ()) {
  ScriptedCluster cluster;
  ClientCore& client = cluster.start_client({.timeout = Duration::max()});
  std::vector<std::string> payloads;
  std::vector<Entry> seen_entries;
  uint64_t term = 0;
  for (int step = 0; step < 80; ++step) {
    const int action = draw_below(10);
    if (action < 4) {
      RC_ASSERT(client.submit(payloads.emplace_back(std::to_string(step))).has_value());
    } else if (action < 7) {
      run_lying_leader(cluster, seen_entries);
    } else if (action == 7) {
      cluster.enter_term(++term);
    } else if (action == 8) {
      cluster.advance_time(400ms);
    } else {
      cluster.answer_attestation_requests();
    }
  }
  cluster.enter_term(++term);
  for (int round = 0; round < 3; ++round) {
    cluster.commit_submissions();
    cluster.advance_time(1s);
    cluster.answer_attestation_requests();
  }
  RC_ASSERT(cluster.get_delivered_payloads() == payloads);
  RC_ASSERT(cluster.outcomes.size() == payloads.size());
  for (size_t index = 0; index < payloads.size(); ++index) {
    RC_ASSERT(cluster.stream.at(cluster.outcomes[index].slot - 1).payload == payloads[index]);
  }
}

}  // namespace
}  // namespace fenceline::client
