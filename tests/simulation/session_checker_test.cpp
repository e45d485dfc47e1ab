#include "simulation/session_checker.h"

#include <gmock/gmock.h>

namespace fenceline::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// `stream` has delivered the opening of session 1 of client 0.
struct SessionCheckerTest : testing::Test {
  SessionCheckerTest() {
    checker.record_start(0, /*has_lease=*/true);
    checker.record_event(stream, {.session_number = 1, .next_slot = 1});
  }

  void close_session(SessionCloseCause cause) {
    checker.record_event(stream, {SessionEventKind::kClosed, 0, 1, 1, 0, cause});
  }

  Scheduler scheduler{/*is_verbose=*/false};
  std::vector<std::string> violations;
  SessionChecker checker{scheduler,
                         [this](const std::string& text) { violations.push_back(text); }};
  SessionStream stream;
};

TEST_F(SessionCheckerTest, ReportsASupersessionWithoutASecondProcess) {
  close_session(SessionCloseCause::kSuperseded);
  EXPECT_THAT(violations, ElementsAre(HasSubstr("false cause superseded")));
}

TEST_F(SessionCheckerTest, ReportsASuspensionOfAnExceptedClient) {
  checker.record_suspension({.is_complement = true, .clients = {{0}}});
  close_session(SessionCloseCause::kSuspended);
  EXPECT_THAT(violations, ElementsAre(HasSubstr("false cause suspended")));
}

TEST_F(SessionCheckerTest, ReportsAnEarlyExpiry) {
  close_session(SessionCloseCause::kLeaseExpired);
  EXPECT_THAT(violations, ElementsAre(HasSubstr("false cause lease_expired")));
}

TEST_F(SessionCheckerTest, ReportsAnOrderAfterAClose) {
  checker.record_cause(0, SessionCloseCause::kRevoked);
  close_session(SessionCloseCause::kRevoked);
  checker.record_order(stream, {.slot = 1});
  EXPECT_THAT(violations, ElementsAre(HasSubstr("follows the close")));
}

TEST_F(SessionCheckerTest, ReportsAnOpeningWithoutAClose) {
  checker.record_event(stream, {.session_number = 2, .next_slot = 1});
  EXPECT_THAT(violations, ElementsAre(HasSubstr("missing or repeated")));
}

TEST_F(SessionCheckerTest, ReportsSubscribersThatDisagree) {
  SessionStream altered_stream;
  checker.record_event(altered_stream, {.client_id = 1, .session_number = 1, .next_slot = 1});
  SessionStream incomplete_stream;
  checker.record_order(incomplete_stream, {.slot = 1});
  EXPECT_THAT(violations, ElementsAre(HasSubstr("session event 0"), HasSubstr("event count")));
}

}  // namespace
}  // namespace fenceline::simulation
