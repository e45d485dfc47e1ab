// Registry changes across `accept-loss`: the confirmed ones are in effect, and no other returns.
#include <gmock/gmock.h>

#include "session/client_protocol.h"
#include "simulation/loss_operator.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::HasSubstr;

class RegistryRecoveryScenario : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(simulation_.wait_until_ready()); }

  config::SignedRegistryChange sign_revocation(uint64_t number, uint32_t client) {
    return config::sign_statement(config::RegistryChange{number, config::RevokeClient{{client}}},
                                  simulation_.get_config().id,
                                  simulation_.get_key(kOperatorPrincipal));
  }

  // Returns each replica's error, which is empty if it confirms `change`.
  std::vector<std::string> submit_change(const config::SignedRegistryChange& change) {
    ScriptedPeer& peer = simulation_.add_scripted_peer(kOperatorPrincipal);
    peer.send_to(simulation_.get_replicas(), session::RegistryChangeRequest{change});
    EXPECT_TRUE(simulation_.wait_until(
        [&] { return peer.get_received<session::OperatorReply>().size() == 5; }));
    std::vector<std::string> errors;
    for (const session::OperatorReply& reply : peer.get_received<session::OperatorReply>()) {
      errors.push_back(reply.error);
    }
    return errors;
  }

  void take_backup() {
    simulation_.run_for(100ms);
    backup_ = simulation_.get_memory_node(0).get_disk().take_snapshot();
  }

  void restore_nodes() {
    for (uint32_t index = 0; index < 5; ++index) {
      operator_.restore_node(simulation_.get_memory_node(index), backup_);
    }
  }

  // Returns once every replica has entered the generation.
  history::LossReport accept_loss() {
    history::LossReport report = operator_.accept_loss().value().value();
    simulation_.run_for(simulation_.get_network().get_options().dead_link_timeout + 2s);
    return report;
  }

  bool can_open_session(uint32_t client_index) {
    ClientProcess& client = simulation_.get_client(client_index);
    client.restart();
    return simulation_.wait_until([&] { return client.is_ready(); });
  }

  Simulation simulation_;
  LossOperator operator_{simulation_};
  SimulatedDisk::Snapshot backup_;
};

TEST_F(RegistryRecoveryScenario, ChangeThatIsPendingDuringAcceptLossIsNotConfirmed) {
  take_backup();
  restore_nodes();
  const config::SignedRegistryChange change = sign_revocation(1, 0);
  ScriptedPeer& peer = simulation_.add_scripted_peer(kOperatorPrincipal);
  peer.send_to(simulation_.get_replicas(), session::RegistryChangeRequest{change});
  simulation_.run_for(100ms);
  accept_loss();
  EXPECT_THAT(peer.get_received<session::OperatorReply>(),
              Each(testing::Field(&session::OperatorReply::error, HasSubstr("already used"))));
  EXPECT_THAT(submit_change(change), Each(HasSubstr("already used")));
  EXPECT_TRUE(can_open_session(0));
}

// The log is that of a history which dropped the backup's change, and gave its number to another.
TEST_F(RegistryRecoveryScenario, RevocationSurvivesABackupWithAnotherChangeOfItsNumber) {
  ASSERT_THAT(submit_change(sign_revocation(1, 0)), Each(""));
  take_backup();
  operator_.get_log().add_record(sign_revocation(1, 1));
  restore_nodes();
  EXPECT_EQ(accept_loss().repeated_change_count, 1U);
  EXPECT_FALSE(can_open_session(1));
  EXPECT_TRUE(can_open_session(2));
}

// Release 0.2.0 let the operator register a revoked client again with the same key.
TEST_F(RegistryRecoveryScenario, RevocationThatAnUnloggedRegistrationReplacedIsNotRepeated) {
  const config::ClusterConfig& config = simulation_.get_config();
  ASSERT_THAT(submit_change(sign_revocation(1, 0)), Each(""));
  operator_.get_log().add_record(sign_revocation(1, 0));
  ASSERT_THAT(submit_change(config::sign_statement(
                  config::RegistryChange{2, config::AddClient{{0}, config.initial_client_keys[0]}},
                  config.id, simulation_.get_key(kOperatorPrincipal))),
              Each(""));
  // The changes are first in the untrimmed log, and then below a checkpoint.
  for (int count = 0; count < 2; ++count) {
    take_backup();
    restore_nodes();
    EXPECT_EQ(accept_loss().repeated_change_count, 0U);
    EXPECT_TRUE(can_open_session(0));
  }
}

TEST_F(RegistryRecoveryScenario, UnloggedChangeOfAnAbandonedHistoryCannotBeReplayed) {
  take_backup();
  ASSERT_THAT(submit_change(sign_revocation(1, 0)), Each(""));
  ASSERT_THAT(submit_change(sign_revocation(2, 1)), Each(""));
  restore_nodes();
  accept_loss();
  EXPECT_THAT(submit_change(sign_revocation(2, 1)), Each(HasSubstr("already used")));
  EXPECT_TRUE(can_open_session(1));
}

TEST_F(RegistryRecoveryScenario, RevocationSurvivesWithoutTheRecordsOfItsGeneration) {
  take_backup();
  restore_nodes();
  accept_loss();
  const uint64_t start_number = operator_.get_log().changes.rbegin()->first;
  const config::SignedRegistryChange change = sign_revocation(start_number + 1, 1);
  ASSERT_THAT(submit_change(change), Each(""));
  operator_.get_log() = {};
  operator_.get_log().add_record(change);
  restore_nodes();
  EXPECT_THAT(accept_loss().lost_change_numbers, testing::ElementsAre(start_number));
  EXPECT_FALSE(can_open_session(1));
  EXPECT_TRUE(can_open_session(2));
}

}  // namespace
}  // namespace fenceline::simulation
