// The rate and the order of password checks.
#include "gateway/guess_limiter.h"

#include <algorithm>
#include <list>

#include <gtest/gtest.h>

namespace fenceline::gateway {
namespace {

class GuessLimiterTest : public testing::Test {
 protected:
  void add_attempt(const std::string& address, const std::string& password,
                   const std::string& username = "USER") {
    requests_.emplace_back(limiter_,
                           GuessLimiter::Attempt{username, password, address, [=, this](TimePoint) {
                                                   checked_passwords_.push_back(password);
                                                   return password == "RIGHT";
                                                 }});
  }
  void add_guesses(int guess_count, bool has_one_address) {
    for (int index = 0; index < guess_count; ++index) {
      add_attempt(has_one_address ? "guesser" : std::to_string(index), std::to_string(index));
    }
  }
  void run_checks(int interval_count) {
    for (; interval_count > 0; --interval_count) {
      limiter_.run_checks(now_ += GuessLimiter::kGuessInterval);
    }
  }
  [[nodiscard]] int64_t count_acceptances() const {
    return std::ranges::count(checked_passwords_, "RIGHT");
  }

  GuessLimiter limiter_;
  std::list<GuessLimiter::Request> requests_;
  std::vector<std::string> checked_passwords_;
  TimePoint now_;
};

TEST_F(GuessLimiterTest, ConcurrentGuessesFromManyAddressesShareOneRate) {
  add_guesses(1000, /*has_one_address=*/false);
  run_checks(101);
  EXPECT_EQ(checked_passwords_.size(), GuessLimiter::kBurstCount + 100);
}

TEST_F(GuessLimiterTest, MemberAtAnotherAddressWaitsForOneGuess) {
  add_guesses(1000, /*has_one_address=*/true);
  run_checks(1);
  add_attempt("member", "RIGHT");
  run_checks(2);
  EXPECT_EQ(count_acceptances(), 1);
}

// An earlier acceptance would tell the guesser that its waiting attempts are wrong.
TEST_F(GuessLimiterTest, RightPasswordAtTheSameAddressWaitsForItsTurn) {
  add_guesses(GuessLimiter::kBurstCount + 10, /*has_one_address=*/true);
  add_attempt("guesser", "RIGHT");
  run_checks(11);
  EXPECT_EQ(count_acceptances(), 0);
  run_checks(1);
  EXPECT_EQ(count_acceptances(), 1);
}

TEST_F(GuessLimiterTest, OtherUsernamesAndRepeatedPasswordsDelayNobody) {
  add_guesses(1000, /*has_one_address=*/true);
  for (int index = 0; index < 1000; ++index) {
    add_attempt("guesser", "OLD", "OTHER");
    add_attempt("guesser", "RIGHT", "OTHER");
  }
  run_checks(1);
  EXPECT_EQ(count_acceptances(), 1000);
}

TEST_F(GuessLimiterTest, ClosedConnectionsLeaveTheQueueButKeepTheirCost) {
  add_guesses(1000, /*has_one_address=*/true);
  run_checks(1);
  requests_.clear();
  add_guesses(1000, /*has_one_address=*/true);
  requests_.clear();
  add_attempt("guesser", "RIGHT");
  limiter_.run_checks(now_);
  EXPECT_EQ(count_acceptances(), 0);
  run_checks(1);
  EXPECT_EQ(count_acceptances(), 1);
}

}  // namespace
}  // namespace fenceline::gateway
