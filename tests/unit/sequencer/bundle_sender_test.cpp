#include "sequencer/bundle_sender.h"

#include "sequencer_fixture.h"

namespace fenceline::sequencer {
namespace {

constexpr wire::LinkId kLeaderLink{11};

// Replica 1 leads.
class BundleSenderTest : public SequencerTest {
 protected:
  BundleSenderTest() {
    peers.on_link_up(kLeaderLink, ReplicaId{1}, /*is_outgoing=*/true);
    bundles.poll({.epoch = {1, 1}, .leader_link = kLeaderLink}, 0);
  }

  void commit_bundle(size_t byte_count) {
    host.frames.erase(kLeaderLink);
    bundles.submit_bundle({.entries = Bytes(byte_count)});
    const auto submissions = host.get_messages<BundleSubmission>(kLeaderLink);
    ASSERT_EQ(submissions.size(), 1U);
    bundles.on_bundle_decided(1, submissions.front().bundle, /*has_applied_entries=*/false);
  }

  PeerTable peers{context};
  ProposalQueue proposals{context};
  BundleSender bundles{context, peers, proposals};
};

TEST_F(BundleSenderTest, WindowGrowsWithTheCommittedCostUpToItsLimit) {
  const size_t initial_window = bundles.get_window_demand();
  bundles.set_expectation(std::chrono::seconds(1),
                          static_cast<double>(config.tuning.min_leader_bytes_per_second));
  for (size_t count = 1; count <= 2 * kMaxWindowGrowth; ++count) {
    commit_bundle(initial_window);
    EXPECT_GE(bundles.get_window_demand(), std::min(count, kMaxWindowGrowth) * initial_window);
  }
  EXPECT_EQ(bundles.get_window_demand(), kMaxWindowGrowth * initial_window);
}

}  // namespace
}  // namespace fenceline::sequencer
