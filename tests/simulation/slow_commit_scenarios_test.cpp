// Which nodes the replicas blame for a pause of 300 ms.
#include <gmock/gmock.h>

#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class SlowCommitScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.start_load({.mean_interval = 2ms});
    simulation.run_for(2s);
    ASSERT_EQ(simulation.get_leader().get_index(), 0U);
    ASSERT_EQ(sum_metric(simulation.get_replicas(), "slow_commits_total"), 0U);
  }
  void TearDown() override { EXPECT_THAT(check_promises(simulation), IsEmpty()); }

  void pause_nodes(const ProcessGroup& nodes) {
    std::ranges::for_each(nodes, &Process::pause);
    simulation.run_for(300ms);
    std::ranges::for_each(nodes, &Process::resume);
    simulation.run_for(500ms);
  }
  // The label values of the samples of `name` that reach `min_value`.
  std::vector<std::string> list_labels(size_t replica, std::string_view name, uint64_t min_value) {
    std::vector<std::string> labels;
    for (const MetricSample& sample : simulation.get_replica(replica).get_metrics().samples) {
      if (sample.name == name && sample.value >= min_value) {
        labels.push_back(sample.label.value);
      }
    }
    return labels;
  }
  std::vector<std::string> list_causes(size_t replica) {
    return list_labels(replica, "slow_commits_total", 1);
  }
  std::vector<std::string> list_awaited_nodes(size_t replica) {
    return list_labels(replica, "slow_commit_wait_microseconds_total", 10'000);
  }
  // The peers for which replica 0 has measured a delay above 200 ms.
  std::vector<std::string> list_delayed_peers() {
    std::vector<std::string> peers;
    std::map<std::string, uint64_t> buckets;
    for (const MetricSample& sample : simulation.get_replica(0).get_metrics().samples) {
      if (sample.kind == MetricKind::kHistogramBucket) {
        buckets[sample.label.value] = sample.value;
      } else if (sample.name == "peer_delay_microseconds" && buckets["+Inf"] > buckets["200000"]) {
        peers.push_back(sample.label.value);
      }
    }
    return peers;
  }
  uint64_t count_acknowledgments_above_100_ms() {
    const std::string name = "acknowledgment_latency_microseconds";
    return sum_metric(simulation.get_replicas(), name, "+Inf") -
           sum_metric(simulation.get_replicas(), name, "100000");
  }

  Simulation simulation;
};

TEST_F(SlowCommitScenario, EveryReplicaBlamesThreePausedMemoryNodes) {
  EXPECT_EQ(count_acknowledgments_above_100_ms(), 0U);
  pause_nodes(simulation.get_memory_nodes({0, 2, 3}));
  for (size_t replica = 0; replica < 5; ++replica) {
    EXPECT_THAT(list_causes(replica), ElementsAre("memory_nodes"));
    EXPECT_THAT(list_awaited_nodes(replica), ElementsAre("memory-0", "memory-2", "memory-3"));
  }
  EXPECT_THAT(list_delayed_peers(), ElementsAre("memory-0", "memory-2", "memory-3"));
  EXPECT_GT(count_acknowledgments_above_100_ms(), 0U);
}

TEST_F(SlowCommitScenario, MemoryNodeThatPausesAfterTheBlockedWriteIsBlamedToo) {
  std::ranges::for_each(simulation.get_memory_nodes({2, 3}), &Process::pause);
  simulation.run_for(10ms);
  pause_nodes(simulation.get_memory_nodes({0, 2, 3}));
  for (size_t replica = 0; replica < 5; ++replica) {
    EXPECT_THAT(list_awaited_nodes(replica), ElementsAre("memory-0", "memory-2", "memory-3"));
  }
}

TEST_F(SlowCommitScenario, LeaderBlamesAllMemoryNodesIfNoneReports) {
  pause_nodes(simulation.get_memory_nodes());
  EXPECT_THAT(list_causes(0), ElementsAre("memory_nodes"));
  EXPECT_THAT(list_awaited_nodes(0), testing::SizeIs(5));
}

TEST_F(SlowCommitScenario, IngressBlamesThreePausedFollowersAndTheyBlameThemselves) {
  pause_nodes(simulation.get_replicas({1, 2, 4}));
  EXPECT_THAT(list_causes(0), ElementsAre("macs"));
  EXPECT_THAT(list_awaited_nodes(0), ElementsAre("replica-1", "replica-2", "replica-4"));
  EXPECT_THAT(list_delayed_peers(), ElementsAre("replica-1", "replica-2", "replica-4"));
  EXPECT_THAT(list_causes(1), ElementsAre("self"));
  EXPECT_GT(count_acknowledgments_above_100_ms(), 0U);
}

TEST_F(SlowCommitScenario, AllBlameThePausedLeader) {
  pause_nodes(simulation.get_replicas({0}));
  EXPECT_THAT(list_causes(0), ElementsAre("self"));
  for (size_t replica = 1; replica < 5; ++replica) {
    EXPECT_THAT(list_causes(replica), ElementsAre("leader"));
    EXPECT_THAT(list_awaited_nodes(replica), ElementsAre("replica-0"));
  }
}

TEST_F(SlowCommitScenario, FollowersBlameALeaderThatPausesBetweenTheSendsOfOneWrite) {
  // Without a dense stream, the followers wait for the whole leader timeout.
  simulation.stop_load();
  simulation.run_for(200ms);
  simulation.get_network().disconnect_groups(simulation.get_replicas({0}),
                                             simulation.get_memory_nodes({0, 2, 3}));
  simulation.run_for(21ms);
  pause_nodes(simulation.get_replicas({0}));
  simulation.get_network().heal();
  for (size_t replica = 1; replica < 5; ++replica) {
    EXPECT_THAT(list_causes(replica), ElementsAre("leader"));
    EXPECT_THAT(list_awaited_nodes(replica), ElementsAre("replica-0"));
  }
}

TEST_F(SlowCommitScenario, FollowerBlamesMissingEchoesOnTheBackupPath) {
  std::ranges::for_each(simulation.get_memory_nodes({3, 4}), &Process::crash);
  simulation.run_for(1s);
  pause_nodes(simulation.get_replicas({1, 2, 4}));
  EXPECT_THAT(list_causes(3), testing::Contains("echoes"));
  EXPECT_THAT(list_awaited_nodes(3),
              testing::IsSupersetOf({"replica-1", "replica-2", "replica-4"}));
}

TEST_F(SlowCommitScenario, ToleratedPausesShowOnlyInThePeersDelays) {
  pause_nodes({&simulation.get_memory_node(1), &simulation.get_replica(3)});
  EXPECT_THAT(list_causes(0), IsEmpty());
  EXPECT_THAT(list_delayed_peers(), ElementsAre("replica-3", "memory-1"));
  EXPECT_EQ(count_acknowledgments_above_100_ms(), 0U);
}

TEST_F(SlowCommitScenario, IdleFollowerDoesNotBlameTheLeaderForItsOwnShortPause) {
  simulation.stop_load();
  simulation.run_for(1s);
  for (Duration pause = 30ms; pause < 100ms; pause += 3ms) {
    simulation.get_replica(2).pause();
    simulation.run_for(pause);
    simulation.get_replica(2).resume();
    simulation.run_for(500ms);
  }
  EXPECT_THAT(list_causes(2), testing::Not(testing::Contains("leader")));
}

TEST_F(SlowCommitScenario, IdleFollowersBlameTheLeaderForItsShortPause) {
  simulation.stop_load();
  simulation.run_for(1s);
  simulation.get_replica(0).pause();
  simulation.run_for(60ms);
  simulation.get_replica(0).resume();
  simulation.run_for(500ms);
  EXPECT_THAT(list_causes(2), ElementsAre("leader"));
}

TEST_F(SlowCommitScenario, IdleClusterHasNoSlowCommit) {
  simulation.stop_load();
  simulation.run_for(3s);
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "slow_commits_total"), 0U);
}

}  // namespace
}  // namespace fenceline::simulation
