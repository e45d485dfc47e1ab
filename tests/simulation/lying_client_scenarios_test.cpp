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

class LyingClientScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    first_term = simulation.get_epoch().term;
    send_move(simulation.get_leader(), issuer.issue_move({simulation.get_leader().get_index()}));
    ASSERT_TRUE(simulation.wait_until(
        [&] { return !liar.get_received<sequencer::Acknowledgment>().empty(); }));
    simulation.start_load();
  }

  void send_move(Process& replica, const sequencer::SessionMove& move) {
    Bytes run;
    sequencer::append_entry(
        run, {.kind = EntryKind::kMove, .client = kLiar, .payload = wire::encode(move)});
    liar.send_to(
        {&replica},
        sequencer::Submission{.session = move.session, .move_number = move.number, .entries = run});
  }
  // Sends the leader void entries that continue the digest of the first move.
  void submit_run(uint64_t first_sequence, size_t entry_count, ClientId client = kLiar) {
    const Bytes payload(1000);
    Bytes run;
    for (size_t index = 0; index < entry_count; ++index) {
      const Entry entry{EntryKind::kOrders, client, 1, sequencer::get_digest_tag(digest), payload};
      digest = sequencer::extend_session_digest(digest, entry);
      sequencer::append_entry(run, entry);
    }
    liar.send_to(
        {&simulation.get_leader()},
        sequencer::Submission{
            .session = 1, .move_number = 1, .first_sequence = first_sequence, .entries = run});
  }
  const sequencer::ClientState& get_client_state(ClientId client) {
    return simulation.get_leader().get_core().get_state_machine().get_clients().at(client.value);
  }
  void expect_others_unharmed() {
    EXPECT_THAT(check_promises(simulation), IsEmpty());
    EXPECT_LT(simulation.get_history().get_max_latency(), 50ms);
    EXPECT_EQ(simulation.get_epoch().term, first_term);
  }

  Simulation simulation{{.scripted_client_count = 1, .network = {.max_backlog_bytes = 2 * kMiB}}};
  ScriptedPeer& liar = simulation.add_scripted_peer(to_principal(kLiar));
  sequencer::MoveIssuer issuer{
      simulation.get_config(), liar.get_key(), kLiar, 1, {}, sequencer::Numbering::kRestart, {}};
  crypto::Digest digest =
      sequencer::compute_move_digest(simulation.get_config().id, kLiar, 1, {}, 1);
  uint64_t first_term = 0;
};

TEST_F(LyingClientScenario, SequenceGapDeposesNoLeader) {
  for (int attempt = 0; attempt < 200; ++attempt) {
    digest = {};
    submit_run(2, 3);
    simulation.run_for(10ms);
  }
  expect_others_unharmed();
  EXPECT_EQ(get_client_state(kLiar).last_entry.sequence, 0U);
}

TEST_F(LyingClientScenario, EntryInAnotherClientsNameIsRefused) {
  simulation.stop_load();
  ASSERT_TRUE(simulation.wait_until_ready());
  ASSERT_EQ(get_client_state({0}).ingress, get_client_state(kLiar).ingress);
  digest = get_client_state({0}).digest;
  submit_run(1, 1, ClientId{0});
  simulation.run_for(10ms);
  expect_others_unharmed();
  EXPECT_EQ(simulation.get_history().count_void_slots(), 0U);
}

TEST_F(LyingClientScenario, EndlessMovesDeposeNoLeader) {
  for (int attempt = 0; attempt < 300; ++attempt) {
    for (Process* replica : simulation.get_replicas()) {
      sequencer::SessionMove move = issuer.issue_move({replica->get_index()});
      // Every other move has a signature that does not cover its tokens.
      move.tokens.front().front() ^= attempt % 2;
      send_move(*replica, move);
    }
    simulation.run_for(5ms);
  }
  expect_others_unharmed();
  EXPECT_GT(get_client_state(kLiar).binding.move_number, 1000U);
}

TEST_F(LyingClientScenario, FloodBeyondTheClientsWindowIsDiscarded) {
  // The simulated network has no bandwidth limit; a longer round trip gives the window one.
  simulation.get_network().set_extra_delay({&simulation.get_leader()},
                                           simulation.get_memory_nodes(), 3ms);
  for (uint64_t sequence = 1; sequence < 6000; sequence += 60) {
    // Four bursts, because a single one would exceed the backlog limit of the client's own link.
    if (sequence % 1500 == 1) {
      simulation.run_for(50ms);
    }
    submit_run(sequence, 60);
  }
  simulation.run_for(1s);
  expect_others_unharmed();
  EXPECT_THAT(get_client_state(kLiar).last_entry.sequence,
              testing::AllOf(testing::Gt(200U), testing::Lt(6000U)));
}

TEST_F(LyingClientScenario, ClientThatNeverReadsIsDisconnected) {
  submit_run(1, 60);
  simulation.run_for(20ms);
  liar.stop_reading();
  const auto count_links = [&] { return simulation.get_leader().get_metric("client_links"); };
  const uint64_t link_count = count_links();
  EXPECT_TRUE(simulation.wait_until([&] {
    submit_run(1, 60);
    return count_links() < link_count;
  }));
  expect_others_unharmed();
}

}  // namespace
}  // namespace fenceline::simulation
