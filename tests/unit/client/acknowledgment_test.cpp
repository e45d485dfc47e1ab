// What a client accepts as proof that an order is committed.
#include "base/files.h"
#include "client_fixture.h"
#include "config/config_signatures.h"
#include "harness/files.h"

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;
using session::Submission;
using testing::ElementsAre;
using testing::IsEmpty;

class AcknowledgmentTest : public ClientTest {
 protected:
  void SetUp() override { cluster.start_ready_client(); }
};

TEST_F(AcknowledgmentTest, NeedsAWitnessQuorumOfMacs) {
  const auto records = decide_orders({"a"});
  cluster.send_acknowledgment(records[0], {0, 1});
  cluster.send_acknowledgment(records[0], {0, 0, 0});
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  cluster.send_acknowledgment(records[0], {0, 2, 4});
  ASSERT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
  EXPECT_EQ(cluster.outcomes[0].message_delays, 5);
  EXPECT_EQ(cluster.outcomes[0].memory_round_trips, 1);
}

TEST_F(AcknowledgmentTest, RejectsEveryAlteredByteOutsideTheHints) {
  const session::EntryRecord record = decide_orders({"a"})[0];
  const Bytes frame = cluster.encode_acknowledgment(record, {0, 1, 2});
  cluster.submission_interval_us = UINT32_MAX;
  const Bytes frame_with_interval = cluster.encode_acknowledgment(record, {0, 1, 2});
  for (size_t index = sizeof(wire::MessageType) + sizeof(wire::CausalPath); index < frame.size();
       ++index) {
    if (frame[index] == frame_with_interval[index]) {
      Bytes altered_frame = frame;
      altered_frame[index] ^= 1;
      cluster.deliver_frame(0, altered_frame);
    }
  }
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  EXPECT_GT(cluster.get_metric("rejected_frames_total"), 0);
}

TEST_F(AcknowledgmentTest, ToleratesReorderedAndDuplicatedAcknowledgments) {
  const auto records = decide_orders({"a", "b"});
  for (const size_t index : {1, 1, 0, 0, 1}) {
    cluster.send_acknowledgment(records[index]);
  }
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1), is_committed(2, 2)));
}

TEST_F(AcknowledgmentTest, ReportsInSequenceAndRetransmitsAfterALostAcknowledgment) {
  cluster.send_acknowledgment(decide_orders({"a", "b"})[1]);
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  cluster.advance_time(100ms);
  cluster.serve_requests();
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1), is_committed(2, 2)));
  EXPECT_EQ(cluster.get_ingress(), 0);
}

TEST_F(AcknowledgmentTest, TwoLiarsCannotAttestAnotherSlot) {
  const session::EntryRecord record = decide_orders({"a"})[0];
  session::EntryRecord false_record = record;
  false_record.entry.position.last_slot = 9;
  cluster.send_acknowledgment(false_record, {0, 1});
  cluster.send_acknowledgment(record, {2, 3});
  EXPECT_THAT(cluster.outcomes, IsEmpty());
  cluster.send_acknowledgment(record, {2, 3, 4});
  EXPECT_THAT(cluster.outcomes, ElementsAre(is_committed(1, 1)));
}

TEST_F(AcknowledgmentTest, ExcludesFailedMacsAndLeavesOnceAQuorumHasFailed) {
  const session::EntryRecord record = decide_orders({"a"})[0];
  const auto corrupt_mac = [&](uint32_t replica) {
    Bytes frame = cluster.encode_acknowledgment(record, {0, 1, replica});
    frame.back() ^= 1;
    cluster.deliver_frame(0, frame);
  };
  corrupt_mac(4);
  EXPECT_EQ(cluster.take_messages<Submission>(0).at(0).excluded_replicas, 0b10000);
  corrupt_mac(4);
  EXPECT_THAT(cluster.take_messages<Submission>(0), IsEmpty());
  corrupt_mac(3);
  EXPECT_EQ(cluster.take_messages<Submission>(0).at(0).excluded_replicas, 0b11000);
  corrupt_mac(2);
  EXPECT_EQ(cluster.take_messages<Submission>(1).at(0).excluded_replicas, 0);
}

TEST_F(AcknowledgmentTest, StandbyCannotDiscreditOrThrottleTheIngress) {
  const session::EntryRecord record = decide_orders({"a"})[0];
  session::EntryRecord false_record = record;
  false_record.digest.back() ^= 1;
  cluster.deliver_frame(1, cluster.encode_acknowledgment(false_record, {0, 1, 2}));
  false_record.digest.front() ^= 1;
  cluster.deliver_frame(1, cluster.encode_acknowledgment(false_record, {0, 1, 2}));
  cluster.submission_interval_us = 100'000;
  cluster.deliver_frame(1, cluster.encode_acknowledgment(record, {0, 1, 2}));
  submit_orders({"b"});
  EXPECT_EQ(cluster.take_messages<Submission>(0).at(0).excluded_replicas, 0);
}

// The cluster file stays stale, and the scripted replicas keep using their replaced keys.
class ReplacedKeysTest : public ClientTest {
 protected:
  void replace_three_keys(const std::filesystem::path& cluster_directory) {
    cluster.replaced_keys.emplace(cluster_directory, cluster.get_config().id);
    ASSERT_TRUE(believes_initial_keys());
    for (ReplicaId id; id.value < 3; ++id.value) {
      const config::RegistryChange change{
          id.value + 1, config::make_replacement(cluster.get_config(), to_principal(id),
                                                 crypto::PrivateKey::generate().get_public_key(),
                                                 cluster.get_key(kOperatorPrincipal))};
      cluster.connect_dialed_replicas();
      cluster.get_client().poll();
      cluster.deliver_message({cluster.get_ingress()},
                              session::NodeReplacements{{sign_as(kOperatorPrincipal, change)}});
    }
  }

  bool believes_initial_keys() {
    cluster.start_client();
    EXPECT_TRUE(cluster.answer_queries());
    return cluster.get_metric("answered_queries_total") > 0;
  }
};

TEST_F(ReplacedKeysTest, LaterProcessDoesNotBelieveThem) {
  const auto directory = harness::TemporaryDirectory::create().value();
  replace_three_keys(directory.get_path());
  cluster.replaced_keys.emplace(directory.get_path(), cluster.get_config().id);
  EXPECT_FALSE(believes_initial_keys());
}

TEST_F(ReplacedKeysTest, ProcessRemembersThemIfTheDirectoryIsNotWritable) {
  const auto directory = harness::TemporaryDirectory::create().value();
  ASSERT_TRUE(write_file(directory.get_path() / "replaced-keys", "", FileAccess::kPublic));
  replace_three_keys(directory.get_path());
  EXPECT_FALSE(believes_initial_keys());
}

}  // namespace
}  // namespace fenceline::client
