#include "memory_fixture.h"

namespace fenceline::memory {
namespace {

class GenerationRejoinTest : public MemoryFixture {
 protected:
  // Starts generation 1 with an empty history.
  void enter_generation(const Nodes& nodes) {
    config::Generation generation;
    generation.number = 1;
    generation.first_term = 1000;
    const ScriptedLog log(get_simulation().get_config().id, {generation.first_term, 1});
    const Bytes state = log.make_state();
    const EnterGeneration command{sign_statement(generation), log.make_checkpoint(), state};
    // One node runs at a time, so that none joins through its peers and abstains.
    crash_nodes(nodes);
    for (const uint32_t node : nodes) {
      start_nodes({node});
      ASSERT_TRUE(run_command(node, {SealGeneration{generation.number}}).is_accepted);
      ASSERT_TRUE(run_command(node, {command}).is_accepted);
      crash_nodes({node});
    }
    start_nodes(nodes);
  }

  bool is_waiting(uint32_t node) { return read_table(node).voting_state == VotingState::kWaiting; }
};

TEST_F(GenerationRejoinTest, LateNodeReportsNoRejoinCountsOfItsOldGeneration) {
  for (uint32_t node = 0; node < 4; ++node) {
    reboot_nodes({node});
  }
  crash_nodes({4});
  enter_generation({0, 1, 2, 3});
  // The node sends several statuses before it commits its seal.
  get_node(4).start();
  get_node(4).get_disk().set_latency(400ms, 400ms);
  run_for(10s);
  for (uint32_t node = 0; node < 5; ++node) {
    EXPECT_FALSE(is_waiting(node)) << "node " << node;
  }
}

TEST_F(GenerationRejoinTest, EmptyNodeCountsTowardASiteRestart) {
  enter_generation({0, 1, 2, 3, 4});
  crash_nodes({1, 2});
  get_node(0).restart_empty();
  reboot_nodes({1});
  EXPECT_TRUE(is_waiting(1));
  reboot_nodes({2});
  EXPECT_EQ(read_table(1).voting_state, VotingState::kVoting);
  EXPECT_EQ(read_table(2).voting_state, VotingState::kVoting);
  EXPECT_EQ(read_table(0).voting_state, VotingState::kAbstaining);
}

}  // namespace
}  // namespace fenceline::memory
