// Verified reads, order history, and resuming after a restart.
#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using sequencer::ReadBarrierReply;
using sequencer::ReadBarrierRequest;
using sequencer::ReadReply;
using sequencer::ReadSlotRequest;
using sequencer::ReadStatus;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using testing::SizeIs;

template <typename T>
auto append_to(std::vector<Result<T>>& results) {
  return [&results](const Result<T>& result) { results.push_back(result); };
}

class ReadTest : public ClientTest {
 protected:
  // Commits orders "a" and "b" in one entry.
  void SetUp() override {
    cluster.start_client({.timeout = 5s});
    submit_orders({"a", "b"});
    cluster.commit_submissions();
  }

  void read_slot(uint64_t slot) { cluster.get_client().read_slot(slot, append_to(contents)); }

  sequencer::Nonce take_barrier_nonce() {
    return cluster.take_messages<ReadBarrierRequest>(0).at(0).nonce;
  }

  void restart_client(bool should_resume) {
    cluster.start_ready_client({.should_resume = should_resume});
  }

  std::vector<OrderRange> read_history(uint64_t first_order_number) {
    std::vector<Result<std::vector<OrderRange>>> results;
    cluster.get_client().read_order_history(first_order_number, append_to(results));
    cluster.commit_submissions();
    cluster.answer_reads();
    return results.at(0).value();
  }

  std::vector<Result<SlotContent>> contents;
  std::vector<Result<uint64_t>> latest_slots;
};

TEST_F(ReadTest, TwoLiarsCannotDenyOrFalsifyASlot) {
  read_slot(2);
  const uint64_t request_id = cluster.take_messages<ReadSlotRequest>(0).at(0).request_id;
  cluster.deliver_message({0, 1}, ReadReply{request_id, ReadStatus::kOutOfRetention});
  cluster.deliver_message({0, 1},
                          ReadReply{request_id, ReadStatus::kFound, sequencer::EntryRecord{}});
  cluster.answer_reads({2, 3});
  EXPECT_THAT(contents, IsEmpty());
  cluster.answer_reads({4});
  EXPECT_THAT(contents.at(0).value().own_order, testing::Optional(FieldsAre(2, "b")));
}

TEST_F(ReadTest, LaggingReplicasAreAskedAgain) {
  read_slot(1);
  for (const uint32_t replica : {2, 3, 4}) {
    const uint64_t request_id = cluster.take_messages<ReadSlotRequest>(replica).at(0).request_id;
    cluster.deliver_message({replica}, ReadReply{request_id, ReadStatus::kNotApplied});
  }
  EXPECT_THAT(contents, IsEmpty());
  cluster.advance_time(1ms);
  cluster.answer_reads();
  EXPECT_EQ(contents.at(0).value().slot, 1);
}

TEST_F(ReadTest, MissingSlotNeedsABarrier) {
  read_slot(3);
  cluster.answer_reads();
  EXPECT_THAT(contents, IsEmpty());
  cluster.commit_submissions();
  EXPECT_EQ(contents.at(0).error().code, ErrorCode::kNotFound);
}

TEST_F(ReadTest, BarrierDoesNotAnswerALaterRead) {
  cluster.get_client().read_latest_slot(append_to(latest_slots));
  const auto attestations = cluster.decide_entries(cluster.take_submitted_entries());
  submit_orders({"c"});
  cluster.get_client().read_latest_slot(append_to(latest_slots));
  cluster.send_acknowledgment(attestations.at(0));
  cluster.send_acknowledgment(attestations.at(0));
  ASSERT_THAT(latest_slots, SizeIs(1));
  EXPECT_EQ(latest_slots[0].value(), 2);
  cluster.commit_submissions();
  EXPECT_EQ(latest_slots.at(1).value(), 3);
}

TEST_F(ReadTest, TamperedBarrierIsRepeatedInTheNextSession) {
  cluster.get_client().read_latest_slot(append_to(latest_slots));
  cluster.send_acknowledgment(decide_orders({}, /*tampered_index=*/0).at(0));
  cluster.answer_attestation_requests();
  EXPECT_THAT(latest_slots, IsEmpty());
  cluster.commit_submissions();
  EXPECT_EQ(latest_slots.at(0).value(), 2);
}

TEST_F(ReadTest, ReadOnlyClientOpensNoSessionAndIgnoresAnOldBarrier) {
  ClientCore& client = cluster.start_client({.is_read_only = true});
  EXPECT_FALSE(client.submit("c"));
  client.read_latest_slot(append_to(latest_slots));
  const sequencer::Nonce old_nonce = take_barrier_nonce();
  // A quorum that disagrees makes the retry use a new nonce.
  cluster.deliver_message({0, 1}, ReadBarrierReply{old_nonce, 1});
  cluster.deliver_message({2}, ReadBarrierReply{old_nonce, 2});
  cluster.advance_time(50ms);
  const sequencer::Nonce nonce = take_barrier_nonce();
  cluster.deliver_message({0, 1, 2}, ReadBarrierReply{old_nonce, 1});
  cluster.deliver_message({0, 1}, ReadBarrierReply{nonce, 1});
  EXPECT_THAT(latest_slots, IsEmpty());
  cluster.deliver_message({2, 3, 4}, ReadBarrierReply{nonce, 2});
  EXPECT_EQ(latest_slots.at(0).value(), 2);
  EXPECT_THAT(cluster.take_submitted_entries(), IsEmpty());
}

TEST_F(ReadTest, BarrierRetryKeepsItsNonceUntilAQuorumHasReplied) {
  cluster.start_client({.is_read_only = true}).read_latest_slot(append_to(latest_slots));
  const sequencer::Nonce nonce = take_barrier_nonce();
  cluster.deliver_message({0, 1}, ReadBarrierReply{nonce, 9});
  cluster.advance_time(3s);
  cluster.deliver_message({2, 3, 4}, ReadBarrierReply{nonce, 2});
  EXPECT_EQ(latest_slots.at(0).value(), 2);
}

TEST_F(ReadTest, ReadOnlyClientHasNoOrderHistory) {
  std::vector<Result<std::vector<OrderRange>>> results;
  cluster.start_client({.is_read_only = true}).read_order_history(1, append_to(results));
  cluster.get_client().poll();
  EXPECT_EQ(results.at(0).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(ReadTest, SessionlessBarrierAnswersOnlyEarlierSlotReadsOfASlowSession) {
  std::vector<Result<std::vector<OrderRange>>> histories;
  cluster.get_client().read_order_history(1, append_to(histories));
  cluster.get_client().read_latest_slot(append_to(latest_slots));
  EXPECT_THAT(cluster.take_messages<ReadBarrierRequest>(0), IsEmpty());
  cluster.advance_time(escalation_timeout);
  const sequencer::Nonce nonce = take_barrier_nonce();
  cluster.get_client().read_latest_slot(append_to(latest_slots));
  cluster.deliver_message({2, 3, 4}, ReadBarrierReply{nonce, 7});
  ASSERT_THAT(latest_slots, SizeIs(1));
  EXPECT_EQ(latest_slots[0].value(), 7);

  // The session's barriers precede slot 7 in the log, but the latest slot does not decrease.
  cluster.commit_submissions();
  cluster.answer_reads();
  EXPECT_EQ(latest_slots.at(1).value(), 7);
  EXPECT_THAT(histories.at(0).value(), ElementsAre(FieldsAre(1, 1, 2)));
}

TEST_F(ReadTest, SessionlessBarrierStopsOnceTheSessionHasAnswered) {
  cluster.get_client().read_latest_slot(append_to(latest_slots));
  cluster.advance_time(escalation_timeout);
  const sequencer::Nonce nonce = take_barrier_nonce();
  cluster.commit_submissions();
  EXPECT_EQ(latest_slots.at(0).value(), 2);

  cluster.get_client().read_latest_slot(append_to(latest_slots));
  cluster.advance_time(escalation_timeout / 2);
  EXPECT_THAT(cluster.take_messages<ReadBarrierRequest>(0), IsEmpty());
  cluster.deliver_message({2, 3, 4}, ReadBarrierReply{nonce, 2});
  EXPECT_THAT(latest_slots, SizeIs(1));
}

TEST_F(ReadTest, ReadsAreBoundedAndTimeOut) {
  for (size_t index = 0; index <= ReadService::kMaxPendingReads; ++index) {
    read_slot(1 + index % 3);
  }
  EXPECT_THAT(contents, IsEmpty());
  EXPECT_THAT(cluster.take_messages<ReadSlotRequest>(0),
              SizeIs(sequencer::kMaxPendingReadsPerLink));
  cluster.advance_time(6s);
  ASSERT_THAT(contents, SizeIs(ReadService::kMaxPendingReads + 1));
  EXPECT_EQ(contents.front().error().code, ErrorCode::kBackPressure);
  EXPECT_EQ(contents.back().error().code, ErrorCode::kTimeout);
}

TEST_F(ReadTest, ResumeSkipsVoidEntriesAndFencesThePreviousProcess) {
  decide_orders({"c", "d", "e"}, /*tampered_index=*/1);
  submit_orders({"f"});
  const std::vector<sequencer::Entry> delayed_entries = cluster.take_submitted_entries();
  restart_client(/*should_resume=*/true);
  EXPECT_EQ(cluster.resumed_order_number, 3);
  EXPECT_THAT(cluster.decide_entries(delayed_entries), IsEmpty());
  EXPECT_EQ(cluster.get_client().submit("d").value(), 4);
}

TEST_F(ReadTest, ResumeFailsWhenRetentionRemovedTheLastOrder) {
  ClientCore& client = cluster.start_client({.should_resume = true});
  cluster.commit_opening();
  EXPECT_EQ(client.submit("c").error().code, ErrorCode::kUnavailable);
  const auto request = cluster.take_messages<sequencer::ReadEntryRequest>(0).at(0);
  cluster.deliver_message({0, 1, 2}, ReadReply{request.request_id, ReadStatus::kOutOfRetention});
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kOutOfRetention);
  EXPECT_FALSE(cluster.resumed_order_number);
}

TEST_F(ReadTest, CloseAfterABoundedResumptionDoesNotStateTheBoundAsDelivered) {
  decide_orders({"void"}, /*tampered_index=*/0);
  cluster.remove_history();
  cluster.start_ready_client({.should_resume = true, .can_skip_order_numbers = true});
  EXPECT_EQ(cluster.resumed_order_number, 3);
  cluster.get_client().close_session();
  cluster.commit_submissions();

  cluster.start_client({.should_resume = true});
  cluster.commit_opening();
  cluster.answer_reads();
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kOutOfRetention);
}

TEST_F(ReadTest, BoundedResumptionCoversRefusedOrderNumbers) {
  cluster.backlog_bytes = kMiB;
  submit_orders({"c"});
  ASSERT_EQ(cluster.get_client().submit("refused", 1ms).value(), 4);
  cluster.advance_time(10ms);
  cluster.backlog_bytes = 0;
  submit_orders({"d"});
  cluster.commit_submissions();
  ASSERT_THAT(cluster.outcomes, testing::Contains(is_committed(5, 4)));
  cluster.remove_history();
  cluster.start_ready_client({.should_resume = true, .can_skip_order_numbers = true});
  EXPECT_EQ(cluster.resumed_order_number, 5);
}

TEST_F(ReadTest, ResumeAfterACloseNeedsNoOldEntry) {
  decide_orders({"c"}, /*tampered_index=*/0);
  cluster.get_client().close_session();
  EXPECT_THAT(cluster.take_submitted_entries(), IsEmpty());
  cluster.advance_time(escalation_timeout);
  cluster.answer_attestation_requests();
  cluster.commit_submissions();
  cluster.remove_history();
  restart_client(/*should_resume=*/true);
  EXPECT_EQ(cluster.resumed_order_number, 3);
  EXPECT_THAT(read_history(4), IsEmpty());

  decide_orders({"d"});
  restart_client(/*should_resume=*/true);
  EXPECT_EQ(cluster.resumed_order_number, 4);
}

TEST_F(ReadTest, ResumeStopsAtAnEntryOfAPreviousKey) {
  cluster.start_client({.should_resume = true});
  cluster.commit_opening();
  for (const uint64_t key_number : {1, 0}) {
    const auto request = cluster.take_messages<sequencer::ReadEntryRequest>(0).at(0);
    const sequencer::EntryRecord record{
        .previous = {.number = 1}, .key_number = key_number, .order_number_bound = {2, false}};
    cluster.deliver_message({0, 1, 2}, ReadReply{request.request_id, ReadStatus::kFound, record});
  }
  EXPECT_EQ(cluster.resumed_order_number, 0);
}

TEST_F(ReadTest, HistorySpansResumedProcessesOnly) {
  restart_client(/*should_resume=*/true);
  submit_orders({"c"});
  EXPECT_THAT(read_history(1), ElementsAre(FieldsAre(1, 1, 2), FieldsAre(3, 3, 1)));
  EXPECT_THAT(read_history(2), ElementsAre(FieldsAre(2, 2, 1), FieldsAre(3, 3, 1)));
  EXPECT_THAT(read_history(4), IsEmpty());
  restart_client(/*should_resume=*/false);
  submit_orders({"d"});
  EXPECT_THAT(read_history(1), ElementsAre(FieldsAre(1, 4, 1)));
}

}  // namespace
}  // namespace fenceline::client
