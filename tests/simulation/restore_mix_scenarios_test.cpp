// Seeded mixes of survivors, stale disks, old and partial backups and empty disks, with damage and
// interruptions: `accept-loss` keeps all but the rest of the interval of a batch that no disk
// holds.
#include <gmock/gmock.h>

#include "simulation/loss_operator.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 5;
constexpr uint32_t kPhaseCount = 6;

enum class DiskKind : uint8_t { kSurvivor, kStale, kBackup, kPartialBackup, kEmpty };

struct DiskPlan {
  DiskKind kind = DiskKind::kEmpty;
  // The trading phase after which a backup is taken, or a stale node stops.
  uint64_t last_phase = 0;
  SimulatedDisk::Snapshot backup;
  // What the disk holds at the time of accept-loss, apart from damage.
  memory::BatchRange batches;
};

class RestoreMixScenario : public testing::TestWithParam<uint64_t> {
 protected:
  void draw_disks() {
    using enum DiskKind;
    std::vector<DiskKind> kinds{
        kSurvivor, random_.draw_element<DiskKind>({kSurvivor, kStale, kBackup, kEmpty})};
    while (kinds.size() < kNodeCount) {
      kinds.push_back(random_.draw_element<DiskKind>({kBackup, kPartialBackup, kEmpty}));
    }
    for (const DiskKind kind : random_.draw_sample(kinds, kNodeCount)) {
      disks_.push_back(
          {kind, kind == kSurvivor ? kPhaseCount - 1 : random_.draw_below(kPhaseCount)});
    }
  }

  // Ascending, with 0 for the empty history.
  std::vector<uint64_t> list_checkpoints(MemoryNodeId id) {
    history::NodeReader reader(operator_.open_link(id));
    std::vector<uint64_t> batch_counts;
    for (uint64_t end = UINT64_MAX; end > 0;) {
      end = reader.read_checkpoint(memory::CheckpointSelector::kBatchCountAtMost, end - 1)
                .value()
                .certified.checkpoint.batch_count;
      batch_counts.insert(batch_counts.begin(), end);
    }
    return batch_counts;
  }

  // Has the effect of `backup --from`.
  void remove_batches_before(MemoryNodeId id, DiskPlan& plan) {
    TimePoint now;
    SimulatedDisk disk(0, [&] { return now; });
    disk.restore_snapshot(plan.backup);
    const auto store =
        storage::open_store(disk, storage::make_store_options(simulation_.get_config(), id))
            .value();
    const auto state = memory::NodeState::recover(simulation_.get_config(), *store).value();
    state->get_history().remove_before(plan.batches.first);
    for (const TimePoint end = now + 1s; now < end; now += 1ms) {
      state->poll(now);
    }
    ASSERT_TRUE(state->is_history_saved());
    plan.backup = disk.take_snapshot();
  }

  void run_phase(uint64_t phase) {
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.start_load({.max_payload_bytes = 600, .read_percent = 0});
    simulation_.run_for(random_.draw_duration(100ms, 300ms));
    simulation_.stop_load();
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.run_for(500ms);
    for (MemoryNodeId id; id.value < kNodeCount; ++id.value) {
      DiskPlan& plan = disks_[id.value];
      MemoryProcess& node = simulation_.get_memory_node(id.value);
      if (plan.last_phase != phase || plan.kind == DiskKind::kEmpty) {
        continue;
      }
      plan.batches.end =
          simulation_.get_subscriber(0).get_core().get_decided_position().batch_count;
      if (plan.kind == DiskKind::kPartialBackup) {
        plan.batches.first = random_.draw_element(list_checkpoints(id));
      }
      // The slowest node stores the decided batches meanwhile.
      simulation_.run_for(20ms);
      plan.backup = node.get_disk().take_snapshot();
      if (plan.kind == DiskKind::kStale) {
        node.crash();
      } else if (plan.kind == DiskKind::kPartialBackup) {
        remove_batches_before(id, plan);
      }
    }
  }

  // Flips a bit in every copy of `value` on the survivors.
  void damage_survivors(const Bytes& value) {
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      if (disks_[index].kind != DiskKind::kSurvivor) {
        continue;
      }
      for (auto& [name, file] : simulation_.get_memory_node(index).get_disk().get_files()) {
        for (auto copy = file.contents.begin();
             (copy = std::search(copy, file.contents.end(), value.begin(), value.end())) !=
             file.contents.end();
             ++copy) {
          *copy ^= 1;
        }
      }
    }
  }

  // Damages nothing, an old checkpoint or an old batch. Returns the batches from the one that no
  // disk holds to the next checkpoint.
  memory::BatchRange damage_history() {
    const MemoryNodeId survivor{static_cast<uint32_t>(
        std::ranges::find(disks_, DiskKind::kSurvivor, &DiskPlan::kind) - disks_.begin())};
    const std::vector<uint64_t> checkpoints = list_checkpoints(survivor);
    // A restart replays the records of the newest interval, and ends the log at any damage there.
    const uint64_t end_batch = checkpoints.at(checkpoints.size() - 2);
    uint64_t batch = random_.draw_below(end_batch);
    // Only an untrimmed log holds the last batches of an old disk.
    if (const uint64_t end = random_.draw_element(disks_).batches.end;
        end > 0 && end <= end_batch) {
      batch = end - 1;
    }
    history::NodeReader reader(operator_.open_link(survivor));
    if (random_.draw_chance(30)) {
      damage_survivors(reader
                           .read_checkpoint(memory::CheckpointSelector::kBatchCountAtMost,
                                            std::max(batch, checkpoints.at(1)))
                           .value()
                           .state);
      return {};
    }
    // A batch with orders is unique on the disk.
    constexpr size_t kMinUniqueBytes = 100;
    for (; batch > 0; --batch) {
      const Bytes value = copy_bytes(*reader.read_history(batch, batch + 1).value().begin());
      if (value.size() >= kMinUniqueBytes) {
        damage_survivors(value);
        simulation_.get_scheduler().write_trace("test", fmt::format("batch {} is damaged", batch));
        const bool has_copy = std::ranges::any_of(disks_, [&](const DiskPlan& plan) {
          return plan.kind != DiskKind::kSurvivor && plan.batches.contains(batch);
        });
        return {batch, has_copy ? 0 : *std::ranges::upper_bound(checkpoints, batch)};
      }
    }
    return {};
  }

  void replace_disks() {
    for (uint32_t index = 0; index < kNodeCount; ++index) {
      MemoryProcess& node = simulation_.get_memory_node(index);
      const DiskPlan& plan = disks_[index];
      node.write_trace(fmt::format("disk kind {} with batches {} to {}",
                                   static_cast<int>(plan.kind), plan.batches.first,
                                   plan.batches.end));
      if (plan.kind == DiskKind::kEmpty) {
        node.restart_empty();
      } else if (plan.kind == DiskKind::kStale) {
        node.start();
      } else if (plan.kind != DiskKind::kSurvivor) {
        operator_.restore_node(node, plan.backup);
      }
    }
  }

  void interrupt_accept_loss() {
    // An uninterrupted command has about 23 effects, of which the last 5 enter the generation.
    for (uint64_t count = random_.draw_below(4); count > 0; --count) {
      operator_.set_effect_limit(random_.draw_between(random_.draw_chance(50) ? 1 : 15, 23));
      std::ignore = operator_.accept_loss();
      simulation_.run_for(random_.draw_log_duration(1ms, 2s));
      if (random_.draw_chance(30)) {
        random_.draw_element(simulation_.get_memory_nodes())->restart();
      }
    }
    operator_.set_effect_limit(UINT64_MAX);
  }

  Simulation simulation_{{.seed = GetParam()}};
  Random& random_ = simulation_.get_random();
  LossOperator operator_{simulation_};
  std::vector<DiskPlan> disks_;
};

TEST_P(RestoreMixScenario, KeepsEveryBatchThatSomeDiskHolds) {
  draw_disks();
  for (uint64_t phase = 0; phase < kPhaseCount; ++phase) {
    ASSERT_NO_FATAL_FAILURE(run_phase(phase));
  }
  const std::map<uint64_t, SlotRecord> expected_slots = simulation_.get_history().get_slots();
  const memory::BatchRange lost_batches = damage_history();
  replace_disks();
  interrupt_accept_loss();
  const auto result = operator_.accept_loss();
  ASSERT_TRUE(result) << result.error().message;
  const history::LossReport report = result->value();
  EXPECT_EQ(report.last_kept_slot, expected_slots.size());
  EXPECT_LE(operator_.get_log().generations.at(report.generation).surviving_origin.batch_count,
            lost_batches.end);

  const uint64_t first_slot = operator_.resume_consumers();
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    MemoryProcess& node = simulation_.get_memory_node(index);
    ASSERT_TRUE(simulation_.wait_until([&] { return node.is_healthy(); }, 20s)) << node.get_name();
  }
  for (MemoryNodeId id; id.value < kNodeCount; ++id.value) {
    history::NodeReader reader(operator_.open_link(id));
    for (uint64_t batch = 0; batch < lost_batches.first;) {
      const Result<memory::PackedRegisters> run = reader.read_history(batch, lost_batches.first);
      ASSERT_TRUE(run) << "memory-" << id.value << " lacks batch " << batch;
      batch += run->count_registers().value();
    }
  }
  // Healthy nodes tolerate the loss of both survivors.
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    if (disks_[index].kind == DiskKind::kSurvivor) {
      simulation_.get_memory_node(index).crash();
    }
  }
  EXPECT_THAT(check_promises(simulation_, {.first_retained_slot = first_slot}), testing::IsEmpty());
  for (const auto& [slot, record] : expected_slots) {
    ASSERT_EQ(simulation_.get_history().get_slots().at(slot), record) << "slot " << slot;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestoreMixScenario, testing::Range<uint64_t>(0, 60));

}  // namespace
}  // namespace fenceline::simulation
