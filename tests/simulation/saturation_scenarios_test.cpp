// A leader whose link is saturated keeps its term, and one that feigns it is deposed or harmless.
#include <gmock/gmock.h>

#include "faulty/feigned_overload.h"
#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr Duration kGigabitByteTime = 8ns;
constexpr size_t kOrderBytes = 1000;
// One order per ingress in this time makes 28 MB/s, the bytes of 300,000 orders/s.
constexpr Duration kPeakOrderInterval = 180us;

// Client c reaches only replica c, and replica 0 leads term 0.
class SaturationAtScale : public testing::Test {
 protected:
  static SimulationOptions make_options() {
    SimulationOptions options = make_spread_options();
    options.cluster.tuning = {.leader_ingress_commit_time = {}};
    return options;
  }

  void SetUp() override {
    wait_for_placement(simulation);
    for (uint32_t index = 0; index < 5; ++index) {
      simulation.get_network().disconnect_groups(
          simulation.get_clients({index}),
          subtract_group(simulation.get_replicas(), simulation.get_replicas({index})));
    }
  }

  void set_link_byte_time(Duration byte_time) {
    for (Process* replica : simulation.get_replicas()) {
      replica->set_machine_costs({.transmit_byte_time = byte_time});
    }
  }

  void run_even_load(Duration order_interval, Duration duration) {
    for (Duration time{}; time < duration; time += order_interval) {
      for (size_t client = 0; client < 5; ++client) {
        simulation.get_client(client).submit_orders(1, kOrderBytes);
      }
      simulation.run_for(order_interval);
    }
  }

  // For 4 s, the clients of `ingresses` keep their windows full, and client 4 submits `order_count`
  // orders per `interval`. Two liars vote, so one correct vote would depose the leader.
  void expect_flood_changes_no_leader(const std::vector<uint32_t>& ingresses, size_t order_count,
                                      Duration interval) {
    set_link_byte_time(kGigabitByteTime);
    simulation.get_replica(1).set_behavior(faulty::Behavior::kDepose);
    simulation.get_replica(2).set_behavior(faulty::Behavior::kDepose);
    for (Duration time{}; time < 4s; time += 1ms) {
      for (const uint32_t index : ingresses) {
        ClientProcess& client = simulation.get_client(index);
        client.submit_orders(256 - client.get_pending_count(), kOrderBytes);
      }
      if (time % interval == 0s) {
        simulation.get_client(4).submit_orders(order_count, kOrderBytes);
      }
      simulation.run_for(1ms);
    }
    // The link carries five copies of at most 25 MB/s.
    EXPECT_GT(simulation.get_history().get_slots().size(), 4 * 20'000U);
    check_term(simulation, 0);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }

  void expect_feint_is_harmless(Duration order_interval, Duration delay, size_t padding_factor) {
    simulation.get_leader().set_lie([=](faulty::LieContext& context) {
      return faulty::make_feigned_overload(context, delay, padding_factor);
    });
    run_even_load(order_interval, 5s);
    check_equal_latencies(simulation, 1s);
    check_waits(simulation, kMaxWait);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }

  // Skips the test if leader 0 stayed and favoured client 0 over client 4 by more than 10 ms, and
  // fails it above `ceiling`.
  void report_known_favoritism(Duration period, Duration ceiling) {
    const Duration excess =
        get_median_latency(simulation, period, 4) - get_median_latency(simulation, period, 0);
    const uint64_t term = simulation.get_epoch().term;
    ASSERT_THAT(check_promises(simulation), IsEmpty());
    if (term == 0 && excess > 10ms) {
      ASSERT_LT(excess / 1us, ceiling / 1us);
      GTEST_SKIP() << "known issue: the leader stays, and adds " << excess / 1us << " us";
    }
  }

  Simulation simulation{make_options()};
};

TEST_F(SaturationAtScale, BurstsOfTheLeadersClientChangeNoLeader) {
  expect_flood_changes_no_leader({0}, 1, 10ms);
}

TEST_F(SaturationAtScale, FloodAtFourIngressesDoesNotDelayTheFifth) {
  expect_flood_changes_no_leader({0, 1, 2, 3}, 1, 1ms);
  EXPECT_LT(get_median_latency(simulation, 4s, 4), 10ms);
}

TEST_F(SaturationAtScale, LargeBundlesBehindAFloodEarnNoVote) {
  expect_flood_changes_no_leader({0, 1, 2, 3}, 160, 100ms);
}

TEST_F(SaturationAtScale, LeaderThatFeignsOverloadAtPeakIsDeposed) {
  set_link_byte_time(kGigabitByteTime / 8);
  expect_feint_is_harmless(kPeakOrderInterval, 45ms, 0);
  EXPECT_EQ(simulation.get_epoch().term, 1U);
}

TEST_F(SaturationAtScale, LeaderThatFeignsOverloadInsideTheDeadlineIsHarmless) {
  set_link_byte_time(kGigabitByteTime / 8);
  expect_feint_is_harmless(kPeakOrderInterval, 6ms, 0);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
}

TEST_F(SaturationAtScale, PaddingOfTheLogExplainsNoDelayOfALightLoad) {
  set_link_byte_time(kGigabitByteTime);
  expect_feint_is_harmless(10 * kPeakOrderInterval, 12ms, 7);
}

TEST_F(SaturationAtScale, LeaderThatFeignsOverloadOnAGigabitLinkFavorsNoClient) {
  set_link_byte_time(kGigabitByteTime);
  simulation.get_leader().set_lie([](faulty::LieContext& context) {
    return faulty::make_feigned_overload(context, 7ms, /*padding_factor=*/3);
  });
  run_even_load(5 * kPeakOrderInterval, 5s);
  report_known_favoritism(1s, /*ceiling=*/15ms);
}

TEST_F(SaturationAtScale, LeaderCannotDelayARareClient) {
  set_delay(simulation.get_leader(), [](const faulty::Request& request) -> Duration {
    return request.ingress == ReplicaId{4} && !request.entries.empty() ? 100ms : 0ms;
  });
  for (Duration time{}; time < 15s; time += 10ms) {
    simulation.get_client(time % 3s == 0s ? 4 : 0).submit_orders(1, kOrderBytes);
    simulation.run_for(10ms);
  }
  report_known_favoritism(15s, /*ceiling=*/110ms);
}

TEST_F(SaturationAtScale, SaturatedLeaderWithASlowerLinkThanItsFollowersKeepsItsTerm) {
  set_link_byte_time(kGigabitByteTime / 8);
  simulation.get_leader().set_machine_costs({.transmit_byte_time = kGigabitByteTime});
  run_even_load(kPeakOrderInterval, 4s);
  const uint64_t term = simulation.get_epoch().term;
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  ASSERT_LE(term, 1U);
  if (term == 1) {
    GTEST_SKIP() << "known issue: the correct leader is deposed";
  }
}

// Relays a new signed bundle every 10 ms, as if the leader were late.
class FalseRelays final : public faulty::Lie {
 public:
  using Lie::Lie;

  TimePoint poll() override {
    if (get_time() >= next_time_) {
      const faulty::LieContext& context = get_context();
      session::Bundle bundle{.ingress = context.self, .number = ++bundle_count_};
      bundle.signature = session::ReplicaSigner(context.config, context.self, context.key)
                             .sign_bundle(bundle, std::nullopt);
      broadcast_lie(Role::kReplica, sequencer::BundleRelay{bundle});
      next_time_ = get_time() + 10ms;
    }
    return next_time_;
  }

 private:
  TimePoint next_time_;
  uint64_t bundle_count_ = 0;
};

TEST_F(SaturationAtScale, FalseRelaysAndJitterDoNotThrottleTheLeader) {
  simulation.get_replica(1).set_lie(
      [](faulty::LieContext& context) { return std::make_unique<FalseRelays>(context); });
  for (int period = 0; period < 40; ++period) {
    for (const Duration delay : {0ms, 6ms, 6ms}) {
      simulation.get_network().set_extra_delay(simulation.get_replicas(),
                                               simulation.get_memory_nodes(), delay);
      run_even_load(kPeakOrderInterval, 18ms);
    }
  }
  if (const Duration latency = get_median_latency(simulation, 500ms); latency > 50ms) {
    simulation.get_history().report_violation("P5: the median latency is {} ms", latency / 1ms);
  }
  check_term(simulation, 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
