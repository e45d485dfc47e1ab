// Batching, back-pressure, deadlines, and the way of an order to the current leader.
#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using sequencer::Escalation;
using sequencer::LeaderHint;
using sequencer::Submission;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::SizeIs;

using SubmissionTest = ClientTest;

TEST_F(SubmissionTest, OrdersBetweenTwoPollsShareEntries) {
  ClientCore& client = cluster.start_ready_client();
  for (size_t index = 0; index <= sequencer::kMaxOrdersPerEntry; ++index) {
    ASSERT_EQ(client.submit("secret").value(), index + 1);
  }
  const std::vector<sequencer::Entry> entries = cluster.take_submitted_entries();
  ASSERT_THAT(entries, SizeIs(2));
  EXPECT_EQ(entries[0].order_count, sequencer::kMaxOrdersPerEntry);
  EXPECT_EQ(to_string_view(entries[0].payload).find("secret"), std::string::npos);
}

TEST_F(SubmissionTest, AcceptsSizesFromOneByteToTheMaximum) {
  ClientCore& client = cluster.start_client();
  EXPECT_EQ(client.submit("").error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(client.submit(std::string(kMaxOrderBytes + 1, 'x')).error().code,
            ErrorCode::kInvalidArgument);
  std::vector<std::string> payloads(40, std::string(kMaxOrderBytes, 'x'));
  payloads.emplace_back(1, '\0');
  submit_orders(payloads);
  cluster.commit_submissions();
  EXPECT_EQ(cluster.get_delivered_payloads(), payloads);
}

TEST_F(SubmissionTest, BackPressureEndsWithAnOutcome) {
  ClientCore& client =
      cluster.start_ready_client({.max_pending_orders = 2, .max_pending_bytes = 20});
  submit_orders({"a"});
  EXPECT_EQ(client.submit(std::string(20, 'x')).error().code, ErrorCode::kBackPressure);
  submit_orders({"b"});
  EXPECT_EQ(client.submit("c").error().code, ErrorCode::kBackPressure);
  cluster.commit_submissions();
  EXPECT_EQ(client.submit("c").value(), 3);
}

TEST_F(SubmissionTest, CallbackMaySubmit) {
  const auto submit_next = [&](const OrderOutcome& outcome) {
    if (outcome.order_number < 100) {
      EXPECT_TRUE(cluster.get_client().submit("next"));
    }
  };
  cluster.start_ready_client({.on_outcome = submit_next});
  submit_orders({"first"});
  cluster.commit_submissions();
  EXPECT_THAT(cluster.outcomes, SizeIs(100));
}

TEST_F(SubmissionTest, UnsentOrderIsRefusedAtItsDeadlineAndNeverDelivered) {
  ClientCore& client = cluster.start_client({.timeout = Duration::max()});
  ASSERT_TRUE(client.submit("a") && client.submit("b", 10ms) && client.submit("c"));
  cluster.advance_time(10ms);
  cluster.commit_submissions();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(2, OrderStatus::kRefused),
                                            is_committed(1, 1), is_committed(3, 2)));
  EXPECT_THAT(cluster.get_delivered_payloads(), ElementsAre("a", "c"));
  EXPECT_EQ(cluster.stream[1].order_number, 3);
}

TEST_F(SubmissionTest, SentOrderIsUnknownAtItsDeadlineAndResolvedLater) {
  ClientCore& client = cluster.start_ready_client({.timeout = 1s});
  submit_orders({"a"});
  cluster.advance_time(3s);
  EXPECT_EQ(client.get_pending_count(), 1);
  cluster.commit_submissions();
  ASSERT_THAT(cluster.outcomes,
              ElementsAre(has_status(1, OrderStatus::kUnknown), is_committed(1, 1)));
  EXPECT_TRUE(cluster.outcomes[1].was_unknown);
}

TEST_F(SubmissionTest, FullDisksRefuseOrdersOnlyOnTheWordOfAQuorum) {
  cluster.start_ready_client({.timeout = 1s});
  cluster.deliver_message({3, 4}, LeaderHint{.is_storage_full = true});
  submit_orders({"a"});
  cluster.commit_submissions();
  cluster.deliver_message({2}, LeaderHint{.is_storage_full = true});
  submit_orders({"b"});
  cluster.advance_time(2s);
  EXPECT_THAT(cluster.outcomes,
              ElementsAre(is_committed(1, 1), has_status(2, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.order_error_code, ErrorCode::kNoSpace);
}

TEST_F(SubmissionTest, OrdersShareEntriesWhileAcknowledgmentsAreSlow) {
  cluster.start_ready_client();
  for (int index = 0; index < 200; ++index) {
    submit_orders({"a"});
    cluster.advance_time(1ms);
  }
  const std::vector<sequencer::Entry> entries = cluster.take_submitted_entries();
  EXPECT_LT(entries.size(), 20);
  for (const sequencer::Attestation& attestation : cluster.decide_entries(entries)) {
    cluster.send_acknowledgment(attestation);
  }
  cluster.commit_submissions();
  EXPECT_THAT(cluster.outcomes, SizeIs(200));
}

TEST_F(SubmissionTest, BacklogIsSplitIntoSmallEntriesUntilTheLeaderProvesFast) {
  ClientCore& client = cluster.start_ready_client();
  for (const size_t max_bytes : {EntryPacer::kMinRunBytes, EntryPacer::kMaxRunBytes}) {
    for (int index = 0; index < 200; ++index) {
      ASSERT_TRUE(client.submit(std::string(200, 'x')));
    }
    const std::vector<sequencer::Entry> entries = cluster.take_submitted_entries();
    EXPECT_NEAR(entries.at(0).payload.size(), max_bytes, 200);
    for (const sequencer::Attestation& attestation : cluster.decide_entries(entries)) {
      cluster.send_acknowledgment(attestation);
    }
  }
}

TEST_F(SubmissionTest, PacedCloseOfAnIdleSessionIsSentAtItsDeadline) {
  ClientCore& client = cluster.start_ready_client();
  const auto commit_after = [&](Duration latency) {
    cluster.advance_time(latency);
    cluster.commit_submissions();
  };
  for (int round_trip = 0; round_trip < 10; ++round_trip) {
    cluster.advance_time(1s);
    submit_orders({"a"});
    commit_after(100ms);
  }
  ASSERT_EQ(client.get_pending_count(), 0);
  client.close_session();
  EXPECT_THAT(cluster.take_submitted_entries(), IsEmpty());
  EXPECT_LE(client.poll(), cluster.get_time() + 2 * escalation_timeout);
  commit_after(2 * escalation_timeout);
  EXPECT_TRUE(cluster.close_error_code);
}

TEST_F(SubmissionTest, FullEntriesArePacedOnlyAfterALongerDelay) {
  ClientCore& client = cluster.start_ready_client();
  const auto count_entries_during = [&](int millisecond_count) {
    for (int index = 0; index < millisecond_count; ++index) {
      for (int order_index = 0; order_index < 4; ++order_index) {
        EXPECT_TRUE(client.submit(std::string(kMaxOrderBytes, 'x')));
      }
      client.poll();
      cluster.advance_time(1ms);
    }
    return cluster.take_submitted_entries().size();
  };
  EXPECT_GE(count_entries_during(30), 30);
  count_entries_during(4);
  EXPECT_EQ(count_entries_during(10), 0);
}

TEST_F(SubmissionTest, SendsNothingIntoABackloggedLink) {
  cluster.start_ready_client();
  cluster.backlog_bytes = kMiB;
  submit_orders({"a", "b", "c"});
  EXPECT_THAT(cluster.take_submitted_entries(), IsEmpty());
  cluster.backlog_bytes = 0;
  cluster.commit_submissions();
  EXPECT_THAT(cluster.get_delivered_payloads(), ElementsAre("a", "b", "c"));
}

TEST_F(SubmissionTest, ResendsToTheNewLeaderInTheSameSession) {
  cluster.start_ready_client();
  decide_orders({"a"});
  submit_orders({"b"});
  cluster.close_replica_link(0);
  cluster.enter_term(1);
  cluster.commit_submissions();
  cluster.answer_attestation_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1), is_committed(2, 2)));
  EXPECT_THAT(cluster.get_delivered_payloads(), ElementsAre("a", "b"));
  EXPECT_EQ(cluster.get_metric("resent_pipelines_total"), 1);
  EXPECT_EQ(cluster.get_metric("opened_sessions_total"), 1);
}

TEST_F(SubmissionTest, TwoLiarsCannotRedirectTheClient) {
  cluster.start_ready_client();
  cluster.deliver_message({3, 4}, LeaderHint{.term = 103, .admission_id = 1});
  submit_orders({"a"});
  EXPECT_THAT(cluster.take_messages<Submission>(3), IsEmpty());
  EXPECT_THAT(cluster.take_messages<Submission>(0), SizeIs(1));
  EXPECT_EQ(cluster.get_metric("term"), 0);
}

TEST_F(SubmissionTest, EscalationTimeoutDoublesUpToItsCap) {
  cluster.start_ready_client();
  submit_orders({"a"});
  for (const Duration timeout : {250ms, 500ms, 500ms}) {
    cluster.advance_time(timeout - 1ms);
    EXPECT_THAT(cluster.take_messages<Escalation>(4), IsEmpty());
    cluster.advance_time(1ms);
    EXPECT_THAT(cluster.take_messages<Escalation>(4), SizeIs(1));
  }
}

TEST_F(SubmissionTest, LeaderCannotPostponeAnEscalationWithNewAdmissions) {
  cluster.start_ready_client();
  submit_orders({"a"});
  for (uint64_t admission_id = 2; admission_id < 7; ++admission_id) {
    cluster.deliver_message({0}, LeaderHint{.admission_id = admission_id});
    cluster.advance_time(escalation_timeout / 5);
  }
  EXPECT_EQ(cluster.get_metric("escalations_total"), 1);
}

TEST_F(SubmissionTest, EscalatesOneEntryUnlessTheLeaderSequencesNothingElse) {
  cluster.start_ready_client();
  submit_orders({"a", "b", "c", "d"});
  for (const size_t entry_count : {1, 3}) {
    cluster.advance_time(escalation_timeout);
    std::vector<sequencer::Entry> entries;
    ASSERT_TRUE(
        sequencer::decode_entries(cluster.take_messages<Escalation>(4).at(0).entries, entries));
    EXPECT_THAT(entries, SizeIs(entry_count));
    cluster.send_acknowledgment(cluster.decide_entries(entries).at(0));
  }
}

TEST_F(SubmissionTest, LeaderCannotRationADeepPipeline) {
  cluster.start_ready_client();
  submit_orders(std::vector<std::string>(100, "a"));
  const std::vector<sequencer::Entry> entries = cluster.take_submitted_entries();
  for (Duration elapsed{}; elapsed < 3s; elapsed += escalation_timeout) {
    cluster.advance_time(escalation_timeout);
    cluster.get_client().poll();
    cluster.deliver_message({4}, sequencer::EscalationRequest{});
    for (const Escalation& escalation : cluster.take_messages<Escalation>(4)) {
      std::vector<sequencer::Entry> run;
      ASSERT_TRUE(sequencer::decode_entries(escalation.entries, run));
      run.push_back(entries[run.back().sequence % entries.size()]);
      for (const sequencer::Attestation& attestation : cluster.decide_entries(run)) {
        cluster.send_acknowledgment(attestation);
      }
    }
  }
  EXPECT_THAT(cluster.outcomes, SizeIs(100));
}

TEST_F(SubmissionTest, LargeEscalationIsSentOnceToEachReplicaThatRequestsIt) {
  cluster.start_ready_client();
  submit_orders({std::string(sequencer::kMaxUnrequestedEscalationBytes, 'a')});
  cluster.advance_time(escalation_timeout);
  EXPECT_THAT(cluster.take_messages<sequencer::EscalationOffer>(4), SizeIs(1));
  cluster.deliver_message({4}, sequencer::EscalationRequest{});
  cluster.deliver_message({4}, sequencer::EscalationRequest{});
  EXPECT_THAT(cluster.take_messages<Escalation>(4), SizeIs(1));
  EXPECT_THAT(cluster.take_messages<Escalation>(3), IsEmpty());
}

TEST_F(SubmissionTest, SlowLeaderWhoseRelaysAreOvertakenGetsNoComplaint) {
  cluster.start_ready_client();
  submit_orders({"a", "b", "c", "d"});
  for (const sequencer::Entry& entry : cluster.take_submitted_entries()) {
    cluster.advance_time(2s);
    const sequencer::Attestation attestation = cluster.decide_entries({entry}).at(0);
    cluster.answer_attestation_requests();
    cluster.send_acknowledgment(attestation);
  }
  EXPECT_EQ(cluster.get_metric("direct_confirmations_total"), 4);
  EXPECT_EQ(cluster.get_metric("complaints_total"), 0);
}

TEST_F(SubmissionTest, LeaderThatDecidesButStaysSilentGetsAComplaintAfterOneConfirmation) {
  cluster.start_ready_client();
  for (const auto& [witnesses, complaint_count] :
       {std::pair(ReplicaIndexes{0, 1, 2}, 0), {{2, 3, 4}, 1}}) {
    decide_orders({"a"});
    cluster.advance_time(escalation_timeout);
    cluster.answer_attestation_requests(witnesses);
    ASSERT_EQ(cluster.get_client().get_pending_count(), 0);
    EXPECT_EQ(
        cluster.get_client().poll() == cluster.get_time() + LeaderMonitor::kWithholdingTimeout,
        complaint_count == 1);
    cluster.advance_time(LeaderMonitor::kWithholdingTimeout - 1ms);
    EXPECT_EQ(cluster.get_metric("complaints_total"), 0);
    cluster.advance_time(1ms);
    EXPECT_EQ(cluster.get_metric("complaints_total"), complaint_count);
    submit_orders({"b"});
    cluster.commit_submissions();
    cluster.advance_time(2 * LeaderMonitor::kTimeoutDecayInterval);
    submit_orders({"c"});
    cluster.commit_submissions();
  }
}

TEST_F(SubmissionTest, WithheldAcknowledgmentsCauseAComplaintAndAStandingRequest) {
  cluster.start_ready_client();
  for (const uint64_t complaint_count : {0, 1}) {
    decide_orders({"a", "b"});
    cluster.advance_time(LeaderMonitor::kWithholdingTimeout);
    cluster.answer_attestation_requests();
    EXPECT_EQ(cluster.get_client().get_pending_count(), 0);
    EXPECT_EQ(cluster.get_metric("complaints_total"), complaint_count);
  }
  decide_orders({"c"});
  cluster.advance_time(LeaderMonitor::kMaxEscalationTimeout);
  EXPECT_EQ(cluster.take_messages<sequencer::AttestationRequest>(2).at(0).count,
            sequencer::kMaxAttestationCount);
  cluster.enter_term(1);
  EXPECT_EQ(cluster.take_messages<sequencer::AttestationRequest>(2).at(0).count, 1);
}

TEST_F(SubmissionTest, WithoutStandbyConnectionsOnlyTheLeaderStaysConnected) {
  cluster.start_ready_client({.has_standby_connections = false});
  EXPECT_THAT(cluster.dialed_keys, ElementsAre(Key(0)));
  cluster.close_replica_link(0);
  cluster.enter_term(1);
  cluster.connect_dialed_replicas();
  submit_orders({"a"});
  cluster.commit_submissions();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
  cluster.advance_time(10s);
  EXPECT_THAT(cluster.dialed_keys, ElementsAre(Key(1)));
}

TEST_F(SubmissionTest, FollowsOnlyAuthenticAndNewerReplicaReplacements) {
  cluster.start_ready_client();
  const auto announce_key = [&](Principal signer, uint8_t version) {
    const config::NodeConfig node{.key = crypto::PrivateKey({version}).get_public_key(),
                                  .key_version = version};
    const config::RegistryChange change{version,
                                        config::ReplaceNode{to_principal(ReplicaId{4}), node}};
    cluster.deliver_message({1}, sequencer::NodeReplacements{{sign_as(signer, change)}});
    return cluster.dialed_keys[4] == node.key;
  };
  EXPECT_FALSE(announce_key(to_principal(ReplicaId{1}), 3));
  EXPECT_FALSE(announce_key(kOperatorPrincipal, 0));
  EXPECT_TRUE(announce_key(kOperatorPrincipal, 3));
  EXPECT_FALSE(announce_key(kOperatorPrincipal, 2));
}

}  // namespace
}  // namespace fenceline::client
