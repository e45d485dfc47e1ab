// Order numbers across restarts and key replacements, and the history of a series.
#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using testing::SizeIs;

class ResumptionTest : public ClientTest {
 protected:
  // Commits orders "a" and "b" in one entry.
  void SetUp() override {
    cluster.start_client();
    submit_orders({"a", "b"});
    cluster.serve_requests();
    cluster.connect_dialed_replicas();
  }

  void restart_client(bool should_resume) {
    cluster.start_ready_client({.should_resume = should_resume});
  }

  void commit_orders(size_t entry_count) {
    submit_orders(std::vector<std::string>(entry_count, "x"));
    cluster.serve_requests();
  }

  Result<std::vector<OrderRange>> read_history(uint64_t first_order_number) {
    std::vector<Result<std::vector<OrderRange>>> results;
    cluster.get_client().read_order_history(first_order_number, append_to(results));
    cluster.serve_requests();
    return results.at(0);
  }

  // Commits one order, after which the ingress invents `entry_count` entries.
  void append_void_entries(size_t entry_count) {
    session::EntryRecord record = decide_orders({"x"}).at(0);
    for (size_t index = 0; index < entry_count; ++index) {
      record = cluster
                   .decide_entries({{.order_count = 1,
                                     .previous_tag = session::get_digest_tag(record.digest),
                                     .payload = record.payload}})
                   .at(0);
    }
  }
};

TEST_F(ResumptionTest, ResumeSkipsVoidEntriesAndFencesThePreviousProcess) {
  decide_orders({"c", "d", "e"}, /*tampered_index=*/1);
  submit_orders({"f"});
  const std::vector<session::Entry> delayed_entries = cluster.take_submitted_entries();
  restart_client(/*should_resume=*/true);
  EXPECT_EQ(cluster.resumed_order_number, 3);
  EXPECT_THAT(cluster.decide_entries(delayed_entries), IsEmpty());
  EXPECT_EQ(cluster.get_client().submit("d").value(), 4);
}

TEST_F(ResumptionTest, VoidEntriesCostALogarithmicNumberOfQueries) {
  uint64_t order_number = 2;
  for (const size_t void_entry_count : {1, 2, 3, 7, 100, 20'000}) {
    commit_orders(200);
    append_void_entries(void_entry_count);
    order_number += 201;
    restart_client(/*should_resume=*/true);
    EXPECT_EQ(cluster.resumed_order_number, order_number);
    EXPECT_LE(cluster.get_metric("answered_queries_total"),
              4 + 2 * std::bit_width(void_entry_count));
  }
  EXPECT_THAT(read_history(3).value(), SizeIs(order_number - 2));
}

TEST_F(ResumptionTest, ResumeFailsWhenRetentionRemovedTheLastOrder) {
  cluster.remove_history();
  ClientCore& client = cluster.start_client({.should_resume = true});
  EXPECT_EQ(client.submit("c").error().code, ErrorCode::kUnavailable);
  cluster.serve_requests();
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kOutOfRetention);
  EXPECT_FALSE(cluster.resumed_order_number);
}

TEST_F(ResumptionTest, CloseAfterABoundedResumptionDoesNotStateTheBoundAsDelivered) {
  decide_orders({"void"}, /*tampered_index=*/0);
  cluster.remove_history();
  cluster.start_ready_client({.should_resume = true, .can_skip_order_numbers = true});
  EXPECT_EQ(cluster.resumed_order_number, 3);
  cluster.get_client().close_session();
  cluster.serve_requests();

  cluster.start_client({.should_resume = true});
  cluster.serve_requests();
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kOutOfRetention);
}

TEST_F(ResumptionTest, ExactOrderNumberReplacesTheBoundOnlyOnce) {
  decide_orders({"void"}, /*tampered_index=*/0);
  cluster.remove_history();
  ClientCore& client =
      cluster.start_ready_client({.should_resume = true, .can_skip_order_numbers = true});
  EXPECT_FALSE(client.is_last_order_number_exact());
  EXPECT_FALSE(client.set_last_order_number(4));
  ASSERT_TRUE(client.set_last_order_number(2));
  EXPECT_TRUE(client.is_last_order_number_exact());
  EXPECT_FALSE(client.set_last_order_number(1));
  client.close_session();
  cluster.serve_requests();

  cluster.remove_history();
  restart_client(/*should_resume=*/true);
  EXPECT_EQ(cluster.resumed_order_number, 2);
}

TEST_F(ResumptionTest, BoundStaysOnceAnOrderHasFollowedIt) {
  cluster.remove_history();
  ClientCore& client =
      cluster.start_ready_client({.should_resume = true, .can_skip_order_numbers = true});
  ASSERT_EQ(client.submit("c").value(), 3);
  EXPECT_FALSE(client.set_last_order_number(2));
}

TEST_F(ResumptionTest, CloseBeforeTheResumptionEndsKeepsTheOrderNumber) {
  cluster.start_client({.should_resume = true}).close_session();
  cluster.serve_requests();
  ASSERT_TRUE(cluster.close_error_code);
  restart_client(/*should_resume=*/true);
  EXPECT_EQ(cluster.resumed_order_number, 2);
}

TEST_F(ResumptionTest, BoundedResumptionCoversRefusedOrderNumbers) {
  ASSERT_EQ(cluster.get_client().submit("refused", 0ms).value(), 3);
  commit_orders(1);
  ASSERT_THAT(cluster.outcomes, testing::Contains(is_committed(4, 3)));
  cluster.remove_history();
  cluster.start_ready_client({.should_resume = true, .can_skip_order_numbers = true});
  EXPECT_EQ(cluster.resumed_order_number, 4);
}

TEST_F(ResumptionTest, ResumeAfterACloseNeedsNoOldEntry) {
  decide_orders({"c"}, /*tampered_index=*/0);
  cluster.get_client().close_session();
  EXPECT_THAT(cluster.take_submitted_entries(), IsEmpty());
  cluster.advance_time(ingress_timeout);
  cluster.serve_requests();
  cluster.remove_history();
  restart_client(/*should_resume=*/true);
  EXPECT_EQ(cluster.resumed_order_number, 3);
  EXPECT_THAT(read_history(4).value(), IsEmpty());

  decide_orders({"d"});
  restart_client(/*should_resume=*/true);
  EXPECT_EQ(cluster.resumed_order_number, 4);
}

TEST_F(ResumptionTest, ReplacedKeyNeverRestartsTheNumbers) {
  cluster.replace_client_key();
  ClientCore& client = cluster.start_client({.should_resume = true});
  cluster.serve_requests();
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnauthorized);
  EXPECT_THAT(client.submit("c").error().message, testing::HasSubstr("retired/keys/client-0.key"));

  cluster.start_ready_client({.should_resume = true, .can_skip_order_numbers = true});
  EXPECT_EQ(cluster.resumed_order_number, 2);
  commit_orders(1);
  EXPECT_EQ(read_history(1).error().code, ErrorCode::kUnauthorized);

  cluster.start_client({.should_resume = true}, [&](const crypto::PublicKey& client_key,
                                                    const crypto::PublicKey& /*stream_key*/) {
    return cluster.get_key(kSubscriberPrincipal).compute_shared_secret(client_key);
  });
  EXPECT_THAT(read_history(1).value(), ElementsAre(FieldsAre(1, 1, 2), FieldsAre(3, 3, 1)));
}

TEST_F(ResumptionTest, OwnSlotUnderAReplacedKeyIsNotReportedAsVoid) {
  cluster.replace_client_key();
  std::vector<Result<SlotContent>> results;
  cluster.start_ready_client().read_slot(1, append_to(results));
  cluster.serve_requests();
  ASSERT_FALSE(results.at(0));
  EXPECT_EQ(results[0].error().code, ErrorCode::kUnauthorized);
}

TEST_F(ResumptionTest, PermanentSeriesSurvivesProcessesThatRestartTheNumbers) {
  restart_client(/*should_resume=*/false);
  commit_orders(1);
  cluster.get_client().close_session();
  cluster.serve_requests();
  cluster.start_ready_client({.has_permanent_order_numbers = true});
  EXPECT_EQ(cluster.resumed_order_number, 2);
  commit_orders(1);
  EXPECT_THAT(read_history(1).value(), ElementsAre(FieldsAre(1, 1, 2), FieldsAre(3, 4, 1)));
}

TEST_F(ResumptionTest, TruncatedHistoryIsAnErrorOnlyIfTheReadNeedsIt) {
  commit_orders(10);
  cluster.remove_history(/*last_slot=*/2);
  EXPECT_THAT(read_history(3).value(), SizeIs(10));
  EXPECT_EQ(read_history(2).error().code, ErrorCode::kOutOfRetention);
}

TEST_F(ResumptionTest, HistorySpansResumedProcessesOnly) {
  restart_client(/*should_resume=*/true);
  submit_orders({"c"});
  EXPECT_THAT(read_history(1).value(), ElementsAre(FieldsAre(1, 1, 2), FieldsAre(3, 3, 1)));
  EXPECT_THAT(read_history(2).value(), ElementsAre(FieldsAre(2, 2, 1), FieldsAre(3, 3, 1)));
  EXPECT_THAT(read_history(4).value(), IsEmpty());
  restart_client(/*should_resume=*/false);
  submit_orders({"d"});
  EXPECT_THAT(read_history(1).value(), ElementsAre(FieldsAre(1, 4, 1)));
}

}  // namespace
}  // namespace fenceline::client
