// How many sessions a shutdown hands over at a time, and when it gives up.
#include "gateway/handover_window.h"

#include <gtest/gtest.h>

namespace fenceline::gateway {
namespace {

using namespace std::chrono_literals;

class HandoverWindowTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t count = 0; count < HandoverWindow::kMaxActiveCount; ++count) {
      ASSERT_TRUE(window_.try_start_handover(now_));
    }
  }

  HandoverWindow window_;
  TimePoint now_;
};

TEST_F(HandoverWindowTest, EachHandoverAdmitsOneMoreAndRestartsTheTimeout) {
  for (int count = 0; count < 1000; ++count) {
    now_ += 2s;
    ASSERT_FALSE(window_.try_start_handover(now_));
    ASSERT_FALSE(window_.has_expired(now_));
    window_.finish_handover(now_);
    ASSERT_TRUE(window_.try_start_handover(now_));
  }
}

TEST_F(HandoverWindowTest, OutageAdmitsAllSessionsAtTheTimeout) {
  EXPECT_FALSE(window_.try_start_handover(now_ + 2999ms));
  EXPECT_TRUE(window_.try_start_handover(now_ + 3s));
  EXPECT_TRUE(window_.try_start_handover(now_ + 3s));
  EXPECT_TRUE(window_.has_expired(now_ + 3s));
}

}  // namespace
}  // namespace fenceline::gateway
