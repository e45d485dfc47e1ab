// "false_ack". Tells clients falsehoods under its real key: acknowledgments
// at the wrong slot, closed sessions, missing slots and a wrong leader. As a follower it sends the
// leader wrong MACs, and as the leader it also withholds acknowledgments.
#include "faulty/lie.h"
#include "sequencer/peer_protocol.h"
#include "session/session_crypto.h"

namespace fenceline::faulty {
namespace {

class FalseAcknowledgment final : public Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    if (peer.role == Role::kClient) {
      answer_first(link, frame);
    }
    deliver_frame(link, frame);
  }

  void filter_outgoing(wire::LinkId link, Principal peer, ByteView frame) override {
    if (auto run = decode_frame<sequencer::MacRun>(frame)) {
      const Bytes macs(run->macs.size());
      run->macs = macs;
      send_lie(link, *run);
    } else if (const auto acknowledgment = decode_frame<sequencer::Acknowledgment>(frame)) {
      falsify_acknowledgment(link, ClientId{peer.index}, *acknowledgment);
    } else if (auto direct = decode_frame<sequencer::DirectAttestation>(frame)) {
      falsify_attestation(direct->attestation);
      send_lie(link, *direct);
    } else if (auto reply = decode_frame<sequencer::ReadReply>(frame); reply && reply->record) {
      reply->record->client.value ^= 1U;
      send_lie(link, *reply);
    } else if (decode_frame<sequencer::LeaderHint>(frame) && !is_leader()) {
      send_lie(link, sequencer::LeaderHint{.term = get_future_own_term(), .admission_id = 1});
    } else {
      send_frame(link, frame);
    }
  }

 private:
  // These replies need no work, so they arrive before those of correct replicas.
  void answer_first(wire::LinkId link, ByteView frame) {
    if (const auto request = decode_frame<sequencer::AttestationRequest>(frame)) {
      send_lie(link, sequencer::SessionEnd{.session = request->session,
                                           .end_sequence = request->first_sequence,
                                           .latest_session = UINT64_MAX,
                                           .is_key_revoked = request->first_sequence % 2 == 0});
    } else if (const auto read = decode_frame<sequencer::ReadSlotRequest>(frame)) {
      if (read->slot % 2 == 0) {
        send_lie(link, sequencer::ReadReply{read->request_id, sequencer::ReadStatus::kNotApplied});
      }
    }
  }

  // Either moves the entry to another slot or claims that it was tampered with.
  static void falsify_attestation(sequencer::Attestation& attestation) {
    if (attestation.entry.sequence % 2 == 0) {
      ++attestation.entry.last_slot;
    } else {
      attestation.digest.front() ^= 1U;
    }
  }

  // Withholds it, or moves it to the next slot with a valid MAC of every liar. The other
  // positions repeat this replica's.
  void falsify_acknowledgment(wire::LinkId link, ClientId client,
                              sequencer::Acknowledgment acknowledgment) {
    const LieContext& context = get_context();
    const sequencer::ClientState* state = context.core.get_state_machine().find_client(client);
    if (state == nullptr || draw_below(2) == 0) {
      count_lie();
      return;
    }
    ++acknowledgment.entry.last_slot;
    const sequencer::MacInput input =
        sequencer::make_mac_input({acknowledgment.entry, acknowledgment.term, state->digest});
    const std::map<ReplicaId, crypto::MacKey>& keys = get_mac_keys(client, state->key);
    for (const auto& [replica, key] : keys) {
      acknowledgment.replicas |= sequencer::to_mask(replica);
    }
    Bytes macs;
    for (ReplicaId replica; replica.value < context.config.get_replica_count(); ++replica.value) {
      if ((acknowledgment.replicas & sequencer::to_mask(replica)) != 0) {
        append_bytes(macs,
                     keys.at(keys.contains(replica) ? replica : context.self).compute_mac(input));
      }
    }
    acknowledgment.macs = macs;
    send_lie(link, acknowledgment);
  }

  const std::map<ReplicaId, crypto::MacKey>& get_mac_keys(ClientId client,
                                                          const crypto::PublicKey& client_key) {
    std::map<ReplicaId, crypto::MacKey>& mac_keys = mac_keys_[client];
    for (const auto& [replica, key] : collect_keys()) {
      if (!mac_keys.contains(replica)) {
        mac_keys.emplace(
            replica, sequencer::derive_mac_key(key, client_key, get_context().config.id).value());
      }
    }
    return mac_keys;
  }

  [[nodiscard]] uint64_t get_future_own_term() const {
    const LieContext& context = get_context();
    const uint64_t replica_count = context.config.get_replica_count();
    return (context.epoch.term / replica_count + 1000) * replica_count + context.self.value;
  }

  std::map<ClientId, std::map<ReplicaId, crypto::MacKey>> mac_keys_;
};

}  // namespace

std::unique_ptr<Lie> make_false_acknowledgment(LieContext& context) {
  return std::make_unique<FalseAcknowledgment>(context);
}

}  // namespace fenceline::faulty
