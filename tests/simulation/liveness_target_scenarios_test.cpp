// The targets for liveness and fairness, judged only by what clients observe under continuing
// load. No scenario knows a message type or a timing constant of the product.
#include <gmock/gmock.h>

#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

constexpr double kMaxWaitMs = 3000;
constexpr uint32_t kFavoredClient = 0;

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// Delays every frame from other replicas, and from all clients except kFavoredClient.
class SelectiveDelay final : public faulty::Lie {
 public:
  SelectiveDelay(faulty::LieContext& context, Duration client_delay, Duration replica_delay)
      : Lie(context), client_delay_(client_delay), replica_delay_(replica_delay) {}

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    if (peer.role == Role::kReplica) {
      frames_.emplace(get_time() + replica_delay_, std::pair(link, copy_bytes(frame)));
    } else if (peer.role == Role::kClient && peer.index != kFavoredClient) {
      frames_.emplace(get_time() + client_delay_, std::pair(link, copy_bytes(frame)));
    } else {
      deliver_frame(link, frame);
    }
  }

  TimePoint poll() override {
    while (!frames_.empty() && frames_.begin()->first <= get_time()) {
      const auto node = frames_.extract(frames_.begin());
      if (const auto& [link, frame] = node.mapped(); get_context().links.contains(link)) {
        deliver_frame(link, frame);
      }
    }
    return frames_.empty() ? kNoDeadline : frames_.begin()->first;
  }

 private:
  Duration client_delay_;
  Duration replica_delay_;
  std::multimap<TimePoint, std::pair<wire::LinkId, Bytes>> frames_;
};

// A subscriber that records only the session events.
class SessionObserver final : public Process {
 public:
  // Kind, client identifier, session number and next slot.
  using Event = std::tuple<SessionEventKind, uint32_t, uint64_t, uint64_t>;

  explicit SessionObserver(Simulation& simulation)
      : Process(simulation.get_network(),
                {"observer", kSubscriberPrincipal, simulation.get_key(kSubscriberPrincipal), {}}),
        config_(simulation.get_config()) {
    start();
  }

  [[nodiscard]] const std::vector<Event>& get_events() const { return events_; }

 private:
  wire::Endpoint* create_endpoint() override {
    SubscriberOptions options;
    options.on_order = [](const DeliveredOrder&) {};
    options.on_session_event = [this](const SessionEvent& event) {
      events_.emplace_back(event.kind, event.client_id, event.session_number, event.next_slot);
    };
    core_ = std::make_unique<client::SubscriberCore>(*this, config_, get_key(), std::move(options));
    return core_.get();
  }
  void destroy_endpoint() override { core_.reset(); }

  config::ClusterConfig config_;
  std::vector<Event> events_;
  std::unique_ptr<client::SubscriberCore> core_;
};

SimulationOptions make_options(uint32_t client_count, const config::Tuning& tuning) {
  SimulationOptions options{.cluster = {}};
  options.cluster.client_count = client_count;
  options.cluster.tuning = tuning;
  return options;
}

// A ready cluster whose nodes have kSmallMachineCosts.
class SmallMachineCluster : public Simulation {
 public:
  explicit SmallMachineCluster(uint32_t client_count, const config::Tuning& tuning = {})
      : Simulation(make_options(client_count, tuning)) {
    for (Process* node : get_nodes()) {
      node->set_machine_costs(kSmallMachineCosts);
    }
    EXPECT_TRUE(wait_until_ready());
  }

  ProcessGroup get_nodes(const std::vector<uint32_t>& indexes = {}) {
    ProcessGroup nodes = get_replicas(indexes);
    std::ranges::copy(get_memory_nodes(indexes), std::back_inserter(nodes));
    return nodes;
  }

  size_t get_order_count() { return get_history().get_orders().size(); }

  void start_selective_delay(size_t replica_index, Duration client_delay, Duration replica_delay) {
    get_replica(replica_index).set_lie([=](faulty::LieContext& context) {
      return std::make_unique<SelectiveDelay>(context, client_delay, replica_delay);
    });
  }

  // The `quantile` of the waits of the orders of `clients`, from `first_order_index` on. A wait
  // starts no earlier than `repair_time`. That of an uncommitted order lasts until now.
  double get_wait_ms(double quantile, const ProcessGroup& clients, size_t first_order_index = 0,
                     TimePoint repair_time = {}) {
    std::set<uint32_t> client_indexes;
    for (const Process* client : clients) {
      client_indexes.insert(client->get_index());
    }
    std::vector<Duration> waits;
    for (const auto& order : std::span(get_history().get_orders()).subspan(first_order_index)) {
      if (client_indexes.contains(order.client)) {
        const bool is_committed = order.status == OrderStatus::kCommitted;
        const TimePoint end_time = is_committed ? order.submit_time + order.latency : get_time();
        waits.push_back(end_time - std::max(order.submit_time, repair_time));
      }
    }
    std::ranges::sort(waits);
    const auto index = static_cast<size_t>(quantile * static_cast<double>(waits.size()));
    return to_milliseconds(waits.at(std::min(index, waits.size() - 1)));
  }

  // Every client starts a read now. The load continues beyond the limit of every wait.
  void expect_bounded_waits(TimePoint repair_time = {}) {
    const auto pending_read_count = std::make_shared<size_t>(get_clients().size());
    for (size_t index = 0, client_count = *pending_read_count; index < client_count; ++index) {
      get_client(index).get_core().read_latest_slot(
          [pending_read_count](const Result<uint64_t>& slot) {
            *pending_read_count -= slot ? 1 : 0;
          });
      get_client(index).request_round();
    }
    run_for(3s);
    EXPECT_EQ(*pending_read_count, 0U);
    run_for(1s);
    EXPECT_THAT(check_promises(*this), testing::IsEmpty());
    EXPECT_LE(get_wait_ms(1.0, get_clients(), 0, repair_time), kMaxWaitMs);
  }
};

constexpr LoadOptions kCrowdLoad{.mean_interval = 200us, .read_percent = 0};  // 10,000 orders/s.
constexpr LoadOptions kPeakLoad{
    .mean_interval = 3333ns, .max_orders_per_step = 1, .read_percent = 0};

TEST(LivenessTargetAtScale, LeaderAndSuccessorAreCutOffFromAllClients) {
  SmallMachineCluster cluster(2000);
  cluster.start_load(kCrowdLoad);
  cluster.run_for(200ms);
  cluster.get_network().cut_both_ways(cluster.get_replicas({0, 1}), cluster.get_clients());
  cluster.expect_bounded_waits();
}

TEST(LivenessTarget, AnyTwoReplicasAreCutOffFromAllOrSomeClients) {
  for (uint32_t first = 0; first < 5; ++first) {
    for (uint32_t second = 0; second < first; ++second) {
      for (const std::vector<uint32_t>& clients : {std::vector<uint32_t>{}, {0, 1, 2, 3, 4}}) {
        SCOPED_TRACE(testing::PrintToString(std::tie(first, second, clients)));
        SmallMachineCluster cluster(10);
        cluster.start_load({.mean_interval = 20ms});
        cluster.run_for(200ms);
        cluster.get_network().cut_both_ways(cluster.get_replicas({first, second}),
                                            cluster.get_clients(clients));
        cluster.expect_bounded_waits();
      }
    }
  }
}

TEST(LivenessTargetAtScale, ThreeNodesOfEachKindReturnFromAPowerCut) {
  SmallMachineCluster cluster(2000);
  cluster.start_load(kCrowdLoad);
  cluster.run_for(200ms);
  std::ranges::for_each(cluster.get_nodes(), &Process::cut_power);
  cluster.run_for(4s);
  std::ranges::for_each(cluster.get_nodes({2, 3, 4}), &Process::start);
  cluster.attest_disks({2, 3, 4});
  cluster.expect_bounded_waits(cluster.get_time());
}

// Four disks need no command, but the opening must read all of them.
TEST(LivenessTargetAtScale, FourMemoryNodesReturnFromAPowerCutWithoutAnOperator) {
  SmallMachineCluster cluster(2000);
  cluster.start_load(kCrowdLoad);
  cluster.run_for(200ms);
  std::ranges::for_each(cluster.get_nodes(), &Process::cut_power);
  cluster.run_for(4s);
  std::ranges::for_each(cluster.get_nodes({2, 3, 4}), &Process::start);
  cluster.get_memory_node(1).start();
  cluster.expect_bounded_waits(cluster.get_time());
}

// The idle leader has attracted all clients, and its machine can carry a third of their packets.
TEST(LivenessTargetAtScale, PeakLoadOutOfSilenceChangesNoLeaderAndSettles) {
  SmallMachineCluster cluster(2000);
  cluster.start_load(kPeakLoad);
  cluster.run_for(1500ms);
  const size_t first_order_index = cluster.get_order_count();
  cluster.run_for(300ms);
  EXPECT_THAT(check_promises(cluster), testing::IsEmpty());
  EXPECT_EQ(cluster.get_epoch().term, 0U);
  EXPECT_LE(cluster.get_wait_ms(1.0, cluster.get_clients()), 500);
  EXPECT_LE(cluster.get_wait_ms(0.99, cluster.get_clients(), first_order_index), 50);
}

TEST(LivenessTargetAtScale, PeakLoadOnAllIngressesChangesNoLeader) {
  SmallMachineCluster cluster(2000, {.leader_ingress_commit_time = {}});
  cluster.start_load(kPeakLoad);
  cluster.run_for(1500ms);
  EXPECT_THAT(check_promises(cluster), testing::IsEmpty());
  EXPECT_EQ(cluster.get_epoch().term, 0U);
  EXPECT_LE(cluster.get_wait_ms(0.99, cluster.get_clients()), 50);
}

TEST(LivenessTargetAtScale, FailoverOfACrowdTakesOneLeaderChange) {
  SmallMachineCluster cluster(2000);
  cluster.start_load(kCrowdLoad);
  cluster.run_for(200ms);
  const uint64_t term = cluster.get_epoch().term;
  cluster.get_leader().crash();
  cluster.expect_bounded_waits();
  EXPECT_EQ(cluster.get_epoch().term, term + 1);
}

TEST(LivenessTarget, TwoLeadersInARowIgnoreClientsAndDelayReplicas) {
  SmallMachineCluster cluster(600);
  cluster.start_selective_delay(0, 1h, 350ms);
  cluster.start_selective_delay(1, 1h, 350ms);
  cluster.start_load({.mean_interval = 1ms, .read_percent = 0});
  cluster.expect_bounded_waits();
}

// The parameters are the delays of clients and of replicas, in milliseconds.
class FavoritismTarget : public testing::TestWithParam<std::pair<int, int>> {};

TEST_P(FavoritismTarget, EveryMedianIsWithin10MsOfTheFavoredClient) {
  SmallMachineCluster cluster(8);
  cluster.start_selective_delay(0, GetParam().first * 1ms, GetParam().second * 1ms);
  cluster.start_load({.read_percent = 0});
  cluster.run_for(5s);
  const size_t first_order_index = cluster.get_order_count();
  cluster.run_for(3s);
  EXPECT_THAT(check_promises(cluster), testing::IsEmpty());
  double max_median_ms = 0;
  for (Process* client : cluster.get_clients()) {
    max_median_ms = std::max(max_median_ms, cluster.get_wait_ms(0.5, {client}, first_order_index));
  }
  EXPECT_LE(
      max_median_ms,
      cluster.get_wait_ms(0.5, cluster.get_clients({kFavoredClient}), first_order_index) + 10);
}

INSTANTIATE_TEST_SUITE_P(LivenessTarget, FavoritismTarget,
                         testing::Values(std::pair(15, 0), std::pair(15, 15), std::pair(40, 40),
                                         std::pair(240, 0), std::pair(240, 15),
                                         std::pair(240, 240)));

TEST(LivenessTarget, ClientWithLargeOrdersGetsAFairShare) {
  constexpr size_t kClientCount = 20;
  SmallMachineCluster cluster(kClientCount);
  // All clients share replica 0, whose interface is the bottleneck.
  cluster.get_network().disconnect_groups(cluster.get_replicas({1, 2, 3, 4}),
                                          cluster.get_clients());
  cluster.get_replica(0).set_machine_costs({.transmit_byte_time = 40ns});
  std::vector<size_t> committed_bytes(kClientCount);
  for (int step = 0; step < 3000; ++step) {
    for (size_t index = 0; index < kClientCount; ++index) {
      ClientProcess& client = cluster.get_client(index);
      client.submit_orders(128 - client.get_pending_count(), index == 0 ? 8000 : 1000);
    }
    cluster.run_for(1ms);
  }
  size_t total_bytes = 0;
  for (const OrderRecord& order : cluster.get_history().get_orders()) {
    if (order.status == OrderStatus::kCommitted) {
      committed_bytes[order.client] += order.payload.size();
      total_bytes += order.payload.size();
    }
  }
  EXPECT_GT(std::ranges::min(committed_bytes), 0U);
  if (std::ranges::max(committed_bytes) > total_bytes / kClientCount * 3 / 2) {
    cluster.get_history().report_violation("P5: a client got over 1.5 fair shares of the bytes {}",
                                           testing::PrintToString(committed_bytes));
  }
  EXPECT_THAT(check_promises(cluster), testing::IsEmpty());
}

TEST(LivenessTarget, RepairOfAForgedEntryClosesNoSession) {
  SmallMachineCluster cluster(4);
  SessionObserver live_observer(cluster);
  // A leader that also rewrites history can lose its term before it has voided an entry.
  cluster.get_leader().set_behavior(faulty::Behavior::kVoid);
  cluster.start_load();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_history().count_void_slots() > 0; }));
  cluster.get_leader().set_behavior(faulty::Behavior::kForge);
  cluster.expect_bounded_waits();
  SessionObserver replaying_observer(cluster);
  cluster.run_for(1s);
  ASSERT_GT(cluster.get_history().count_void_slots(), 0U);
  ASSERT_GE(live_observer.get_events().size(), 4U);
  EXPECT_EQ(live_observer.get_events(), replaying_observer.get_events());
  const auto is_close = [](const auto& event) {
    return std::get<0>(event) == SessionEventKind::kClosed;
  };
  EXPECT_EQ(std::ranges::count_if(live_observer.get_events(), is_close), 0);
}

TEST(LivenessTarget, DistantClientWaitsOneRoundTrip) {
  SmallMachineCluster cluster(1);
  cluster.get_network().set_extra_delay(cluster.get_clients(), cluster.get_replicas(), 50ms);
  cluster.get_network().set_extra_delay(cluster.get_replicas(), cluster.get_clients(), 50ms);
  cluster.start_load({.read_percent = 0});
  cluster.run_for(10s);
  EXPECT_THAT(check_promises(cluster), testing::IsEmpty());
  EXPECT_LE(cluster.get_wait_ms(0.99, cluster.get_clients()), 120);
}

TEST(LivenessTarget, LeaderThatIsStopped70PercentOfTheTimeIsReplaced) {
  SmallMachineCluster cluster(8);
  cluster.start_load();
  ReplicaProcess& leader = cluster.get_leader();
  for (int period = 0; period < 50; ++period) {
    leader.pause();
    cluster.run_for(70ms);
    leader.resume();
    cluster.run_for(30ms);
  }
  EXPECT_NE(cluster.get_leader().get_index(), leader.get_index());
  cluster.expect_bounded_waits();
}

TEST(LivenessTarget, ClientRedialsLinksThatStayOpenButForwardNothing) {
  SmallMachineCluster cluster(4);
  cluster.start_load();
  cluster.run_for(2s);
  cluster.get_network().hold_frames(cluster.get_clients(), cluster.get_replicas());
  cluster.get_network().hold_frames(cluster.get_replicas(), cluster.get_clients());
  cluster.expect_bounded_waits();
}

}  // namespace
}  // namespace fenceline::simulation
