#include "memory_fixture.h"

namespace fenceline::memory {
namespace {

class RetentionHoldTest : public MemoryFixture {
 protected:
  // The operator holds node 0, and a replica tries to hold node 1.
  void SetUp() override {
    set_retention({.max_bytes = kMiB});
    const CheckpointRequest request{1, CheckpointSelector::kBatchCountAtLeast, 0};
    query_node<CheckpointReply>(0, request);
    send_message(get_replica(4), request, {1});
    write_intervals(log, 10);
    run_for(1s);
    ASSERT_EQ(get_origin(0), 0);
    ASSERT_GT(get_origin(1), 0);
  }
  uint64_t get_origin(uint32_t node) { return get_node(node).get_metric("retention_slot"); }

  ScriptedLog log = start_log(0);
};

TEST_F(RetentionHoldTest, HoldFollowsTheReaderAndEndsWhenItStops) {
  // A batch has 10 slots.
  const uint64_t batch = get_origin(1) / 20;
  query_node<HistoryReply>(0, HistoryRequest{2, batch, batch + 1, 1});
  run_for(50s);
  EXPECT_GT(get_origin(0), 0);
  EXPECT_LE(get_origin(0), 10 * batch);
  run_for(11s);
  EXPECT_EQ(get_origin(0), get_origin(1));
}

TEST_F(RetentionHoldTest, HoldEndsBeforeTheDiskIsFull) {
  get_node(0).get_disk().set_capacity(get_node(0).get_disk().get_used_bytes() + 512 * kMiB);
  run_for(2s);
  EXPECT_EQ(get_origin(0), get_origin(1));
}

}  // namespace
}  // namespace fenceline::memory
