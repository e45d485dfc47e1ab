// Plants one violation at a time in a correct run, and expects the verdict to name its promise.
#include <sstream>

#include <gmock/gmock.h>

#include "fenceline/subscriber_types.h"
#include "record_checker.h"
#include "verdict.h"

namespace fenceline::black_box {
namespace {

using Events = std::vector<Event>;
using Kind = EventKind;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr int64_t kPayloadHash = 77;

// An event about an order of client 0.
Event make_event(Kind kind, int64_t order_number = 0, int64_t slot = 0, int64_t time_ms = 0) {
  return {.kind = kind,
          .order_number = order_number,
          .slot = slot,
          .payload_hash = kPayloadHash,
          .time_ms = time_ms};
}

Event make_close(SessionCloseCause cause, int64_t next_slot = 2, int64_t time_ms = 0) {
  return {.kind = Kind::kSessionClosed,
          .order_number = 1,
          .slot = next_slot,
          .time_ms = time_ms,
          .detail = static_cast<int64_t>(cause)};
}

Event make_feed_message(int64_t slot, int64_t time_ms = 0) {
  Event event = make_event(Kind::kFeedMessage, 1, slot, time_ms);
  event.detail = slot;
  return event;
}

const Event kFirstOpening = {Kind::kSessionOpened, 0, 1, 1};

Summary summarize_parts(const std::vector<Events>& parts) {
  RecordChecker checker;
  for (const Events& part : parts) {
    for (const Event& event : part) {
      checker.check_event(event);
    }
  }
  checker.check_event({Kind::kRecordingFinished});
  return nlohmann::json(checker.finish_summary()).get<Summary>();
}

// Order 1 is complete at slot 1, and order 2 is pending.
const Events kPrefix = {{Kind::kSubscribed, kSubscriberId},
                        {Kind::kConnecting},
                        {Kind::kReady},
                        kFirstOpening,
                        make_event(Kind::kSubmitted, 1),
                        make_event(Kind::kCommitted, 1, 1),
                        make_event(Kind::kDelivered, 1, 1),
                        make_event(Kind::kSubmitted, 2)};

Summary summarize_events(const Events& events) { return summarize_parts({kPrefix, events}); }

// The default `nodes` make it an outage.
Fault make_fault(int64_t start_ms, int64_t end_ms,
                 std::vector<std::string> nodes = {"memory-0", "memory-1", "memory-2"},
                 std::string effect = "down") {
  return {std::move(effect), std::move(nodes), start_ms, start_ms, end_ms, end_ms};
}

auto find_violations(const Events& events, const std::vector<Fault>& faults = {}) {
  return judge_run({summarize_events(events)}, {faults}).violations.evidence;
}

const Event kCommit = make_event(Kind::kCommitted, 2, 2);
const Event kDelivery = make_event(Kind::kDelivered, 2, 2);
const Event kRefusal = make_event(Kind::kRefused, 2);
const Event kRead = {Kind::kReadIssued};
const Event kRestart = {Kind::kConnecting};
const Event kRequestedClose = make_close(SessionCloseCause::kClosedByClient);
const Event kStop = make_event(Kind::kStopped, 0, 1);
const Event kRestore = {Kind::kHistoryChanged, kSubscriberId};
const Event kHistoryRequest = {Kind::kHistoryRequested};
const Event kHistoryFailure = make_event(Kind::kHistoryFailed);

struct PlantedViolation {
  std::string promise;
  std::string name;
  Events events;
};

void PrintTo(const PlantedViolation& violation, std::ostream* output) {
  *output << violation.promise;
}

const std::vector<PlantedViolation> kPlantedViolations = {
    {"P1", "LostOrder", {kCommit}},
    {"P1", "MovedOrder", {kDelivery, make_event(Kind::kCommitted, 2, 3)}},
    {"P1", "LostResumedOrder", {kRestart, make_event(Kind::kReady, 2)}},
    {"P1",
     "WrongHistorySlot",
     {kDelivery, kRestart, make_event(Kind::kReady, 2), make_event(Kind::kHistoryEntry, 2, 3)}},
    {"P4", "SkippedSlot", {make_event(Kind::kCommitted, 2, 3), make_event(Kind::kDelivered, 2, 3)}},
    {"P4",
     "DecreasingTimestamp",
     {kRefusal, {.kind = Kind::kDelivered, .slot = 2, .timestamp_ns = -1}}},
    {"P4", "StaleLatestSlot", {kCommit, kDelivery, kRead, make_event(Kind::kLatestSlotRead, 0, 1)}},
    {"P4",
     "StaleReadAcrossMachines",
     {kRefusal, make_event(Kind::kPeerCommitted, 0, 2), kRead,
      make_event(Kind::kLatestSlotRead, 0, 1)}},
    {"P4", "AcknowledgedSlotNotFound", {kRefusal, kRead, make_event(Kind::kSlotNotFound, 0, 1)}},
    {"P4", "ReadBeyondTheStream", {kRefusal, kRead, make_event(Kind::kLatestSlotRead, 0, 9)}},
    {"P4", "WrongSlotContent", {kCommit, kRead, make_event(Kind::kSlotRead, 1, 2), kDelivery}},
    {"P4",
     "SlotBelowEarlierAcknowledgment",
     {kRefusal, make_event(Kind::kPeerCommitted, 0, 5), make_event(Kind::kSubmitted, 3),
      make_event(Kind::kCommitted, 3, 2), make_event(Kind::kDelivered, 3, 2)}},
    {"P5", "NoOutcome", {}},
    {"P5", "UnansweredRead", {kRefusal, kRead}},
    {"P5", "StalledClient", {kDelivery, make_event(Kind::kCommitted, 2, 2, 5001)}},
    {"P5",
     "LateOrderBehindTimelyOrder",
     {make_event(Kind::kSubmitted, 3), kDelivery, make_event(Kind::kDelivered, 3, 3),
      make_event(Kind::kCommitted, 2, 2, 3000), make_event(Kind::kCommitted, 3, 3, 5001)}},
    {"P5", "StalledStream", {kCommit, make_event(Kind::kDelivered, 2, 2, 5001)}},
    {"P5", "StalledRead", {kRefusal, kRead, make_event(Kind::kLatestSlotRead, 0, 1, 5001)}},
    {"P5", "StalledResumption", {kRestart, make_event(Kind::kReady, 1, 0, 5001)}},
    {"P5", "UnansweredHistory", {kRefusal, kHistoryRequest}},
    {"P5",
     "StalledHistory",
     {kRefusal, kHistoryRequest, make_event(Kind::kHistoryReceived, 0, 0, 5001)}},
    {"P5",
     "StalledHistoryBeforeClose",
     {kRefusal, kHistoryRequest, kHistoryFailure, kRequestedClose,
      make_event(Kind::kCloseCompleted, 0, 0, 5001)}},
    {"P5",
     "StalledHistoryBeforeRestart",
     {kRefusal, kHistoryRequest, make_event(Kind::kConnecting, 0, 0, 5001),
      make_event(Kind::kReady, 1, 0, 5001)}},
    {"P5",
     "EarlyHistoryTimeout",
     {kRefusal,
      kHistoryRequest,
      {Kind::kHistoryTimedOut},
      kHistoryRequest,
      {Kind::kHistoryReceived}}},
    {"P5", "HistoryError", {kRefusal, kHistoryRequest, kHistoryFailure}},
    {"P5",
     "HistoryErrorBeforeRestart",
     {kRefusal, kHistoryRequest, kHistoryFailure, make_event(Kind::kConnecting),
      make_event(Kind::kReady, 1)}},
    {"P5",
     "UnrelatedHistoryErrorBeforeClose",
     {kRefusal,
      kHistoryRequest,
      kHistoryFailure,
      kRequestedClose,
      {.kind = Kind::kCloseCompleted, .payload_hash = 1}}},
    {"P5", "UnexpectedError", {kRefusal, {Kind::kUnexpectedError}}},
    {"P6", "DuplicateDelivery", {kCommit, kDelivery, make_event(Kind::kDelivered, 2, 3)}},
    {"P6", "DuplicateOutcome", {kCommit, kCommit, kDelivery}},
    {"P6",
     "ReorderedDelivery",
     {make_event(Kind::kSubmitted, 3), make_event(Kind::kDelivered, 3, 2),
      make_event(Kind::kDelivered, 2, 3), kRestart, make_event(Kind::kReady, 3)}},
    {"P6", "DeliveryAfterRefusal", {kRefusal, kDelivery}},
    {"P6",
     "DeliveryOutsideSession",
     {make_close(SessionCloseCause::kSuperseded), kCommit, kDelivery}},
    {"P6", "ResumptionBelowDelivery", {kDelivery, kRestart, make_event(Kind::kReady, 1)}},
    {"P6",
     "IncompleteHistory",
     {kDelivery, kRestart, make_event(Kind::kReady, 2), make_event(Kind::kHistoryOmission, 2)}},
    {"P7", "ForgedOrder", {kRefusal, make_event(Kind::kDelivered, 3, 2)}},
    {"P7",
     "AlteredPayload",
     {kRefusal, {.kind = Kind::kDelivered, .order_number = 2, .slot = 2, .payload_hash = 1}}},
    {"P7", "OrderOfClosedInstance", {kRestart, make_event(Kind::kReady, 1), kDelivery}},
    {"P7",
     "OrderOfUnusedClient",
     {kRefusal,
      {Kind::kSessionOpened, 9, 1, 2},
      {.kind = Kind::kDelivered, .client_id = 9, .order_number = 1, .slot = 2}}},
    {"P7",
     "ReadOfAnotherClientsOrder",
     {kRefusal, {Kind::kReadIssued, 9}, make_event(Kind::kSlotRead, 1, 1)}},
    {"P7",
     "ReadThatNamesAnotherClient",
     {kRefusal, {Kind::kReadIssued, 9}, make_event(Kind::kSlotRead, 0, 1)}},
    {"P7", "HistoryBeforeAnyLoad", {kRefusal, {Kind::kLoadStarted}}},
    {"P5",
     "LateOrderBeforeStop",
     {make_event(Kind::kStopped, 0, 1, 5001), make_close(SessionCloseCause::kLeaseExpired)}},
    {"sessions",
     "OpeningWithoutClose",
     {kRestart, make_event(Kind::kReady, 1), {Kind::kSessionOpened, 0, 2, 2}}},
    {"sessions",
     "RepeatedClose",
     {kRefusal, make_close(SessionCloseCause::kSuperseded),
      make_close(SessionCloseCause::kSuperseded)}},
    {"sessions",
     "CloseAtAnotherPosition",
     {kRefusal, make_close(SessionCloseCause::kSuperseded, 3)}},
    {"sessions",
     "MoveShownAsClose",
     {kRefusal, make_close(SessionCloseCause::kSuperseded), {Kind::kSessionOpened, 0, 2, 2}}},
    {"sessions",
     "ConfirmedSessionReopensAfterExpiry",
     {kRefusal, make_close(SessionCloseCause::kLeaseExpired), {Kind::kSessionOpened, 0, 2, 2}}},
    {"sessions",
     "MoveShownAsCloseAfterEarlierExpiry",
     {kStop,
      make_close(SessionCloseCause::kLeaseExpired),
      kRestart,
      make_event(Kind::kReady, 1),
      {Kind::kSessionOpened, 0, 2, 2},
      {.kind = Kind::kSessionClosed,
       .order_number = 2,
       .slot = 2,
       .detail = static_cast<int64_t>(SessionCloseCause::kSuperseded)},
      {Kind::kSessionOpened, 0, 3, 2}}},
    {"sessions", "MissingClose", {kRefusal, {Kind::kCloseCompleted}}},
    {"sessions",
     "WrongCause",
     {kRefusal, {Kind::kCloseCompleted}, make_close(SessionCloseCause::kLeaseExpired)}},
    {"sessions", "InventedGeneration", {kRefusal, make_close(SessionCloseCause::kNewGeneration)}},
    {"suspension", "InventedSuspension", {kRefusal, make_close(SessionCloseCause::kSuspended)}},
    {"suspension",
     "ActiveClientIsLockedOut",
     {kRefusal, {Kind::kSuspended}, kRestart, make_event(Kind::kReady, 1)}},
    {"rotation", "ValidSharedKeyRefused", {kRefusal, {.kind = Kind::kSharedKeyEnded, .detail = 1}}},
    {"leases", "DeadSessionStaysOpen", {kStop}},
    {"leases", "LateExpiry", {kStop, make_close(SessionCloseCause::kLeaseExpired, 2, 15001)}},
    {"leases", "LiveSessionExpires", {kRefusal, {Kind::kLeaseLost}}},
    {"time",
     "TimestampAhead",
     {kRefusal, {.kind = Kind::kDelivered, .slot = 2, .timestamp_ns = 2'501'000'000}}},
    {"time",
     "TimestampBehind",
     {kRefusal, make_event(Kind::kSubmitted, 3, 0, 5501), make_event(Kind::kDelivered, 3, 2, 5501),
      make_event(Kind::kCommitted, 3, 2, 5501)}},
    {"keys", "ValidKeyRefused", {kRefusal, {Kind::kKeyRefused}}},
    {"keys", "InventedRevocation", {kRefusal, make_close(SessionCloseCause::kRevoked)}},
    {"keys", "ReplacedKeyOpensSession", {kRefusal, {Kind::kOldKeyAccepted}}},
    {"restore", "InventedRestore", {kRestore}},
    {"restore", "OnlyClientsSeeRestore", {kRefusal, {Kind::kHistoryChanged}}},
};

class BlackBoxViolationTest : public testing::TestWithParam<PlantedViolation> {};

TEST_P(BlackBoxViolationTest, IsReported) {
  EXPECT_THAT(find_violations(GetParam().events), ElementsAre(Key(GetParam().promise)));
}

INSTANTIATE_TEST_SUITE_P(, BlackBoxViolationTest, testing::ValuesIn(kPlantedViolations),
                         [](const auto& test) { return test.param.name; });

TEST(BlackBoxCheckerTest, AcceptsCorrectRuns) {
  EXPECT_THAT(find_violations({kCommit, kDelivery}), IsEmpty());
  EXPECT_THAT(find_violations({kDelivery, {Kind::kUnknown}, kCommit}), IsEmpty());
  EXPECT_THAT(find_violations({kRefusal, {.kind = Kind::kDelivered, .slot = 2}}), IsEmpty());
  EXPECT_THAT(find_violations({kStop, make_close(SessionCloseCause::kLeaseExpired, 2, 15000)}),
              IsEmpty());
  EXPECT_THAT(find_violations({kRefusal,
                               {Kind::kCloseCompleted},
                               kRequestedClose,
                               {Kind::kSubscribed, kSubscriberId},
                               kRequestedClose}),
              IsEmpty());
  EXPECT_THAT(find_violations({kRead, kRestart, make_event(Kind::kReady, 1)}), IsEmpty());
  EXPECT_THAT(find_violations({kRestart, make_event(Kind::kReady, 2), kDelivery}), IsEmpty());
  EXPECT_THAT(find_violations({kCommit, kRead, make_event(Kind::kSlotRead, 2, 2), kDelivery}),
              IsEmpty());
}

// Equivocation (P2) and a stale write into a decided slot (P3) look alike from outside.
TEST(BlackBoxCheckerTest, ReportsReplayThatDiffersFromLiveStream) {
  const auto judge_replay = [](const Events& events) {
    return judge_run(
               {summarize_events({kCommit, kDelivery}),
                summarize_parts({{kFirstOpening, make_event(Kind::kDelivered, 1, 1)}, events})},
               {})
        .violations.evidence;
  };
  EXPECT_THAT(judge_replay({kDelivery}), IsEmpty());
  EXPECT_THAT(judge_replay({{.kind = Kind::kDelivered, .slot = 2}}), ElementsAre(Key("P2")));
  EXPECT_THAT(
      judge_replay(
          {make_close(SessionCloseCause::kSuperseded), {Kind::kSessionOpened, 0, 2, 2}, kDelivery}),
      ElementsAre(Key("P2")));
}

TEST(BlackBoxCheckerTest, PendingOrderInALongerStreamIsLateAndNotForged) {
  const Summary longer =
      summarize_parts({{kFirstOpening, make_event(Kind::kDelivered, 1, 1), kDelivery}});
  EXPECT_THAT(judge_run({summarize_events({}), longer}, {}).violations.evidence,
              ElementsAre(Key("P5")));
  EXPECT_THAT(judge_run({summarize_events({kRefusal}), longer}, {}).violations.evidence,
              ElementsAre(Key("P7")));
  EXPECT_THAT(judge_run({summarize_events({kRefusal, make_event(Kind::kSubmitted, 3)}), longer}, {})
                  .violations.evidence,
              ElementsAre(Key("P5"), Key("P7")));
}

TEST(BlackBoxCheckerTest, UnconfirmedSessionMayExpireOnlyWhileItsClientIsCutOff) {
  const Summary summary = summarize_parts(
      {{{Kind::kConnecting},
        kFirstOpening,
        make_close(SessionCloseCause::kLeaseExpired, 1, 11000),
        {.kind = Kind::kSessionOpened, .order_number = 2, .slot = 1, .time_ms = 12100},
        make_event(Kind::kReady, 0, 0, 12100),
        make_event(Kind::kSubmitted, 1, 0, 0),
        make_event(Kind::kCommitted, 1, 1, 12100),
        make_event(Kind::kDelivered, 1, 1, 12100)}});
  const Fault partition =
      make_fault(0, 12000, {"replica-0", "replica-1", "replica-2"}, "unreachable");
  EXPECT_THAT(judge_run({summary}, {{partition}}).violations.evidence, IsEmpty());
  EXPECT_THAT(judge_run({summary}, {{make_fault(0, 12000)}}).violations.evidence,
              ElementsAre(Key("leases")));
}

TEST(BlackBoxCheckerTest, ComparesTheFeedWithTheStream) {
  const auto judge_feed = [](const Events& messages) {
    const Events start = {{Kind::kFeedStarted}, make_feed_message(1)};
    return judge_run({summarize_parts({start, kPrefix, {kCommit, kDelivery}, messages})}, {})
        .violations.evidence;
  };
  EXPECT_THAT(judge_feed({make_feed_message(2, 5000)}), IsEmpty());
  Event altered = make_feed_message(2);
  altered.payload_hash = 1;
  Event misnumbered = make_feed_message(2);
  misnumbered.detail = 3;
  for (const Events& messages : std::vector<Events>{{},
                                                    {altered},
                                                    {misnumbered},
                                                    {make_feed_message(3)},
                                                    {make_feed_message(1), make_feed_message(2)},
                                                    {make_feed_message(2, 5001)}}) {
    EXPECT_THAT(judge_feed(messages), ElementsAre(Key("gateway")));
  }
}

TEST(BlackBoxCheckerTest, OnlyClientsThatAreCutOffMayLoseALease) {
  const Events events = {kRefusal, make_event(Kind::kLeaseLost, 0, 0, 20000)};
  const std::vector<std::string> replicas = {"replica-0", "replica-1", "replica-2"};
  EXPECT_THAT(find_violations(events, {make_fault(10, 19000, replicas, "unreachable")}), IsEmpty());
  for (const Fault& fault :
       {make_fault(10, 19000, replicas), make_fault(10, 4999, replicas, "unreachable"),
        make_fault(10, 19000, {"replica-0", "replica-1"}, "unreachable")}) {
    EXPECT_THAT(find_violations(events, {fault}), ElementsAre(Key("leases")));
  }
}

TEST(BlackBoxCheckerTest, AReplacedKeyEndsItsSession) {
  const auto judge_events = [](const Events& events) {
    return judge_run({summarize_events(events)}, {.key_replacements = {{0, 10, 20}}})
        .violations.evidence;
  };
  const Event close = make_close(SessionCloseCause::kRevoked, 2, 15);
  EXPECT_THAT(judge_events({kRefusal, close, make_event(Kind::kKeyRefused, 0, 0, 15)}), IsEmpty());
  EXPECT_THAT(judge_events({kRefusal, make_event(Kind::kSubmitted, 3, 0, 21),
                            make_event(Kind::kCommitted, 3, 2, 22),
                            make_event(Kind::kDelivered, 3, 2, 22)}),
              ElementsAre(Key("keys")));
}

// The suspension takes effect from 10 to 20 ms, and is lifted from 9,000 to 9,010 ms.
TEST(BlackBoxCheckerTest, ASuspensionEndsTheSessionAndLastsUntilTheResumption) {
  const auto judge_events = [](const std::vector<Events>& parts, int64_t client_id = 0) {
    return judge_run({summarize_parts(parts)}, {.suspensions = {{{client_id}, 10, 20, 9000, 9010}}})
        .violations.evidence;
  };
  const Events suspension = {kRefusal, make_close(SessionCloseCause::kSuspended, 2, 15),
                             make_event(Kind::kSuspended, 0, 0, 15)};
  const auto make_new_session = [](int64_t ready_ms) -> Events {
    return {make_event(Kind::kConnecting, 0, 0, 8900),
            make_event(Kind::kReady, 1, 0, ready_ms),
            {Kind::kSessionOpened, 0, 2, 2}};
  };
  const auto make_order = [](int64_t number, int64_t time_ms) -> Events {
    Event delivery = make_event(Kind::kDelivered, number, 2, time_ms);
    delivery.timestamp_ns = time_ms * 1'000'000;
    return {make_event(Kind::kSubmitted, number, 0, time_ms),
            make_event(Kind::kCommitted, number, 2, time_ms), delivery};
  };
  const auto make_refused_login = [](int64_t time_ms) -> Events {
    return {make_event(Kind::kConnecting, 0, 0, time_ms),
            make_event(Kind::kSuspended, 0, 0, time_ms + 100)};
  };
  EXPECT_THAT(judge_events({kPrefix, suspension, make_new_session(9000), make_order(2, 9001)}),
              IsEmpty());
  EXPECT_THAT(judge_events({kPrefix, suspension, make_refused_login(9010)}), IsEmpty());
  EXPECT_THAT(judge_events({kPrefix, {kRefusal}, make_order(3, 20)}), IsEmpty());
  const auto is_reported = ElementsAre(Key("suspension"));
  EXPECT_THAT(judge_events({kPrefix, suspension}, /*client_id=*/1), is_reported);
  EXPECT_THAT(judge_events({kPrefix, suspension, make_refused_login(9011)}), is_reported);
  EXPECT_THAT(judge_events({kPrefix, {kRefusal}, make_order(3, 21)}), is_reported);
  EXPECT_THAT(judge_events({kPrefix, {kRefusal}, make_order(3, 9500)}), is_reported);
  EXPECT_THAT(judge_events({kPrefix, suspension, make_new_session(8999), make_order(2, 9500)}),
              is_reported);
}

TEST(BlackBoxCheckerTest, ReportsARateAboveTheLimit) {
  // Orders 3 to 1,002, one in each millisecond from 1,000 ms on.
  Events events = {kCommit, kDelivery};
  for (int64_t number = 3; number <= 1002; ++number) {
    for (const Kind kind : {Kind::kSubmitted, Kind::kCommitted, Kind::kDelivered}) {
      events.push_back(make_event(kind, number, number, 997 + number));
    }
  }
  const auto judge_limit = [&](const RateLimit& limit) {
    return judge_run({summarize_events(events)}, {.rate_limits = {limit}}).violations.evidence;
  };
  // The samples span 750 orders in 750 ms, which with the burst needs a limit of 774.
  EXPECT_THAT(judge_limit({0, 774, 0, 3000}), IsEmpty());
  EXPECT_THAT(judge_limit({0, 773, 0, 3000}), ElementsAre(Key("limits")));
  EXPECT_THAT(judge_limit({0, 1, 1500, 3000}), IsEmpty());
  EXPECT_THAT(judge_limit({0, 1, 0, 1250}), IsEmpty());
  EXPECT_THAT(judge_limit({1, 1, 0, 3000}), IsEmpty());
  EXPECT_THROW(judge_limit({Summary::kSampledClientCount, 1, 0, 3000}), std::invalid_argument);
}

TEST(BlackBoxCheckerTest, ARotationLocksOutTheSharedKeyAndKeepsSessions) {
  const auto judge_events = [](const Events& events) {
    return judge_run({summarize_events(events)}, {.rotations = {{.start_ms = 10, .last_slot = 1}}})
        .violations.evidence;
  };
  const auto make_end = [](int64_t last_slot, int64_t time_ms, bool is_refused) {
    return Event{.kind = Kind::kSharedKeyEnded,
                 .slot = last_slot,
                 .time_ms = time_ms,
                 .detail = is_refused ? 1 : 0};
  };
  EXPECT_THAT(judge_events({kCommit, kDelivery, make_end(1, 10, true)}), IsEmpty());
  for (const Event& end : {make_end(2, 10, true), make_end(1, 9, true), make_end(1, 10, false)}) {
    EXPECT_THAT(judge_events({kCommit, kDelivery, end}), ElementsAre(Key("rotation")));
  }
  EXPECT_THAT(judge_events({make_close(SessionCloseCause::kSuperseded),
                            {Kind::kSessionOpened, 0, 2, 2},
                            kCommit,
                            kDelivery}),
              ElementsAre(Key("sessions")));
}

TEST(BlackBoxCheckerTest, APlannedPromotionReopensEachSessionOnceAndKeepsTheHistory) {
  const auto judge_events = [](const Events& events, int64_t start_ms = 0) {
    const Events reopening = {make_close(SessionCloseCause::kNewGeneration),
                              {Kind::kSessionOpened, 0, 2, 2}};
    return judge_run({summarize_parts({kPrefix, reopening, events})}, {.promotions = {{start_ms}}})
        .violations.evidence;
  };
  EXPECT_THAT(judge_events({kCommit, kDelivery}), IsEmpty());
  EXPECT_THAT(judge_events({kCommit, kDelivery}, /*start_ms=*/1), ElementsAre(Key("sessions")));
  Event second_close = make_close(SessionCloseCause::kNewGeneration);
  second_close.order_number = 2;
  EXPECT_THAT(judge_events({kRefusal, second_close}), ElementsAre(Key("sessions")));
  EXPECT_THAT(judge_events({kCommit}), ElementsAre(Key("P1")));
  EXPECT_THAT(judge_events({kCommit, kDelivery, make_event(Kind::kDelivered, 2, 3)}),
              ElementsAre(Key("P6")));
  EXPECT_THAT(judge_events({kRestore}), ElementsAre(Key("restore")));
}

// The backup holds slot 1, and the restore abandons slot 2.
TEST(BlackBoxCheckerTest, ChecksBothSidesOfARestore) {
  const auto judge_restore = [](const Events& old_events, const Events& kept_events,
                                int64_t resumed_number) {
    const Events load = {{.kind = Kind::kLoadStarted, .detail = 7},
                         kRestart,
                         make_event(Kind::kReady, resumed_number)};
    return judge_run({summarize_events(old_events), summarize_parts({kept_events, load})},
                     {.backup_slot = 1})
        .violations.evidence;
  };
  const Events kept = {kFirstOpening, make_event(Kind::kDelivered, 1, 1),
                       make_close(SessionCloseCause::kNewGeneration)};
  EXPECT_THAT(judge_restore({kCommit, kRestore}, kept, 1), IsEmpty());
  EXPECT_THAT(judge_restore({kCommit, {Kind::kHistoryContinued, kSubscriberId}}, kept, 1),
              IsEmpty());
  EXPECT_THAT(judge_restore({kCommit, kDelivery}, kept, 1), ElementsAre(Key("restore")));
  EXPECT_THAT(
      judge_restore({kCommit, kDelivery, {Kind::kHistoryContinued, kSubscriberId}}, kept, 1),
      ElementsAre(Key("restore")));
  EXPECT_THAT(judge_restore({kRestore}, {}, 0), ElementsAre(Key("restore")));
  EXPECT_THAT(judge_restore({kRestore}, kept, 0), ElementsAre(Key("P6")));
  EXPECT_THAT(judge_restore({kRestore}, {kFirstOpening, {Kind::kDelivered, 0, 1, 1, 5}}, 1),
              ElementsAre(Key("P2")));
}

TEST(BlackBoxCheckerTest, AllowsFiveSecondsAfterAnOutage) {
  const Events events = {kDelivery, make_event(Kind::kCommitted, 2, 2, 15000)};
  EXPECT_THAT(find_violations(events, {make_fault(10, 10000)}), IsEmpty());
  EXPECT_THAT(find_violations(events, {make_fault(10, 9999)}), ElementsAre(Key("P5")));
  EXPECT_THAT(find_violations(events, {make_fault(5001, 14000)}), ElementsAre(Key("P5")));
}

TEST(BlackBoxCheckerTest, AllowsHistoryTimeoutOnlyInAnOutage) {
  const Events events = {kRefusal, kHistoryRequest, make_event(Kind::kHistoryTimedOut, 0, 0, 60000),
                         make_event(Kind::kHistoryRequested, 0, 0, 60000),
                         make_event(Kind::kHistoryReceived, 0, 0, 63000)};
  EXPECT_THAT(find_violations(events, {make_fault(5000, 58000)}), IsEmpty());
  EXPECT_THAT(find_violations(events), ElementsAre(Key("P5")));
  EXPECT_THAT(find_violations(events, {make_fault(5001, 58000)}), ElementsAre(Key("P5")));
  // The repeated call takes 3 s, but its result comes over 5 s after the outage.
  EXPECT_THAT(find_violations(events, {make_fault(5000, 57999)}), ElementsAre(Key("P5")));
}

TEST(BlackBoxCheckerTest, AllowsCloseSessionToCancelHistory) {
  EXPECT_THAT(find_violations({kRefusal, kHistoryRequest, kHistoryFailure, kRequestedClose,
                               make_event(Kind::kCloseCompleted)}),
              IsEmpty());
}

TEST(BlackBoxCheckerTest, ReportsAcknowledgmentWithoutQuorum) {
  const Events events = {kDelivery, kCommit, make_event(Kind::kSubmitted, 3, 0, 100),
                         make_event(Kind::kDelivered, 3, 3, 110),
                         make_event(Kind::kCommitted, 3, 3, 110)};
  EXPECT_THAT(find_violations(events, {make_fault(100, 110)}), IsEmpty());
  EXPECT_THAT(find_violations(events, {make_fault(100, 111)}), ElementsAre(Key("P5")));
}

TEST(BlackBoxCheckerTest, OnlyFaultsBeyondTheToleratedNumberAreAnOutage) {
  const Events events = {kDelivery, make_event(Kind::kCommitted, 2, 2, 9000)};
  std::vector<Fault> faults = {make_fault(10, 8000, {"replica-0", "memory-0", "memory-1"}),
                               make_fault(10, 8000, {"replica-0", "replica-1"}, "impaired")};
  EXPECT_THAT(find_violations(events, faults), ElementsAre(Key("P5")));
  faults.push_back(make_fault(4000, 5000, {"replica-2"}));
  EXPECT_THAT(find_violations(events, faults), IsEmpty());
  EXPECT_EQ(judge_run({summarize_events(events)}, {faults}).outage_ms, 1000);
}

TEST(BlackBoxCheckerTest, RejectsARunThatIsOneOutage) {
  EXPECT_THAT(
      find_violations({kCommit, kDelivery},
                      {make_fault(0, 9000, {"replica-0", "replica-1", "replica-2"}, "impaired")}),
      ElementsAre(Key("record")));
}

TEST(BlackBoxCheckerTest, RejectsInvalidFaults) {
  for (const Fault& fault : {make_fault(2, 1), make_fault(1, 2, {"memory-5"}),
                             make_fault(1, 2, {"memory-0"}, "outage")}) {
    EXPECT_THROW(derive_service_periods({{fault}}), std::invalid_argument);
  }
}

TEST(BlackBoxCheckerTest, CountsEveryScheduledOrder) {
  Verdict verdict = judge_run(
      {summarize_events({kCommit, kDelivery, {Kind::kHeld}, {Kind::kHeld}, {Kind::kSkipped}})}, {});
  EXPECT_EQ(verdict.counts["scheduled"], 5);
  EXPECT_EQ(verdict.counts["held_by_back_pressure"], 2);
  EXPECT_EQ(verdict.counts["skipped_without_session"], 1);
}

TEST(BlackBoxCheckerTest, RejectsTruncatedAndEmptyRuns) {
  EXPECT_THAT(RecordChecker().finish_summary().violations.evidence, ElementsAre(Key("record")));
  EXPECT_THAT(judge_run({}, {}).violations.evidence, ElementsAre(Key("record")));
}

TEST(BlackBoxCheckerTest, ReadsTheCompleteEventsOfARecord) {
  const Events events = {{Kind::kDelivered, 1999, 5, 1, 0xffffffff, int64_t{1} << 61, 3, 0, -1},
                         {Kind::kDelivered, kSubscriberId},
                         kCommit};
  std::ostringstream output;
  RecordWriter writer(output);
  for (const Event& event : events) {
    writer.append_event(event);
  }
  writer.append_event(kRefusal);
  std::istringstream input(output.str().substr(0, output.str().size() - 1));
  RecordReader reader(input);
  Events decoded_events;
  while (auto event = reader.read_event()) {
    event->time_ms = 0;
    decoded_events.push_back(*event);
  }
  EXPECT_EQ(decoded_events, events);
}

}  // namespace
}  // namespace fenceline::black_box
