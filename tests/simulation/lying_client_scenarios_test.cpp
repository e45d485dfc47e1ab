// A registered client that breaks the protocol harms no other client.
#include <numeric>

#include <gmock/gmock.h>

#include "session/session_crypto.h"
#include "simulation/ingress_scenario.h"
#include "simulation/lying_client.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using session::Entry;
using session::EntryKind;
using testing::IsEmpty;

constexpr ClientId kLiar{3};

// A scripted client's first session.
struct ScriptedSession {
  void send_move(Process& replica, const session::SessionMove& move) {
    Bytes run;
    session::append_entry(run,
                          {.kind = EntryKind::kMove, .client = id, .payload = wire::encode(move)});
    peer.send_to(
        {&replica},
        session::Submission{.session = move.session, .move_number = move.number, .entries = run});
  }
  [[nodiscard]] bool open_session() {
    send_move(simulation.get_leader(), issuer.issue_move({simulation.get_leader().get_index()}));
    return simulation.wait_until(
        [&] { return !peer.get_received<session::Acknowledgment>().empty(); });
  }
  // Sends the leader void entries of `client` that continue the digest of the first move.
  void submit_run(uint64_t first_sequence, size_t entry_count, ClientId client = kLiar,
                  size_t payload_bytes = 1000) {
    const Bytes payload(payload_bytes);
    Bytes run;
    for (size_t index = 0; index < entry_count; ++index) {
      const Entry entry{EntryKind::kOrders, client, 1, session::get_digest_tag(digest), payload};
      digest = session::extend_session_digest(digest, entry);
      session::append_entry(run, entry);
    }
    peer.send_to(
        {&simulation.get_leader()},
        session::Submission{
            .session = 1, .move_number = 1, .first_sequence = first_sequence, .entries = run});
  }

  Simulation& simulation;
  ClientId id;
  ScriptedPeer& peer = simulation.add_scripted_peer(to_principal(id));
  session::MoveIssuer issuer{
      simulation.get_config(), peer.get_key(), id, 1, {}, session::Numbering::kRestart, {}};
  crypto::Digest digest = session::compute_move_digest(simulation.get_config().id, id, 1, {}, 1);
};

class LyingClientScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    first_term = simulation.get_epoch().term;
    ASSERT_TRUE(liar.open_session());
    simulation.start_load();
  }

  const session::ClientState& get_client_state(ClientId client) {
    return simulation.get_leader().get_core().get_state_machine().get_clients().at(client.value);
  }
  void expect_others_unharmed() {
    EXPECT_THAT(check_promises(simulation), IsEmpty());
    EXPECT_LT(simulation.get_history().get_max_latency(), 50ms);
    EXPECT_EQ(simulation.get_epoch().term, first_term);
  }

  Simulation simulation{{.scripted_client_count = 1, .network = {.max_backlog_bytes = 2 * kMiB}}};
  ScriptedSession liar{simulation, kLiar};
  uint64_t first_term = 0;
};

TEST_F(LyingClientScenario, SequenceGapDeposesNoLeader) {
  for (int attempt = 0; attempt < 200; ++attempt) {
    liar.digest = {};
    liar.submit_run(2, 3);
    simulation.run_for(10ms);
  }
  expect_others_unharmed();
  EXPECT_EQ(get_client_state(kLiar).last_entry.sequence, 0U);
}

TEST_F(LyingClientScenario, EntryInAnotherClientsNameIsRefused) {
  simulation.stop_load();
  ASSERT_TRUE(simulation.wait_until_ready());
  ASSERT_EQ(get_client_state({0}).ingress, get_client_state(kLiar).ingress);
  liar.digest = get_client_state({0}).digest;
  liar.submit_run(1, 1, ClientId{0});
  simulation.run_for(10ms);
  expect_others_unharmed();
  EXPECT_EQ(simulation.get_history().count_void_slots(), 0U);
}

TEST_F(LyingClientScenario, EndlessMovesDeposeNoLeader) {
  for (int attempt = 0; attempt < 300; ++attempt) {
    for (Process* replica : simulation.get_replicas()) {
      session::SessionMove move = liar.issuer.issue_move({replica->get_index()});
      // Every other move has a signature that does not cover its tokens.
      move.tokens.front().front() ^= attempt % 2;
      liar.send_move(*replica, move);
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
    liar.submit_run(sequence, 60);
  }
  simulation.run_for(1s);
  expect_others_unharmed();
  EXPECT_THAT(get_client_state(kLiar).last_entry.sequence,
              testing::AllOf(testing::Gt(200U), testing::Lt(6000U)));
}

TEST_F(LyingClientScenario, ClientThatNeverReadsIsDisconnected) {
  liar.submit_run(1, 60);
  simulation.run_for(20ms);
  liar.peer.stop_reading();
  ReplicaProcess& leader = simulation.get_leader();
  const auto count_links = [&] { return leader.get_metric("client_links"); };
  const uint64_t link_count = count_links();
  const auto socket = std::ranges::find(leader.get_sockets(), &liar.peer, [](const auto& entry) {
    return entry.second->remote_process;
  });
  ASSERT_NE(socket, leader.get_sockets().end());
  // The liar can redial between two samples of client_links, but gets another link.
  EXPECT_TRUE(simulation.wait_until([&, link = socket->first] {
    liar.submit_run(1, 60);
    return !leader.get_sockets().contains(link);
  }));
  simulation.run_for(20ms);
  EXPECT_LE(count_links(), link_count);
  expect_others_unharmed();
}

TEST(ReadFloodScenario, LargeAnswersOnTheLeadersLinkChangeNoLeader) {
  SimulationOptions options{.cluster = {}, .scripted_client_count = 20};
  options.cluster.client_count = 5 + options.scripted_client_count;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  ReplicaProcess& leader = simulation.get_leader();
  // Each reads its own entry of 40 KiB with a request of a few bytes.
  std::deque<ScriptedSession> readers;
  std::vector<uint64_t> slots;
  for (ClientId id{5}; id.value < options.cluster.client_count; ++id.value) {
    readers.push_back({simulation, id});
    ASSERT_TRUE(readers.back().open_session());
    readers.back().submit_run(1, 1, id, session::kMaxEntryPayloadBytes);
    simulation.run_for(10ms);
    slots.push_back(leader.get_metric("last_slot"));
  }
  leader.set_machine_costs({.transmit_byte_time = 8ns});
  simulation.start_load();
  for (uint64_t request_id = 1; request_id <= 1500; ++request_id) {
    for (size_t index = 0; index < readers.size(); ++index) {
      readers[index].peer.send_to({&leader},
                                  session::QueryRequest{.request_id = request_id,
                                                        .query = session::SlotQuery{slots[index]}});
    }
    simulation.run_for(1ms);
  }
  const auto replies = readers.front().peer.get_received<session::QueryReply>();
  ASSERT_GT(replies.size(), 10U);
  EXPECT_GT(replies.back().answer.size(), session::kMaxEntryPayloadBytes);
  check_term(simulation, 0);
  check_waits(simulation, kMaxWait);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

enum class Bottleneck : uint8_t { kWindow, kLink };

// The first parameter is the number of clients that keep their queues full of the largest entries.
// As many others tell random lies to all replicas.
class LyingCrowdScenario : public testing::TestWithParam<std::tuple<uint32_t, Bottleneck>> {};

TEST_P(LyingCrowdScenario, ChangesNoLeaderAndGetsAtMostAFairShare) {
  constexpr uint32_t kCorrectCount = 5;
  constexpr size_t kPayloadBytes = session::kMaxEntryPayloadBytes;
  constexpr size_t kWindowEntryCount = ingress::kClientQueueLimitBytes / kPayloadBytes;
  const auto [flooder_count, bottleneck] = GetParam();
  SimulationOptions options{.cluster = {}, .scripted_client_count = 2 * flooder_count};
  options.cluster.client_count = kCorrectCount + options.scripted_client_count;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  // All sessions share replica 0, whose window carries 16 MB/s, or whose link 25 MB/s.
  ReplicaProcess& ingress = simulation.get_replica(0);
  simulation.get_network().disconnect_groups(simulation.get_replicas({1, 2, 3, 4}),
                                             simulation.get_clients());
  std::deque<ScriptedSession> flooders;
  std::deque<LyingClient> liars;
  for (uint32_t id = kCorrectCount; id < options.cluster.client_count; id += 2) {
    flooders.push_back({simulation, ClientId{id}});
    ASSERT_TRUE(flooders.back().open_session());
    liars.emplace_back(simulation, ClientId{id + 1});
  }
  if (bottleneck == Bottleneck::kWindow) {
    simulation.get_network().set_extra_delay(simulation.get_replicas(),
                                             simulation.get_memory_nodes(), 16ms);
  } else {
    ingress.set_machine_costs({.transmit_byte_time = 8ns});
  }
  const auto count_decided_entries = [&](const ScriptedSession& session) {
    return ingress.get_core().get_state_machine().find_client(session.id)->last_entry.sequence;
  };

  std::vector<uint64_t> sent_counts(flooders.size());
  for (size_t step = 0; step < 2000; ++step) {
    for (size_t index = 0; index < kCorrectCount; ++index) {
      ClientProcess& client = simulation.get_client(index);
      client.submit_orders(256 - client.get_pending_count(), 1000);
    }
    for (size_t index = 0; index < flooders.size(); ++index) {
      if (sent_counts[index] < count_decided_entries(flooders[index]) + kWindowEntryCount) {
        flooders[index].submit_run(++sent_counts[index], 1, flooders[index].id, kPayloadBytes);
      }
    }
    liars[step % liars.size()].send_random_lie();
    simulation.run_for(1ms);
  }

  std::vector<size_t> decided_bytes(kCorrectCount);
  for (const OrderRecord& order : simulation.get_history().get_orders()) {
    decided_bytes[order.client] +=
        order.status == OrderStatus::kCommitted ? order.payload.size() : 0;
  }
  for (const ScriptedSession& flooder : flooders) {
    decided_bytes.push_back(count_decided_entries(flooder) * kPayloadBytes);
  }
  SCOPED_TRACE(testing::PrintToString(decided_bytes));
  const size_t fair_bytes =
      std::reduce(decided_bytes.begin(), decided_bytes.end()) / decided_bytes.size();
  EXPECT_GT(ingress.get_metric("queued_submission_bytes"), 0U);
  if (const size_t max_bytes = std::ranges::max(decided_bytes); max_bytes > fair_bytes * 3 / 2) {
    simulation.get_history().report_violation("P5: a client got {} bytes, and a fair share is {}",
                                              max_bytes, fair_bytes);
  }
  EXPECT_GT(std::ranges::min(decided_bytes), fair_bytes * 2 / 3);
  check_term(simulation, 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Flooders, LyingCrowdScenario,
                         testing::Combine(testing::Values(1, 50),
                                          testing::Values(Bottleneck::kWindow, Bottleneck::kLink)));

}  // namespace
}  // namespace fenceline::simulation
