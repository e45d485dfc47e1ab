// Tampered, superseded, revoked and closed sessions.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "client/session/session_nonce.h"
#include "client_fixture.h"
#include "wire/key_refusal.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using session::Entry;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class SessionFailureTest : public ClientTest {
 protected:
  // Acts as another process with the client's key.
  void open_rival_session(uint64_t number, WallTime connect_time = {}, int32_t host_offset_ms = 0) {
    session::MoveIssuer issuer(cluster.get_config(), cluster.get_key(to_principal(ClientId{0})),
                               {0}, number, make_session_nonce({connect_time, host_offset_ms}, {}),
                               session::Numbering::kRestart, {});
    const Bytes payload = wire::encode(issuer.issue_move({0}));
    ASSERT_THAT(
        cluster.decide_entries({{.kind = session::EntryKind::kMove, .payload = payload}}, 0),
        SizeIs(1));
  }

  // Dials of the other replicas stay pending.
  void fail_dials_for(Duration duration, const std::set<uint32_t>& refusing_replicas,
                      const std::set<uint32_t>& stopped_replicas = {}) {
    const auto is_failing = [&](const auto& dial) {
      return refusing_replicas.contains(dial.first) || stopped_replicas.contains(dial.first);
    };
    for (Duration time{}; time < duration; time += 100ms) {
      cluster.advance_time(100ms);
      while (std::ranges::any_of(cluster.dialed_keys, is_failing)) {
        const uint32_t replica = std::ranges::find_if(cluster.dialed_keys, is_failing)->first;
        cluster.get_client().on_connect_failed(
            to_principal(ReplicaId{replica}),
            refusing_replicas.contains(replica)
                ? Error{ErrorCode::kUnauthorized, wire::kKeyRefusalMessage}
                : Error{ErrorCode::kUnavailable, "connection refused"});
        cluster.get_client().poll();
      }
    }
  }

  // Replicas 3 and 4 state a clock that is wrong by `offset`, and the ingress relays only one
  // other.
  void answer_with_false_clocks(Duration offset, Duration session_age = {},
                                Duration false_session_age = {}) {
    for (auto requests = cluster.take_messages<session::QueryRequest>(0); !requests.empty();
         requests = cluster.take_messages<session::QueryRequest>(0)) {
      auto status = std::get<session::ClientStatus>(cluster.compute_answer(requests.back().query));
      status.min_session_age = session_age;
      cluster.send_answer(requests.back(), status, {0});
      status.min_session_age = false_session_age;
      status.wall_time += offset;
      cluster.send_answer(requests.back(), status, {3, 4});
    }
  }

  // The resumption has the timestamp `time`. Replica 0 states `age` for it, and replicas 3 and 4
  // state `other_age`.
  void answer_with_resumption(WallTime time, Duration age, Duration other_age) {
    for (auto requests = cluster.take_messages<session::QueryRequest>(0); !requests.empty();
         requests = cluster.take_messages<session::QueryRequest>(0)) {
      auto status = std::get<session::ClientStatus>(cluster.compute_answer(requests.back().query));
      status.resumption_time = time;
      status.min_resumption_age = age;
      cluster.send_answer(requests.back(), status, {0});
      status.min_resumption_age = other_age;
      cluster.send_answer(requests.back(), status, {3, 4});
    }
  }

  void start_client_before_successor(Duration clock_offset,
                                     ClientOptions options = {.should_resume = true,
                                                              .has_waiting_orders = true}) {
    cluster.client_clock_offset = clock_offset;
    cluster.start_client(std::move(options));
    cluster.advance_time(20ms);
    open_rival_session(1, cluster.wall_time);
    cluster.advance_time(20ms);
  }

  void serve_next_ingress() {
    cluster.advance_time(ingress_timeout);
    cluster.serve_requests();
  }
};

TEST_F(SessionFailureTest, RepairRepeatsOnlyTheVoidOrdersAndClosesNoSession) {
  cluster.start_ready_client();
  const std::vector<std::string> payloads = {"1", "2", "3", "4", "5", "6", "7"};
  const auto records = decide_orders(payloads, /*tampered_index=*/4);
  for (const size_t index : {0, 1, 6}) {
    cluster.send_acknowledgment(records.at(index));
  }
  cluster.serve_requests();
  EXPECT_EQ(cluster.get_delivered_payloads(), payloads);
  EXPECT_THAT(
      cluster.outcomes,
      ElementsAre(is_committed(1, 1), is_committed(2, 2), is_committed(3, 3), is_committed(4, 4),
                  is_committed(5, 8), is_committed(6, 9), is_committed(7, 10)));
  EXPECT_THAT(cluster.session_events, ElementsAre(SessionEventKind::kOpened));
  EXPECT_EQ(cluster.get_ingress(), 1);
}

TEST_F(SessionFailureTest, MoveFencesTheEntriesThatTheOldIngressHolds) {
  cluster.start_ready_client();
  decide_orders({"a"});
  submit_orders({"b"});
  const std::vector<Entry> withheld_entries = cluster.take_submitted_entries();
  serve_next_ingress();
  EXPECT_THAT(cluster.decide_entries(withheld_entries, 0), IsEmpty());
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1), is_committed(2, 2)));
  EXPECT_THAT(cluster.get_delivered_payloads(), ElementsAre("a", "b"));
}

TEST_F(SessionFailureTest, SequenceNumberThatRecursAfterAMoveHasAnotherKeystream) {
  cluster.start_ready_client();
  const std::string payload(32, 'x');
  submit_orders({payload, payload});
  const Entry lost_entry = cluster.take_submitted_entries().at(1);
  cluster.close_replica_link(0);
  cluster.send_acknowledgment(decide_orders({}).at(0));
  const session::EntryRecord record = decide_orders({}).at(0);
  ASSERT_EQ(record.entry.sequence, 2);
  EXPECT_NE(copy_bytes(record.payload.subspan(16, 16)),
            copy_bytes(lost_entry.payload.subspan(16, 16)));
}

TEST_F(SessionFailureTest, TwoLiarsCannotEndASession) {
  cluster.start_ready_client();
  const session::EntryRecord record = decide_orders({"a"})[0];
  cluster.deliver_message({0}, session::SessionEndHint{1});
  const auto request = cluster.take_messages<session::QueryRequest>(0).at(0);
  cluster.send_answer(request, session::ClientStatus{.is_key_revoked = true}, {3, 4});
  cluster.send_answer(request, cluster.compute_answer(request.query), {0});
  cluster.send_acknowledgment(record);
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
  EXPECT_TRUE(cluster.get_client().is_ready());
}

TEST_F(SessionFailureTest, SupersededClientCommitsThePrefixAndRefusesTheRest) {
  ClientCore& client = cluster.start_ready_client();
  open_rival_session(decide_orders({"a"})[0].entry.session + 1);
  decide_orders({"b"});
  serve_next_ingress();
  EXPECT_THAT(cluster.outcomes,
              ElementsAre(is_committed(1, 1), has_status(2, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
  EXPECT_THAT(client.submit("c").error().message, testing::HasSubstr("another process"));
}

TEST_F(SessionFailureTest, ReadSucceedsBeforeTheEndIsConfirmedAndFailsWithItsCause) {
  ClientCore& client = cluster.start_ready_client();
  cluster.send_acknowledgment(decide_orders({"a"})[0]);
  open_rival_session(2);
  cluster.deliver_message({0}, session::SessionEndHint{1});
  const auto status_request = cluster.take_messages<session::QueryRequest>(0).at(0);
  std::vector<Result<std::vector<OrderRange>>> histories;
  client.read_order_history(1, append_to(histories));
  cluster.serve_requests();
  ASSERT_THAT(histories, SizeIs(1));
  EXPECT_THAT(histories[0].value(), SizeIs(1));

  client.read_order_history(1, append_to(histories));
  ASSERT_THAT(cluster.take_messages<session::QueryRequest>(0), SizeIs(1));
  cluster.send_answer(status_request, cluster.compute_answer(status_request.query));
  ASSERT_THAT(histories, SizeIs(2));
  EXPECT_THAT(histories[1].error().message, testing::HasSubstr("another process"));
}

TEST_F(SessionFailureTest, SupersededClientNeedsNoAcknowledgedEntryToRefuseAnOrder) {
  cluster.start_ready_client();
  cluster.remove_history();
  open_rival_session(2);
  decide_orders({"a"});
  serve_next_ingress();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
}

TEST_F(SessionFailureTest, SupersededOpeningIsNotRepeatedAlthoughItWasNotAcknowledged) {
  cluster.start_client();
  cluster.answer_queries();
  open_rival_session(decide_orders({"a"}).at(0).entry.session + 1);
  cluster.deliver_message({0}, session::SessionEndHint{1});
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

TEST_F(SessionFailureTest, LostOpeningDoesNotSupersedeTheSuccessorThatTookItsNumber) {
  cluster.start_client();
  cluster.answer_queries();
  submit_orders({"a"});
  ASSERT_THAT(cluster.take_submitted_entries(), SizeIs(1));
  open_rival_session(1, cluster.wall_time + 1s);
  cluster.deliver_message({0}, session::SessionEndHint{1});
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
  EXPECT_THAT(cluster.session_events, ElementsAre(SessionEventKind::kOpened));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

TEST_F(SessionFailureTest, LateFirstStatusDoesNotSupersedeTheSuccessor) {
  cluster.start_client();
  submit_orders({"a"});
  open_rival_session(1, cluster.wall_time + 1s);
  cluster.wall_time += 2s;
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
  EXPECT_THAT(cluster.session_events, ElementsAre(SessionEventKind::kOpened));
}

class ClockOffsetTest : public SessionFailureTest, public testing::WithParamInterface<int> {
 protected:
  const Duration offset = std::chrono::milliseconds(GetParam());
};

TEST_P(ClockOffsetTest, OldClientYieldsToItsSuccessor) {
  start_client_before_successor(offset);
  cluster.serve_requests();
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
  EXPECT_THAT(cluster.session_events, ElementsAre(SessionEventKind::kOpened));
}

TEST_P(ClockOffsetTest, RestartedClientFollowsTheLateOpeningOfItsPredecessor) {
  cluster.client_clock_offset = offset;
  cluster.start_client();
  cluster.answer_queries();
  const std::vector<Entry> opening = cluster.take_submitted_entries();
  cluster.advance_time(1ms);

  cluster.client_clock_offset = -offset;
  cluster.start_client();
  cluster.answer_queries();
  ASSERT_THAT(cluster.decide_entries(opening), SizeIs(1));
  cluster.deliver_message({0}, session::SessionEndHint{1});
  cluster.serve_requests();
  EXPECT_TRUE(cluster.get_client().is_ready());
}

TEST_P(ClockOffsetTest, LiarsCannotHideTheSuccessorOfAClientWithACorrectClock) {
  start_client_before_successor({});
  answer_with_false_clocks(offset);
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

TEST_P(ClockOffsetTest, LiarsCannotCloseARestartedClientWithACorrectClock) {
  cluster.start_client();
  open_rival_session(1, cluster.wall_time - 1ms);
  cluster.advance_time(40ms);
  answer_with_false_clocks(offset);
  cluster.serve_requests();
  EXPECT_TRUE(cluster.get_client().is_ready());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ClockOffsetTest, testing::Values(-60'000, -30, 30, 60'000));

// No clock shows that the rival started later.
TEST_F(SessionFailureTest, NumbersProtectAnOldClientWhoseWrongClockTheReplicasShare) {
  cluster.client_clock_offset = 1h;
  cluster.start_ready_client({.first_order_number = 1});
  decide_orders({"a"});
  cluster.start_client({.first_order_number = 1});
  submit_orders({"a"});
  cluster.advance_time(20ms);
  open_rival_session(2, cluster.wall_time);
  cluster.advance_time(20ms);
  answer_with_false_clocks(1h);
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
  EXPECT_THAT(cluster.get_delivered_payloads(), ElementsAre("a"));
}

TEST_P(ClockOffsetTest, NoClockRefusesAClientThatResumes) {
  start_client_before_successor(offset, {.should_resume = true});
  cluster.serve_requests();
  EXPECT_TRUE(cluster.get_client().is_ready());
}

TEST_F(SessionFailureTest, OldNumberedClientLeavesTheSessionToItsSuccessor) {
  start_client_before_successor({}, {.first_order_number = 1});
  cluster.serve_requests();
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
  EXPECT_THAT(cluster.session_events, ElementsAre(SessionEventKind::kOpened));
}

// A callback has blocked for 6 s, in which the stream key may have been rotated.
TEST_F(SessionFailureTest, OrderOfASlowCallbackWaitsForANewTimeProof) {
  static TimePoint call_time;
  ClientCore& client = cluster.start_ready_client();
  call_time = cluster.get_time() + 6s;
  client.set_coarse_clock([] { return call_time; });
  submit_orders({"a"});
  EXPECT_THAT(cluster.take_submitted_entries(),
              ElementsAre(testing::Field(&Entry::kind, session::EntryKind::kMove)));
}

// The leader's clock is behind, so the timestamp precedes the start.
TEST_F(SessionFailureTest, OrderThatMayPrecedeTheResumptionIsRefused) {
  cluster.start_client();
  submit_orders({"a"});
  cluster.advance_time(100ms);
  answer_with_resumption(cluster.wall_time - 1s, 10ms, 10ms);
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
  EXPECT_THAT(cluster.take_submitted_entries(), SizeIs(1));
}

TEST_F(SessionFailureTest, NumberedOrderThatMayPrecedeTheResumptionClosesItsClient) {
  cluster.start_client({.first_order_number = 1});
  submit_orders({"a"});
  cluster.advance_time(100ms);
  answer_with_resumption(cluster.wall_time - 1s, 10ms, 10ms);
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kSuspended);
}

TEST_F(SessionFailureTest, OrderAfterTheResumptionIsKeptWhateverTheTimestamp) {
  cluster.start_client();
  submit_orders({"a"});
  cluster.advance_time(100ms);
  answer_with_resumption(cluster.wall_time + 1h, 110ms, 110ms);
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  EXPECT_THAT(cluster.take_submitted_entries(), SizeIs(1));
}

TEST_F(SessionFailureTest, LaggingReplicaAndFastLeaderDoNotCloseAClientAfterTheResumption) {
  cluster.start_client({.should_resume = true, .has_waiting_orders = true});
  cluster.advance_time(100ms);
  answer_with_resumption(cluster.wall_time + 1s, 0ms, 110ms);
  EXPECT_THAT(cluster.take_submitted_entries(), SizeIs(1));
}

// The whole quorum has lagged, and the leader's clock is ahead.
TEST_F(SessionFailureTest, ClientWithoutOrdersOpensJustAfterTheResumption) {
  cluster.start_client({.should_resume = true});
  cluster.advance_time(100ms);
  answer_with_resumption(cluster.wall_time + 1s, 0ms, 0ms);
  EXPECT_THAT(cluster.take_submitted_entries(), SizeIs(1));
}

TEST_F(SessionFailureTest, LiarsCannotHideAMissedSuspension) {
  cluster.start_client({.should_resume = true, .has_waiting_orders = true});
  cluster.advance_time(100ms);
  answer_with_resumption(cluster.wall_time + 5s, 10ms, 1h);
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kSuspended);
}

// The predecessor started while the host's clock was 601 ms ahead, and its opening committed late.
TEST_F(SessionFailureTest, StepOfTheHostsClockDoesNotCloseAResumingClient) {
  cluster.start_client({.should_resume = true});
  open_rival_session(1, cluster.wall_time - 550ms, /*host_offset_ms=*/579);
  cluster.advance_time(447ms);
  cluster.serve_requests();
  EXPECT_TRUE(cluster.get_client().is_ready());
}

TEST_P(ClockOffsetTest, NoClockGrantsASecondOpeningToAClientThatHoldsOrders) {
  for (const bool has_waiting_orders : {false, true}) {
    ClientCore& client = cluster.start_client(
        {.should_resume = has_waiting_orders, .has_waiting_orders = has_waiting_orders});
    cluster.answer_queries();
    EXPECT_EQ(client.submit("a").has_value(), !has_waiting_orders);
    const uint64_t number = has_waiting_orders ? 2 : 1;
    open_rival_session(number, cluster.wall_time + offset);
    cluster.deliver_message({0}, session::SessionEndHint{number});
    cluster.serve_requests();
    ASSERT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
    EXPECT_THAT(client.submit("b").error().message, testing::HasSubstr("while this one tried"));
    EXPECT_EQ(std::ranges::count(cluster.session_events, SessionEventKind::kOpened), number);
  }
  EXPECT_THAT(cluster.stream, IsEmpty());
}

// Both hosts have one clock, and the two quorums' clocks differ from it and from each other.
TEST_F(SessionFailureTest, OldClientYieldsAlthoughItsSuccessorsQuorumIsBehind) {
  cluster.client_clock_offset = 500ms;
  cluster.start_client({.should_resume = true, .has_waiting_orders = true});
  cluster.advance_time(20ms);
  open_rival_session(1, cluster.wall_time - 500ms, /*host_offset_ms=*/1000);
  cluster.advance_time(20ms);
  cluster.serve_requests();
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

// With f = 0, the successor has asked another replica, whose clock is 1 s behind.
TEST_F(SessionFailureTest, OldClientYieldsAlthoughADisjointQuorumIsBehind) {
  StartTime start_time(cluster);
  cluster.start_client();
  cluster.advance_time(20ms);
  const session::Nonce nonce = make_session_nonce({cluster.wall_time - 1s, 1000}, {});
  cluster.advance_time(20ms);
  start_time.record_status(start_time.get_age(), cluster.wall_time, cluster.wall_time, {});
  EXPECT_TRUE(start_time.is_successor({.session_nonce = nonce}));
}

TEST_F(SessionFailureTest, OutageDoesNotHideAFastClock) {
  const WallTime start_time = cluster.wall_time;
  cluster.client_clock_offset = 200ms;
  cluster.start_client();
  cluster.advance_time(300ms);
  cluster.serve_requests();
  const auto status =
      std::get<session::ClientStatus>(cluster.compute_answer(session::StatusQuery{}));
  EXPECT_EQ(get_opening_time(status.session_nonce).time, start_time);
}

TEST_F(SessionFailureTest, OutageCostsACorrectClockNoSecondStatus) {
  cluster.start_client();
  cluster.advance_time(300ms);
  ASSERT_TRUE(cluster.answer_queries());
  EXPECT_FALSE(cluster.answer_queries());
}

// The client observes the same as an older one whose quorum is ahead, and that one must yield.
TEST_F(SessionFailureTest, NewestClientWithASlowClockIsToldThatClocksRefusedIt) {
  cluster.client_clock_offset = -30ms;
  ClientCore& client = cluster.start_client();
  submit_orders({"a"});
  open_rival_session(1, cluster.wall_time - 10ms);
  cluster.advance_time(40ms);
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
  EXPECT_THAT(client.submit("b").error().message,
              testing::HasSubstr("session 1 of client 0, and the clocks, which can be wrong"));
}

TEST_F(SessionFailureTest, SessionThatIsOlderThanTheClientIsSupersededWhateverItsTime) {
  start_client_before_successor({});
  answer_with_false_clocks({}, 1s, 1s);
  cluster.serve_requests();
  EXPECT_TRUE(cluster.get_client().is_ready());
}

// One host runs both clients. The predecessor's quorum was 30 ms ahead of this client's, in which
// two replicas have only just applied the opening.
TEST_F(SessionFailureTest, LaggingReplicasDoNotRefuseASequentialClient) {
  cluster.client_clock_offset = -1s;
  cluster.start_client();
  open_rival_session(1, cluster.wall_time + 20ms, /*host_offset_ms=*/-1030);
  cluster.advance_time(40ms);
  answer_with_false_clocks({}, 45ms, 0ms);
  cluster.serve_requests();
  EXPECT_TRUE(cluster.get_client().is_ready());
}

// The successor's host is 1 s behind, so only the replicas' clock orders the two clients. In the
// first status, every session is older than the query.
TEST_F(SessionFailureTest, OldClientYieldsToASuccessorOnASlowHost) {
  cluster.start_client();
  cluster.advance_time(20ms);
  open_rival_session(1, cluster.wall_time, /*host_offset_ms=*/-1000);
  cluster.advance_time(20ms);
  answer_with_false_clocks({}, 20ms, 0ms);
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

TEST_F(SessionFailureTest, AgeOfAnEarlierSessionDoesNotHideASuccessorOnASlowHost) {
  cluster.start_client();
  auto earlier_status =
      std::get<session::ClientStatus>(cluster.compute_answer(session::StatusQuery{}));
  earlier_status.min_session_age = 1h;
  cluster.advance_time(20ms);
  open_rival_session(1, cluster.wall_time, /*host_offset_ms=*/-1000);
  cluster.advance_time(20ms);
  for (auto requests = cluster.take_messages<session::QueryRequest>(0); !requests.empty();
       requests = cluster.take_messages<session::QueryRequest>(0)) {
    cluster.send_answer(requests.back(), earlier_status, {3});
    cluster.send_answer(requests.back(), cluster.compute_answer(requests.back().query));
  }
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

TEST_F(SessionFailureTest, DistantClientYieldsToASuccessorThatOpenedWithinItsLatency) {
  start_client_before_successor({});
  const WallTime opening_time = cluster.wall_time - 20ms;
  for (auto requests = cluster.take_messages<session::QueryRequest>(0); !requests.empty();
       requests = cluster.take_messages<session::QueryRequest>(0)) {
    cluster.advance_time(30ms);
    auto status = std::get<session::ClientStatus>(cluster.compute_answer(requests.back().query));
    status.min_session_age = cluster.wall_time - opening_time;
    cluster.send_answer(requests.back(), status);
  }
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

TEST_F(SessionFailureTest, LiarsCannotOverstateTheAgeOfASuccessorsSession) {
  start_client_before_successor({});
  answer_with_false_clocks({}, 20ms, 1h);
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

TEST_F(SessionFailureTest, PredecessorWhoseClockIsAheadDoesNotBlockTheIdentifier) {
  cluster.start_client();
  submit_orders({"a"});
  open_rival_session(1, cluster.wall_time + 1h);
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
}

TEST_F(SessionFailureTest, ClockThatSteppedBackDoesNotBlockAResumption) {
  cluster.start_client({.should_resume = true});
  cluster.answer_queries();
  open_rival_session(1, cluster.wall_time + 1s);
  cluster.deliver_message({0}, session::SessionEndHint{1});
  cluster.serve_requests();
  EXPECT_TRUE(cluster.get_client().is_ready());
}

TEST_F(SessionFailureTest, OnlyNumberedOrdersRepeatALostOpeningAfterTwoSessionsOfOlderClients) {
  uint64_t session_number = 0;
  for (const auto first_order_number : {std::optional<uint64_t>(), std::optional<uint64_t>(1)}) {
    cluster.start_client({.first_order_number = first_order_number});
    cluster.answer_queries();
    submit_orders({"a"});
    open_rival_session(++session_number, cluster.wall_time - 2s);
    open_rival_session(++session_number, cluster.wall_time - 1s);
    cluster.serve_requests();
    EXPECT_THAT(cluster.outcomes,
                ElementsAre(first_order_number ? is_committed(1, 1)
                                               : has_status(1, OrderStatus::kRefused)));
  }
}

TEST_F(SessionFailureTest, EndHintDuringAStatusQueryCausesAnotherQuery) {
  cluster.start_ready_client();
  cluster.deliver_message({0}, session::SessionEndHint{1});
  const auto request = cluster.take_messages<session::QueryRequest>(0).at(0);
  const session::Answer stale_status = cluster.compute_answer(request.query);
  open_rival_session(2);
  cluster.deliver_message({1}, session::SessionEndHint{1});
  cluster.send_answer(request, stale_status);
  cluster.serve_requests();
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

TEST_F(SessionFailureTest, StandbyReportsTheEndThatASilentIngressOmits) {
  cluster.start_ready_client();
  open_rival_session(2);
  cluster.deliver_message({1}, session::SessionEndHint{1});
  serve_next_ingress();
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
}

TEST_F(SessionFailureTest, OrderAfterAnEndHintIsRefusedWithoutHistory) {
  cluster.start_ready_client();
  open_rival_session(2);
  cluster.deliver_message({0}, session::SessionEndHint{1});
  submit_orders({"a"});
  EXPECT_THAT(cluster.take_submitted_entries(), IsEmpty());
  cluster.answer_queries();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
}

TEST_F(SessionFailureTest, RepeatedFalseEndHintsDelayNoOrder) {
  cluster.start_ready_client();
  cluster.deliver_message({0, 1}, session::SessionEndHint{1});
  cluster.serve_requests();
  cluster.deliver_message({1}, session::SessionEndHint{1});
  EXPECT_FALSE(cluster.answer_queries());
  cluster.deliver_message({0}, session::SessionEndHint{1});
  submit_orders({"a"});
  EXPECT_THAT(cluster.take_submitted_entries(), SizeIs(1));
}

TEST_F(SessionFailureTest, RecoveryFromTamperingDoesNotSupersedeANewerProcess) {
  cluster.start_ready_client();
  open_rival_session(decide_orders({"a"}, /*tampered_index=*/0)[0].entry.session + 1);
  serve_next_ingress();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
  EXPECT_THAT(cluster.get_delivered_payloads(), IsEmpty());
}

TEST_F(SessionFailureTest, ExpiredEvidenceLeavesSentOrdersUnknown) {
  cluster.start_ready_client();
  decide_orders({"a"});
  cluster.remove_history();
  cluster.close_replica_link(0);
  submit_orders({"unsent"});
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kUnknown),
                                            has_status(2, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kOutOfRetention);
}

TEST_F(SessionFailureTest, RevocationRefusesPendingOrders) {
  cluster.start_ready_client();
  cluster.change_registry(config::RevokeClient{});
  decide_orders({"a"});
  serve_next_ingress();
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnauthorized);
}

TEST_F(SessionFailureTest, ClientThatMissedItsRevocationClosesOnceAQuorumRefusesItsKey) {
  ClientCore& client = cluster.start_ready_client({.timeout = 2h});
  submit_orders({"a"});
  cluster.close_replica_link(0);
  cluster.close_replica_link(1);
  fail_dials_for(1h, /*refusing_replicas=*/{2, 3}, /*stopped_replicas=*/{0, 1, 4});
  EXPECT_FALSE(cluster.close_error_code);
  EXPECT_EQ(client.get_connection_error().value().code, ErrorCode::kUnavailable);

  fail_dials_for(1s, /*refusing_replicas=*/{2, 3, 4}, /*stopped_replicas=*/{0, 1});
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnauthorized);
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(1, OrderStatus::kUnknown)));
}

TEST_F(SessionFailureTest, LiarsThatAcceptARevokedKeyCannotDelayTheClose) {
  cluster.start_ready_client();
  submit_orders({"a"});
  for (Duration time{}; time < 5s; time += 100ms) {
    fail_dials_for(100ms, /*refusing_replicas=*/{2, 3, 4});
    cluster.connect_dialed_replicas();
    cluster.deliver_message({0, 1}, session::IngressStatus{});
  }
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnauthorized);
}

TEST_F(SessionFailureTest, RefusalFromBeforeTheRegistrationDoesNotJoinThoseOfTwoLiars) {
  ClientCore& client = cluster.start_client();
  cluster.close_replica_link(0);
  fail_dials_for(1s, /*refusing_replicas=*/{0, 1, 2, 3, 4});
  ASSERT_EQ(client.get_connection_error().value().code, ErrorCode::kUnauthorized);

  cluster.advance_time(500ms);
  cluster.connect_dialed_replicas();
  ASSERT_TRUE(cluster.answer_queries());
  const uint32_t ingress = cluster.get_ingress();
  cluster.close_replica_link(ingress);
  fail_dials_for(10s, {ingress, (ingress + 1) % ScriptedCluster::kReplicaCount});
  EXPECT_FALSE(cluster.close_error_code);
  EXPECT_EQ(client.get_connection_error().value().code, ErrorCode::kUnavailable);
}

TEST(KeyRefusalsTest, DialThatBeganBeforeTheConfirmationDoesNotCount) {
  const Error refusal{ErrorCode::kUnauthorized, wire::kKeyRefusalMessage};
  KeyRefusals refusals(/*quorum_size=*/3);
  refusals.confirm_registration(TimePoint(2s));
  refusals.record_refusal({0}, TimePoint(1s), refusal);
  refusals.record_refusal({1}, TimePoint(3s), refusal);
  refusals.record_refusal({2}, TimePoint(3s), refusal);
  EXPECT_FALSE(refusals.is_key_revoked());
  refusals.record_refusal({0}, TimePoint(3s), refusal);
  EXPECT_TRUE(refusals.is_key_revoked());
}

TEST_F(SessionFailureTest, ReadUnderAnUnknownKeyFailsOnlyByRefusalsThatFollowIt) {
  ClientCore& client = cluster.start_client({.is_read_only = true});
  cluster.close_replica_link(0);
  std::vector<Result<uint64_t>> results;
  client.read_latest_slot(append_to(results));
  fail_dials_for(1s, /*refusing_replicas=*/{0, 1, 2, 3, 4});
  ASSERT_THAT(results, SizeIs(1));
  EXPECT_EQ(results[0].error().code, ErrorCode::kUnauthorized);

  client.read_latest_slot(append_to(results));
  cluster.advance_time(500ms);
  cluster.connect_dialed_replicas();
  cluster.serve_requests();
  ASSERT_THAT(results, SizeIs(2));
  EXPECT_TRUE(results[1]);
}

TEST_F(SessionFailureTest, TakenSessionNumberCostsOneRetryAndLiarsCannotRaiseIt) {
  cluster.start_client();
  cluster.answer_queries();
  open_rival_session(1);
  EXPECT_THAT(decide_orders({}), IsEmpty());
  cluster.deliver_message({0}, session::SessionEndHint{1});
  const auto request = cluster.take_messages<session::QueryRequest>(0).at(0);
  cluster.send_answer(request, session::ClientStatus{.latest_session = 9}, {3, 4});
  for (const uint32_t replica : {0, 1, 2}) {
    cluster.send_answer(request, cluster.compute_answer(request.query), {replica});
  }
  EXPECT_EQ(decide_orders({}).at(0).entry.session, 2);
  EXPECT_EQ(cluster.get_metric("session_number_conflicts_total"), 1);
}

TEST_F(SessionFailureTest, CloseWithoutAnAcknowledgmentIsStillReportedAsTheClientsOwn) {
  ClientCore& client = cluster.start_ready_client();
  client.close_session();
  ASSERT_THAT(decide_orders({}), SizeIs(1));
  serve_next_ingress();
  ASSERT_TRUE(cluster.close_error_code);
  EXPECT_THAT(client.submit("a").error().message, testing::HasSubstr("close_session"));
}

TEST_F(SessionFailureTest, CloseSessionFollowsThePendingOrders) {
  ClientCore& client = cluster.start_client();
  submit_orders({"a", "b"});
  client.close_session();
  EXPECT_FALSE(client.submit("c"));
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1), is_committed(2, 2)));
  EXPECT_THAT(cluster.session_events,
              ElementsAre(SessionEventKind::kOpened, SessionEventKind::kClosed));
  EXPECT_TRUE(cluster.close_error_code);
  EXPECT_THAT(cluster.dialed_keys, IsEmpty());
}

int draw_below(int bound) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0, bound)); }

// Drops, alters and replays entries and moves, and withholds acknowledgments.
void run_lying_ingress(ScriptedCluster& cluster,
                       std::vector<std::pair<Entry, uint32_t>>& seen_entries) {
  const std::vector<Entry> entries = cluster.take_submitted_entries();
  const uint32_t current_ingress = cluster.get_ingress();
  for (Entry entry : entries) {
    uint32_t ingress = current_ingress;
    seen_entries.emplace_back(entry, ingress);
    const auto& earlier = seen_entries[draw_below(seen_entries.size())];
    const int action = draw_below(8);
    if (action == 0) {
      std::tie(entry, ingress) = earlier;
    } else if (action == 1) {
      const session::DigestTag previous_tag = std::exchange(entry, earlier.first).previous_tag;
      entry.previous_tag = previous_tag;
    }
    for (const session::EntryRecord& record : cluster.decide_entries({entry}, ingress)) {
      if (draw_below(3) != 0) {
        cluster.send_acknowledgment(record);
      }
    }
  }
}

RC_GTEST_PROP(SessionProperty, EveryOrderIsDeliveredOnceAtItsAcknowledgedSlot, ()) {
  ScriptedCluster cluster;
  ClientCore& client = cluster.start_ready_client({.timeout = Duration::max()});
  std::vector<std::string> payloads;
  std::vector<std::pair<Entry, uint32_t>> seen_entries;
  const auto restore_link = [&] {
    for (cluster.connect_dialed_replicas(); !client.get_ingress();
         cluster.connect_dialed_replicas()) {
      cluster.advance_time(100ms);
    }
  };
  for (int step = 0; step < 80; ++step, restore_link()) {
    const int action = draw_below(10);
    if (action < 4) {
      RC_ASSERT(client.submit(payloads.emplace_back(std::to_string(step))).has_value());
    } else if (action < 7) {
      run_lying_ingress(cluster, seen_entries);
    } else if (action == 7) {
      cluster.close_replica_link(cluster.get_ingress());
    } else if (action == 8) {
      cluster.advance_time(400ms);
    } else {
      cluster.answer_queries();
    }
  }
  cluster.close_replica_link(cluster.get_ingress());
  restore_link();
  cluster.serve_requests();
  RC_ASSERT(cluster.get_delivered_payloads() == payloads);
  RC_ASSERT(cluster.outcomes.size() == payloads.size());
  for (size_t index = 0; index < payloads.size(); ++index) {
    RC_ASSERT(cluster.stream.at(cluster.outcomes[index].slot - 1).payload == payloads[index]);
  }
}

}  // namespace
}  // namespace fenceline::client
