#include "engine/engine_state.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "fenceline/client_types.h"

namespace fenceline::engine {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint32_t kEngineId = 9;

// Records its events. Each order runs `action`.
struct ScriptedApplication final : EngineApplication {
  void apply_order(const DeliveredOrder& order, EngineOutput& output) override {
    events.push_back(fmt::format("order at {}", order.timestamp_ns));
    std::exchange(action, [](EngineOutput& /*output*/) {})(output);
  }
  void apply_timer(const TimerEvent& timer, EngineOutput& /*output*/) override {
    events.push_back(fmt::format("timer {} at {}", timer.timer_id, timer.timestamp_ns));
  }
  [[nodiscard]] std::string save_state() const override { return "state"; }
  [[nodiscard]] Result<> load_state(std::string_view /*state*/) override { return {}; }

  std::function<void(EngineOutput&)> action = [](EngineOutput& /*output*/) {};
  std::vector<std::string> events;
};

class EngineStateTest : public testing::Test {
 protected:
  void apply_order(int64_t timestamp_ns) {
    ASSERT_TRUE(
        state_.apply_order({.slot = state_.get_last_slot() + 1, .timestamp_ns = timestamp_ns}));
  }

  Result<> apply_message(uint32_t client_id, std::string_view payload) {
    return state_.apply_order({.slot = state_.get_last_slot() + 1,
                               .client_id = client_id,
                               .is_void = true,
                               .message = AddressedMessage{1, 7, payload},
                               .is_permanent_number = true});
  }

  std::vector<std::string> log_;
  EngineOptions options_{.client_id = kEngineId,
                         .on_log = [this](std::string_view line) { log_.emplace_back(line); }};
  ScriptedApplication application_;
  EngineState state_{application_, options_};
};

TEST_F(EngineStateTest, TimersFireByDeadlineAndIdentifierBeforeTheFirstLaterEvent) {
  application_.action = [](EngineOutput& output) {
    output.set_timer(5, 30);
    output.set_timer(4, 30);
    output.set_timer(3, 20);
    output.set_timer(3, 31);
    output.set_timer(2, 20);
    output.cancel_timer(2);
    output.set_timer(1, 0);
  };
  apply_order(10);
  apply_order(29);
  const std::string digest = state_.compute_digest();
  apply_order(30);
  EXPECT_NE(state_.compute_digest(), digest);
  EXPECT_FALSE(state_.fire_timers(30));
  EXPECT_TRUE(state_.fire_timers(99));
  EXPECT_THAT(application_.events,
              ElementsAre("order at 10", "timer 1 at 10", "order at 29", "timer 4 at 30",
                          "timer 5 at 30", "order at 30", "timer 3 at 31"));
  EXPECT_EQ(state_.get_trailing_event_count(), 1);
}

TEST_F(EngineStateTest, InvalidMessagesAreDroppedAndLogged) {
  application_.action = [](EngineOutput& output) {
    EXPECT_FALSE(output.send_message(1, ""));
    EXPECT_FALSE(output.send_message(1, std::string(kMaxOrderBytes + 1, 'x')));
    EXPECT_FALSE(output.send_message(UINT32_MAX, "x"));
    EXPECT_TRUE(output.send_message(1, std::string(kMaxOrderBytes, 'x')));
  };
  apply_order(1);
  EXPECT_EQ(state_.get_outbox().get_end_index(), 1);
  EXPECT_THAT(log_, ElementsAre(HasSubstr("0 bytes to client 1 at slot 1"), HasSubstr("2 so far")));
}

TEST_F(EngineStateTest, OnlyTheNextMessageOfTheEnginesClientCountsAsPublished) {
  application_.action = [](EngineOutput& output) { output.send_message(1, "fill"); };
  apply_order(1);
  EXPECT_TRUE(apply_message(kEngineId + 1, "fill"));
  EXPECT_TRUE(state_.apply_order({.slot = 3, .client_id = kEngineId, .is_void = true}));
  EXPECT_EQ(state_.get_outbox().get_published_count(), 0);
  EXPECT_FALSE(apply_message(kEngineId, "other"));
  EXPECT_TRUE(state_.apply_order({.slot = 4, .client_id = kEngineId, .payload = "fill"}));
  EXPECT_EQ(state_.get_outbox().get_published_count(), 0);
  EXPECT_THAT(log_, ElementsAre(HasSubstr("slot 4 is an order of client 9")));
  EXPECT_TRUE(apply_message(kEngineId, "fill"));
  EXPECT_EQ(state_.get_publisher().last_order_number, 7);
  EXPECT_FALSE(apply_message(kEngineId, "fill"));
  EXPECT_EQ(application_.events.size(), 2);
}

TEST_F(EngineStateTest, OtherMessagesAreIgnoredOnlyUpToTheDivergenceEndSlot) {
  options_.divergence_end_slot = 4;
  application_.action = [](EngineOutput& output) { output.send_message(1, "fill"); };
  apply_order(1);
  EXPECT_TRUE(apply_message(kEngineId, "wrong"));
  EXPECT_EQ(state_.get_outbox().get_published_count(), 0);
  EXPECT_EQ(state_.get_publisher().last_order_number, 7);
  EXPECT_TRUE(apply_message(kEngineId, "fill"));
  EXPECT_TRUE(apply_message(kEngineId, "extra"));
  EXPECT_FALSE(apply_message(kEngineId, "extra"));
  EXPECT_EQ(state_.get_outbox().get_published_count(), 1);
  EXPECT_THAT(log_, ElementsAre(HasSubstr("ignoring slot 2"), HasSubstr("ignoring slot 4")));
}

}  // namespace
}  // namespace fenceline::engine
