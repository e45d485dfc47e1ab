#include "sequencer/proposal_queue.h"

#include "sequencer/bundle_limits.h"
#include "sequencer_fixture.h"

namespace fenceline::sequencer {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ProposalQueueTest : public SequencerTest {
 protected:
  ProposalQueueTest() { apply_clocks({kStartTime, kStartTime, kStartTime}, kStartTime); }

  // Returns the ingresses of the next batch's bundles.
  std::vector<uint32_t> build_batch(uint64_t decided_batch_count = 0) {
    std::vector<uint32_t> ingresses;
    if (const std::optional<Proposal> proposal = queue.build_batch(decided_batch_count, SIZE_MAX)) {
      EXPECT_LE(proposal->batch.size(), config.tuning.max_batch_bytes);
      EXPECT_TRUE(decoder.decode_batch(proposal->batch, config.get_replica_count()));
      for (const session::Bundle& bundle : decoder.get_bundles()) {
        ingresses.push_back(bundle.ingress.value);
      }
    }
    return ingresses;
  }
  void add_bundles(ReplicaId sender, int bundle_count, ByteView entries = {}) {
    for (int index = 0; index < bundle_count; ++index) {
      ASSERT_TRUE(queue.add_bundle(
          sender, {.bundle = {.ingress = sender, .number = ++bundle_number, .entries = entries}}));
    }
  }

  ProposalQueue queue{context};
  session::BatchDecoder decoder;
  uint64_t bundle_number = 0;
};

TEST_F(ProposalQueueTest, TakesBundlesRoundRobin) {
  add_bundles({1}, 3);
  add_bundles({2}, 2);
  EXPECT_THAT(build_batch(), ElementsAre(1, 2, 1, 2, 1));
}

TEST_F(ProposalQueueTest, SmallBundlesPassLargeOnesOnlyUpToAnEqualShare) {
  add_bundles({1}, 2, alice.make_orders(1, 10 * kKiB));
  add_bundles({2}, 5, bob.make_orders(1, 3 * kKiB));
  EXPECT_THAT(build_batch(), ElementsAre(2, 2, 2, 1, 2, 2, 1));
}

TEST_F(ProposalQueueTest, BundleBeyondTheBudgetWaits) {
  add_bundles({1}, 1, alice.make_orders(1, 10 * kKiB));
  EXPECT_FALSE(queue.build_batch(0, 10 * kKiB));
  EXPECT_TRUE(queue.build_batch(0, 11 * kKiB));
}

TEST_F(ProposalQueueTest, LeadersOwnDemandCountsTowardsTheWitnessQuorum) {
  add_bundles({1}, 20, alice.make_orders(1, 32 * kKiB));
  add_bundles({2}, 20, bob.make_orders(1, 32 * kKiB));
  const size_t min_cost = get_window_cost(config.tuning);
  EXPECT_EQ(queue.compute_window_cost(), min_cost);
  queue.set_own_window_demand(2 * min_cost);
  EXPECT_EQ(queue.compute_window_cost(), 2 * min_cost);
}

TEST_F(ProposalQueueTest, FloodFillsOnlyItsSendersWindow) {
  add_bundles({1}, 200, alice.make_orders(1, 32 * kKiB));
  EXPECT_GT(counters.refused_queue_full, 100U);
  EXPECT_EQ(build_batch().size() + build_batch().size(),
            get_window_cost(config.tuning) / (32 * kKiB));
  add_bundles({2}, 1);
  EXPECT_THAT(build_batch(), ElementsAre(2));
  queue.on_batch_decided();
  EXPECT_THAT(build_batch(), testing::Contains(1));
}

TEST_F(ProposalQueueTest, WindowGrowsOnlyIfAWitnessQuorumFillsIt) {
  size_t bundle_count = 0;
  for (const auto& [sender, expected_count] : {std::pair(1U, 8U), {2U, 16U}, {3U, 60U}}) {
    add_bundles({sender}, 20, alice.make_orders(1, 32 * kKiB));
    while (const size_t count = build_batch().size()) {
      bundle_count += count;
    }
    EXPECT_EQ(bundle_count, expected_count);
  }
}

TEST_F(ProposalQueueTest, NoInputMakesABatchMalformed) {
  const Bytes statement = alice.make_statement(session::EntryKind::kCloseSession);
  const Bytes signed_run = join_bytes(std::vector(session::kMaxSignedEntriesPerBundle, statement));
  for (const Bytes& entries :
       {Bytes{1, 2}, join_bytes({signed_run, statement}), make_run(bob, 200)}) {
    EXPECT_FALSE(queue.add_bundle({1}, {.bundle = {.ingress = {1}, .entries = entries}}));
  }
  add_bundles({1}, 3, signed_run);
  add_bundles({2}, 3, signed_run);
  queue.add_clock(make_signer({1}).sign_clock(1, kStartTime));
  EXPECT_THAT(build_batch(), ElementsAre(1, 2, 1));
}

TEST_F(ProposalQueueTest, RefusesAnUnsignedBundleUnderAnotherName) {
  EXPECT_FALSE(queue.add_bundle({1}, {.bundle = {.ingress = {2}}}));
}

TEST_F(ProposalQueueTest, DropsAForwardedCopyOnlyIfItsSenderWillSeeTheProposedOne) {
  session::Bundle bundle{.ingress = {1}};
  bundle.signature = make_signer({1}).sign_bundle(bundle, std::nullopt);
  for (const uint32_t sender : {1, 2, 3}) {
    ASSERT_TRUE(queue.add_bundle({sender}, {.applied_batch_count = 10, .bundle = bundle}));
  }
  EXPECT_THAT(build_batch(10), ElementsAre(1));
  ASSERT_TRUE(queue.add_bundle({4}, {.applied_batch_count = 11, .bundle = bundle}));
  EXPECT_THAT(build_batch(10), ElementsAre(1));
}

TEST_F(ProposalQueueTest, DropsResentBundlesOnlyIfTheirIngressWillSeeThemInOrder) {
  const auto resend_bundles = [&](uint64_t applied_batch_count, uint64_t first, uint64_t last) {
    for (uint64_t number = first; number <= last; ++number) {
      EXPECT_TRUE(queue.add_bundle({1}, {.is_oldest = number == first,
                                         .applied_batch_count = applied_batch_count,
                                         .bundle = {.ingress = {1}, .number = number}}));
    }
    return build_batch().size();
  };
  EXPECT_EQ(resend_bundles(0, 2, 3), 2U);
  // Bundle 1 was lost, so the ingress ignores the first decision of its successors.
  EXPECT_EQ(resend_bundles(0, 1, 3), 3U);
  EXPECT_EQ(resend_bundles(1, 1, 4), 1U);
  // The ingress has skipped batch 2 for a checkpoint.
  EXPECT_EQ(resend_bundles(2, 3, 4), 2U);
  EXPECT_EQ(resend_bundles(3, 3, 4), 0U);
  queue.on_leadership_lost();
  EXPECT_EQ(resend_bundles(0, 3, 4), 2U);
}

TEST_F(ProposalQueueTest, DropsARelayedCopyOnlyIfLearnersApplyTheSameEntries) {
  const auto propose_copy = [&](const session::Bundle& original, session::Bundle copy,
                                std::optional<uint64_t> signing_term = std::nullopt) {
    EXPECT_TRUE(queue.add_bundle({1}, {.bundle = original}));
    EXPECT_THAT(build_batch(), ElementsAre(1));
    copy.signature = make_signer({1}).sign_bundle(copy, signing_term);
    EXPECT_TRUE(queue.add_bundle({2}, {.is_oldest = true, .bundle = copy}));
    const size_t bundle_count = build_batch().size();
    queue.on_batch_decided();
    queue.on_batch_decided();
    return bundle_count;
  };
  EXPECT_EQ(propose_copy({{1}, 1}, {{1}, 1}), 0U);
  EXPECT_EQ(propose_copy({{1}, 2}, {{1}, 2, {}, alice.make_orders(1, 10)}), 1U);
  EXPECT_EQ(propose_copy({{1}, 3, session::BundleSignature{}}, {{1}, 3}), 1U);
  EXPECT_EQ(propose_copy({{1}, 4}, {{1}, 4}, /*signing_term=*/0), 1U);
  EXPECT_EQ(propose_copy({{1}, 5}, {{1}, 5}), 1U);
}

TEST_F(ProposalQueueTest, ProposesTheFirstClocksInOneBatch) {
  ASSERT_TRUE(state.restore_checkpoint({}));
  for (ReplicaId replica; replica.value < config.get_quorums().witness; ++replica.value) {
    EXPECT_FALSE(queue.build_batch(0, 0));
    queue.add_clock(make_signer(replica).sign_clock(1, kStartTime));
  }
  apply_batch(copy_bytes(queue.build_batch(0, 0).value().batch));
  EXPECT_TRUE(state.has_clock_quorum());
}

TEST_F(ProposalQueueTest, ProposesOnlyAuthenticClocksAtALimitedRate) {
  session::ClockStatement clock = make_signer({1}).sign_clock(1, kStartTime);
  queue.add_clock(clock);
  EXPECT_THAT(build_batch(), IsEmpty());
  EXPECT_EQ(decoder.get_header().clocks.size(), 1U);
  queue.add_clock(clock);
  clock.replica = {2};
  queue.add_clock(clock);
  EXPECT_FALSE(queue.build_batch(0, SIZE_MAX));
}

TEST_F(ProposalQueueTest, SpacesClocksWhileBundlesFlow) {
  const auto count_proposed_clocks = [&](Duration delay) {
    host.time += delay;
    add_bundles({1}, 1);
    EXPECT_THAT(build_batch(), ElementsAre(1));
    return decoder.get_header().clocks.size();
  };
  EXPECT_EQ(count_proposed_clocks({}), 0U);
  queue.add_clock(make_signer({1}).sign_clock(1, kStartTime));
  queue.add_clock(make_signer({2}).sign_clock(1, kStartTime));
  const Duration step = std::chrono::microseconds(600);
  EXPECT_EQ(count_proposed_clocks(step), 1U);
  EXPECT_EQ(count_proposed_clocks(step), 0U);
  EXPECT_EQ(count_proposed_clocks(step), 1U);
}

TEST_F(ProposalQueueTest, DoesNotProposeTheLastClockOfAStoppedReplica) {
  queue.add_clock(make_signer({1}).sign_clock(1, kStartTime));
  host.time += session::kStatementLifetime;
  EXPECT_FALSE(queue.build_batch(0, SIZE_MAX));
}

TEST_F(ProposalQueueTest, DoesNotProposeBundlesOfAnEarlierTerm) {
  add_bundles({1}, 2);
  queue.on_term_change();
  add_bundles({2}, 1);
  EXPECT_THAT(build_batch(), ElementsAre(2));
}

}  // namespace
}  // namespace fenceline::sequencer
