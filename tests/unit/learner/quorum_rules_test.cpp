#include "learner/quorum_rules.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "reader_fixture.h"

namespace fenceline::learner {
namespace {

constexpr Epoch kRecoveryEpoch{9, 1};

struct QuorumRules : ReaderFixture, testing::Test {
  [[nodiscard]] uint64_t get_decided_count() const {
    return client.get_decision().position.batch_count;
  }
  [[nodiscard]] std::optional<RecoveryPlan> make_plan(NodeSet read_set,
                                                      Epoch epoch = kRecoveryEpoch) const {
    return plan_recovery(config, client.get_remote().get_views(), read_set, epoch);
  }
};

TEST_F(QuorumRules, FastEpochDecidesOnFourNodesButNotThree) {
  report_log({0, 1, 2}, fast_log.add_batches("abc"));
  EXPECT_EQ(get_decided_count(), 0);
  report_log({3}, fast_log.add_batches("abX"));
  EXPECT_EQ(get_decided_count(), 2);
}

TEST_F(QuorumRules, FastEpochDecidesOnAWitnessQuorumOfEchoes) {
  const ScriptedLog log = fast_log.add_batches("ab");
  report_log({0}, log);
  send_from({0}, log.make_echoes({0, 1}));
  EXPECT_EQ(get_decided_count(), 0);
  send_from({0}, log.make_echoes({4}));
  EXPECT_EQ(get_decided_count(), 2);
}

TEST_F(QuorumRules, BackupEpochDecidesOnlyWhenAMajorityConfirms) {
  const ScriptedLog log = backup_log.add_batches("ab");
  report_log(kAllNodes, log);
  send_from({0, 1}, log.make_echoes({1, 2, 3, 4}));
  send_from({2}, log.make_echoes({0, 1}));
  EXPECT_EQ(get_decided_count(), 0);
  send_from({2}, log.make_echoes({3}));
  EXPECT_EQ(get_decided_count(), 2);
}

TEST_F(QuorumRules, LogThatItsLeaderCertifiedAloneIsNeitherDecidedNorRecovered) {
  Certificate certificate = make_certificate({.epoch = kNextEpoch}, {1});
  certificate.version_1_grant.emplace();
  report_log({0, 1, 2, 3, 4}, ScriptedLog(kNextEpoch, certificate).add_batches("ab"));
  EXPECT_EQ(get_decided_count(), 0);
  EXPECT_EQ(make_plan(0b11100).value().base.batch_count, 0);
}

TEST_F(QuorumRules, LogWithoutAValidCertificateIsNeitherDecidedNorRecovered) {
  const ScriptedLog log(kFastEpoch, make_certificate({.epoch = kFastEpoch}, {0, 1}));
  report_log(kAllNodes, log.add_batches("ab"));
  EXPECT_EQ(get_decided_count(), 0);
  EXPECT_EQ(make_plan(0b00111).value().base, Position{});
}

TEST_F(QuorumRules, PartialOrAlteredTailIsNotOpen) {
  const ScriptedLog first = fast_log.add_batches("abc");
  report_log(kAllNodes, first);
  report_log(kAllNodes, first.open_next(kNextEpoch, 2, "bc").add_batches("b"));
  report_log(kAllNodes, first.open_next({2, 1}, 2, "bc").add_batches("bXd"));
  EXPECT_EQ(client.get_decision().position.prefix, first.get_prefix(4));
  EXPECT_EQ(make_plan(0b00111).value().base.prefix, first.get_prefix(4));
}

TEST_F(QuorumRules, FastBaseIsOnTwoOfThreeAndAnchorOnAll) {
  const ScriptedLog log = fast_log.add_batches("abcd");
  report_log({0}, log);
  report_log({1}, fast_log.add_batches("abc"));
  report_log({2}, fast_log.add_batches("aXXXXX"));
  const RecoveryPlan plan = make_plan(0b00111).value();
  EXPECT_EQ(plan.base, (Position{log.get_prefix(4), 3}));
  EXPECT_EQ(plan.anchor, (Position{log.get_prefix(2), 1}));
}

TEST_F(QuorumRules, BackupBaseIsWhatAnyNodeConfirms) {
  const ScriptedLog confirmed = backup_log.add_batches("ab");
  report_log({0}, confirmed);
  send_from({0}, confirmed.make_echoes({1, 2}));
  report_log({1}, backup_log.add_batches("abcd"));
  const RecoveryPlan plan = make_plan(0b00111).value();
  EXPECT_EQ(plan.base.prefix, confirmed.get_prefix(3));
  EXPECT_EQ(plan.anchor, Position{}) << "node 2 stores nothing, so the base's own anchor is used";
}

TEST_F(QuorumRules, CheckpointOnOneNodeOutranksShorterLogs) {
  const ScriptedLog log = fast_log.add_batches("abcd");
  send_from({0}, memory::CheckpointReport{log.make_checkpoint()});
  report_log({1, 2}, fast_log.add_batches("ab"));
  const RecoveryPlan plan = make_plan(0b00111).value();
  EXPECT_EQ(plan.base.batch_count, 4);
  EXPECT_EQ(plan.anchor, plan.base);
  EXPECT_EQ(make_plan(0b00111, kFastEpoch), std::nullopt) << "node 0 has trimmed into that epoch";
}

struct KeyReplacementRules : QuorumRules {
  // Reports that `nodes` applied a replacement of replica 2's key in `epoch`.
  void report_replacement(const Nodes& nodes, Epoch epoch, const config::ReplaceNode& action) {
    send_from(nodes, memory::NodeChangesReport{
                         {{sign_as_operator(config::RegistryChange{1, action}), epoch}}});
  }

  const Principal replica = to_principal(ReplicaId{2});
  const crypto::PublicKey file_key = config.replicas[2].key;
  const crypto::PublicKey other_key = crypto::PrivateKey(crypto::Secret{1}).get_public_key();
};

TEST_F(KeyReplacementRules, RecoveryCountsACopyThatALaterCheckpointOpensToLearners) {
  // Node 2 lagged, so on its copy the old key's signature is invalid.
  const config::ReplaceNode action{replica, {.key = other_key, .key_version = 1}, file_key};
  report_replacement({2}, kFastEpoch, action);
  report_replacement({0, 1, 3, 4}, kBackupEpoch, action);
  const ScriptedLog first = backup_log.add_batches("a");
  const ScriptedLog log = first.add_batches("b");
  report_log(kAllNodes, first);
  send_from(kAllNodes, first.make_echoes({1, 3}));
  report_log({2, 3, 4}, log, first.get_length());
  send_from({2, 3, 4}, log.make_echoes({1, 3}));
  ASSERT_EQ(get_decided_count(), 1);
  EXPECT_EQ(make_plan(0b00111).value().base.batch_count, 2);

  send_from({2}, memory::CheckpointReport{first.make_checkpoint()});
  EXPECT_EQ(get_decided_count(), 2);
}

TEST_F(KeyReplacementRules, ReaderWithTheNewFileRechecksCopiesThatItAcceptedUnderTheNewKey) {
  const ScriptedLog log = fast_log.add_batches("a");
  report_log({0, 1, 2}, log);
  // For a reader with the old file, only node 3 holds a valid copy.
  report_replacement({3}, Epoch{}, {replica, {.key = file_key, .key_version = 1}, other_key});
  report_log({3}, log);
  EXPECT_EQ(get_decided_count(), 0);
}

TEST_F(QuorumRules, AbstainingNodeCountsOnlyBelowALaterBase) {
  memory::TableReport report = make_table(kRecoveryEpoch);
  report.table.voting_state = memory::VotingState::kAbstaining;
  report.table.restart_epoch = report.table.abstention_epoch = kFastEpoch;
  send_from({2}, report);
  report_log({0, 1}, fast_log);
  EXPECT_EQ(make_plan(0b00111), std::nullopt);
  report_log({0, 1, 2}, fast_log.open_next(kNextEpoch, 1, ""));
  EXPECT_EQ(make_plan(0b00111).value().base.prefix.epoch, kNextEpoch);
}

TEST_F(QuorumRules, ReadSetMustBeExactlyAMajorityOfExistingNodes) {
  EXPECT_EQ(make_plan(0b00011), std::nullopt);
  EXPECT_EQ(make_plan(0b01111), std::nullopt);
  EXPECT_EQ(make_plan(0b100011), std::nullopt);
}

memory::TableReport make_unverified_table(Epoch unverified_epoch) {
  memory::TableReport report = make_table(kRecoveryEpoch);
  report.table.unverified_epoch = unverified_epoch;
  return report;
}

TEST_F(QuorumRules, UnverifiedMemberNeedsAFourthUntilTheBaseIsInALaterEpoch) {
  send_from({2}, make_unverified_table(kFastEpoch));
  report_log(kAllNodes, fast_log.add_batches("a"));
  EXPECT_EQ(make_plan(0b11100), std::nullopt);
  EXPECT_NE(make_plan(0b11110), std::nullopt);
  EXPECT_NE(make_plan(0b11010), std::nullopt);
  EXPECT_EQ(make_plan(0b11011), std::nullopt);
  EXPECT_EQ(make_plan(0b11111), std::nullopt);

  report_log({3, 4}, ScriptedLog::open_first(kNextEpoch));
  EXPECT_NE(make_plan(0b11100), std::nullopt);
}

TEST_F(QuorumRules, TieInAReadSetOfFourIsBrokenAlikeByEveryReader) {
  ReaderFixture other_reader;
  for (ReaderFixture* reader : {static_cast<ReaderFixture*>(this), &other_reader}) {
    reader->send_from(kAllNodes, make_unverified_table(kFastEpoch));
  }
  report_log({0, 1}, fast_log.add_batches("a"));
  report_log({2, 3}, fast_log.add_batches("b"));
  other_reader.report_log({3, 2}, fast_log.add_batches("b"));
  other_reader.report_log({1, 0}, fast_log.add_batches("a"));
  EXPECT_EQ(make_plan(0b01111).value().base.batch_count, 1);
  EXPECT_EQ(make_plan(0b01111), plan_recovery(config, other_reader.client.get_remote().get_views(),
                                              0b01111, kRecoveryEpoch));
}

TEST_F(QuorumRules, EveryReadSetRecoversADecisionThatOneRolledBackDiskLacks) {
  EXPECT_TRUE(rc::check([] {
    ReaderFixture learner;
    ReaderFixture reader;
    reader.send_from(kAllNodes, make_unverified_table(kFastEpoch));
    const auto rolled_back_node = *rc::gen::inRange(0U, 5U);
    for (const uint32_t node : kAllNodes) {
      auto batches = *rc::gen::container<std::string>(4, rc::gen::element('a', 'a', 'a', 'a', 'b'));
      learner.report_log({node}, learner.fast_log.add_batches(batches));
      if (node == rolled_back_node) {
        batches.resize(*rc::gen::inRange(0U, 4U));
      }
      reader.report_log({node}, reader.fast_log.add_batches(batches));
    }
    const auto views = reader.client.get_remote().get_views();
    const memory::LogPrefix decided = learner.client.get_decision().position.prefix;
    const auto plans = list_recovery_plans(reader.config, views, 0b11111, kRecoveryEpoch);
    RC_ASSERT(plans.size() == 5U);
    for (const RecoveryPlan& plan : plans) {
      RC_ASSERT(plan.base.prefix.length >= decided.length);
      RC_ASSERT(find_log(views, plan.base.prefix)->copy.contains(decided));
    }
  }));
}

TEST_F(QuorumRules, EveryMajorityRecoversWhatAnEquivocatingLeaderGotDecided) {
  EXPECT_TRUE(rc::check([] {
    ReaderFixture reader;
    std::vector<ScriptedLog> logs;
    for (const uint32_t node : kAllNodes) {
      logs.push_back(reader.fast_log.add_batches(
          *rc::gen::container<std::string>(4, rc::gen::element('a', 'a', 'a', 'a', 'b'))));
      reader.report_log({node}, logs.back());
    }
    const auto views = reader.client.get_remote().get_views();
    const memory::LogPrefix decided = reader.client.get_decision().position.prefix;
    const auto plans = list_recovery_plans(reader.config, views, 0b11111, kRecoveryEpoch);
    RC_ASSERT(plans.size() == 10U);
    for (const RecoveryPlan& plan : plans) {
      RC_ASSERT(plan.base.prefix.length >= decided.length);
      RC_ASSERT(find_log(views, plan.base.prefix)->copy.contains(decided));
    }
  }));
}

}  // namespace
}  // namespace fenceline::learner
