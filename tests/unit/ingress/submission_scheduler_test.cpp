#include "ingress/submission_scheduler.h"

#include "../sequencer/sequencer_fixture.h"

namespace fenceline::ingress {
namespace {

using namespace session::log_fixture;

class SubmissionSchedulerTest : public sequencer::SequencerTest {
 protected:
  SubmissionSchedulerTest() { apply_entries({alice.make_move(), bob.make_move()}); }

  // Bob has a backlog of small entries, and Alice submits `entry` again as soon as it is served.
  // Returns Bob's bytes for each of Alice's entries.
  double measure_bytes_per_entry(const Bytes& entry) {
    sequencer::BundleBuilder builder{.max_entry_count = 1};
    EXPECT_TRUE(scheduler.enqueue_entries(kBob, make_run(bob, 100), {}));
    EXPECT_TRUE(scheduler.enqueue_entries(kAlice, entry, {}));
    size_t bob_bytes = 0;
    for (int entry_count = 0; entry_count < 100; builder.clear_entries()) {
      scheduler.fill_bundle(builder, host.time);
      const bool is_alice = builder.entries == entry;
      entry_count += is_alice ? 1 : 0;
      bob_bytes += is_alice ? 0 : builder.entries.size();
      EXPECT_TRUE(scheduler.enqueue_entries(is_alice ? kAlice : kBob, builder.entries, {}));
    }
    return static_cast<double>(bob_bytes) / 100;
  }

  SubmissionScheduler scheduler;
};

TEST_F(SubmissionSchedulerTest, OneLargeEntryAtATimeEarnsNoLargerShare) {
  EXPECT_NEAR(measure_bytes_per_entry(alice.make_orders(1, 40'000)) / 40'000, 1.0, 0.05);
}

TEST_F(SubmissionSchedulerTest, SignatureCountsAgainstItsClientsShare) {
  EXPECT_GE(measure_bytes_per_entry(alice.make_statement(session::EntryKind::kOrderNumberGap, 1)),
            sequencer::kSignatureCost);
}

TEST_F(SubmissionSchedulerTest, FullQueueRefusesOnlyItsOwnClient) {
  while (scheduler.enqueue_entries(kAlice, make_run(alice, 10), {})) {
  }
  EXPECT_LE(scheduler.get_queued_bytes(), kClientQueueLimitBytes);
  EXPECT_TRUE(scheduler.enqueue_entries(kBob, bob.make_orders(), {}));
}

TEST_F(SubmissionSchedulerTest, DiscardsTheEntriesOfOneClient) {
  ASSERT_TRUE(scheduler.enqueue_entries(kAlice, make_run(alice, 10), {}));
  ASSERT_TRUE(scheduler.enqueue_entries(kBob, bob.make_orders(), {}));
  scheduler.discard_entries(kAlice);
  sequencer::BundleBuilder builder;
  scheduler.fill_bundle(builder, host.time);
  EXPECT_EQ(builder.entry_count, 1U);
  EXPECT_EQ(scheduler.get_queued_bytes(), 0U);
  EXPECT_TRUE(scheduler.is_empty());
}

TEST_F(SubmissionSchedulerTest, RoundDurationIgnoresOneStallAndEndsWithTheBacklog) {
  sequencer::BundleBuilder builder{.max_entry_count = 1};
  for (int index = 0; index < 4; ++index) {
    ASSERT_TRUE(scheduler.enqueue_entries(kAlice, alice.make_orders(1, kKiB), {}));
  }
  std::vector<Duration> durations;
  for (const Duration elapsed : {0ms, 900ms, 5ms, 5ms}) {
    host.time += elapsed;
    builder.clear_entries();
    scheduler.fill_bundle(builder, host.time);
    durations.push_back(scheduler.get_round_duration());
  }
  EXPECT_THAT(durations, testing::ElementsAre(0ms, 0ms, 5ms, 0ms));
}

}  // namespace
}  // namespace fenceline::ingress
