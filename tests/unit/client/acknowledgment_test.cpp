// What a client accepts as proof that an order is committed.
#include "client_fixture.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using sequencer::DirectAttestation;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class AcknowledgmentTest : public ClientTest {
 protected:
  void SetUp() override { cluster.start_ready_client(); }
};

TEST_F(AcknowledgmentTest, NeedsAWitnessQuorumOfMacs) {
  const auto attestations = decide_orders({"a"});
  cluster.send_acknowledgment(attestations[0], {0, 1});
  cluster.send_acknowledgment(attestations[0], {0, 0, 0});
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  cluster.send_acknowledgment(attestations[0], {0, 2, 4});
  ASSERT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
  EXPECT_EQ(cluster.outcomes[0].message_delays, 5);
  EXPECT_EQ(cluster.outcomes[0].memory_round_trips, 1);
}

TEST_F(AcknowledgmentTest, RejectsEveryAlteredByteAfterTheCausalPath) {
  const Bytes frame = cluster.encode_acknowledgment(decide_orders({"a"})[0], {0, 1, 2});
  for (size_t index = sizeof(wire::MessageType) + sizeof(wire::CausalPath); index < frame.size();
       ++index) {
    Bytes altered_frame = frame;
    altered_frame[index] ^= 1;
    cluster.deliver_frame(0, altered_frame);
  }
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  EXPECT_GT(cluster.get_metric("rejected_frames_total"), 0);
}

TEST_F(AcknowledgmentTest, ReportsInSequenceAndRequestsTheMissingAttestation) {
  cluster.send_acknowledgment(decide_orders({"a", "b"})[1]);
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  cluster.answer_attestation_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1), is_committed(2, 2)));
  EXPECT_EQ(cluster.get_metric("direct_confirmations_total"), 1);
}

TEST_F(AcknowledgmentTest, TwoLiarsCannotAttestAnotherSlot) {
  const sequencer::Attestation attestation = decide_orders({"a"})[0];
  sequencer::Attestation false_attestation = attestation;
  false_attestation.entry.last_slot = 9;
  cluster.deliver_message({0, 1, 0, 1}, DirectAttestation{.attestation = false_attestation});
  cluster.deliver_message({2, 3}, DirectAttestation{.attestation = attestation});
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  cluster.deliver_message({4}, DirectAttestation{.attestation = attestation});
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
}

TEST_F(AcknowledgmentTest, ExcludesTheReplicaWhoseMacFailed) {
  Bytes frame = cluster.encode_acknowledgment(decide_orders({"a"})[0], {0, 1, 4});
  frame.back() ^= 1;
  cluster.deliver_frame(0, frame);
  cluster.answer_attestation_requests({1, 2, 3});
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
  submit_orders({"b"});
  EXPECT_EQ(cluster.take_messages<sequencer::Submission>(0).at(0).excluded_replicas, 1 << 4);
  EXPECT_EQ(cluster.get_metric("complaints_total"), 0);
}

TEST_F(AcknowledgmentTest, FollowersInvalidMacDoesNotCountAsWithholding) {
  Bytes frame = cluster.encode_acknowledgment(decide_orders({"a"})[0], {0, 1, 4});
  frame.back() ^= 1;
  cluster.deliver_frame(0, frame);
  cluster.answer_attestation_requests();
  cluster.advance_time(2 * LeaderMonitor::kWithholdingTimeout);
  // The direct attestations of the next entry overtake its acknowledgment.
  decide_orders({"b"});
  cluster.advance_time(LeaderMonitor::kMaxEscalationTimeout);
  cluster.answer_attestation_requests();
  EXPECT_THAT(cluster.outcomes, SizeIs(2));
  EXPECT_EQ(cluster.get_metric("complaints_total"), 0);
}

TEST_F(AcknowledgmentTest, ComplainsOnlyIfTheLeaderCorruptsAQuorumOfMacs) {
  for (const uint32_t relaying_replica : {1, 0}) {
    sequencer::Attestation attestation = decide_orders({"a"})[0];
    attestation.digest = {};
    cluster.deliver_frame(relaying_replica, cluster.encode_acknowledgment(attestation, {0, 1, 2}));
    cluster.answer_attestation_requests();
    EXPECT_EQ(cluster.get_metric("complaints_total"), relaying_replica == 0 ? 1 : 0);
  }
}

}  // namespace
}  // namespace fenceline::client
