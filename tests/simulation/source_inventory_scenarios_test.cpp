// `accept-loss` when mirrors hold history that the memory nodes have lost.
#include <gmock/gmock.h>

#include "memory/history/range_resolver.h"
#include "simulation/loss_operator.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

SimulationOptions make_options() {
  SimulationOptions options;
  options.cluster.mirror_count = 2;
  return options;
}

// Mirror 1 has stopped at the backup, so only mirror 0 holds the later orders.
class SourceInventoryScenario : public testing::Test {
 protected:
  void SetUp() override {
    operator_.set_skipped_sources({});
    trade_for(300ms);
    backup_slot_ = simulation_.get_history().get_known_slot();
    backup_ = simulation_.get_memory_node(0).get_disk().take_snapshot();
    simulation_.get_mirror(1).crash();
    trade_for(1s);
  }

  void trade_for(Duration duration) {
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.start_load();
    simulation_.run_for(duration);
    simulation_.stop_load();
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.run_for(300ms);
    last_slot_ = simulation_.get_history().get_known_slot();
  }

  void restore_nodes() {
    for (uint32_t index = 0; index < 5; ++index) {
      operator_.restore_node(simulation_.get_memory_node(index), backup_);
    }
    simulation_.get_mirror(1).start();
    simulation_.run_for(100ms);
  }

  void expect_whole_history(const history::LossReport& report) {
    EXPECT_EQ(report.last_decided_slot, last_slot_);
    EXPECT_EQ(report.incomplete_history_slot, 0U);
    operator_.resume_consumers();
    // The promises then hold without the mirrors' copies.
    for (uint32_t index = 0; index < 5; ++index) {
      EXPECT_TRUE(
          simulation_.wait_until([&] { return simulation_.get_memory_node(index).is_healthy(); }));
    }
    simulation_.add_subscriber(1);
    EXPECT_THAT(check_promises(simulation_), IsEmpty());
  }

  Simulation simulation_{make_options()};
  LossOperator operator_{simulation_};
  SimulatedDisk::Snapshot backup_;
  uint64_t backup_slot_ = 0;
  uint64_t last_slot_ = 0;
};

TEST_F(SourceInventoryScenario, SilentMirrorStopsTheCommandBeforeTheSeal) {
  restore_nodes();
  simulation_.get_mirror(0).pause();
  const auto refusal = operator_.accept_loss();
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("mirror-0 (--skip-mirror 0)"));
  EXPECT_EQ(sum_metric(simulation_.get_memory_nodes(), "sealed"), 0U);
  simulation_.get_mirror(0).resume();
  expect_whole_history(operator_.accept_loss().value().value());
}

TEST_F(SourceInventoryScenario, FlagGivesUpOnlyItsMirror) {
  restore_nodes();
  std::ranges::for_each(simulation_.get_mirrors(), &Process::crash);
  operator_.set_skipped_sources({.mirrors = {1}});
  ASSERT_FALSE(operator_.accept_loss());
  simulation_.get_mirror(0).start();
  simulation_.run_for(100ms);
  expect_whole_history(operator_.accept_loss().value().value());
}

// Each attempt meets the crash 11 frames later than the last.
TEST_F(SourceInventoryScenario, MirrorThatCrashesDuringTheCommandShortensNoHistory) {
  restore_nodes();
  for (uint64_t frame_count = 0;; frame_count += 11) {
    operator_.set_frame_hook([&, remaining_count = frame_count]() mutable {
      if (remaining_count-- == 0) {
        simulation_.get_mirror(0).crash();
      }
    });
    const auto report = operator_.accept_loss();
    simulation_.get_mirror(0).start();
    if (report) {
      ASSERT_GT(frame_count, 50U);
      expect_whole_history(report->value());
      return;
    }
    ASSERT_LT(frame_count, 2000U) << report.error().message;
    simulation_.run_for(50ms);
  }
}

TEST_F(SourceInventoryScenario, EmptyNodesGetMoreIntervalsThanTheirResolverRetains) {
  while (simulation_.get_memory_node(0).get_metric("trims_total") <=
         memory::RangeResolver::kMaxRetained) {
    trade_for(2s);
  }
  for (uint32_t index = 0; index < 5; ++index) {
    simulation_.get_memory_node(index).restart_empty();
  }
  operator_.set_skipped_sources({.mirrors = {1}});
  simulation_.run_for(100ms);
  expect_whole_history(operator_.accept_loss().value().value());
}

TEST_F(SourceInventoryScenario, MirrorOfALaterGenerationContinuesAnOlderBackup) {
  restore_nodes();
  const uint64_t generation = operator_.accept_loss().value().value().generation;
  operator_.resume_consumers();
  trade_for(1s);
  restore_nodes();
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_EQ(operator_.get_log().generations.at(report.generation).succession.value().predecessor,
            generation);
  expect_whole_history(report);
}

}  // namespace
}  // namespace fenceline::simulation
