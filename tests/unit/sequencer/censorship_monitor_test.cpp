#include "sequencer/censorship_monitor.h"

#include "sequencer_fixture.h"

namespace fenceline::sequencer {
namespace {

constexpr wire::LinkId kLeaderLink{9};
constexpr Duration kTimeout = 400ms;

class CensorshipMonitorTest : public SequencerTest {
 protected:
  CensorshipMonitorTest() {
    enter_term(++term);
    apply_entries({make_opening(kAlice, 1), make_opening(kBob, 1, term)});
  }

  void enter_term(uint64_t next_term) {
    clock.on_term_change();
    monitor.on_term_change(next_term);
  }
  void escalate_run(ClientId signer, const Bytes& run) {
    monitor.on_escalation(make_escalation(signer, run), decode_run(run));
  }
  void decide_heartbeats(Duration duration) {
    for (const TimePoint end = host.time + duration; host.time < end; host.time += 10ms) {
      ++decided_batch_count;
      clock.record_decision(host.time, kTimeout / 3, decided_batch_count,
                            decided_batch_count - lag_batch_count);
      monitor.on_progress(timeout);
      has_accused |= monitor.is_leader_censoring();
      monitor.poll(leader_link);
    }
  }
  std::vector<ForwardedEntries> get_forwarded() {
    return host.get_messages<ForwardedEntries>(kLeaderLink);
  }

  ProgressClock clock;
  CensorshipMonitor monitor{context, clock};
  Duration timeout = kTimeout;
  bool has_accused = false;
  uint64_t decided_batch_count = 1000;
  uint64_t lag_batch_count = 0;
  std::optional<wire::LinkId> leader_link = kLeaderLink;
};

TEST_F(CensorshipMonitorTest, ReportsTheLeaderUntilTheWholeRunIsSequenced) {
  escalate_run(kAlice, make_run(kAlice, 1, 3));
  decide_heartbeats(kTimeout - 20ms);
  EXPECT_FALSE(monitor.is_leader_censoring());
  EXPECT_GT(get_forwarded().size(), 1U);
  apply_entries({make_run(kAlice, 1, 2)});
  decide_heartbeats(40ms);
  EXPECT_TRUE(monitor.is_leader_censoring());
  apply_entries({make_run(kAlice, 3, 1)});
  decide_heartbeats(10ms);
  EXPECT_FALSE(monitor.is_leader_censoring());
  EXPECT_TRUE(monitor.is_idle());
}

TEST_F(CensorshipMonitorTest, LaggingFollowerJudgesOnceItHasAppliedTheBatchesDecidedInTime) {
  lag_batch_count = 100;
  escalate_run(kAlice, make_run(kAlice, 1, 1));
  decide_heartbeats(kTimeout + 990ms);
  EXPECT_FALSE(has_accused);
  decide_heartbeats(20ms);
  EXPECT_TRUE(monitor.is_leader_censoring());
}

TEST_F(CensorshipMonitorTest, TimesAnOpeningEvenWithoutALinkToTheLeader) {
  leader_link.reset();
  escalate_run(kAlice, make_opening(kAlice, 2));
  decide_heartbeats(2 * kTimeout);
  EXPECT_TRUE(monitor.is_leader_censoring());
}

TEST_F(CensorshipMonitorTest, TimerRestartsInTheNextTermUnlessThisReplicaLeadsIt) {
  escalate_run(kAlice, make_run(kAlice, 1, 1));
  decide_heartbeats(2 * kTimeout);
  enter_term(++term);
  decide_heartbeats(kTimeout - 20ms);
  EXPECT_FALSE(monitor.is_leader_censoring());
  decide_heartbeats(40ms);
  EXPECT_TRUE(monitor.is_leader_censoring());
  enter_term(10);
  EXPECT_TRUE(monitor.is_idle());
}

TEST_F(CensorshipMonitorTest, TimesAtMostOneBatchOfEntries) {
  config.tuning.max_batch_entries = 8;
  escalate_run(kAlice, make_run(kAlice, 1, 100));
  decide_heartbeats(20ms);
  apply_entries({make_run(kAlice, 1, 8)});
  decide_heartbeats(2 * kTimeout);
  EXPECT_EQ(counters.forwarded_escalations, 1U);
  EXPECT_FALSE(has_accused);
}

TEST_F(CensorshipMonitorTest, OutageDoesNotExpireATimer) {
  escalate_run(kAlice, make_run(kAlice, 1, 1));
  decide_heartbeats(20ms);
  host.time += 1min;
  decide_heartbeats(20ms);
  EXPECT_FALSE(monitor.is_leader_censoring());
}

TEST_F(CensorshipMonitorTest, RestartedFollowerGivesTheLeaderTimeToReplay) {
  clock.on_restart();
  escalate_run(kAlice, make_run(kAlice, 1, 1));
  decide_heartbeats(ProgressClock::kReplayAllowance - 20ms);
  EXPECT_FALSE(has_accused);
  decide_heartbeats(40ms);
  EXPECT_TRUE(monitor.is_leader_censoring());
}

TEST_F(CensorshipMonitorTest, RequestsAnOfferOnlyWithCapacity) {
  // Five of these runs exceed the bytes that a follower forwards at once.
  const auto make_large_run = [](uint32_t id) { return make_run(ClientId{id}, 1, 500); };
  for (uint32_t id = 2; id < 7; ++id) {
    apply_entries({make_opening(ClientId{id}, 1)});
    escalate_run(ClientId{id}, make_large_run(id));
  }
  decide_heartbeats(30ms);
  monitor.on_offer(kAlice, kAliceLink);
  decide_heartbeats(30ms);
  EXPECT_TRUE(host.get_messages<EscalationRequest>(kAliceLink).empty());
  apply_entries({make_large_run(2)});
  decide_heartbeats(10ms);
  EXPECT_EQ(host.get_messages<EscalationRequest>(kAliceLink).size(), 1U);
  EXPECT_FALSE(monitor.is_leader_overloaded());
}

TEST_F(CensorshipMonitorTest, ClientHasOneTimer) {
  for (size_t entry_count = 1; entry_count < 4; ++entry_count) {
    escalate_run(kAlice, make_run(kAlice, 1, entry_count));
    decide_heartbeats(20ms);
  }
  EXPECT_EQ(counters.forwarded_escalations, 1U);
}

TEST_F(CensorshipMonitorTest, IgnoresWhatACorrectLeaderWouldDiscard) {
  const std::vector<std::pair<ClientId, Bytes>> escalations = {
      {kAlice, make_run(kAlice, 2, 1)},
      {kAlice, make_orders(kAlice, 7, 1)},
      {kBob, make_run(kAlice, 1, 1)},
      {kAlice, corrupt_signature(make_opening(kAlice, 2))},
      {kBob, make_run(kBob, 1, 1)}};
  for (const auto& [signer, run] : escalations) {
    escalate_run(signer, run);
    decide_heartbeats(20ms);
    EXPECT_TRUE(monitor.is_idle());
  }
  EXPECT_TRUE(get_forwarded().empty());
}

TEST_F(CensorshipMonitorTest, DoesNotTimeALaterEntryWithAnInvalidSignature) {
  escalate_run(kAlice,
               join_entries({make_run(kAlice, 1, 1), corrupt_signature(make_close(kAlice, 1, 2))}));
  escalate_run(kBob, join_entries({make_signed_orders(kBob, 1, 1), make_orders(kBob, 1, 2)}));
  decide_heartbeats(20ms);
  EXPECT_EQ(get_forwarded().size(), 2U);
  apply_entries({make_run(kAlice, 1, 1), make_signed_orders(kBob, 1, 1)});
  decide_heartbeats(2 * kTimeout);
  EXPECT_FALSE(has_accused);
}

TEST_F(CensorshipMonitorTest, ClosingTheSessionStopsTheTimer) {
  escalate_run(kAlice, make_run(kAlice, 1, 1));
  decide_heartbeats(20ms);
  apply_entries({make_opening(kAlice, 2)});
  decide_heartbeats(2 * kTimeout);
  EXPECT_FALSE(has_accused);
}

// Five large escalations fill the follower's capacity, so Alice's waits for its turn. The timeout
// is so long that only this wait can cause an accusation.
class LongWaitTest : public CensorshipMonitorTest {
 protected:
  LongWaitTest() {
    timeout = 1h;
    for (uint32_t id = 2; id < 7; ++id) {
      apply_entries({make_opening(ClientId{id}, 1)});
      escalate_run(ClientId{id}, make_run(ClientId{id}, 1, 500));
    }
    decide_heartbeats(30ms);
    escalate_run(kAlice, make_run(kAlice, 1, 1));
  }
};

TEST_F(LongWaitTest, ReportsTheLeaderUntilTheClientIsServed) {
  decide_heartbeats(2900ms);
  EXPECT_FALSE(has_accused);
  decide_heartbeats(300ms);
  EXPECT_TRUE(monitor.is_leader_censoring());
  apply_entries({make_run(kAlice, 1, 1)});
  decide_heartbeats(110ms);
  EXPECT_FALSE(monitor.is_leader_censoring());
}

TEST_F(LongWaitTest, LaggingFollowerFirstAppliesTheBatchesDecidedInTime) {
  lag_batch_count = 200;
  decide_heartbeats(4900ms);
  EXPECT_FALSE(has_accused);
  decide_heartbeats(400ms);
  EXPECT_TRUE(monitor.is_leader_censoring());
}

TEST_F(LongWaitTest, AccusesAsManyLeadersInARowAsMayLie) {
  for (const bool should_accuse : {true, true, false}) {
    decide_heartbeats(3300ms);
    EXPECT_EQ(monitor.is_leader_censoring(), should_accuse);
    enter_term(++term);
  }
}

}  // namespace
}  // namespace fenceline::sequencer
