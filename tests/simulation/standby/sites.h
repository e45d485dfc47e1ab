// Two simulated sites under load, and an operator whose `promote` can be killed.
#pragma once

#include <gmock/gmock.h>

#include "simulation/promises.h"
#include "simulation/promotion_operator.h"

namespace fenceline::simulation {

// Unwinds promote_standby, which then has no further effect.
struct Interruption : std::exception {};

inline SimulationOptions make_one_mirror_options() {
  SimulationOptions options;
  options.standby = make_standby_options();
  options.standby->mirror_count = 1;
  return options;
}

// 5 + 5 nodes under load, and a standby of 3 + 3 nodes with one mirror.
struct Sites {
  explicit Sites(const SimulationOptions& options = make_one_mirror_options())
      : simulation(options) {
    FENCELINE_CHECK(simulation.wait_until_ready() && promoter.wait_for_mirrors());
    simulation.start_load({.max_payload_bytes = 400});
    simulation.run_for(std::chrono::milliseconds(200));
  }

  // Returns false if the command was killed before frame `frame_index`.
  bool promote_until(uint64_t frame_index) {
    promoter.set_frame_hook([frame_index]() mutable {
      if (frame_index-- == 0) {
        throw Interruption();
      }
    });
    bool has_finished = true;
    try {
      EXPECT_TRUE(promoter.promote_standby(false));
    } catch (const Interruption&) {
      has_finished = false;
    }
    promoter.set_frame_hook([] {});
    return has_finished;
  }

  void expect_promotion_without_loss() {
    const Result<config::Generation> generation = promoter.promote_standby(false);
    ASSERT_TRUE(generation) << generation.error().message;
    simulation.end_outage();
    EXPECT_THAT(check_promises(simulation), testing::IsEmpty());
    const ProcessGroup nodes = simulation.get_standby_memory_nodes();
    EXPECT_TRUE(
        simulation.wait_until([&] { return sum_metric(nodes, "healthy") == nodes.size(); }));
  }

  Simulation simulation;
  PromotionOperator promoter{simulation};
};

}  // namespace fenceline::simulation
