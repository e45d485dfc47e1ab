// Named subscribers, their revocation, and rotations of the stream key.
#include <gmock/gmock.h>

#include "client/session/log_time_proof.h"
#include "simulation/access_planner.h"
#include "simulation/loss_operator.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

SimulationOptions make_options() {
  SimulationOptions options{.subscriber_count = 0, .downstream_mirror_count = 1};
  options.cluster.mirror_count = 2;
  return options;
}

// Replaces the stream key number in the moves of its clients by the latest.
class KeyNumberForgery final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    auto submission = faulty::decode_frame<session::Submission>(frame);
    std::vector<session::Entry> entries;
    if (!submission || submission->first_sequence != 0 ||
        !session::decode_entries(submission->entries, entries)) {
      return deliver_frame(link, frame);
    }
    auto move = wire::decode<session::SessionMove>(entries.at(0).payload).value();
    const uint32_t number = get_context().core.get_state_machine().get_stream_key_number();
    if (std::exchange(move.stream_key_number, number) != number) {
      count_lie();
    }
    const Bytes payload = wire::encode(move);
    entries[0].payload = payload;
    Bytes run;
    session::append_entry(run, entries[0]);
    submission->entries = run;
    deliver_frame(link, wire::encode_message(*submission));
  }

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (!faulty::decode_frame<session::StreamKeyHint>(frame)) {
      send_frame(link, frame);
    }
  }
};

class StreamKeyScenario : public testing::Test {
 protected:
  explicit StreamKeyScenario(const SimulationOptions& options = make_options())
      : simulation_(options) {}

  void SetUp() override {
    ASSERT_TRUE(simulation_.wait_until_ready());
    apply_change(planner_.add_subscriber("engine"));
    simulation_.set_subscriber_keys(planner_.get_keys("engine"));
  }

  // Sends nothing to the memory nodes, which must learn the list from the replicas.
  void apply_change(const config::UpdateAccess& action) {
    const config::SignedRegistryChange change = config::sign_statement(
        config::RegistryChange{++registry_number_, action}, simulation_.get_config().id,
        simulation_.get_key(kOperatorPrincipal));
    ScriptedPeer& peer = simulation_.add_scripted_peer(kOperatorPrincipal);
    peer.send_to(simulation_.get_replicas(), session::RegistryChangeRequest{change});
    ASSERT_TRUE(simulation_.run_until([&] {
      return std::ranges::count(peer.get_received<session::OperatorReply>(), "",
                                &session::OperatorReply::error) >= 3;
    }));
    operator_.get_log().add_record(change);
  }

  void rotate_stream_key() {
    apply_change(planner_.rotate_stream_key());
    planner_.record_rotation();
  }

  SubscriberProcess& start_subscriber(const config::StreamKeyRing& keys,
                                      std::optional<MirrorId> mirror = std::nullopt) {
    simulation_.set_subscriber_keys(keys);
    SubscriberProcess& subscriber = simulation_.add_subscriber(1, mirror);
    simulation_.set_subscriber_keys(planner_.get_keys("engine"));
    return subscriber;
  }

  // check_promises would report a subscriber that has failed, so this ends its subscription.
  void expect_lockout(SubscriberProcess& subscriber, std::string_view message = "revoked") {
    if (!simulation_.wait_until([&] { return subscriber.get_error().has_value(); })) {
      simulation_.get_history().report_violation("P7: {} still reads after its revocation",
                                                 subscriber.get_name());
    } else {
      EXPECT_EQ(subscriber.get_error().value_or(Error{}).code, ErrorCode::kUnauthorized);
      EXPECT_THAT(subscriber.get_error().value_or(Error{}).message, testing::HasSubstr(message));
    }
    subscriber.crash();
  }

  void expect_only_committed_orders() {
    EXPECT_THAT(check_promises(simulation_), IsEmpty());
    EXPECT_THAT(simulation_.get_history().get_orders(),
                testing::Each(testing::Field(&OrderRecord::status, OrderStatus::kCommitted)));
  }

  [[nodiscard]] size_t get_exposed_order_count() {
    return simulation_.get_history().get_stream_keys().get_exposed_order_count();
  }

  Simulation simulation_;
  AccessPlanner planner_{simulation_};
  LossOperator operator_{simulation_};
  uint64_t registry_number_ = 0;
};

TEST_F(StreamKeyScenario, RevokedSubscriberIsDisconnectedAndRefusedByNodesAndMirrors) {
  apply_change(planner_.add_subscriber("risk"));
  const std::array<std::optional<MirrorId>, 3> sources{std::nullopt, MirrorId{0}, MirrorId{1}};
  std::vector<SubscriberProcess*> revoked;
  for (const std::optional<MirrorId> source : sources) {
    revoked.push_back(&start_subscriber(planner_.get_keys("risk"), source));
    start_subscriber(planner_.get_keys("engine"), source);
  }
  start_subscriber(simulation_.get_key(kSubscriberPrincipal));
  simulation_.start_load();
  simulation_.run_for(1s);
  EXPECT_EQ(sum_metric(simulation_.get_memory_nodes(), "subscriber_links", "risk"), 5U);
  EXPECT_EQ(sum_metric(simulation_.get_mirrors(), "subscriber_links", "risk"), 2U);
  ASSERT_GT(revoked.back()->get_next_slot(), 1U);

  apply_change(planner_.revoke_subscriber("risk"));
  for (SubscriberProcess* subscriber : revoked) {
    expect_lockout(*subscriber);
  }
  for (const std::optional<MirrorId> source : sources) {
    SubscriberProcess& subscriber = start_subscriber(planner_.get_keys("risk"), source);
    expect_lockout(subscriber);
    EXPECT_EQ(subscriber.get_next_slot(), 1U);
  }
  expect_only_committed_orders();
}

TEST_F(StreamKeyScenario, RevocationOutlastsRestartsAndALostDiskWithoutAnyReplica) {
  apply_change(planner_.add_subscriber("risk"));
  apply_change(planner_.revoke_subscriber("risk"));
  simulation_.run_for(100ms);
  std::ranges::for_each(simulation_.get_replicas(), &Process::crash);
  std::ranges::for_each(simulation_.get_memory_nodes(), &Process::restart);
  std::ranges::for_each(simulation_.get_mirrors(), &Process::restart);
  simulation_.get_memory_node(4).restart_empty();
  simulation_.run_for(2s);
  for (const ProcessGroup& servers : {simulation_.get_memory_nodes(), simulation_.get_mirrors()}) {
    for (Process* server : servers) {
      const auto get_key = [&](const char* name) {
        return planner_.get_keys(name).get_own_key().get_public_key();
      };
      EXPECT_TRUE(server->get_endpoint().is_key_revoked(get_key("risk"))) << server->get_name();
      EXPECT_TRUE(server->get_endpoint().identify_peer(get_key("engine"))) << server->get_name();
    }
  }
}

TEST_F(StreamKeyScenario, LyingReplicaCannotForgeOrRollBackTheAccessList) {
  const config::UpdateAccess earlier = planner_.add_subscriber("risk");
  apply_change(earlier);
  apply_change(planner_.revoke_subscriber("risk"));
  simulation_.run_for(100ms);
  config::SignedAccessList forged = earlier.list;
  forged.statement.version += 100;
  ScriptedPeer& liar = simulation_.add_scripted_peer({Role::kReplica, 4});
  for (const config::SignedAccessList& list : {earlier.list, forged}) {
    liar.send_to(simulation_.get_memory_nodes(), memory::AccessListUpdate{list});
    liar.send_to(simulation_.get_mirrors(), memory::AccessListUpdate{list});
  }
  simulation_.run_for(100ms);
  expect_lockout(start_subscriber(planner_.get_keys("risk")));
  expect_lockout(start_subscriber(planner_.get_keys("risk"), MirrorId{0}));
  expect_only_committed_orders();
}

TEST_F(StreamKeyScenario, RevokedMirrorReceivesNoFurtherBatch) {
  simulation_.start_load();
  simulation_.run_for(500ms);
  apply_change(planner_.revoke_mirror({1}));
  simulation_.run_for(100ms);
  const uint64_t last_slot = simulation_.get_history().get_known_slot();
  EXPECT_EQ(simulation_.get_mirror(0).get_metric("consumers"), 0U);
  simulation_.run_for(3s);
  EXPECT_EQ(simulation_.get_mirror(1).get_metric("serving"), 0U);
  EXPECT_EQ(simulation_.get_mirror(0).get_metric("serving"), 1U);
  const SubscriberProcess& subscriber = simulation_.add_subscriber(1, MirrorId{1});
  expect_only_committed_orders();
  EXPECT_GT(subscriber.get_next_slot(), last_slot);
}

TEST_F(StreamKeyScenario, RotationsUnderLoadCostNoOrderAndNoTimeout) {
  SubscriberProcess& shared = start_subscriber(simulation_.get_key(kSubscriberPrincipal));
  simulation_.add_subscriber();
  simulation_.add_subscriber(1, MirrorId{1});
  simulation_.start_load({.mean_interval = 500us});
  for (int count = 0; count < 3; ++count) {
    simulation_.run_for(200ms);
    rotate_stream_key();
  }
  simulation_.run_for(200ms);
  expect_lockout(shared, "");
  // It replays from slot 1, long before its own change.
  apply_change(planner_.add_subscriber("audit"));
  start_subscriber(planner_.get_keys("audit"));
  expect_only_committed_orders();
  EXPECT_LT(simulation_.get_history().get_max_latency(), 30ms);
  EXPECT_EQ(simulation_.get_history().count_void_slots(), 0U);
  EXPECT_EQ(sum_metric(simulation_.get_clients(), "opened_sessions_total"), 4U);
}

TEST_F(StreamKeyScenario, AdmittedReaderWithoutAGrantStopsAtTheFirstNewOrder) {
  const config::UpdateAccess addition = planner_.add_subscriber("risk");
  apply_change(addition);
  SubscriberProcess& subscriber = start_subscriber(planner_.get_keys("risk"));
  simulation_.get_client(0).submit_orders(5);
  ASSERT_TRUE(simulation_.wait_until_ready());
  std::ignore = planner_.revoke_subscriber("risk");
  config::UpdateAccess rotation = planner_.rotate_stream_key();
  rotation.list.statement.subscribers = addition.list.statement.subscribers;
  rotation.list = config::sign_statement(rotation.list.statement, simulation_.get_config().id,
                                         simulation_.get_key(kOperatorPrincipal));
  apply_change(rotation);
  simulation_.start_load();
  expect_lockout(subscriber, "slot 6 is encrypted for stream key 1");
  EXPECT_EQ(subscriber.get_next_slot(), 6U);
  expect_only_committed_orders();
}

// The ingress bundles the client's entries under the replaced key, and the log skips them.
TEST_F(StreamKeyScenario, ClientThatIsCutOffWithItsIngressEncryptsItsOrdersAgain) {
  simulation_.get_config().tuning.ingress_timeout = 3s;
  simulation_.get_config().tuning.leader_ingress_commit_time = {};
  std::ranges::for_each(simulation_.get_replicas(), &Process::restart);
  std::ranges::for_each(simulation_.get_clients(), &Process::restart);
  ASSERT_TRUE(simulation_.wait_until_ready());
  simulation_.add_subscriber();
  size_t index = 0;
  const auto get_ingress = [&]() -> ReplicaProcess& {
    return simulation_.get_replica(
        simulation_.get_client(index).get_core().get_ingress().value().value);
  };
  while (&get_ingress() == &simulation_.get_leader()) {
    ++index;
  }
  ClientProcess& client = simulation_.get_client(index);
  simulation_.get_network().isolate_group({&client, &get_ingress()});
  rotate_stream_key();
  simulation_.run_for(1ms);
  client.submit_orders(3);
  simulation_.run_for(20ms);
  // The bundle reaches the leader before the ingress learns of the rotation.
  simulation_.get_network().restore_routes({&get_ingress()}, simulation_.get_replicas());
  simulation_.run_for(50ms);
  EXPECT_GT(simulation_.get_leader().get_metric("skipped_entries_total"), 0U);
  simulation_.get_network().heal();
  expect_only_committed_orders();
  EXPECT_EQ(get_exposed_order_count(), 3U);
}

// The parameter is max_byzantine_replicas.
class ReplacedKeyScenario : public StreamKeyScenario, public testing::WithParamInterface<uint32_t> {
 protected:
  ReplacedKeyScenario() : StreamKeyScenario(make_cluster_options()) {}

 private:
  static SimulationOptions make_cluster_options() {
    SimulationOptions options = make_options();
    options.cluster.max_byzantine_replicas = GetParam();
    return options;
  }
};

TEST_P(ReplacedKeyScenario, ClientThatIsCutOffStopsUsingTheReplacedKeyInTime) {
  ClientProcess& client = simulation_.get_client(0);
  // Its links stay up, as with an ingress that withholds every reply.
  simulation_.get_network().hold_frames(simulation_.get_replicas(), {&client});
  simulation_.get_network().get_options().dead_link_timeout = 60s;
  rotate_stream_key();
  simulation_.run_for(client::kMaxBackdating + 1ms);
  client.submit_orders(3);
  simulation_.run_for(100ms);
  simulation_.get_network().heal();
  expect_only_committed_orders();
  EXPECT_EQ(get_exposed_order_count(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Liars, ReplacedKeyScenario, testing::Values(0, 2));

class SharedLeaseKeyScenario : public StreamKeyScenario {
 protected:
  SharedLeaseKeyScenario() : StreamKeyScenario({.subscriber_count = 0, .clients_per_lease = 2}) {}
};

TEST_F(SharedLeaseKeyScenario, ClientThatIsCutOffTakesNoTimeProofOfTheNewKey) {
  ClientProcess& client = simulation_.get_client(0);
  simulation_.get_network().hold_frames(simulation_.get_replicas(), {&client});
  simulation_.get_network().get_options().dead_link_timeout = 60s;
  rotate_stream_key();
  simulation_.run_for(client::kMaxBackdating + 1ms);
  ASSERT_EQ(simulation_.get_client(1).submit_orders(1), 1U);
  simulation_.run_for(100ms);
  client.submit_orders(3);
  simulation_.run_for(100ms);
  simulation_.get_network().heal();
  expect_only_committed_orders();
  EXPECT_EQ(get_exposed_order_count(), 0U);
}

TEST_F(StreamKeyScenario, LiarsThatHideTheRotationAndForgeKeyNumbersVoidNoOrder) {
  const ProcessGroup liars = simulation_.get_replicas({0, 1});
  for (const size_t index : {0, 1}) {
    simulation_.get_replica(index).set_lie(
        [](faulty::LieContext& context) { return std::make_unique<KeyNumberForgery>(context); });
  }
  simulation_.add_subscriber();
  Network& network = simulation_.get_network();
  network.disconnect_groups(simulation_.get_clients(), simulation_.get_replicas({2, 3, 4}));
  simulation_.run_for(100ms);
  rotate_stream_key();
  simulation_.run_for(10ms);
  network.reset_links(simulation_.get_clients(), liars);
  simulation_.start_load();
  simulation_.run_for(700ms);
  simulation_.get_network().heal();
  expect_only_committed_orders();
  EXPECT_GT(sum_metric(liars, "lies_told_total"), 0U);
  EXPECT_EQ(simulation_.get_history().count_void_slots(), 0U);
}

TEST_F(StreamKeyScenario, ClientResumesAndReadsItsOrdersUnderEarlierKeys) {
  ClientProcess& client = simulation_.get_client(0);
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(client.submit_orders(2), 2U);
    ASSERT_TRUE(simulation_.wait_until_ready());
    client.crash();
    rotate_stream_key();
    client.start();
    ASSERT_TRUE(simulation_.wait_until_ready());
  }
  client.restart_as_read_only();
  for (uint64_t slot = 1; slot <= 6; ++slot) {
    client.read_slot(slot);
  }
  ASSERT_TRUE(simulation_.wait_until_ready());
  client.get_options().is_read_only = false;
  client.restart();
  expect_only_committed_orders();
  EXPECT_EQ(simulation_.get_history().get_slot_read_count(), 6U);
  EXPECT_EQ(simulation_.get_history().get_orders().at(5).order_number, 6U);
}

class RestoredStreamKeyScenario : public StreamKeyScenario,
                                  public testing::WithParamInterface<bool> {};

TEST_P(RestoredStreamKeyScenario, RestoreRepeatsTheRevocationAndTheRotations) {
  simulation_.add_subscriber();
  apply_change(planner_.add_subscriber("risk"));
  simulation_.start_load();
  simulation_.run_for(300ms);
  const SimulatedDisk::Snapshot backup = simulation_.get_memory_node(0).get_disk().take_snapshot();
  rotate_stream_key();
  if (const bool is_first_rotation_logged = GetParam(); !is_first_rotation_logged) {
    operator_.get_log().changes.erase(registry_number_);
  }
  apply_change(planner_.revoke_subscriber("risk"));
  rotate_stream_key();
  std::ranges::for_each(simulation_.get_mirrors(), &Process::crash);
  for (uint32_t index = 0; index < 5; ++index) {
    operator_.restore_node(simulation_.get_memory_node(index), backup);
  }
  ASSERT_TRUE(operator_.accept_loss().value());
  operator_.resume_consumers();
  simulation_.run_for(1s);
  simulation_.end_outage();
  EXPECT_EQ(simulation_.get_leader().get_metric("stream_key_number"), GetParam() ? 2U : 1U);
  expect_lockout(start_subscriber(planner_.get_keys("risk")));
  expect_lockout(start_subscriber(simulation_.get_key(kSubscriberPrincipal)));
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(OperatorLog, RestoredStreamKeyScenario, testing::Bool());

}  // namespace
}  // namespace fenceline::simulation
