// The steps of `promote`, and the mirrors' copy of the log over a slow link.
#include <gmock/gmock.h>

#include "simulation/standby/sites.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

uint64_t count_frames(const SimulationOptions& options = make_one_mirror_options()) {
  Sites sites(options);
  uint64_t frame_count = 0;
  sites.promoter.set_frame_hook([&] { ++frame_count; });
  FENCELINE_CHECK(sites.promoter.promote_standby(false).has_value());
  return frame_count;
}

// The parameter counts back from the last frame. The last three are those of EnterGeneration.
class InterruptedPromotion : public testing::TestWithParam<uint64_t> {};

TEST_P(InterruptedPromotion, LosesNothingWhenRepeatedAfterARestartOfTheMemoryNodes) {
  const uint64_t frame_index = count_frames() - GetParam();
  Sites sites;
  ASSERT_FALSE(sites.promote_until(frame_index));
  sites.simulation.run_for(100ms);
  std::ranges::for_each(sites.simulation.get_standby_memory_nodes(), &Process::restart);
  sites.simulation.get_memory_node(0).restart();
  sites.simulation.get_memory_node(1).cut_power();
  sites.simulation.run_for(100ms);
  sites.expect_promotion_without_loss();
}

INSTANTIATE_TEST_SUITE_P(LastFrames, InterruptedPromotion,
                         testing::Values(1, 2, 3, 5, 10, 20, 25, 26, 27, 28, 35));

// The last three frames follow the signing of the generation.
void expect_lineage_after_interruptions(const SimulationOptions& options,
                                        uint64_t interruption_count) {
  const uint64_t frame_count = count_frames(options);
  Sites sites(options);
  ASSERT_FALSE(sites.promote_until(frame_count - 3));
  ASSERT_EQ(sites.promoter.get_log().generations.size(), 1U);
  for (uint64_t index = 1; index < interruption_count; ++index) {
    ASSERT_FALSE(sites.promote_until(frame_count / 2));
  }
  ASSERT_EQ(sites.promoter.get_log().generations.size(), 1U);
  sites.expect_promotion_without_loss();
  EXPECT_TRUE(sites.promoter.get_log().reports.rbegin()->second.is_lossless);
}

TEST(PromotionSteps, RepetitionAfterTheSigningKeepsTheLineageWithoutACheckpoint) {
  SimulationOptions options = make_one_mirror_options();
  options.cluster.tuning = {};
  expect_lineage_after_interruptions(options, 1);
}

TEST(PromotionSteps, InterruptedRepetitionAfterTheSigningKeepsTheLineage) {
  expect_lineage_after_interruptions(make_one_mirror_options(), 2);
}

TEST(PromotionSteps, PlannedPromotionKeepsWhatOnlyTheRecoveryBaseHolds) {
  Sites sites;
  Simulation& simulation = sites.simulation;
  Network& network = simulation.get_network();
  // Nodes 0 to 3 decide batches of which no replica's echo is stored, and no mirror learns.
  network.disconnect_groups(simulation.get_standby_mirrors(), simulation.get_memory_nodes());
  network.hold_frames(simulation.get_replicas(), simulation.get_memory_nodes({4}));
  simulation.run_for(20ms);
  const ProcessGroup followers = simulation.get_replicas({1, 2, 3, 4});
  network.hold_frames(followers, simulation.get_memory_nodes());
  const uint64_t echoed_slot = simulation.get_history().get_known_slot();
  ASSERT_TRUE(simulation.wait_until(
      [&] { return simulation.get_history().get_known_slot() > echoed_slot + 3; }));
  std::ranges::for_each(simulation.get_replicas(), &Process::cut_power);
  std::ranges::for_each(simulation.get_memory_nodes({0, 1}), &Process::cut_power);
  sites.expect_promotion_without_loss();
}

TEST(PromotionSteps, UnplannedPromotionKeepsTheHistoryAfterAGap) {
  Sites sites;
  Simulation& simulation = sites.simulation;
  Process& mirror = *simulation.get_standby_mirrors().front();
  mirror.crash();
  const uint64_t mirrored_slot = simulation.get_history().get_known_slot();
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_memory_nodes(),
               memory::OperatorRequest{memory::RetentionRule{.max_bytes = 128 * kKiB}});
  const auto has_gap = [&](const Process* node) {
    return node->get_metric("retention_slot") > 2 * mirrored_slot;
  };
  ASSERT_TRUE(simulation.wait_until(
      [&] { return std::ranges::all_of(simulation.get_memory_nodes(), has_gap); }, 20s));
  std::ranges::for_each(simulation.get_replicas(), &Process::cut_power);
  std::ranges::for_each(simulation.get_memory_nodes({0, 1, 2}), &Process::cut_power);
  simulation.get_network().disconnect_groups({&mirror}, simulation.get_memory_nodes());
  mirror.start();

  const uint64_t trimmed_slot = simulation.get_memory_node(3).get_metric("trim_slot");
  const config::Generation generation = sites.promoter.promote_standby(true).value();
  const history::LossReport& report = sites.promoter.get_log().reports.at(generation.number);
  EXPECT_GE(report.last_decided_slot, trimmed_slot);
  EXPECT_GT(report.last_expired_slot, 2 * mirrored_slot);
  EXPECT_LE(generation.surviving_origin.last_slot, report.last_expired_slot);
  EXPECT_LT(generation.surviving_origin.last_slot, trimmed_slot);
}

TEST(PromotionSteps, EmptyNodesAreNoPartOfTheOldSitesMajority) {
  Sites sites;
  Simulation& simulation = sites.simulation;
  std::ranges::for_each(simulation.get_memory_nodes({0, 1}), &Process::cut_power);
  simulation.get_memory_node(2).restart_empty();
  simulation.run_for(100ms);
  const Result<config::Generation> generation = sites.promoter.promote_standby(false);
  ASSERT_FALSE(generation);
  EXPECT_THAT(generation.error().message, HasSubstr("nothing was changed"));
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes({2, 3, 4}), "sealed"), 0);
}

TEST(PromotionSteps, DistantMirrorCatchesUpAndReceivesEachBatchOnce) {
  SimulationOptions options = make_one_mirror_options();
  options.cluster.tuning = {};
  Sites sites(options);
  Simulation& simulation = sites.simulation;
  Network& network = simulation.get_network();
  Process& mirror = *simulation.get_standby_mirrors().front();
  network.set_extra_delay(simulation.get_memory_nodes(), {&mirror}, 150ms);
  mirror.crash();
  simulation.start_load({.mean_interval = 10ms, .max_payload_bytes = 8192});
  simulation.run_for(1s);
  mirror.start();
  ASSERT_TRUE(simulation.wait_until([&] { return mirror.get_metric("current") != 0; }, 3s));
  simulation.run_for(500ms);

  const auto sum_payload_bytes = [&] {
    size_t byte_count = 0;
    for (const OrderRecord& order : simulation.get_history().get_orders()) {
      byte_count += order.payload.size();
    }
    return byte_count;
  };
  const size_t earlier_bytes = sum_payload_bytes();
  size_t received_bytes = 0;
  network.set_frame_filter([&](Process& /*sender*/, Process& receiver, ByteView frame) {
    received_bytes += &receiver == &mirror ? frame.size() : 0;
    return FrameAction::kDeliver;
  });
  simulation.run_for(3s);
  network.set_frame_filter({});
  const size_t payload_bytes = sum_payload_bytes() - earlier_bytes;
  EXPECT_GT(received_bytes, payload_bytes / 2);
  EXPECT_LT(received_bytes, payload_bytes * 3 / 2);
}

}  // namespace
}  // namespace fenceline::simulation
