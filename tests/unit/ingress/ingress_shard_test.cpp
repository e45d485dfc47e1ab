#include "ingress/ingress_shard.h"

#include "ingress_fixture.h"
#include "session/channel_protocol.h"

namespace fenceline::ingress {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ShardedIngressTest : public IngressTest {
 protected:
  // Bob's link belongs to the other shard.
  void open_session_of_bob() {
    receive_message(session::Submission{.entries = bob.make_move()}, sequencer::kBobLink);
    apply_entries({take_bundled_entries()});
  }
  // Exceeds the shard's window several times.
  void submit_backlog(SessionWriter& writer, wire::LinkId link) {
    for (uint64_t sequence = 1; sequence <= 200; ++sequence) {
      receive_message(session::Submission{{}, 0, 1, 1, sequence, writer.make_orders(1, kKiB)},
                      link);
    }
  }
  size_t count_bundled_entries(ClientId client) {
    std::vector<session::Entry> entries;
    const Bytes bundled = take_bundled_entries();
    EXPECT_TRUE(session::decode_entries(bundled, entries));
    return std::ranges::count(entries, client, &session::Entry::client);
  }
};

TEST_F(ShardedIngressTest, CoreSeesOnlyTheResentEntriesOfABoundSession) {
  const Bytes entry = alice.make_orders();
  core_frame_count = 0;
  submit_entries(1, entry);
  EXPECT_EQ(core_frame_count, 0U);
  submit_entries(1, entry);
  EXPECT_EQ(core_frame_count, 1U);
  EXPECT_EQ(counters.resent_submissions, 1U);
  EXPECT_EQ(take_bundled_entries(), entry);
}

TEST_F(ShardedIngressTest, LinkOfTheSameShardCannotSubmitForAnotherClient) {
  const wire::LinkId link{sequencer::kAliceLink.value + 2};
  ingress.on_link_up(link, kBob);
  receive_message(session::Submission{{}, 0, 1, 1, 1, alice.make_orders()}, link);
  EXPECT_THAT(host.closed_links, ElementsAre(link));
  EXPECT_THAT(take_bundled_entries(), IsEmpty());
}

TEST_F(ShardedIngressTest, OneRunOfMacsReachesTheEntriesOfBothShards) {
  open_session_of_bob();
  apply_entries({alice.make_orders(), bob.make_orders(), bob.make_orders(), alice.make_orders()});
  Bytes macs;
  for (uint8_t entry_number = 3; entry_number <= 6; ++entry_number) {
    append_bytes(macs, Bytes(sizeof(crypto::Mac), entry_number));
  }
  ASSERT_TRUE(ingress.get_macs().add_mac_run({1}, {{}, 3, macs}));
  ASSERT_TRUE(ingress.get_macs().add_mac_run({2}, {{}, 3, macs}));
  shards.poll();
  const auto list_last_mac_bytes = [&](wire::LinkId link) {
    Bytes bytes;
    for (const auto& acknowledgment : host.get_messages<session::Acknowledgment>(link)) {
      bytes.push_back(acknowledgment.macs.back());
    }
    return bytes;
  };
  EXPECT_THAT(list_last_mac_bytes(sequencer::kAliceLink), ElementsAre(3, 6));
  EXPECT_THAT(list_last_mac_bytes(sequencer::kBobLink), ElementsAre(4, 5));
}

TEST_F(ShardedIngressTest, BacklogWaitsInTheShardAndEndsWhenItsSessionMovesAway) {
  submit_backlog(alice, sequencer::kAliceLink);
  apply_entries({alice.make_move(kOtherIngress)}, kOtherIngress);
  EXPECT_NEAR(count_bundled_entries(kAlice), static_cast<double>(kShardWindowCost) / kKiB, 2);
  EXPECT_EQ(count_bundled_entries(kAlice), 0U);
}

TEST_F(ShardedIngressTest, EntriesThatAreBundledAfterAMoveHaveNoEffect) {
  submit_backlog(alice, sequencer::kAliceLink);
  apply_entries({alice.make_move(kOtherIngress)}, kOtherIngress);
  const uint64_t entry_count = state.get_entry_count();
  apply_entries({take_bundled_entries()});
  EXPECT_GT(state.get_skipped_entry_count(), 0U);
  EXPECT_EQ(state.get_entry_count(), entry_count);
}

TEST_F(ShardedIngressTest, BackloggedShardsShareABundle) {
  open_session_of_bob();
  submit_backlog(alice, sequencer::kAliceLink);
  submit_backlog(bob, sequencer::kBobLink);
  host.frames.clear();
  ingress.submit_bundles(nullptr);
  std::vector<session::Entry> entries;
  ASSERT_TRUE(session::decode_entries(
      host.get_messages<sequencer::BundleSubmission>(get_peer_link(1)).at(0).bundle.entries,
      entries));
  EXPECT_NEAR(std::ranges::count(entries, kAlice, &session::Entry::client),
              static_cast<double>(entries.size()) / 2, 4);
}

TEST_F(ShardedIngressTest, ResendRestoresABindingAfterACheckpoint) {
  ingress.on_restore();
  shards.poll();
  const Bytes entry = alice.make_orders();
  submit_entries(1, entry);
  EXPECT_THAT(take_bundled_entries(), IsEmpty());
  submit_entries(1, entry);
  EXPECT_EQ(take_bundled_entries(), entry);
}

TEST_F(ShardedIngressTest, ProgressOfAPeerEndsWithItsLink) {
  MacRouter& macs = ingress.get_macs();
  macs.record_progress({1}, UINT64_MAX);
  macs.record_progress({2}, UINT64_MAX);
  ASSERT_FALSE(macs.is_waiting_for_macs());
  macs.reset_progress({2});
  EXPECT_TRUE(macs.is_waiting_for_macs());
}

// Alice's session is bound to channel 5 of her link.
class ChannelShardTest : public sequencer::SequencerTest, public wire::ShardHost {
 protected:
  ChannelShardTest() {
    send_message(BindSession{.client = kAlice,
                             .route = {0, sequencer::kAliceLink, 5},
                             .position = {1, 1, 0},
                             .should_accept_entries = true});
  }

  TimePoint get_time() const override { return host.time; }
  MutableByteView allocate_frame(wire::LinkId link, size_t size) override {
    return host.allocate_frame(link, size);
  }
  MutableByteView allocate_unreliable_frame(wire::LinkId /*link*/, size_t size) override {
    return allocate_frame({}, size);
  }
  FormatLevel get_link_format(wire::LinkId /*link*/) const override { return wire::kCurrentFormat; }
  MutableByteView allocate_core_frame(size_t size) override { return allocate_frame({}, size); }

  template <typename Message>
  void send_message(const Message& message, ByteView tail = {}) {
    Bytes frame;
    write_shard_frame<CoreMessage>(
        [&](size_t size) { return MutableByteView(frame = Bytes(size)); }, message, tail);
    shard.on_core_frame(frame);
  }

  IngressShard shard{*this, {kIngress, 3, /*witness_quorum=*/1, 100, kRingCapacity}};
};

TEST_F(ChannelShardTest, TakesEntriesOnlyFromTheBoundChannel) {
  const Bytes frame =
      wire::encode_message(session::Submission{{}, 0, 1, 1, 1, alice.make_orders()});
  const auto wrap = [&](uint64_t channel) {
    return wire::encode_message(session::ChannelFrame{{channel}, frame});
  };
  EXPECT_FALSE(shard.on_frame(sequencer::kAliceLink, frame));
  EXPECT_FALSE(shard.on_frame(sequencer::kAliceLink, wrap(6)));
  EXPECT_FALSE(shard.on_frame(sequencer::kBobLink, wrap(5)));
  EXPECT_TRUE(shard.on_frame(sequencer::kAliceLink, wrap(5)));
}

TEST_F(ChannelShardTest, AcknowledgesInAFrameOfTheChannel) {
  const AppliedEntry entry{.session = 1, .sequence = 7, .move_number = 1, .client = kAlice};
  send_message(AppliedRun{}, {reinterpret_cast<const uint8_t*>(&entry), sizeof(entry)});
  const auto frames = host.get_messages<session::ChannelFrame>(sequencer::kAliceLink);
  ASSERT_EQ(frames.size(), 1U);
  EXPECT_EQ(frames[0].channel.value, 5U);
  const auto message = wire::decode_message<std::variant<session::Acknowledgment>>(frames[0].frame);
  EXPECT_EQ(std::get<0>(message.value()).sequence, 7U);
}

}  // namespace
}  // namespace fenceline::ingress
