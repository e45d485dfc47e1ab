#include "config/latest_config.h"

#include <thread>

#include <gtest/gtest.h>

namespace fenceline::config {
namespace {

constexpr Principal kReplica{Role::kReplica, 0};

TEST(LatestConfigTest, KeepsTheLatestEntryAndNeverChangesAnEarlierResult) {
  LatestConfig latest({.replicas = {{.host = "initial"}}});
  const ClusterConfig& initial = latest.get_config();
  latest.record_node(kReplica, {.host = "moved", .move_count = 2});
  latest.record_node(kReplica, {.host = "stale", .move_count = 1});
  EXPECT_EQ(latest.get_config().get_node(kReplica).host, "moved");
  latest.record_node(kReplica, {.host = "replaced", .key_version = 1});
  latest.record_node(kReplica, {.host = "stale", .move_count = 3});
  EXPECT_EQ(latest.get_config().get_node(kReplica).host, "replaced");
  EXPECT_EQ(initial.get_node(kReplica).host, "initial");
}

TEST(LatestConfigTest, TakesOnlyLaterEntriesFromAFile) {
  LatestConfig latest({.replicas = {{.host = "initial"}}});
  latest.record_file({.replicas = {{.host = "moved", .move_count = 2}}});
  latest.record_file({.replicas = {{.host = "stale", .move_count = 1}}});
  ClusterConfig foreign_file{.replicas = {{.host = "foreign", .move_count = 3}}};
  foreign_file.operator_key.fill(1);
  latest.record_file(foreign_file);
  EXPECT_EQ(latest.get_config().get_node(kReplica).host, "moved");
}

TEST(LatestConfigTest, ConcurrentThreadsLoseNoEntry) {
  constexpr uint64_t kLastVersion = 500;
  LatestConfig latest({.memory_nodes = std::vector<NodeConfig>(4)});
  std::vector<std::thread> threads;
  for (const Principal node : latest.get_config().list_nodes()) {
    threads.emplace_back([&latest, node] {
      for (uint64_t version = 1; version <= kLastVersion; ++version) {
        EXPECT_EQ(latest.get_config().get_node(node).key_version, version - 1);
        latest.record_node(node, {.key_version = version});
      }
    });
  }
  std::ranges::for_each(threads, &std::thread::join);
}

}  // namespace
}  // namespace fenceline::config
