// Real fenceline-faulty processes that start to lie under load.
#include "cluster_fixture.h"

namespace fenceline {
namespace {

// The parameter is the behavior.
class LyingReplicasTest : public ClusterTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    start_cluster({.replica_program = harness::ReplicaProgram::kFaulty});
    start_load();
  }

  void start_lie(Principal replica) {
    require_value(get_cluster().start_lie({replica.index}, GetParam()));
    ASSERT_TRUE(harness::wait_until([&] {
      return get_cluster().read_log(replica).find("behavior: " + GetParam()) != std::string::npos;
    }));
  }
};

using LyingLeaderTest = LyingReplicasTest;

TEST_P(LyingLeaderTest, IsDeposed) {
  const Principal leader = find_leader();
  start_lie(leader);
  wait_for_other_leader(leader);
  wait_for_progress();
  const bench::LoadResult result = finish_load();
  EXPECT_LE(Duration(result.history.orders.latency.get_maximum()), get_resume_limit());
}

// The restarted replica, the new clients and the final replay all start among the two liars.
TEST_P(LyingReplicasTest, LeaderAndSuccessorMisleadNobody) {
  const Principal correct_replica = find_follower(2);
  for (const Principal liar : {find_leader(), find_follower(1)}) {
    start_lie(liar);
  }
  wait_for_progress();
  require_value(get_cluster().start_node(correct_replica));
  wait_for_metric(correct_replica, "committing", 1);
  wait_for_progress();
  finish_load();

  start_load();
  finish_load();
}

std::string get_test_name(const testing::TestParamInfo<std::string>& info) { return info.param; }

INSTANTIATE_TEST_SUITE_P(, LyingLeaderTest,
                         testing::Values("equivocate", "censor", "slow", "silent", "favor",
                                         "malform"),
                         get_test_name);
INSTANTIATE_TEST_SUITE_P(, LyingReplicasTest,
                         testing::Values("equivocate", "forge", "censor", "slow", "silent",
                                         "false_ack", "depose", "garbage", "marginal", "isolate",
                                         "withhold_moves", "false_hints", "future_time"),
                         get_test_name);

using LyingFollowersTest = ClusterTest;

TEST_F(LyingFollowersTest, CannotDeposeCorrectLeader) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()},
                 .replica_program = harness::ReplicaProgram::kFaulty});
  start_load();
  const Principal leader = find_leader();
  const uint64_t term = query_metric(leader, "term");
  for (const char* behavior : {"depose", "false_ack", "garbage"}) {
    for (const uint32_t distance : {1, 2}) {
      require_value(get_cluster().start_lie({find_follower(distance).index}, behavior));
    }
    wait_for_progress();
    wait_for_progress();
    EXPECT_EQ(query_metric(leader, "term"), term) << behavior;
  }
  wait_for_metric(leader, "rejected_frames_total", 1);
  finish_load();
}

}  // namespace
}  // namespace fenceline
