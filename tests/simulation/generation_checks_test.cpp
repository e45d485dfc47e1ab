// The simulator's checks accept correct runs that span two generations.
#include <gmock/gmock.h>

#include "simulation/loss_operator.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class GenerationCheck : public testing::Test {
 protected:
  void SetUp() override {
    run_load(1s);
    backup_slot = simulation.get_history().get_known_slot();
    backup = simulation.get_memory_node(0).get_disk().take_snapshot();
    run_load(300ms);
  }

  void run_load(Duration duration) {
    simulation.start_load();
    simulation.run_for(duration);
    simulation.stop_load();
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.run_for(100ms);
  }

  void restore_backup() {
    for (size_t index = 0; index < simulation.get_memory_nodes().size(); ++index) {
      loss_operator.restore_node(simulation.get_memory_node(index), backup);
    }
    ASSERT_EQ(loss_operator.accept_loss().value().value().last_kept_slot, backup_slot);
  }

  // Treats no slot as shared, and restarts the subscriber at the last kept slot.
  PromiseOptions resume_at_last_kept_slot() {
    simulation.get_history().record_generation(loss_operator.get_log().generations.rbegin()->second,
                                               /*last_slot=*/0);
    return {.first_retained_slot = loss_operator.resume_consumers(backup_slot)};
  }

  Simulation simulation;
  LossOperator loss_operator{simulation};
  SimulatedDisk::Snapshot backup;
  uint64_t backup_slot = 0;
};

TEST_F(GenerationCheck, KeptSlotsBeforeEverySubscriberAreReadAgain) {
  restore_backup();
  EXPECT_THAT(check_promises(simulation, resume_at_last_kept_slot()), IsEmpty());
  EXPECT_TRUE(simulation.get_history().get_slots().contains(1));
}

TEST_F(GenerationCheck, KeptSlotsBeforeEverySubscriberMayExpire) {
  restore_backup();
  const PromiseOptions options = resume_at_last_kept_slot();
  ScriptedPeer& peer = simulation.add_scripted_peer(kOperatorPrincipal);
  simulation.run_for(5s);
  run_load(1s);
  const WallTime expiry_time(
      Duration(simulation.get_history().get_slots().at(backup_slot).timestamp_ns) - 300ms);
  const Duration max_age = simulation.get_replica(0).get_wall_time() - expiry_time;
  peer.send_to(simulation.get_memory_nodes(),
               memory::OperatorRequest{memory::RetentionRule{.max_age = max_age}});
  simulation.run_for(100ms);
  EXPECT_THAT(check_promises(simulation, options), IsEmpty());
  EXPECT_FALSE(simulation.get_history().get_slots().contains(1));
  EXPECT_TRUE(simulation.get_history().get_slots().contains(backup_slot - 1));
}

TEST_F(GenerationCheck, ResumptionThatEndsAfterItsGenerationIsJudgedByThatGeneration) {
  ClientProcess& client = simulation.get_client(0);
  bool is_answer_held = false;
  simulation.get_network().set_frame_filter([&](Process&, Process& receiver, ByteView frame) {
    const auto reply = faulty::decode_frame<session::QueryReply>(frame);
    if (&receiver != &client || !reply ||
        !std::holds_alternative<session::SeriesRecords>(
            wire::decode<session::Answer>(reply->answer).value())) {
      return FrameAction::kDeliver;
    }
    is_answer_held = true;
    return FrameAction::kHold;
  });
  client.restart();
  ASSERT_TRUE(simulation.wait_until([&] { return is_answer_held; }));
  restore_backup();
  simulation.get_network().heal();
  ASSERT_TRUE(simulation.run_until([&] { return client.is_ready(); }));
  ASSERT_EQ(client.get_core().get_generation(), 0);
  loss_operator.resume_consumers();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
