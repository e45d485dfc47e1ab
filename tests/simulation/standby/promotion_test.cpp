// A standby site: its promotion, the processes that follow it, and the return of the old site.
#include <gmock/gmock.h>

#include "simulation/promises.h"
#include "simulation/promotion_operator.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

SimulationOptions make_options() {
  SimulationOptions options;
  options.standby = make_standby_options();
  options.clients_per_lease = 2;
  return options;
}

// 5 + 5 nodes, and a standby of 3 + 3 nodes with 3 mirrors.
class PromotionScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation_.wait_until_ready());
    ASSERT_TRUE(promoter_.wait_for_mirrors());
    simulation_.start_load();
    simulation_.run_for(300ms);
  }

  void cut_sites() {
    network_.disconnect_groups(simulation_.get_old_site(), simulation_.get_standby_site());
  }
  void stop_old_site() { std::ranges::for_each(simulation_.get_old_site(), &Process::cut_power); }
  void start_old_site() { std::ranges::for_each(simulation_.get_old_site(), &Process::start); }

  // The old site acknowledges orders that the standby lacks, and stops. Client 3 misses all of it.
  void promote_after_loss() {
    get_stale_client().crash();
    cut_sites();
    simulation_.run_for(200ms);
    stop_old_site();
    network_.heal();
    const uint64_t known_slot = history_.get_known_slot();
    const Result<config::Generation> generation = promoter_.promote_standby(true);
    ASSERT_TRUE(generation) << generation.error().message;
    ASSERT_LT(generation->get_shared_prefix(0).last_slot, known_slot);
    simulation_.end_outage();
    promoter_.resume_after_loss(*generation);
  }

  ClientProcess& get_stale_client() { return simulation_.get_client(3); }

  // Whether the old site opens a session for a client that has never reached the standby.
  bool can_old_site_trade() {
    network_.disconnect_groups({&get_stale_client()}, simulation_.get_standby_site());
    get_stale_client().restart();
    const bool is_ready = simulation_.wait_until([&] { return get_stale_client().is_ready(); }, 3s);
    get_stale_client().crash();
    return is_ready;
  }

  uint64_t count_old_nodes(std::string_view metric) {
    return sum_metric(simulation_.get_memory_nodes(), metric);
  }

  void expect_promises() {
    simulation_.end_outage();
    EXPECT_THAT(check_promises(simulation_), IsEmpty());
  }

  Simulation simulation_{make_options()};
  Network& network_ = simulation_.get_network();
  History& history_ = simulation_.get_history();
  PromotionOperator promoter_{simulation_};
};

TEST_F(PromotionScenario, PlannedPromotionDeliversPendingOrdersExactlyOnce) {
  simulation_.add_subscriber(1, MirrorId{0});
  simulation_.get_replica(1).set_behavior(faulty::Behavior::kEquivocate);
  simulation_.get_replica(2).set_behavior(faulty::Behavior::kFalseAck);
  std::ranges::for_each(simulation_.get_memory_nodes({3, 4}), &Process::cut_power);
  simulation_.run_for(1s);
  // These orders commit, and client 0 gets no acknowledgment.
  network_.hold_frames(simulation_.get_replicas(), simulation_.get_clients({0}));
  simulation_.run_for(100ms);
  ASSERT_TRUE(std::ranges::any_of(history_.get_orders(), [](const OrderRecord& order) {
    return order.client == 0 && order.delivered_slot != 0 && order.acknowledged_slot == 0;
  }));

  // A running client would time out, and learn those outcomes over a new link to the old site.
  simulation_.get_client(0).pause();
  ASSERT_TRUE(promoter_.promote_standby(false));
  simulation_.get_client(0).resume();
  expect_promises();
  for (const OrderRecord& order : history_.get_orders()) {
    ASSERT_EQ(order.status, OrderStatus::kCommitted) << order.payload;
  }
  EXPECT_EQ(simulation_.get_client(0).get_core().get_generation(), 0);
  EXPECT_EQ(simulation_.get_subscriber(0).get_core().get_generation(), 0);
}

TEST_F(PromotionScenario, PositionFromAfterAPlannedPromotionResumes) {
  ASSERT_TRUE(promoter_.promote_standby(false));
  const uint64_t last_old_slot = history_.get_known_slot();
  SubscriberProcess& subscriber = simulation_.get_subscriber(0);
  ASSERT_TRUE(
      simulation_.wait_until([&] { return subscriber.get_next_slot() > last_old_slot + 200; }));
  subscriber.restart();
  expect_promises();
}

TEST_F(PromotionScenario, SecondPromotionFromOneSiteStartsANewLineage) {
  ASSERT_TRUE(promoter_.promote_standby(false));
  const uint64_t last_old_slot = history_.get_known_slot();
  SubscriberProcess& subscriber = simulation_.get_subscriber(0);
  ASSERT_TRUE(
      simulation_.wait_until([&] { return subscriber.get_next_slot() > last_old_slot + 200; }));
  simulation_.stop_load();
  std::ranges::for_each(simulation_.get_standby_site(), &Process::crash);
  for (Process* node : simulation_.get_standby_memory_nodes()) {
    dynamic_cast<MemoryProcess&>(*node).restart_empty();
  }
  for (Process* mirror : simulation_.get_standby_mirrors()) {
    dynamic_cast<MirrorProcess&>(*mirror).restart_empty();
  }
  std::ranges::for_each(simulation_.get_standby_replicas(), &Process::start);

  const Result<config::Generation> generation = promoter_.promote_standby(false);
  ASSERT_TRUE(generation) << generation.error().message;
  ASSERT_TRUE(simulation_.wait_until([&] { return subscriber.get_error().has_value(); }));
  EXPECT_EQ(subscriber.get_error()->code, ErrorCode::kHistoryChanged);
  subscriber.restart();
  ASSERT_TRUE(simulation_.wait_until([&] { return subscriber.get_error().has_value(); }));
  EXPECT_EQ(subscriber.get_error()->code, ErrorCode::kHistoryChanged);
}

TEST_F(PromotionScenario, ClientDoesNotTakeItsSessionBackFromASuccessor) {
  ClientProcess& former = simulation_.get_client(0);
  former.pause();
  ASSERT_TRUE(promoter_.promote_standby(false));
  simulation_.stop_load();
  ClientProcess& successor = simulation_.add_client({0}, former.get_key());
  ASSERT_TRUE(simulation_.wait_until([&] { return successor.is_ready(); }));
  former.resume();
  ASSERT_TRUE(simulation_.wait_until([&] { return former.get_close_error().has_value(); }));
  EXPECT_THAT(former.get_close_error()->message, HasSubstr("another process"));
  simulation_.run_for(1s);
  EXPECT_FALSE(successor.get_close_error());
}

TEST_F(PromotionScenario, NodesCopyTheHistoryFromMirrorsThatLearnOfThePromotionLate) {
  const ProcessGroup nodes = simulation_.get_standby_memory_nodes();
  simulation_.run_for(1s);
  network_.hold_frames(nodes, simulation_.get_standby_mirrors());
  ASSERT_TRUE(promoter_.promote_standby(false));
  simulation_.run_for(500ms);
  ASSERT_EQ(sum_metric(simulation_.get_standby_mirrors(), "history_generation"), 0);
  network_.heal();
  EXPECT_TRUE(simulation_.wait_until([&] { return sum_metric(nodes, "healthy") == nodes.size(); }));
}

TEST_F(PromotionScenario, UnplannedPromotionJoinsNoHistories) {
  ASSERT_NO_FATAL_FAILURE(promote_after_loss());
  expect_promises();
}

TEST_F(PromotionScenario, ForgedPromotionMovesNoClient) {
  const config::ClusterConfig& site = simulation_.get_standby_config();
  const config::PromotionNotice notice{{config::make_generation(
      site, config::kGenerationsPerMembership + config::kMinGenerationNumber, 0)}};
  Process& liar = *simulation_.get_standby_replicas().front();
  size_t notice_count = 0;
  for (const auto& [link, socket] : liar.get_sockets()) {
    if (socket->peer.role == Role::kClient) {
      liar.send(link, notice);
      ++notice_count;
    }
  }
  liar.request_round();
  ASSERT_GT(notice_count, 0);
  simulation_.run_for(100ms);
  expect_promises();
}

TEST_F(PromotionScenario, ReturningSiteWaitsWhileItCannotAskAndThenSealsItself) {
  ASSERT_NO_FATAL_FAILURE(promote_after_loss());
  cut_sites();
  start_old_site();
  EXPECT_FALSE(can_old_site_trade());
  EXPECT_EQ(count_old_nodes("awaiting_standby"), 5);

  network_.heal();
  ASSERT_TRUE(simulation_.wait_until([&] { return count_old_nodes("site_replaced") == 5; }));
  simulation_.run_for(100ms);
  cut_sites();
  stop_old_site();
  start_old_site();
  simulation_.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation_.get_memory_nodes(),
               memory::OperatorRequest{memory::VoteWithoutStandby{}});
  EXPECT_FALSE(can_old_site_trade());
  EXPECT_EQ(count_old_nodes("sealed"), 5);
  expect_promises();
}

TEST_F(PromotionScenario, ReturningSiteRemembersAStandbyThatItsClusterFileLacks) {
  ASSERT_NO_FATAL_FAILURE(promote_after_loss());
  cut_sites();
  const config::ClusterConfig file = simulation_.get_config();
  simulation_.get_config().standby.reset();
  start_old_site();
  simulation_.get_config() = file;
  EXPECT_FALSE(can_old_site_trade());
}

TEST_F(PromotionScenario, SurvivingMinorityPermitsNoReturningNode) {
  get_stale_client().crash();
  cut_sites();
  std::ranges::for_each(simulation_.get_memory_nodes({0, 1, 2}), &Process::crash);
  ASSERT_TRUE(promoter_.fence_standby(false));
  start_old_site();
  EXPECT_FALSE(can_old_site_trade());
}

TEST_F(PromotionScenario, FenceOfHalfTheMirrorsSurvivesTheirPowerCut) {
  stop_old_site();
  const ProcessGroup mirrors = simulation_.get_standby_mirrors();
  mirrors[0]->crash();
  ASSERT_TRUE(promoter_.fence_standby(false));
  std::ranges::for_each(mirrors, &Process::cut_power);
  std::ranges::for_each(mirrors, &Process::start);
  start_old_site();
  EXPECT_FALSE(can_old_site_trade());
  EXPECT_EQ(sum_metric(simulation_.get_memory_nodes(), "standby_answers", "granted"), 5);
  // The interrupted promotion may be abandoned.
  EXPECT_EQ(count_old_nodes("sealed"), 0);
}

TEST_F(PromotionScenario, MirrorWithAnOutdatedFileDoesNotShrinkTheQuorum) {
  const auto restart_with_outdated_file = [&] {
    const config::ClusterConfig file = simulation_.get_config();
    std::erase_if(simulation_.get_config().mirrors,
                  [](const auto& entry) { return entry.first.value > 0; });
    simulation_.get_mirror(0).restart();
    simulation_.get_config() = file;
  };
  restart_with_outdated_file();
  ASSERT_TRUE(promoter_.wait_for_mirrors());
  stop_old_site();
  simulation_.get_mirror(0).pause();
  ASSERT_TRUE(promoter_.fence_standby(false));
  std::ranges::for_each(simulation_.get_mirrors({1, 2}), &Process::crash);
  restart_with_outdated_file();
  start_old_site();
  EXPECT_FALSE(can_old_site_trade());
}

TEST_F(PromotionScenario, MirrorsThatLostTheirDisksPermitNothing) {
  stop_old_site();
  ASSERT_TRUE(promoter_.fence_standby(false));
  simulation_.get_mirror(0).restart_empty();
  simulation_.get_mirror(1).restart_empty();
  start_old_site();
  EXPECT_FALSE(can_old_site_trade());
}

TEST_F(PromotionScenario, FenceNeedsHalfOfTheMirrors) {
  stop_old_site();
  simulation_.get_mirror(0).crash();
  simulation_.get_mirror(1).crash();
  const Result<> result = promoter_.fence_standby(false);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("the fence needs 2"));
}

TEST_F(PromotionScenario, FenceIsRefusedWhileOneNodeOfTheOldSiteAsks) {
  std::ranges::for_each(simulation_.get_memory_nodes({0, 1, 2, 3}), &Process::crash);
  // The other mirrors hear nothing, and must stay unfenced too.
  network_.disconnect_groups(simulation_.get_memory_nodes({4}), simulation_.get_mirrors({0, 1}));
  const Result<> result = promoter_.fence_standby(false);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("mirror-2 has just heard from memory-4"));
  EXPECT_EQ(sum_metric(simulation_.get_standby_mirrors(), "fenced"), 0);
  simulation_.heal();
  expect_promises();
}

TEST_F(PromotionScenario, RunningSiteSealsItselfOnceItSeesThePromotion) {
  simulation_.stop_load();
  std::ranges::for_each(simulation_.get_old_site(), &Process::pause);
  ASSERT_TRUE(promoter_.promote_standby(true));
  simulation_.run_for(1s);
  std::ranges::for_each(simulation_.get_old_site(), &Process::resume);
  ASSERT_TRUE(simulation_.wait_until([&] { return count_old_nodes("sealed") == 5; }));
}

// The operator's statement is false here, so only the processes' own records protect them.
TEST_F(PromotionScenario, RestartedProcessesNeverTrustTheOldSiteAgain) {
  ASSERT_NO_FATAL_FAILURE(promote_after_loss());
  ASSERT_TRUE(simulation_.wait_until_ready());
  simulation_.stop_load();
  std::ranges::for_each(simulation_.get_standby_site(), &Process::crash);
  start_old_site();
  simulation_.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation_.get_memory_nodes(),
               memory::OperatorRequest{memory::VoteWithoutStandby{}});
  ASSERT_TRUE(can_old_site_trade());

  simulation_.get_client(0).restart();
  simulation_.get_subscriber(0).restart_from(1);
  simulation_.run_for(3s);
  EXPECT_FALSE(simulation_.get_client(0).is_ready());
  EXPECT_EQ(simulation_.get_subscriber(0).get_next_slot(), 1);
}

TEST_F(PromotionScenario, RestartedSiteTradesOnceTheStandbyAnswers) {
  stop_old_site();
  simulation_.get_mirror(0).crash();
  start_old_site();
  expect_promises();
}

TEST_F(PromotionScenario, RestartedSiteTradesOnTheOperatorsStatement) {
  std::ranges::for_each(simulation_.get_standby_site(), &Process::cut_power);
  stop_old_site();
  start_old_site();
  EXPECT_FALSE(can_old_site_trade());
  simulation_.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation_.get_memory_nodes({0, 1, 2}),
               memory::OperatorRequest{memory::VoteWithoutStandby{}});
  expect_promises();
  EXPECT_EQ(count_old_nodes("awaiting_standby"), 0);
}

TEST_F(PromotionScenario, RollingRestartNeedsNoStandby) {
  std::ranges::for_each(simulation_.get_standby_site(), &Process::cut_power);
  for (uint32_t first = 0; first < 5; ++first) {
    const ProcessGroup nodes = simulation_.get_memory_nodes({first, (first + 1) % 5});
    std::ranges::for_each(nodes, &Process::restart);
    ASSERT_TRUE(simulation_.wait_until([&] { return count_old_nodes("healthy") == 5; }));
  }
  EXPECT_THAT(check_promises(simulation_), IsEmpty());
}

class PromotionSeeds : public testing::TestWithParam<uint64_t> {};

TEST_P(PromotionSeeds, KeepEveryPromise) {
  for (uint64_t seed = GetParam(); seed < GetParam() + 5; ++seed) {
    const RunResult result = run_promotion_seed(seed, /*is_verbose=*/false);
    EXPECT_THAT(result.violations, IsEmpty())
        << "reproduce with: fenceline-simulator --promotion --verbose --seed " << seed;
    EXPECT_GT(result.acknowledged_count, 0U) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(RandomPromotion, PromotionSeeds, testing::Values(1, 6, 11));

}  // namespace
}  // namespace fenceline::simulation
