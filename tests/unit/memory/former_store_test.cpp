#include "memory_fixture.h"
#include "storage/record.h"

namespace fenceline::memory {
namespace {

// Node 0 moves to another host with its key, takes writes there, and returns to its former disk and
// mark.
class MovedNodeTest : public MemoryFixture {
 protected:
  void leave_former_host() {
    crash_nodes({0});
    former_files_ = get_node(0).get_disk().take_snapshot();
    former_mark_ = copy_bytes(map_mark());
  }

  // Leaves all nodes stopped.
  void return_to_former_host() {
    crash_nodes({});
    get_node(0).get_disk().restore_snapshot(former_files_);
    std::ranges::copy(former_mark_, map_mark().begin());
  }

  // Node 4 is down meanwhile, and no node installs a checkpoint.
  void write_on_another_host() {
    const ScriptedLog log = start_log(1);
    crash_nodes({4});
    leave_former_host();
    get_node(0).restart_empty();
    run_for(1s);
    start_successor(log, kLaterEpoch, 3, {0, 1, 2});
    return_to_former_host();
  }

  // The node then reports the registers that it took on the other host as never written.
  bool is_voting() { return read_table(0).voting_state == VotingState::kVoting; }

  static constexpr Epoch kLaterEpoch{0, 3};

 private:
  MutableByteView map_mark() {
    return get_node(0).get_disk().map_runtime_file(storage::kPageBytes).value();
  }

  simulation::SimulatedDisk::Snapshot former_files_;
  Bytes former_mark_;
};

// The node becomes healthy on the other host.
class FormerStoreTest : public MovedNodeTest {
 protected:
  void SetUp() override {
    ScriptedLog log = start_log(0);
    write_intervals(log, 1);
    run_for(1s);
    leave_former_host();

    get_node(0).restart_empty();
    run_for(1s);
    ScriptedLog next = start_successor(log, kLaterEpoch, 0);
    for (int count = 0; count < 2; ++count) {
      write_intervals(next, 1);
      run_for(1s);
    }
    ASSERT_TRUE(get_node(0).is_healthy());
    write_batches(next, 3, {0, 1, 2});
    return_to_former_host();
  }
};

TEST_F(FormerStoreTest, OnePeerExposesTheStore) {
  start_nodes({0, 3});
  EXPECT_FALSE(is_voting());
  crash_nodes({0, 3});
  start_nodes({0});
  EXPECT_THAT(run_command(0, {VoteFromDisk{}}).message, testing::HasSubstr("old or empty"));
  start_nodes({1, 2, 3});
  EXPECT_EQ(read_table(0).abstention_epoch, kLaterEpoch);
}

TEST_F(FormerStoreTest, StoreDoesNotVoteBeforeAPeerAnswers) {
  start_nodes({0});
  EXPECT_FALSE(is_voting());
  EXPECT_FALSE(get_node(0).is_healthy());
  send_message(get_replica(0), WatchRequest{}, {0});
  EXPECT_EQ(get_replica(0).get_received<TableReport>().at(0).table.voting_state,
            VotingState::kWaiting);
  EXPECT_TRUE(get_replica(0).get_received<LogReport>().empty());
}

TEST_F(MovedNodeTest, AnyTwoPeersExposeTheStoreWithoutACheckpoint) {
  write_on_another_host();
  start_nodes({0, 4});
  EXPECT_FALSE(is_voting());
  start_nodes({3});
  EXPECT_FALSE(is_voting());
  start_nodes({1});
  EXPECT_EQ(read_table(0).abstention_epoch, kLaterEpoch);
}

TEST_F(MovedNodeTest, PeerThatLostItsDiskConfirmsNothing) {
  write_on_another_host();
  get_node(3).restart_empty();
  start_nodes({0, 4});
  EXPECT_FALSE(is_voting());
}

TEST_F(MovedNodeTest, PeersExposeTheStoreInASiteRestart) {
  write_on_another_host();
  reboot_nodes({0, 3, 4});
  EXPECT_FALSE(is_voting());
}

TEST_F(MovedNodeTest, PeersExposeTheStoreAfterItsCopyHasVotedInASiteRestart) {
  const ScriptedLog log = start_log(1);
  crash_nodes({4});
  leave_former_host();
  reboot_nodes({0, 1, 2, 3});
  start_successor(log, kLaterEpoch, 3, {0, 1, 2});
  return_to_former_host();
  start_nodes({0, 3, 4});
  EXPECT_FALSE(is_voting());
}

TEST_F(MovedNodeTest, NodeRejoinsOnlyOnceThreePeersHaveStoredTheRejoin) {
  start_log(1);
  crash_nodes({4});
  get_simulation().get_network().set_frame_filter(
      [&](simulation::Process& sender, simulation::Process& receiver, ByteView frame) {
        const bool is_held = &receiver == &get_node(3) && frame[0] == PeerStatus::kType &&
                             sender.get_principal().role == Role::kMemoryNode;
        return is_held ? simulation::FrameAction::kHold : simulation::FrameAction::kDeliver;
      });
  get_node(0).restart_empty();
  run_for(1s);
  EXPECT_EQ(read_table(0).voting_state, VotingState::kWaiting);
  start_nodes({4});
  EXPECT_EQ(read_table(0).voting_state, VotingState::kAbstaining);
}

TEST_F(MovedNodeTest, CurrentStoreServesItsWatchesOnceTwoPeersAnswer) {
  start_log(2);
  crash_nodes({});
  start_nodes({0, 1});
  send_message(get_replica(0), WatchRequest{}, {0});
  EXPECT_TRUE(get_replica(0).get_received<LogReport>().empty());
  start_nodes({2});
  const PermissionTable table = get_replica(0).get_received<TableReport>().back().table;
  EXPECT_EQ(table.voting_state, VotingState::kVoting);
  EXPECT_EQ(table.grant_holder, kLeaderIncarnation);
  EXPECT_FALSE(get_replica(0).get_received<LogReport>().empty());
  EXPECT_TRUE(get_node(0).is_healthy());
}

constexpr storage::StoreIdentity kOtherDirectory{.machine = 1, .directory = 2};
constexpr storage::StoreIdentity kOtherMachine{.machine = 2, .directory = 1};

TEST_F(MovedNodeTest, CopyVotesWithoutThreePeersOnlyIfItsOriginalIsErased) {
  start_log(1);
  crash_nodes({3, 4});
  for (const storage::StoreIdentity identity : {kOtherDirectory, kOtherMachine}) {
    get_node(0).set_store_identity(identity);
    reboot_nodes({0});
    EXPECT_THAT(run_command(0, {VoteFromDisk{}}).message,
                testing::HasSubstr("--former-store-erased"));
    EXPECT_FALSE(is_voting());
    EXPECT_TRUE(run_command(0, {VoteFromDisk{.is_former_store_erased = true}}).is_accepted);
    EXPECT_TRUE(is_voting());
    reboot_nodes({0});
    EXPECT_TRUE(run_command(0, {VoteFromDisk{}}).is_accepted);
  }
}

TEST_F(MovedNodeTest, MarkVouchesForACopyOnlyOnItsOwnMachine) {
  start_log(1);
  crash_nodes({0, 3, 4});
  get_node(0).set_store_identity(kOtherDirectory);
  start_nodes({0});
  EXPECT_TRUE(is_voting());

  crash_nodes({0});
  get_node(0).set_store_identity(kOtherMachine);
  start_nodes({0});
  EXPECT_EQ(read_table(0).voting_state, VotingState::kWaiting);
  start_nodes({3});
  EXPECT_EQ(read_table(0).voting_state, VotingState::kAbstaining);
}

}  // namespace
}  // namespace fenceline::memory
