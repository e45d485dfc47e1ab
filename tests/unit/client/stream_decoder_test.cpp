// From decided batches to a subscriber's callbacks.
#include <fmt/core.h>

#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class StreamDecoderTest : public ClientTest {
 protected:
  // The log holds an opening, one entry with the orders "a", "b" and "c", and a close.
  void SetUp() override {
    cluster.start_client();
    submit_orders({"a", "b", "c"});
    cluster.get_client().close_session();
    cluster.serve_requests();
  }

  void create_decoder(uint64_t from_slot, uint64_t pause_slot = 0) {
    options.from_slot = from_slot;
    options.on_order = [this, pause_slot](const DeliveredOrder& order) {
      events.push_back(fmt::format("{}={}", order.slot, order.payload));
      if (order.message) {
        EXPECT_TRUE(order.is_void);
        events.back() += fmt::format("message {} to {}: {}", order.message->order_number,
                                     order.message->recipient_id, order.message->payload);
      }
      decoder->set_paused(order.slot == pause_slot);
    };
    options.on_session_event = [this](const SessionEvent& event) {
      events.push_back(fmt::format("{} before {}",
                                   event.kind == SessionEventKind::kOpened ? "open" : "close",
                                   event.next_slot));
    };
    decoder = std::make_unique<StreamDecoder>(cluster.get_config(),
                                              cluster.get_key(kSubscriberPrincipal), options);
  }

  void apply_batches() {
    for (const Bytes& batch : cluster.batches) {
      decoder->apply_batch(0, batch);
    }
  }

  SubscriberOptions options;
  std::unique_ptr<StreamDecoder> decoder;
  std::vector<std::string> events;
};

TEST_F(StreamDecoderTest, StartsInsideAnEntry) {
  create_decoder(/*from_slot=*/2);
  apply_batches();
  EXPECT_THAT(events, ElementsAre("2=b", "3=c", "close before 4"));
}

TEST_F(StreamDecoderTest, IncludesSessionEventsJustBeforeTheFirstSlot) {
  create_decoder(/*from_slot=*/4);
  apply_batches();
  EXPECT_THAT(events, ElementsAre("close before 4"));
}

TEST_F(StreamDecoderTest, PausesInsideAnEntry) {
  create_decoder(/*from_slot=*/1, /*pause_slot=*/1);
  apply_batches();
  decoder->deliver_buffered_events();
  EXPECT_THAT(events, ElementsAre("open before 1", "1=a"));
  EXPECT_EQ(decoder->get_next_slot(), 2);
  decoder->set_paused(false);
  EXPECT_TRUE(decoder->is_blocked());
  decoder->deliver_buffered_events();
  EXPECT_THAT(events, ElementsAre("open before 1", "1=a", "2=b", "3=c", "close before 4"));
  EXPECT_FALSE(decoder->is_blocked());
}

TEST_F(StreamDecoderTest, AddressedMessageIsNoOrderAndSurvivesAPause) {
  ClientCore& client = cluster.start_ready_client();
  ASSERT_TRUE(client.submit("d") && client.submit_content({"fill", ClientId{7}}, 1s) &&
              client.submit("e"));
  EXPECT_EQ(client.submit_content({"fill", ClientId{config::kMaxClientCount}}, 1s).error().code,
            ErrorCode::kInvalidArgument);
  cluster.serve_requests();
  submit_orders({"overwrites the decryptor's buffer"});
  cluster.serve_requests();
  create_decoder(/*from_slot=*/4, /*pause_slot=*/4);
  apply_batches();
  events.clear();
  decoder->set_paused(false);
  decoder->deliver_buffered_events();
  EXPECT_THAT(events, ElementsAre("5=message 2 to 7: fill", "6=e", testing::StartsWith("7=over")));
}

TEST_F(StreamDecoderTest, CheckpointBeyondTheNextSlotIsAnErrorAndNotAGap) {
  session::StateMachine state(cluster.get_config());
  session::StateObserver observer;
  for (const Bytes& batch : cluster.batches) {
    state.apply_batch(0, batch, observer);
  }
  create_decoder(/*from_slot=*/3);
  EXPECT_EQ(decoder->restore_checkpoint(Bytes{1, 2, 3}).error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(decoder->restore_checkpoint(state.encode_checkpoint()).error().code,
            ErrorCode::kOutOfRetention);
}

TEST(OrderEncodingTest, AuthenticEntryWithMalformedOrdersIsVoid) {
  const crypto::AeadKey key(crypto::Secret{});
  const auto can_decrypt = [&](uint64_t first_number, uint16_t order_count, const Bytes& orders) {
    const OrderRun run{first_number, order_count, orders};
    Bytes payload(run.get_payload_size());
    encrypt_orders(key, 0, {}, run, payload);
    return OrderDecryptor().decrypt_entry(key, {.order_count = order_count, .payload = payload});
  };
  EXPECT_TRUE(can_decrypt(1, 2, {1, 0, 'a', 1, 0, 'b'}));
  EXPECT_FALSE(can_decrypt(1, 1, {1, 0, 'a', 1, 0, 'b'})) << "trailing bytes";
  EXPECT_FALSE(can_decrypt(1, 2, {1, 0, 'a'})) << "missing order";
  EXPECT_FALSE(can_decrypt(1, 1, {2, 0, 'a'})) << "truncated order";
  EXPECT_FALSE(can_decrypt(1, 1, {0, 0})) << "empty order";
  EXPECT_FALSE(can_decrypt(1, 1, {1, 0x80, 7, 0, 0, 0, 'a'})) << "recipient in version 1";
  EXPECT_FALSE(can_decrypt(0, 1, {1, 0, 'a'})) << "order number 0";
  EXPECT_FALSE(can_decrypt(UINT64_MAX, 1, {1, 0, 'a'})) << "order number overflow";
}

}  // namespace
}  // namespace fenceline::client
