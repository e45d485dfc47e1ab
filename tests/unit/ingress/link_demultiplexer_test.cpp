#include "ingress/link_demultiplexer.h"

#include "../sequencer/sequencer_fixture.h"
#include "ingress/client_table.h"

namespace fenceline::ingress {
namespace {

using namespace session::log_fixture;

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Gives each carrier another challenge.
class CountingRandomHost final : public wire::LinkAdapter {
 public:
  explicit CountingRandomHost(wire::Host& host) : LinkAdapter(host) {}
  void fill_random(MutableByteView output) override { std::ranges::fill(output, ++call_count_); }

 private:
  uint8_t call_count_ = 0;
};

// Records the sender of each frame, and closes the link of an empty frame.
struct RecordingReplica final : wire::Endpoint {
  RecordingReplica(wire::Host& host, const sequencer::ReplicaContext& base)
      : context{host, base.config, base.self, base.key, base.state, base.counters} {}

  [[nodiscard]] std::optional<Principal> identify_peer(
      const crypto::PublicKey& key) const override {
    return key == context.key.get_public_key() ? to_principal(context.self)
                                               : clients.identify_client(key);
  }
  void on_link_up(wire::LinkId link, Principal peer, bool /*is_outgoing*/) override {
    clients.add_link(link, {peer.index});
  }
  void on_link_down(wire::LinkId link) override { clients.remove_link(link); }
  void on_frame(wire::LinkId link, ByteView frame) override {
    senders.push_back(clients.find_link(link)->client);
    if (frame.empty()) {
      context.host.close_link(link);
    }
  }
  TimePoint poll() override { return clients.poll(); }
  sequencer::MacKeys& get_mac_keys() { return mac_keys; }

  sequencer::ReplicaContext context;
  ClientTable clients{context};
  sequencer::MacKeys mac_keys{context};
  std::vector<ClientId> senders;
};

// kAliceLink is the carrier under test.
class LinkDemultiplexerTest : public sequencer::SequencerTest {
 protected:
  void SetUp() override { open_carrier(sequencer::kAliceLink, to_principal(kAlice)); }

  template <typename Message>
  void deliver_message(const Message& message, wire::LinkId link = sequencer::kAliceLink) {
    endpoint.on_frame(link, wire::encode_message(message));
    endpoint.poll();
  }
  void open_carrier(wire::LinkId link, Principal peer) {
    endpoint.on_link_up(link, peer, /*is_outgoing=*/false);
    deliver_message(session::CarrierRequest{}, link);
  }
  session::ChannelRequest make_request(uint64_t channel, ClientId client,
                                       ReplicaId verifier = kIngress) {
    const session::Challenge challenge =
        host.get_messages<session::CarrierChallenge>(sequencer::kAliceLink).at(0).challenge;
    const auto key =
        session::derive_mac_key(get_key(client), get_key(verifier).get_public_key(), config.id);
    return {{channel},
            get_key(client).get_public_key(),
            key.value().compute_mac(session::make_proof_input(challenge, {channel}))};
  }
  void open_both_channels() {
    deliver_message(make_request(1, kAlice));
    deliver_message(make_request(2, kBob));
  }
  // Sends a frame on channels 1 and 2, and returns the senders that the replica saw.
  std::vector<ClientId> probe_channels() {
    replica.senders.clear();
    deliver_message(session::ChannelFrame{{1}, to_byte_view("x")});
    deliver_message(session::ChannelFrame{{2}, to_byte_view("x")});
    return replica.senders;
  }
  void revoke_client(ClientId client) {
    apply_entries(
        {make_registry_entry({state.get_registry_number() + 1, config::RevokeClient{client}})});
    replica.clients.synchronize_registry();
    for (TimePoint time = endpoint.poll(); time != kNoDeadline; time = endpoint.poll()) {
      host.time = time;
    }
  }

  CountingRandomHost random_host{host};
  Demultiplexed<RecordingReplica> endpoint{random_host, context};
  RecordingReplica& replica = endpoint.get_replica();
};

TEST_F(LinkDemultiplexerTest, ProofIsValidOnlyForItsKeyReplicaCarrierAndChannel) {
  const session::ChannelRequest valid = make_request(2, kBob);
  deliver_message(session::ChannelRequest{{2}, valid.client_key, make_request(2, kAlice).proof});
  deliver_message(session::ChannelRequest{{2}, context.key.get_public_key(), valid.proof});
  deliver_message(session::ChannelRequest{{1}, valid.client_key, valid.proof});
  deliver_message(make_request(2, kBob, {(kIngress.value + 1) % config.get_replica_count()}));
  open_carrier(sequencer::kBobLink, to_principal(kAlice));
  deliver_message(valid, sequencer::kBobLink);
  EXPECT_THAT(host.get_messages<session::ChannelClose>(sequencer::kAliceLink), SizeIs(4));
  EXPECT_THAT(host.get_messages<session::ChannelClose>(sequencer::kBobLink), SizeIs(1));
  EXPECT_THAT(probe_channels(), IsEmpty());

  deliver_message(valid);
  EXPECT_THAT(probe_channels(), ElementsAre(kBob));
}

TEST_F(LinkDemultiplexerTest, CarrierOutlivesItsRevokedDialerAndClosesWithItsLastChannel) {
  open_both_channels();
  revoke_client(kAlice);
  deliver_message(make_request(1, kAlice));
  EXPECT_THAT(probe_channels(), ElementsAre(kBob));
  EXPECT_THAT(host.closed_links, IsEmpty());
  revoke_client(kBob);
  EXPECT_THAT(host.closed_links, ElementsAre(sequencer::kAliceLink));
}

TEST_F(LinkDemultiplexerTest, CarrierWithoutChannelsClosesWithItsRevokedDialer) {
  revoke_client(kAlice);
  EXPECT_THAT(host.closed_links, ElementsAre(sequencer::kAliceLink));
}

TEST_F(LinkDemultiplexerTest, MalformedChannelFrameClosesOnlyItsChannel) {
  open_both_channels();
  deliver_message(session::ChannelFrame{{2}, {}});
  EXPECT_THAT(probe_channels(), ElementsAre(kAlice));
  EXPECT_THAT(host.closed_links, IsEmpty());
}

TEST_F(LinkDemultiplexerTest, ReusedChannelIdClosesTheCarrierAndAllItsChannels) {
  open_both_channels();
  deliver_message(make_request(1, kBob));
  ASSERT_THAT(host.closed_links, ElementsAre(sequencer::kAliceLink));
  endpoint.on_link_down(sequencer::kAliceLink);
  endpoint.poll();
  EXPECT_EQ(replica.clients.get_link_count(), 0);
}

TEST_F(LinkDemultiplexerTest, ChannelsCountTowardsTheLinkLimitOfTheirClient) {
  for (uint64_t channel = 1; channel <= kMaxLinksPerClient + 1; ++channel) {
    deliver_message(make_request(channel, kBob));
  }
  host.time += std::chrono::seconds(1);
  while (endpoint.poll() <= host.time) {
  }
  EXPECT_EQ(host.get_messages<session::ChannelClose>(sequencer::kAliceLink).at(0).channel,
            session::ChannelId{1});
  EXPECT_THAT(probe_channels(), ElementsAre(kBob));
}

TEST_F(LinkDemultiplexerTest, NodeLinkCannotBecomeACarrier) {
  open_carrier(sequencer::kBobLink, kSubscriberPrincipal);
  EXPECT_THAT(host.frames[sequencer::kBobLink], IsEmpty());
}

TEST_F(LinkDemultiplexerTest, BacklogIsPerChannelAndDrainsRoundRobin) {
  open_both_channels();
  const wire::LinkId alice_link = replica.clients.get_links(kAlice).front();
  const wire::LinkId bob_link = replica.clients.get_links(kBob).front();
  host.backlog_bytes = session::kMaxCarrierBacklogBytes;
  for (uint64_t session = 1; session <= 3; ++session) {
    endpoint.send(alice_link, session::SessionEndHint{session});
  }
  endpoint.poll();
  EXPECT_EQ(endpoint.get_backlog_bytes(alice_link),
            3 * wire::encode_message(session::SessionEndHint{}).size());
  EXPECT_EQ(endpoint.get_backlog_bytes(bob_link), 0);

  host.backlog_bytes = 0;
  endpoint.send(bob_link, session::SessionEndHint{4});
  endpoint.poll();
  std::vector<uint64_t> sessions;
  for (const session::ChannelFrame& message :
       host.get_messages<session::ChannelFrame>(sequencer::kAliceLink)) {
    sessions.push_back(
        wire::decode<session::SessionEndHint>(message.frame.subspan(1)).value().session);
  }
  EXPECT_THAT(sessions, ElementsAre(1, 4, 2, 3));
}

}  // namespace
}  // namespace fenceline::ingress
