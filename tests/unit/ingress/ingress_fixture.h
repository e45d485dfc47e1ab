// An Ingress with two shards, which serve the links with even and odd identifiers.
#pragma once

#include "../sequencer/sequencer_fixture.h"
#include "ingress/ingress.h"
#include "wire/inline_shards.h"

namespace fenceline::ingress {

using namespace session::log_fixture;

inline constexpr size_t kRingCapacity = 16;

inline wire::LinkId get_peer_link(uint32_t replica) { return {10 + replica}; }

// Replica 1 leads, and Alice has opened her session here with entry number 1.
class IngressTest : public sequencer::SequencerTest, wire::Endpoint {
 protected:
  IngressTest() {
    shards.set_endpoint(*this);
    for (uint32_t replica = 1; replica < config.get_replica_count(); ++replica) {
      peers.on_link_up(get_peer_link(replica), {replica}, /*is_outgoing=*/true);
    }
    bundles.poll({.epoch = {1, 1}, .leader_link = get_peer_link(1)}, 0);
    ingress.on_link_up(sequencer::kAliceLink, kAlice);
    ingress.on_link_up(sequencer::kBobLink, kBob);
    submit_entries(0, opening);
    apply_entries({take_bundled_entries()});
  }

  void on_entry(const session::EntryRecord& record) override {
    service.on_entry(record);
    if (bundle_ingress == kIngress) {
      ingress.on_own_entry(record, {});
    } else {
      ingress.on_move_to_other_ingress(record.client);
    }
  }
  void on_bundle_begin(const session::Bundle& bundle) override { bundle_ingress = bundle.ingress; }
  void on_bundle_end(const session::Bundle& /*bundle*/) override {
    ingress.get_macs().send_entries();
    shards.poll();
  }

  void on_link_up(wire::LinkId /*link*/, Principal /*peer*/, bool /*is_outgoing*/) override {}
  void on_link_down(wire::LinkId /*link*/) override {}
  void on_frame(wire::LinkId link, ByteView frame) override {
    ++core_frame_count;
    ingress.on_frame(link, *clients.find_link(link), frame);
  }
  void on_shard_frame(uint32_t shard_index, ByteView frame) override {
    ingress.on_shard_frame(shard_index, frame);
  }
  TimePoint poll() override { return kNoDeadline; }

  template <typename Message>
  void receive_message(const Message& message, wire::LinkId link = sequencer::kAliceLink) {
    shards.on_frame(link, wire::encode_message(message));
    // Each frame gets its own report.
    host.time += 1ms;
    shards.poll();
  }
  void submit_entries(uint64_t first_sequence, ByteView run,
                      session::ReplicaMask excluded_replicas = 0) {
    receive_message(session::Submission{{}, excluded_replicas, 1, 1, first_sequence, run});
  }
  Bytes take_bundled_entries() {
    host.frames.erase(get_peer_link(1));
    // A shard's window holds one bundle.
    for (int round = 0; round < 4; ++round) {
      ingress.submit_bundles(nullptr);
      shards.poll();
    }
    Bytes entries;
    for (const auto& submission :
         host.get_messages<sequencer::BundleSubmission>(get_peer_link(1))) {
      append_bytes(entries, submission.bundle.entries);
    }
    return entries;
  }
  void add_macs(const std::vector<uint32_t>& replicas, uint64_t first_number, size_t mac_count) {
    for (const uint32_t replica : replicas) {
      const Bytes macs(mac_count * sizeof(crypto::Mac), replica);
      ASSERT_TRUE(ingress.get_macs().add_mac_run({replica}, {{}, first_number, macs}));
    }
    shards.poll();
  }
  std::vector<uint64_t> take_acknowledged_sequences() {
    shards.poll();
    std::vector<uint64_t> sequences;
    for (const session::Acknowledgment& acknowledgment :
         host.get_messages<session::Acknowledgment>(sequencer::kAliceLink)) {
      sequences.push_back(acknowledgment.sequence);
    }
    host.frames.erase(sequencer::kAliceLink);
    return sequences;
  }
  std::vector<sequencer::PeerQuery> forward_queries() {
    relay.poll();
    service.poll();
    return host.get_messages<sequencer::PeerQuery>(get_peer_link(2));
  }

  const Bytes opening = alice.make_move();
  sequencer::PeerTable peers{context};
  sequencer::ProposalQueue proposals{context};
  sequencer::BundleSender bundles{context, peers, proposals};
  sequencer::MacKeys mac_keys{context};
  query::QueryService service{context,
                              mac_keys,
                              {},
                              {[] { return 1; }, [](uint64_t /*barrier*/) { return true; }},
                              std::bind_front(&QueryRelay::on_answer, &relay)};
  ClientTable clients{context};
  QueryRelay relay{context, peers, service};
  wire::InlineShards shards{host, 2};
  sequencer::ReplicaContext sharded_context{shards, config, kIngress, context.key, state, counters};
  Ingress ingress{sharded_context,
                  peers,
                  clients,
                  bundles,
                  relay,
                  mac_keys,
                  {kIngress, 5, 3, config.tuning.max_batch_entries, kRingCapacity}};
  ReplicaId bundle_ingress;
  // The frames of clients that no shard has consumed.
  size_t core_frame_count = 0;
};

}  // namespace fenceline::ingress
