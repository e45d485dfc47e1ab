// Batching, back-pressure, deadlines, and the way of an order to the ingress.
#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using session::Submission;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using SubmissionTest = ClientTest;

TEST_F(SubmissionTest, OrdersBetweenTwoPollsShareEntries) {
  ClientCore& client = cluster.start_ready_client();
  for (size_t index = 0; index <= session::kMaxOrdersPerEntry; ++index) {
    ASSERT_EQ(client.submit("secret").value(), index + 1);
  }
  const std::vector<session::Entry> entries = cluster.take_submitted_entries();
  ASSERT_THAT(entries, SizeIs(2));
  EXPECT_EQ(entries[0].order_count, session::kMaxOrdersPerEntry);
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
  cluster.serve_requests();
  EXPECT_EQ(cluster.get_delivered_payloads(), payloads);
}

TEST_F(SubmissionTest, BackPressureEndsWithAnOutcome) {
  ClientCore& client =
      cluster.start_ready_client({.max_pending_orders = 2, .max_pending_bytes = 20});
  submit_orders({"a"});
  EXPECT_EQ(client.submit(std::string(20, 'x')).error().code, ErrorCode::kBackPressure);
  submit_orders({"b"});
  EXPECT_EQ(client.submit("c").error().code, ErrorCode::kBackPressure);
  cluster.serve_requests();
  EXPECT_EQ(client.submit("c").value(), 3);
}

TEST_F(SubmissionTest, OnlyALargeAndOldBacklogCausesBackPressure) {
  ClientCore& client = cluster.start_client({});
  submit_orders({"a"});
  cluster.advance_time(timeouts::kMaxBacklogAge + 1ms);
  submit_orders(std::vector<std::string>(255, "b"));
  EXPECT_EQ(client.submit("c").error().code, ErrorCode::kBackPressure);
  cluster.connect_dialed_replicas();
  cluster.serve_requests();
  submit_orders(std::vector<std::string>(1000, "c"));
  cluster.advance_time(timeouts::kMaxBacklogAge);
  EXPECT_EQ(client.submit("d").value(), 1257);
}

TEST_F(SubmissionTest, RefusedOrdersBehindAPendingOneCauseNoBackPressure) {
  ClientCore& client = cluster.start_client(
      {.timeout = Duration::max(), .max_pending_orders = 4, .max_pending_bytes = 40});
  for (const std::string_view payload : {"a", "b", "c"}) {
    ASSERT_TRUE(client.submit(payload));
    for (int index = 0; index < 9; ++index) {
      ASSERT_TRUE(client.submit(std::string(20, 'x'), 2ms));
      cluster.advance_time(2ms);
    }
  }
  ASSERT_TRUE(client.submit("d"));
  EXPECT_EQ(client.submit("e").error().code, ErrorCode::kBackPressure);
  cluster.outcomes.clear();
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1), is_committed(11, 2),
                                            is_committed(21, 3), is_committed(31, 4)));
  EXPECT_THAT(cluster.get_delivered_payloads(), ElementsAre("a", "b", "c", "d"));
  EXPECT_EQ(cluster.stream.back().order_number, 31);
}

TEST_F(SubmissionTest, CallbackMaySubmit) {
  const auto submit_next = [&](const OrderOutcome& outcome) {
    if (outcome.order_number < 100) {
      EXPECT_TRUE(cluster.get_client().submit("next"));
    }
  };
  cluster.start_ready_client({.on_outcome = submit_next});
  submit_orders({"first"});
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, SizeIs(100));
}

TEST_F(SubmissionTest, UnsentOrderIsRefusedAtItsDeadlineAndNeverDelivered) {
  ClientCore& client = cluster.start_client({.timeout = Duration::max()});
  ASSERT_TRUE(client.submit("a") && client.submit("b", 10ms) && client.submit("c"));
  cluster.advance_time(10ms);
  cluster.serve_requests();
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
  cluster.connect_dialed_replicas();
  cluster.serve_requests();
  ASSERT_THAT(cluster.outcomes,
              ElementsAre(has_status(1, OrderStatus::kUnknown), is_committed(1, 1)));
  EXPECT_TRUE(cluster.outcomes[1].was_unknown);
}

TEST_F(SubmissionTest, FullDisksRefuseOrdersAndAFalseReportCostsOneTimeout) {
  ClientCore& client = cluster.start_ready_client();
  cluster.deliver_message({0}, session::IngressStatus{.is_storage_full = true});
  ASSERT_TRUE(client.submit("a", 100ms) && client.submit("b"));
  cluster.advance_time(ingress_timeout);
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes,
              ElementsAre(has_status(1, OrderStatus::kRefused), is_committed(2, 1)));
  EXPECT_EQ(cluster.order_error_code, ErrorCode::kNoSpace);
}

TEST_F(SubmissionTest, LatencyAloneDelaysNoOrder) {
  cluster.start_ready_client();
  for (int round_trip = 0; round_trip < 5; ++round_trip) {
    const auto records = decide_orders({"a", "b"});
    ASSERT_THAT(records, SizeIs(2));
    cluster.advance_time(100ms);
    cluster.take_submitted_entries();
    cluster.send_acknowledgment(records[0]);
    cluster.send_acknowledgment(records[1]);
  }
  EXPECT_EQ(cluster.get_metric("retransmissions_total"), 1);
}

TEST_F(SubmissionTest, OrdersShareOneEntryPerIntervalUntilTheIngressWithdrawsIt) {
  cluster.start_ready_client();
  cluster.submission_interval_us = 10'000;
  cluster.send_acknowledgment(decide_orders({"a"})[0]);
  submit_orders({"b", "c", "d"});
  cluster.advance_time(9ms);
  EXPECT_THAT(cluster.take_submitted_entries(), IsEmpty());
  cluster.advance_time(1ms);
  const auto records = decide_orders({});
  EXPECT_EQ(records.at(0).order_count, 3);
  cluster.submission_interval_us = 0;
  cluster.send_acknowledgment(records[0]);
  EXPECT_THAT(decide_orders({"e", "f"}), SizeIs(2));
}

TEST_F(SubmissionTest, FullEntryDoesNotWaitForTheInterval) {
  cluster.start_ready_client();
  cluster.submission_interval_us = 100'000;
  cluster.send_acknowledgment(decide_orders({"a"})[0]);
  EXPECT_EQ(
      decide_orders(std::vector<std::string>(session::kMaxOrdersPerEntry, "b")).at(0).order_count,
      session::kMaxOrdersPerEntry);
}

TEST_F(SubmissionTest, OrderWaitsForTheIntervalOnlyHalfOfItsTimeout) {
  ClientCore& client = cluster.start_ready_client();
  cluster.submission_interval_us = 100'000;
  cluster.send_acknowledgment(decide_orders({"a"})[0]);
  ASSERT_TRUE(client.submit("b", 50ms));
  cluster.advance_time(25ms);
  EXPECT_THAT(decide_orders({}), SizeIs(1));
  EXPECT_THAT(decide_orders({"c"}), IsEmpty());
}

TEST_F(SubmissionTest, IntervalIsCappedBelowTheTimeout) {
  cluster.start_ready_client();
  cluster.submission_interval_us = UINT32_MAX;
  cluster.send_acknowledgment(decide_orders({"a"})[0]);
  submit_orders({"b"});
  cluster.advance_time(ingress_timeout / 2);
  EXPECT_THAT(cluster.take_messages<Submission>(0), SizeIs(1));
}

TEST_F(SubmissionTest, WindowBoundsTheUnacknowledgedEntriesAndBytes) {
  for (const size_t size : {size_t{1}, kMaxOrderBytes}) {
    cluster.start_ready_client();
    submit_orders(std::vector(300, std::string(size, 'x')));
    EXPECT_THAT(cluster.take_submitted_entries(),
                SizeIs(std::min(EntrySender::kMaxPendingEntries - 1,
                                EntrySender::kMaxPendingBytes / size)));
  }
}

TEST_F(SubmissionTest, RetransmitsWithBackoffAndNotIntoABackloggedLink) {
  for (const size_t backlog_bytes : {size_t{0}, kMiB}) {
    cluster.start_ready_client();
    decide_orders({"a", "b"});
    cluster.backlog_bytes = backlog_bytes;
    cluster.advance_time(ingress_timeout - 1ms);
    const size_t frame_count = cluster.take_messages<Submission>(0).size();
    EXPECT_EQ(frame_count > 0, backlog_bytes == 0);
    EXPECT_LE(frame_count, 3);
  }
}

TEST_F(SubmissionTest, FollowsOnlyAuthenticAndNewerReplicaReplacements) {
  cluster.start_ready_client();
  const auto announce_key = [&](Principal signer, uint8_t version) {
    const config::NodeConfig node{.key = crypto::PrivateKey({version}).get_public_key(),
                                  .key_version = version};
    const config::RegistryChange change{version,
                                        config::ReplaceNode{to_principal(ReplicaId{0}), node}};
    cluster.deliver_message({1}, session::NodeReplacements{{sign_as(signer, change)}});
    return cluster.dialed_keys[0] == node.key;
  };
  EXPECT_FALSE(announce_key(to_principal(ReplicaId{1}), 3));
  EXPECT_FALSE(announce_key(kOperatorPrincipal, 0));
  EXPECT_TRUE(announce_key(kOperatorPrincipal, 3));
  EXPECT_FALSE(announce_key(kOperatorPrincipal, 2));
}

TEST_F(SubmissionTest, OneSignatureBoundsTheNumbersAcrossAllRefusedOrders) {
  ClientCore& client = cluster.start_client();
  for (int index = 0; index < 10; ++index) {
    ASSERT_TRUE(client.submit("refused", 1ms));
    ASSERT_TRUE(client.submit("committed"));
  }
  cluster.advance_time(10ms);
  cluster.answer_queries();
  cluster.send_acknowledgment(decide_orders({}).at(0));
  const std::vector<session::EntryRecord> records = decide_orders({});
  ASSERT_THAT(records, SizeIs(11));
  EXPECT_EQ(records.back().series.bound.max_value + records.back().order_count, 20);
}

TEST_F(SubmissionTest, SecondGapEntryWaitsForTheAcknowledgmentOfTheFirst) {
  ClientCore& client = cluster.start_ready_client();
  const auto window =
      decide_orders(std::vector<std::string>(EntrySender::kMaxPendingEntries - 1, "a"));
  // The full window refuses an order, and then makes room for a gap and the next order.
  const auto submit_after_refusal = [&](size_t index) {
    EXPECT_TRUE(client.submit("refused", 1ms));
    EXPECT_TRUE(client.submit("committed"));
    cluster.advance_time(2ms);
    cluster.send_acknowledgment(window.at(index));
    cluster.send_acknowledgment(window.at(index + 1));
    return decide_orders({});
  };
  const auto first_records = submit_after_refusal(0);
  ASSERT_THAT(first_records, SizeIs(2));
  EXPECT_THAT(submit_after_refusal(2), IsEmpty());
  for (size_t index = 4; index < window.size(); ++index) {
    cluster.send_acknowledgment(window[index]);
  }
  cluster.send_acknowledgment(first_records[0]);
  EXPECT_THAT(decide_orders({}), SizeIs(2));
}

}  // namespace
}  // namespace fenceline::client
