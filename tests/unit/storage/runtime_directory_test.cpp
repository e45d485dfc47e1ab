#include "storage/runtime_directory.h"

#include <fstream>

#include <gtest/gtest.h>

#include "config/cluster_directory.h"
#include "config/cluster_generator.h"
#include "storage/posix_store.h"

namespace fenceline::storage {
namespace {

class RuntimeDirectoryTest : public testing::Test {
 protected:
  ~RuntimeDirectoryTest() override { std::filesystem::remove_all(root); }

  // Leaves the cluster file and the runtime directory of a stopped node.
  config::ClusterConfig create_cluster(const std::string& name) {
    config::ClusterConfig config = config::generate_cluster({}, {++cluster_count}).value().config;
    config.runtime_directory = root / "runtime";
    EXPECT_TRUE(config::save_config(root / name, config));
    EXPECT_TRUE(lock_runtime_directory(root / name, config, {0}));
    return config;
  }

  static bool has_runtime_directory(const config::ClusterConfig& config) {
    return std::filesystem::exists(config::get_runtime_directory(config, {0}));
  }

  // On a tmpfs.
  const std::filesystem::path root =
      "/dev/shm/runtime-directory-test-" + std::to_string(::getpid());
  uint8_t cluster_count = 0;
};

TEST_F(RuntimeDirectoryTest, OnlyTheDirectoriesOfDeletedClustersAreRemoved) {
  const config::ClusterConfig deleted = create_cluster("deleted");
  const config::ClusterConfig replaced = create_cluster("reused");
  const config::ClusterConfig stopped = create_cluster("reused");
  const config::ClusterConfig running = create_cluster("running");
  const config::ClusterConfig moved = create_cluster("moved");
  const FileDescriptor lock = lock_runtime_directory(root / "running", running, {0}).value();
  for (const char* name : {"deleted", "running", "moved"}) {
    std::filesystem::remove_all(root / name);
  }

  remove_orphaned_runtime_directories(moved);
  EXPECT_FALSE(has_runtime_directory(deleted));
  EXPECT_FALSE(has_runtime_directory(replaced));
  EXPECT_TRUE(has_runtime_directory(stopped));
  EXPECT_TRUE(has_runtime_directory(running));
  EXPECT_TRUE(has_runtime_directory(moved));
}

TEST_F(RuntimeDirectoryTest, MarkIsKeptWhileItHoldsUnsyncedRecords) {
  const config::ClusterConfig config = create_cluster("moved");
  const config::ClusterConfig other = create_cluster("other");
  std::filesystem::remove(config::get_config_path(root / "moved"));
  const auto disk = open_node_disk(root / "moved", config, {0}).value();
  const auto store =
      open_store(*disk, {.durability = config::Durability::kMemory, .segment_bytes = 64 * kKiB})
          .value();
  const MetadataVersion version = store->renew_mark(1);
  ASSERT_TRUE(
      poll_store_until(*store, [&] { return store->get_durable_metadata_version() == version; }));
  ASSERT_TRUE(store->append({to_byte_view("order")}, AppendPriority::kNormal));
  store->poll(std::chrono::steady_clock::now());

  remove_orphaned_runtime_directories(other);
  EXPECT_TRUE(has_runtime_directory(config));
  ASSERT_TRUE(sync_store(*store));
  remove_orphaned_runtime_directories(other);
  EXPECT_FALSE(has_runtime_directory(config));
}

TEST_F(RuntimeDirectoryTest, Version1MarkOnATmpfsIsUsed) {
  std::filesystem::create_directories(root);
  std::ofstream(root / "mark").close();
  EXPECT_EQ(prepare_mark_path(root).value(), root / "mark");
  EXPECT_TRUE(std::filesystem::exists(root / "mark"));
}

}  // namespace
}  // namespace fenceline::storage
