// Verified reads of slots.
#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using session::ClientStatus;
using session::QueryRequest;
using testing::FieldsAre;
using testing::IsEmpty;
using testing::SizeIs;

class ReadTest : public ClientTest {
 protected:
  // Commits orders "a" and "b" in one entry.
  void SetUp() override {
    cluster.start_client({.timeout = 5s});
    submit_orders({"a", "b"});
    cluster.serve_requests();
    cluster.connect_dialed_replicas();
  }

  void read_slot(uint64_t slot) { cluster.get_client().read_slot(slot, append_to(contents)); }
  void read_latest_slot() { cluster.get_client().read_latest_slot(append_to(latest_slots)); }
  QueryRequest take_request() { return cluster.take_messages<QueryRequest>(0).at(0); }
  void answer_requests(uint32_t replica) {
    for (const QueryRequest& request : cluster.take_messages<QueryRequest>(replica)) {
      cluster.send_answer(request, cluster.compute_answer(request.query), {0, 1, 2}, replica);
    }
  }
  // Commits one entry for each query of a full window.
  void commit_many_entries() {
    submit_orders(std::vector<std::string>(session::kMaxPendingQueries, "c"));
    cluster.serve_requests();
  }

  std::vector<Result<SlotContent>> contents;
  std::vector<Result<uint64_t>> latest_slots;
};

TEST_F(ReadTest, TwoLiarsCannotDenyOrFalsifyASlot) {
  read_slot(2);
  const QueryRequest request = take_request();
  cluster.send_answer(request, session::OutOfRetention{}, {0, 1});
  cluster.send_answer(request, session::EntryRecord{}, {0, 1});
  EXPECT_THAT(contents, IsEmpty());
  cluster.send_answer(request, cluster.compute_answer(request.query), {2, 3, 4});
  EXPECT_THAT(contents.at(0).value().own_order, testing::Optional(FieldsAre(2, "b")));
}

TEST_F(ReadTest, OnlyARejectedAnswerChangesTheRequestId) {
  read_slot(2);
  const QueryRequest request = take_request();
  cluster.advance_time(ingress_timeout / 4);
  EXPECT_EQ(take_request().request_id, request.request_id);
  cluster.send_answer(request, cluster.compute_answer(request.query), {0, 1});
  cluster.advance_time(ingress_timeout / 2);
  const QueryRequest repetition = take_request();
  EXPECT_NE(repetition.request_id, request.request_id);
  cluster.send_answer(repetition, cluster.compute_answer(request.query), {0, 1, 2});
  EXPECT_THAT(contents, SizeIs(1));
}

TEST_F(ReadTest, LinkThatReceivesBytesIsNotSilent) {
  cluster.received_bytes_per_ms = 125;
  read_slot(2);
  const QueryRequest request = take_request();
  cluster.advance_time(ingress_timeout);
  cluster.advance_time(1s);
  ASSERT_TRUE(cluster.dialed_keys.contains(0));
  cluster.send_answer(request, cluster.compute_answer(request.query), {0, 1, 2}, 0);
  EXPECT_THAT(contents, SizeIs(1));
}

TEST_F(ReadTest, MissingSlotNeedsFreshStatementsOfAQuorum) {
  read_slot(3);
  const QueryRequest request = take_request();
  cluster.send_answer(request, ClientStatus{2}, {0, 1});
  cluster.send_answer(request, ClientStatus{2}, {1});
  EXPECT_THAT(contents, IsEmpty());
  cluster.send_answer(request, ClientStatus{2}, {2});
  EXPECT_EQ(contents.at(0).error().code, ErrorCode::kNotFound);
}

TEST_F(ReadTest, QueryDoesNotAnswerALaterRead) {
  read_latest_slot();
  const QueryRequest request = take_request();
  decide_orders({"c"});
  read_latest_slot();
  cluster.send_answer(request, ClientStatus{2});
  cluster.send_answer({take_request().request_id, 0, request.query}, ClientStatus{2});
  ASSERT_THAT(latest_slots, SizeIs(1));
  EXPECT_EQ(latest_slots[0].value(), 2);
  answer_requests(1);
  EXPECT_EQ(latest_slots.at(1).value(), 3);
}

TEST_F(ReadTest, SlotThatTooFewReplicasStateMustBeConfirmed) {
  decide_orders({"c"});
  read_latest_slot();
  const QueryRequest request = take_request();
  cluster.send_answer(request, ClientStatus{2}, {0, 1});
  cluster.send_answer(request, ClientStatus{3}, {2});
  EXPECT_THAT(latest_slots, IsEmpty());
  cluster.answer_queries();
  EXPECT_EQ(latest_slots.at(0).value(), 3);
}

TEST_F(ReadTest, OverstatedSlotIsForgottenAtTheNextIngress) {
  read_latest_slot();
  const QueryRequest request = take_request();
  cluster.send_answer(request, ClientStatus{99}, {3, 4});
  cluster.send_answer(request, ClientStatus{2}, {2});
  cluster.advance_time(ingress_timeout);
  answer_requests(1);
  EXPECT_EQ(latest_slots.at(0).value(), 2);
}

TEST_F(ReadTest, ReadOnlyClientOpensNoSession) {
  EXPECT_FALSE(cluster.start_client({.is_read_only = true}).submit("c"));
  read_latest_slot();
  cluster.answer_queries();
  EXPECT_EQ(latest_slots.at(0).value(), 2);
  EXPECT_THAT(cluster.take_submitted_entries(), IsEmpty());
}

TEST_F(ReadTest, ReadsThatExpireEarlyLeaveTheIngressWithoutTheSession) {
  cluster.start_ready_client({.timeout = 100ms});
  for (int index = 0; index < 5; ++index) {
    read_slot(1);
    cluster.advance_time(100ms);
  }
  EXPECT_THAT(contents, SizeIs(5));
  read_slot(1);
  answer_requests(1);
  EXPECT_TRUE(contents.at(5));
  EXPECT_EQ(cluster.get_ingress(), 0);
}

TEST_F(ReadTest, ReadOnlyClientHasNoOrderHistory) {
  std::vector<Result<std::vector<OrderRange>>> results;
  cluster.start_client({.is_read_only = true}).read_order_history(1, append_to(results));
  cluster.get_client().poll();
  EXPECT_EQ(results.at(0).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ReadTest, ReadsAreBoundedAndTimeOut) {
  commit_many_entries();
  // Until answers have proved small, the client expects the largest entries.
  for (uint64_t slot = 3; slot <= 100; ++slot) {
    read_slot(slot);
  }
  const std::vector<QueryRequest> requests = cluster.take_messages<QueryRequest>(0);
  EXPECT_THAT(requests, SizeIs(1));
  for (const QueryRequest& request : requests) {
    cluster.send_answer(request, cluster.compute_answer(request.query));
  }
  const auto next_requests = cluster.take_messages<QueryRequest>(0);
  EXPECT_GE(next_requests.size(), 7U);
  for (const QueryRequest& request : next_requests) {
    cluster.send_answer(request, cluster.compute_answer(request.query));
  }
  cluster.serve_requests();
  contents.clear();
  for (size_t index = 0; index <= ReadService::kMaxPendingReads; ++index) {
    read_slot(1 + index % 200);
  }
  EXPECT_THAT(contents, IsEmpty());
  EXPECT_THAT(cluster.take_messages<QueryRequest>(0), SizeIs(session::kMaxPendingQueries));
  cluster.advance_time(6s);
  ASSERT_THAT(contents, SizeIs(ReadService::kMaxPendingReads + 1));
  EXPECT_EQ(contents.front().error().code, ErrorCode::kBackPressure);
  EXPECT_EQ(contents.back().error().code, ErrorCode::kTimeout);
}

TEST_F(ReadTest, QueryOfAMoveOvertakesAllPendingReads) {
  commit_many_entries();
  for (uint64_t slot = 1; slot <= 200; ++slot) {
    read_slot(slot);
  }
  decide_orders({"unacknowledged"});
  cluster.close_replica_link(0);
  cluster.send_acknowledgment(decide_orders({}).at(0));
  for (const QueryRequest& request : cluster.take_messages<QueryRequest>(1)) {
    if (std::holds_alternative<session::AttestationQuery>(request.query)) {
      cluster.send_answer(request, cluster.compute_answer(request.query));
    }
  }
  EXPECT_EQ(cluster.get_client().get_pending_count(), 0);
  EXPECT_THAT(contents, IsEmpty());
}

TEST_F(ReadTest, LateAnswersOfAFormerIngressCompleteTheLatestSlot) {
  decide_orders({"c"});
  read_latest_slot();
  const QueryRequest request = take_request();
  cluster.advance_time(ingress_timeout);
  std::ignore = cluster.take_messages<QueryRequest>(0);
  cluster.send_answer(request, ClientStatus{2}, {0, 1}, /*sender=*/0);
  cluster.send_answer(request, ClientStatus{3}, {2}, /*sender=*/0);
  answer_requests(0);
  EXPECT_EQ(latest_slots.at(0).value(), 3);
}

TEST_F(ReadTest, QueriesAscendAndOneServesAllReadsOfAnEntry) {
  for (const char* payload : {"c", "d", "e"}) {
    ASSERT_TRUE(cluster.get_client().submit(payload));
  }
  cluster.serve_requests();
  for (const uint64_t slot : {4, 2, 3, 1, 4}) {
    read_slot(slot);
  }
  std::vector<uint64_t> queried_slots;
  for (auto requests = cluster.take_messages<QueryRequest>(0); !requests.empty();
       requests = cluster.take_messages<QueryRequest>(0)) {
    for (const QueryRequest& request : requests) {
      queried_slots.push_back(std::get<session::SlotQuery>(request.query).slot);
      cluster.send_answer(request, cluster.compute_answer(request.query));
    }
  }
  EXPECT_THAT(queried_slots, testing::ElementsAre(1, 5));
  std::string payloads;
  for (const Result<SlotContent>& content : contents) {
    payloads += content.value().own_order.value().payload;
  }
  EXPECT_EQ(payloads, "abcdd");
}

TEST_F(ReadTest, QueryIsNotRepeatedWhileAnAnswerMayBeArriving) {
  cluster.received_bytes_per_ms = 125;
  read_slot(1);
  cluster.advance_time(ingress_timeout - 1ms);
  EXPECT_THAT(cluster.take_messages<QueryRequest>(0), SizeIs(1));

  // The bytes of a liar do not keep the read from the next ingress.
  cluster.advance_time(1ms);
  answer_requests(1);
  EXPECT_THAT(contents, SizeIs(1));
}

TEST_F(ReadTest, ReadOfTheNewestSlotDoesNotWaitForASweep) {
  while (cluster.stream.size() < 1000) {
    commit_many_entries();
  }
  for (uint64_t slot = 3; slot <= 700; ++slot) {
    read_slot(slot);
  }
  answer_requests(0);
  const uint64_t newest_slot = cluster.stream.size();
  read_slot(newest_slot);
  answer_requests(0);
  answer_requests(0);
  EXPECT_TRUE(std::ranges::any_of(
      contents, [&](const auto& content) { return content.value().slot == newest_slot; }));
  EXPECT_LT(contents.size(), 350);
}

TEST_F(ReadTest, AddressedMessageIsNoOrder) {
  ASSERT_TRUE(cluster.get_client().submit_content({"fill", ClientId{7}}, std::nullopt));
  cluster.serve_requests();
  read_slot(3);
  cluster.serve_requests();
  EXPECT_FALSE(contents.at(0).value().own_order);
  EXPECT_THAT(contents.at(0).value().own_message, testing::Optional(FieldsAre(3, 7, "fill")));
}

}  // namespace
}  // namespace fenceline::client
