// Whether `accept-loss` starts a generation while an intact majority votes, but no node holds the
// whole history of generation 0.
#include <gmock/gmock.h>

#include "simulation/loss_operator.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

class HistoryGapScenario : public testing::Test {
 protected:
  void trade_for(Duration duration) {
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.start_load({.read_percent = 0});
    simulation_.run_for(duration);
    simulation_.stop_load();
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.run_for(100ms);
  }

  // Nodes 3 and 4 miss the first part of the history, and node 2 the second. None mirrors its gap.
  void create_gaps() {
    trade_for(100ms);
    std::ranges::for_each(simulation_.get_memory_nodes({3, 4}), &Process::crash);
    trade_for(4s);
    simulation_.get_network().set_frame_filter([this](Process&, Process& receiver, ByteView frame) {
      const bool is_mirrored = std::ranges::count(simulation_.get_memory_nodes(), &receiver) > 0 &&
                               faulty::decode_frame<memory::HistoryReply>(frame);
      return is_mirrored ? FrameAction::kHold : FrameAction::kDeliver;
    });
    std::ranges::for_each(simulation_.get_memory_nodes({3, 4}), &Process::start);
    restart_after_absence(2);
  }

  void restart_after_absence(uint32_t index) {
    start_epoch();
    simulation_.get_memory_node(index).crash();
    trade_for(300ms);
    simulation_.get_memory_node(index).start();
    start_epoch();
    ASSERT_GT(simulation_.get_memory_node(index).get_metric("history_gaps"), 0U);
  }

  // A node that was absent stores batches again only from a new epoch or checkpoint on.
  void start_epoch() {
    simulation_.get_leader().restart();
    simulation_.run_for(1s);
  }

  void set_retention() {
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.add_scripted_peer(kOperatorPrincipal)
        .send_to(simulation_.get_memory_nodes(),
                 memory::OperatorRequest{memory::RetentionRule{.max_age = 3s}});
  }

  Simulation simulation_;
  LossOperator operator_{simulation_};
};

TEST_F(HistoryGapScenario, GapsThatOtherNodesCanFillStartNoGeneration) {
  create_gaps();
  std::ranges::for_each(simulation_.get_memory_nodes({0, 1}), &Process::crash);
  EXPECT_FALSE(operator_.accept_loss().value().has_value());
}

TEST_F(HistoryGapScenario, GapThatRetentionHasPassedStartsNoGeneration) {
  set_retention();
  create_gaps();
  std::ranges::for_each(simulation_.get_memory_nodes({0, 1}), &Process::crash);
  const auto get_first_slot = [&](uint32_t index) {
    return simulation_.get_memory_node(index).get_metric("retention_slot");
  };
  ASSERT_GT(get_first_slot(2), get_first_slot(3));
  EXPECT_FALSE(operator_.accept_loss().value().has_value());
}

// None of the nodes that lack the batches has ever rejoined.
TEST_F(HistoryGapScenario, GapOnNodesThatWereOnlyAbsentStartsAGeneration) {
  create_gaps();
  for (const uint32_t index : {2, 0, 1}) {
    // A held reply would hide the end of its link, and its receiver would not dial the node again.
    simulation_.get_network().reset_links(simulation_.get_memory_nodes({index}),
                                          simulation_.get_memory_nodes());
    simulation_.get_memory_node(index).restart_empty();
    if (index == 1) {
      // The last copy is gone.
      simulation_.get_network().set_frame_filter({});
      simulation_.get_network().release_frames(simulation_.get_memory_nodes(),
                                               simulation_.get_memory_nodes());
    }
    start_epoch();
    ASSERT_EQ(simulation_.get_memory_node(index).get_metric("voting"), 1U);
  }
  operator_.set_unproven_action(history::UnprovenAction::kStop);
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_EQ(report.last_kept_slot, simulation_.get_history().get_known_slot());
  EXPECT_GT(report.incomplete_history_slot, 0U);
  EXPECT_EQ(report.last_expired_slot, 0U);
  simulation_.heal();
  for (uint32_t index = 0; index < 5; ++index) {
    EXPECT_TRUE(
        simulation_.wait_until([&] { return simulation_.get_memory_node(index).is_healthy(); }));
  }
}

}  // namespace
}  // namespace fenceline::simulation
