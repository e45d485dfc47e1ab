// A planned promotion under faults: it keeps the retained history, stops the old site only if the
// standby can take over, and can be repeated after a failure at any step.
#include "config/lost_history.h"
#include "memory/protocol/standby_protocol.h"
#include "simulation/standby/sites.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

// 3 + 3 nodes at both sites, and 3 mirrors.
SimulationOptions make_small_options() {
  SimulationOptions options;
  options.cluster.replica_count = options.cluster.memory_node_count = 3;
  options.cluster.max_byzantine_replicas = 1;
  options.standby = make_standby_options();
  return options;
}

uint64_t count_sealed_old_nodes(Sites& sites) {
  return sum_metric(sites.simulation.get_memory_nodes(), "sealed");
}

// Calls `action` once, before the operator's first frame at which `condition` holds.
void inject_once(Sites& sites, std::function<bool()> condition, std::function<void()> action) {
  sites.promoter.set_frame_hook(
      [condition = std::move(condition), action = std::move(action)]() mutable {
        if (action && condition()) {
          std::exchange(action, nullptr)();
        }
      });
}

void inject_after_checkpoint_copy(Sites& sites, std::function<void()> action) {
  const ProcessGroup nodes = sites.simulation.get_standby_memory_nodes();
  inject_once(
      sites, [nodes] { return nodes.back()->get_metric("trim_slot") > 0; }, std::move(action));
}

void inject_after_seal(Sites& sites, std::function<void()> action) {
  const size_t node_count = sites.simulation.get_memory_nodes().size();
  inject_once(
      sites, [&sites, node_count] { return count_sealed_old_nodes(sites) == node_count; },
      std::move(action));
}

void kill_command_after_seal(Sites& sites) {
  inject_after_seal(sites, [] { throw Interruption(); });
  EXPECT_THROW(std::ignore = sites.promoter.promote_standby(false), Interruption);
}

void expect_refusal(Sites& sites, const std::string& cause) {
  const Result<config::Generation> generation = sites.promoter.promote_standby(false);
  ASSERT_FALSE(generation);
  EXPECT_THAT(generation.error().message, HasSubstr(cause));
  EXPECT_EQ(count_sealed_old_nodes(sites), 0);
}

// The last slot that the newest generation has signed as absent.
uint64_t get_last_absent_slot(const Sites& sites) {
  return sites.promoter.get_log().generations.rbegin()->second.surviving_origin.last_slot;
}

// Leaves mirror 0 as the only one that holds the recent checkpoints.
void cut_off_other_mirrors(Sites& sites) {
  Simulation& simulation = sites.simulation;
  simulation.get_network().disconnect_groups(simulation.get_mirrors({1, 2}),
                                             simulation.get_memory_nodes());
  ASSERT_TRUE(simulation.wait_until([&] {
    return simulation.get_mirror(0).get_metric("trim_slot") >
           simulation.get_mirror(1).get_metric("trim_slot") + 500;
  }));
}

void erase_standby_memory_nodes(Simulation& simulation) {
  std::ranges::for_each(simulation.get_standby_memory_nodes(), &Process::crash);
  for (Process* node : simulation.get_standby_memory_nodes()) {
    dynamic_cast<MemoryProcess&>(*node).restart_empty();
  }
}

TEST(PromotionFaults, CopiesWhatTheMirrorsOwnLimitHasRemoved) {
  Sites sites;
  Simulation& simulation = sites.simulation;
  Process& mirror = *simulation.get_standby_mirrors().front();
  simulation.get_config().mirrors.begin()->second.retention_max_bytes = 64 * kKiB;
  mirror.restart();
  ASSERT_TRUE(simulation.wait_until([&] { return mirror.get_metric("retention_slot") > 0; }));
  sites.expect_promotion_without_loss();
  EXPECT_EQ(get_last_absent_slot(sites), 0);
}

TEST(PromotionFaults, RefusesIfTheOnlyCompleteMirrorFailsBeforeTheSeal) {
  Sites sites(make_small_options());
  cut_off_other_mirrors(sites);
  inject_after_checkpoint_copy(sites, [&] { sites.simulation.get_mirror(0).crash(); });
  expect_refusal(sites, "the old site retains slots");
  // The nodes have the mirror's checkpoint, so they cannot take the earlier batches.
  expect_refusal(sites, "move their data directories away");
  erase_standby_memory_nodes(sites.simulation);
  sites.expect_promotion_without_loss();
  EXPECT_EQ(get_last_absent_slot(sites), 0);
}

TEST(PromotionFaults, SignsNoLossIfTheOnlyCompleteMirrorFailsAfterTheSeal) {
  Sites sites(make_small_options());
  cut_off_other_mirrors(sites);
  inject_after_seal(sites, [&] { sites.simulation.get_mirror(0).crash(); });
  ASSERT_TRUE(sites.promoter.promote_standby(false));
  EXPECT_EQ(get_last_absent_slot(sites), 0);
  sites.simulation.get_mirror(0).start();
  sites.expect_promotion_without_loss();
}

TEST(PromotionFaults, RefusesIfTheMirrorQuorumFailsDuringTheCopy) {
  Sites sites(make_small_options());
  inject_after_checkpoint_copy(sites, [&] {
    std::ranges::for_each(sites.simulation.get_mirrors({1, 2}), &Process::crash);
  });
  expect_refusal(sites, "needs 2 of the standby's mirrors");
}

TEST(PromotionFaults, RefusesIfTheOldMajorityFailsDuringTheCopy) {
  Sites sites(make_small_options());
  inject_after_checkpoint_copy(sites, [&] {
    std::ranges::for_each(sites.simulation.get_memory_nodes({0, 1}), &Process::crash);
  });
  const Result<config::Generation> generation = sites.promoter.promote_standby(false);
  ASSERT_FALSE(generation);
  EXPECT_THAT(generation.error().message, HasSubstr("no intact majority"));
  EXPECT_EQ(sites.simulation.get_memory_node(2).get_metric("sealed"), 0);
}

TEST(PromotionFaults, RepetitionTakesTheRetainedHistoryFromTheSealedNodes) {
  Sites sites;
  Simulation& simulation = sites.simulation;
  const ProcessGroup old_nodes = simulation.get_memory_nodes();
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(old_nodes, memory::OperatorRequest{memory::RetentionRule{.max_bytes = 512 * kKiB}});
  ASSERT_TRUE(
      simulation.wait_until([&] { return old_nodes[0]->get_metric("retention_slot") > 0; }, 20s));
  kill_command_after_seal(sites);
  erase_standby_memory_nodes(simulation);
  simulation.get_mirror(0).restart_empty();

  ASSERT_TRUE(sites.promoter.promote_standby(false));
  std::vector<uint64_t> expired_slots;
  for (const Process* node : old_nodes) {
    expired_slots.push_back(node->get_metric("retention_slot"));
  }
  EXPECT_EQ(get_last_absent_slot(sites), std::ranges::min(expired_slots));
  EXPECT_EQ(sites.promoter.get_log().reports.rbegin()->second.last_expired_slot,
            get_last_absent_slot(sites));
  const ProcessGroup nodes = simulation.get_standby_memory_nodes();
  EXPECT_TRUE(simulation.wait_until([&] { return sum_metric(nodes, "healthy") == nodes.size(); }));
}

TEST(PromotionFaults, OutdatedCommandSealsNoPromotedNode) {
  Sites sites;
  const Result<config::Generation> generation = sites.promoter.promote_standby(false);
  ASSERT_TRUE(generation);
  const ProcessGroup nodes = sites.simulation.get_standby_memory_nodes();
  ScriptedPeer& peer = sites.simulation.add_scripted_peer(kOperatorPrincipal, true);
  peer.set_link_format(wire::kCurrentFormat);
  const auto count_sealed_after = [&](uint64_t expected_number) {
    const memory::OperatorRequest request{
        memory::SealGeneration{generation->number + 1, expected_number}};
    for (const Process* node : nodes) {
      peer.send_frame(node->get_principal(), wire::encode_message(request, wire::kCurrentFormat));
    }
    sites.simulation.run_for(100ms);
    return sum_metric(nodes, "sealed");
  };
  EXPECT_EQ(count_sealed_after(0), 0);
  EXPECT_EQ(count_sealed_after(generation->number), nodes.size());
}

void kill_command_after_first_entry(Sites& sites) {
  Process& node = *sites.simulation.get_standby_memory_nodes().front();
  inject_once(
      sites, [&] { return node.get_metric("standby") == 0; }, [] { throw Interruption(); });
  EXPECT_THROW(std::ignore = sites.promoter.promote_standby(false), Interruption);
}

TEST(PromotionFaults, LateRepetitionCompletesAGenerationThatOnlyOneNodeEntered) {
  Sites sites;
  kill_command_after_first_entry(sites);
  sites.simulation.run_for(5s);
  sites.expect_promotion_without_loss();
  EXPECT_EQ(sites.promoter.get_log().generations.size(), 1);
}

TEST(PromotionFaults, RepetitionReplacesAGenerationThatOnlyOneNodeEntered) {
  Sites sites;
  Simulation& simulation = sites.simulation;
  const ProcessGroup nodes = simulation.get_standby_memory_nodes();
  kill_command_after_first_entry(sites);
  simulation.run_for(5s);
  nodes[0]->crash();
  // This command seals the other nodes for a later generation.
  inject_once(
      sites, [&] { return sites.promoter.get_log().generations.size() == 2; },
      [] { throw Interruption(); });
  EXPECT_THROW(std::ignore = sites.promoter.promote_standby(false), Interruption);
  nodes[0]->start();
  simulation.run_for(5s);

  const Result<config::Generation> generation = sites.promoter.promote_standby(false);
  ASSERT_TRUE(generation) << generation.error().message;
  EXPECT_EQ(generation->get_lineage(generation->number), 0);
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// The indexes of the frames that change a server, in a promotion without faults. A failure before
// any other frame leaves the same state as one before the next of these.
std::vector<uint64_t> list_command_frames() {
  Sites sites(make_small_options());
  std::vector<uint64_t> indexes;
  uint64_t frame_count = 0;
  sites.promoter.set_frame_hook([&] { ++frame_count; });
  sites.simulation.get_network().set_frame_filter([&](Process& sender, Process&, ByteView frame) {
    using Command = std::variant<memory::OperatorRequest, memory::SiteFenceRequest>;
    if (sender.get_principal() == kOperatorPrincipal &&
        wire::decode_message<Command>(frame, wire::kCurrentFormat)) {
      indexes.push_back(frame_count - 1);
    }
    return FrameAction::kDeliver;
  });
  FENCELINE_CHECK(sites.promoter.promote_standby(false).has_value());
  sites.simulation.get_network().set_frame_filter({});
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
  return indexes;
}

enum class Victim : uint8_t { kOldNode, kFirstStandbyNode, kLastStandbyNode, kMirror };
enum class Fault : uint8_t { kPowerCut, kLinkCut };

// The last parameter says whether the command is killed at the moment of the fault.
class PromotionStepFault : public testing::TestWithParam<std::tuple<Victim, Fault, bool>> {
 protected:
  static Process& get_victim(Simulation& simulation) {
    switch (std::get<Victim>(GetParam())) {
      case Victim::kOldNode:
        return simulation.get_memory_node(0);
      case Victim::kFirstStandbyNode:
        return *simulation.get_standby_memory_nodes().front();
      case Victim::kLastStandbyNode:
        return *simulation.get_standby_memory_nodes().back();
      case Victim::kMirror:
        break;
    }
    return simulation.get_mirror(0);
  }

  static void fail_at_frame(uint64_t frame_index) {
    Sites sites(make_small_options());
    Simulation& simulation = sites.simulation;
    Process& victim = get_victim(simulation);
    const auto inject_fault = [&] {
      if (std::get<Fault>(GetParam()) == Fault::kPowerCut) {
        victim.cut_power();
      } else {
        simulation.get_network().isolate_group({&victim});
      }
      if (std::get<bool>(GetParam())) {
        throw Interruption();
      }
    };
    inject_once(
        sites, [&] { return frame_index-- == 0; }, inject_fault);
    try {
      std::ignore = sites.promoter.promote_standby(false);
    } catch (const Interruption&) {
      std::ignore = sites.promoter.promote_standby(false);
    }
    simulation.get_network().heal();
    victim.start();
    simulation.run_for(200ms);

    const Result<config::Generation> generation = sites.promoter.promote_standby(false);
    ASSERT_TRUE(generation) << generation.error().message;
    EXPECT_EQ(generation->get_lineage(generation->number), 0);
    EXPECT_THAT(config::LostHistory(*generation).get_ranges(), IsEmpty());
    // A node that has missed the entry rejoins. If one of the other two has lost power meanwhile,
    // `status` names `vote-from-disk`.
    const ProcessGroup nodes = simulation.get_standby_memory_nodes();
    if (sum_metric(nodes, "store_current") == 1 && sum_metric(nodes, "store_unverified") == 1) {
      simulation.add_scripted_peer(kOperatorPrincipal, true)
          .send_to({&victim}, memory::OperatorRequest{memory::VoteFromDisk{}});
    }
    simulation.end_outage();
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
};

TEST_P(PromotionStepFault, RepetitionLosesNothing) {
  const std::vector<uint64_t> frame_indexes = list_command_frames();
  // Both sites' seals, the checkpoint, the batches, the fence and the entry, on 3 servers each.
  ASSERT_GE(frame_indexes.size(), 16);
  for (const uint64_t frame_index : frame_indexes) {
    SCOPED_TRACE(fmt::format("frame {}", frame_index));
    fail_at_frame(frame_index);
  }
}

INSTANTIATE_TEST_SUITE_P(
    EveryStep, PromotionStepFault,
    testing::Combine(testing::Values(Victim::kOldNode, Victim::kFirstStandbyNode,
                                     Victim::kLastStandbyNode, Victim::kMirror),
                     testing::Values(Fault::kPowerCut, Fault::kLinkCut), testing::Bool()));

}  // namespace
}  // namespace fenceline::simulation
