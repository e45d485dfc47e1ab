// ClientOptions::first_order_number: which repeated orders are skipped, and which are errors.
#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

auto is_skipped(uint64_t order_number, uint64_t slot) {
  return AllOf(is_committed(order_number, slot), Field(&OrderOutcome::was_skipped, true));
}

auto is_sent(uint64_t order_number, uint64_t slot) {
  return AllOf(is_committed(order_number, slot), Field(&OrderOutcome::was_skipped, false));
}

class NumberedOrdersTest : public ClientTest {
 protected:
  // A first process delivers "a" and "b" in one entry and "c" in another, and crashes.
  void SetUp() override {
    run_process({.first_order_number = 1}, {"a", "b"});
    submit_orders({"c"});
    cluster.serve_requests();
    ASSERT_THAT(cluster.outcomes, ElementsAre(is_sent(1, 1), is_sent(2, 2), is_sent(3, 3)));
  }

  // Submits `payloads` before the session opens.
  void run_process(ClientOptions options, const std::vector<std::string>& payloads) {
    cluster.start_client(std::move(options));
    submit_orders(payloads);
    cluster.serve_requests();
  }

  std::string get_close_message() { return cluster.get_client().submit("x").error().message; }
};

TEST_F(NumberedOrdersTest, DeliveredOrdersAreReportedAtTheirSlotsAndTheRestIsSent) {
  run_process({.first_order_number = 2}, {"b", "c", "d"});
  EXPECT_EQ(cluster.resumed_order_number, 3);
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_skipped(2, 2), is_skipped(3, 3), is_sent(4, 4)));
  EXPECT_THAT(cluster.get_delivered_payloads(), ElementsAre("a", "b", "c", "d"));
}

TEST_F(NumberedOrdersTest, CallbackCanRepeatOneOrderAfterAnother) {
  const std::vector<std::string> payloads = {"a", "b", "c", "d"};
  const auto submit_next_order = [&](const OrderOutcome& outcome) {
    if (outcome.order_number < payloads.size()) {
      ASSERT_TRUE(cluster.get_client().submit(payloads[outcome.order_number]));
    }
  };
  cluster.start_ready_client({.on_outcome = submit_next_order, .first_order_number = 1});
  ASSERT_TRUE(cluster.get_client().submit("a"));
  cluster.advance_time(1ms);
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes,
              ElementsAre(is_skipped(1, 1), is_skipped(2, 2), is_skipped(3, 3), is_sent(4, 4)));
}

TEST_F(NumberedOrdersTest, DifferentPayloadClosesTheClientBeforeItSendsAnOrder) {
  run_process({.first_order_number = 1}, {"a", "B", "c", "d"});
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_skipped(1, 1), has_status(2, OrderStatus::kRefused),
                                            has_status(3, OrderStatus::kUnknown),
                                            has_status(4, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(get_close_message(), HasSubstr("number 2 was delivered at slot 2 with a different"));
  EXPECT_THAT(cluster.get_delivered_payloads(), ElementsAre("a", "b", "c"));
}

TEST_F(NumberedOrdersTest, MessageRepeatsOnlyAMessageToTheSameRecipient) {
  const auto submit_message = [&](uint64_t order_number, std::string_view text, uint32_t id) {
    ClientCore& client = cluster.start_client({.first_order_number = order_number});
    EXPECT_TRUE(client.submit_content({text, ClientId{id}}, std::nullopt));
    cluster.serve_requests();
    return cluster.outcomes.at(0);
  };
  EXPECT_THAT(submit_message(3, "c", 7), has_status(3, OrderStatus::kRefused));
  EXPECT_THAT(submit_message(4, "fill", 7), is_sent(4, 4));
  EXPECT_THAT(submit_message(4, "fill", 8), has_status(4, OrderStatus::kRefused));
  EXPECT_THAT(submit_message(4, "fill", 7), is_skipped(4, 4));
}

TEST_F(NumberedOrdersTest, FirstNumberMayLeaveNoGap) {
  run_process({.first_order_number = 5}, {"e"});
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(5, OrderStatus::kRefused)));
  EXPECT_THAT(get_close_message(), HasSubstr("next unused number of client 0 is 4"));
  run_process({.first_order_number = 4}, {"d"});
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_sent(4, 4)));
}

TEST_F(NumberedOrdersTest, NumberOfARefusedOrderIsNotTakenForDelivered) {
  ASSERT_EQ(cluster.start_ready_client({.should_resume = true}).submit("e", 0ms).value(), 4);
  submit_orders({"e"});
  cluster.serve_requests();
  run_process({.first_order_number = 3}, {"c", "e"});
  EXPECT_THAT(cluster.outcomes,
              ElementsAre(is_skipped(3, 3), has_status(4, OrderStatus::kRefused)));
  EXPECT_THAT(get_close_message(), HasSubstr("number 4 was used but not delivered"));
  run_process({.first_order_number = 4}, {"e"});
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(4, OrderStatus::kRefused)));
}

TEST_F(NumberedOrdersTest, VoidSlotsAreNotTakenForDelivered) {
  decide_orders({"d", "e", "f"}, /*tampered_index=*/1);
  run_process({.first_order_number = 4}, {"d", "e", "f"});
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_skipped(4, 4), is_sent(5, 7), is_sent(6, 8)));
}

TEST_F(NumberedOrdersTest, OrderBeyondRetentionIsNeitherSkippedNorSent) {
  cluster.remove_history(/*last_slot=*/2);
  run_process({.first_order_number = 2}, {"b", "c", "d"});
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(2, OrderStatus::kUnknown),
                                            has_status(3, OrderStatus::kUnknown),
                                            has_status(4, OrderStatus::kRefused)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kOutOfRetention);
  run_process({.first_order_number = 3}, {"c", "d"});
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_skipped(3, 3), is_sent(4, 4)));
}

TEST_F(NumberedOrdersTest, OrderUnderAReplacedKeyIsNeitherSkippedNorSent) {
  cluster.replace_client_key();
  run_process({.first_order_number = 3, .can_skip_order_numbers = true}, {"c"});
  EXPECT_THAT(cluster.outcomes, ElementsAre(has_status(3, OrderStatus::kUnknown)));
  EXPECT_EQ(cluster.close_error_code, ErrorCode::kUnauthorized);
}

TEST_F(NumberedOrdersTest, ProcessThatStartedANewSeriesHidesNoNumber) {
  run_process({}, {"unnumbered"});
  run_process({.first_order_number = 3}, {"c", "d"});
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_skipped(3, 3), is_sent(4, 5)));
}

TEST_F(NumberedOrdersTest, TimeoutLeavesNoGapInTheNumbers) {
  ClientCore& client = cluster.start_ready_client({.first_order_number = 4});
  ASSERT_TRUE(client.submit("d", 0ms));
  submit_orders({"e"});
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes,
              ElementsAre(has_status(4, OrderStatus::kUnknown), is_sent(4, 4), is_sent(5, 5)));
}

TEST_F(NumberedOrdersTest, AbortRefusesNoDeliveredOrder) {
  ClientCore& client = cluster.start_client({.first_order_number = 3});
  submit_orders({"c", "d"});
  client.abort_session();
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, testing::UnorderedElementsAre(
                                    is_skipped(3, 3), has_status(4, OrderStatus::kRefused)));
  EXPECT_THAT(cluster.get_delivered_payloads(), ElementsAre("a", "b", "c"));
}

TEST_F(NumberedOrdersTest, CloseAfterAPartialRepetitionKeepsTheLastNumber) {
  run_process({.first_order_number = 1}, {"a"});
  cluster.get_client().close_session();
  cluster.serve_requests();
  ASSERT_EQ(cluster.close_error_code, ErrorCode::kUnavailable);
  cluster.start_ready_client({.should_resume = true});
  EXPECT_EQ(cluster.resumed_order_number, 3);
}

TEST_F(NumberedOrdersTest, SlowComparisonIsNotBlamedOnTheIngress) {
  ClientCore& client = cluster.start_client({.first_order_number = 1});
  submit_orders({"a", "b", "c", "d"});
  while (!client.is_ready()) {
    for (const auto& record : decide_orders({})) {
      cluster.send_acknowledgment(record);
    }
    cluster.answer_queries();
  }
  // Each step of the walk is answered within the timeout, and the whole walk is not.
  const WallTime start_time = cluster.wall_time;
  while (cluster.outcomes.empty()) {
    cluster.advance_time(ingress_timeout * 3 / 4);
    cluster.answer_queries();
  }
  ASSERT_GT(cluster.wall_time - start_time, ingress_timeout);
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, testing::Contains(is_sent(4, 4)));
  EXPECT_EQ(cluster.get_metric("session_moves_total"), 0);
}

}  // namespace
}  // namespace fenceline::client
