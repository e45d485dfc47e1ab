#include "memory_fixture.h"

namespace fenceline::memory {
namespace {

using BackfillProgressTest = MemoryFixture;

TEST_F(BackfillProgressTest, RemainingBytesStartAtTheSizeOfAPeersHistory) {
  ScriptedLog log = start_log(0);
  write_batches(log, 40, {}, 16 * kKiB);
  trim_log(log);
  const uint64_t history_bytes = get_node(1).get_metric("history_bytes");
  ASSERT_GT(history_bytes, 640 * kKiB);

  get_simulation().get_network().set_extra_delay(get_nodes({0}), get_nodes({1, 2, 3, 4}), 100ms);
  get_node(0).restart_empty();
  ASSERT_TRUE(wait_until_metric(0, "mirror_remaining_bytes", 1));
  EXPECT_NEAR(get_node(0).get_metric("mirror_remaining_bytes"), history_bytes,
              history_bytes * 0.05);
  ASSERT_TRUE(wait_until_metric(0, "repairs_total", 1));
  EXPECT_EQ(get_node(0).get_metric("mirror_remaining_bytes"), 0);
}

}  // namespace
}  // namespace fenceline::memory
