// A registered client that breaks the protocol harms no other client.
#include <gmock/gmock.h>

#include "session/session_crypto.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using sequencer::Entry;
using sequencer::EntryKind;
using testing::IsEmpty;

constexpr ClientId kLiar{3};

bool open_session(Simulation& simulation, ScriptedPeer& client) {
  const Bytes payload = wire::encode(sequencer::SessionOpening{});
  Entry opening{.kind = EntryKind::kOpenSession,
                .client = {client.get_principal().index},
                .session = 1,
                .payload = payload};
  opening.signature = sign_entry(client.get_key(), simulation.get_config().id, opening);
  client.send_to({&simulation.get_leader()},
                 sequencer::Submission{.entries = wire::encode(opening)});
  return simulation.wait_until(
      [&] { return !client.get_received<sequencer::Acknowledgment>().empty(); });
}

class LyingClientScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    first_term = simulation.get_epoch().term;
    ASSERT_TRUE(open_session(simulation, liar));
    simulation.start_load();
  }

  static Bytes make_run(uint64_t first_sequence, size_t entry_count) {
    const Bytes payload(1000);
    Bytes run;
    for (size_t index = 0; index < entry_count; ++index) {
      wire::append_encoded(run,
                           Entry{EntryKind::kOrders, kLiar, 1, first_sequence + index, 1, payload});
    }
    return run;
  }
  void submit_run(const Bytes& run) {
    liar.send_to({&simulation.get_leader()}, sequencer::Submission{.entries = run});
  }
  void escalate_run(const Bytes& run) {
    liar.send_to(simulation.get_replicas(),
                 sequencer::Escalation{run, sequencer::sign_escalation(
                                                liar.get_key(), simulation.get_config().id, run)});
  }
  void expect_others_unharmed(uint64_t leader_change_count = 0) {
    EXPECT_THAT(check_promises(simulation), IsEmpty());
    EXPECT_LT(simulation.get_history().get_max_latency(), 50ms);
    EXPECT_EQ(simulation.get_epoch().term, first_term + leader_change_count);
  }

  Simulation simulation{{.scripted_client_count = 1, .network = {.max_backlog_bytes = 2 * kMiB}}};
  ScriptedPeer& liar = simulation.add_scripted_peer(to_principal(kLiar));
  uint64_t first_term = 0;
};

TEST_F(LyingClientScenario, EscalationWithASequenceGapDeposesNoLeader) {
  for (int attempt = 0; attempt < 200; ++attempt) {
    escalate_run(make_run(2, 3));
    simulation.run_for(10ms);
  }
  expect_others_unharmed();
  EXPECT_GT(sum_metric(simulation.get_replicas(), "refusals_total", "sequence_gap"), 0U);
  EXPECT_GT(sum_metric(simulation.get_replicas(), "refusals_total", "rate_limit"), 0U);
}

TEST_F(LyingClientScenario, FalseComplaintsStayWithinTheBudget) {
  for (int attempt = 0; attempt < 30; ++attempt) {
    liar.send_to(simulation.get_replicas(), sequencer::Complaint{simulation.get_epoch().term});
    simulation.run_for(100ms);
  }
  expect_others_unharmed(simulation.get_config().max_byzantine_replicas);
}

TEST_F(LyingClientScenario, TimeoutComplaintsOfOneClientDeposeNoLeader) {
  for (int attempt = 0; attempt < 10; ++attempt) {
    liar.send_to(simulation.get_replicas(),
                 sequencer::Complaint{.term = first_term, .is_timeout = true});
    simulation.run_for(100ms);
  }
  expect_others_unharmed();
  EXPECT_EQ(simulation.get_leader().get_metric("complaints_total"), 10U);
}

TEST(EscalationStormScenario, StalledClientOvertakesTheQueuedOffers) {
  constexpr uint32_t kScriptedClientCount = 100;
  SimulationOptions options{.scripted_client_count = kScriptedClientCount};
  options.cluster.client_count = kScriptedClientCount + 1;
  Simulation simulation(options);
  std::vector<ScriptedPeer*> clients;
  for (uint32_t id = 1; id <= kScriptedClientCount; ++id) {
    clients.push_back(&simulation.add_scripted_peer(to_principal(ClientId{id})));
  }
  ASSERT_TRUE(simulation.wait_until_ready());
  // All other clients have a later entry in the log than this one.
  ScriptedPeer& stalled_client = *clients.back();
  for (auto client = clients.rbegin(); client != clients.rend(); ++client) {
    ASSERT_TRUE(open_session(simulation, **client));
  }
  const ProcessGroup follower = {&simulation.get_replica(3)};
  for (ScriptedPeer* client : clients) {
    client->send_to(follower, sequencer::EscalationOffer{});
    simulation.run_for(200us);
  }
  simulation.run_for(20ms);
  EXPECT_EQ(stalled_client.get_received<sequencer::EscalationRequest>().size(), 1U);
  EXPECT_LT(simulation.get_replica(3).get_metric("requested_escalations_total"),
            kScriptedClientCount / 2);
}

TEST_F(LyingClientScenario, FloodIsPushedBack) {
  // The simulated network has no bandwidth limit; a longer round trip gives the window one.
  simulation.get_network().set_extra_delay({&simulation.get_leader()},
                                           simulation.get_memory_nodes(), 3ms);
  for (uint64_t sequence = 1; sequence < 6000; sequence += 60) {
    // Four bursts, because a single one would exceed the backlog limit of the client's own link.
    if (sequence % 1500 == 1) {
      simulation.run_for(50ms);
    }
    submit_run(make_run(sequence, 60));
  }
  simulation.run_for(1s);
  expect_others_unharmed();
  EXPECT_GT(simulation.get_leader().get_metric("back_pressure_pauses_total"), 0U);
}

TEST_F(LyingClientScenario, ClientThatNeverReadsIsDisconnected) {
  submit_run(make_run(1, 60));
  simulation.run_for(20ms);
  liar.stop_reading();
  const auto count_links = [&] { return simulation.get_leader().get_metric("client_links"); };
  const uint64_t link_count = count_links();
  EXPECT_TRUE(simulation.wait_until([&] {
    liar.send_to({&simulation.get_leader()}, sequencer::AttestationRequest{1, 1, 60});
    return count_links() < link_count;
  }));
  expect_others_unharmed();
}

}  // namespace
}  // namespace fenceline::simulation
