// "false_ack". Tells clients falsehoods under the real keys of all liars: acknowledgments at the
// wrong slot, closed sessions, stale or future last slots, and records of another client. It also
// withholds acknowledgments, and sends other ingresses wrong MACs.
#include "faulty/lie.h"

namespace fenceline::faulty {
namespace {

void falsify_status(session::ClientStatus& status) {
  const bool is_even = status.last_slot % 2 == 0;
  status = {.last_slot = is_even ? 0 : UINT64_MAX,
            .latest_session = UINT64_MAX,
            .is_key_revoked = is_even};
}

Bytes falsify_answer(ByteView encoded) {
  session::Answer answer = wire::decode<session::Answer>(encoded).value();
  if (auto* status = std::get_if<session::ClientStatus>(&answer)) {
    falsify_status(*status);
  } else if (auto* record = std::get_if<session::EntryRecord>(&answer)) {
    record->client.value ^= 1U;
  } else if (auto* foreign_slot = std::get_if<session::ForeignSlot>(&answer)) {
    foreign_slot->timestamp += std::chrono::seconds(1);
  } else if (auto* attestations = std::get_if<session::Attestations>(&answer)) {
    for (session::Attestation& attestation : attestations->values) {
      attestation.digest.front() ^= 1U;
    }
  } else {
    answer = session::SeriesRecords{};
  }
  return wire::encode(answer);
}

class FalseAcknowledgment final : public Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (const auto request = decode_frame<session::QueryRequest>(frame)) {
      encoded_queries_[{link, request->request_id % session::kMaxPendingQueries}] =
          wire::encode(request->query);
    } else if (const auto query = decode_frame<sequencer::PeerQuery>(frame);
               query && std::holds_alternative<session::StatusQuery>(query->query)) {
      answer_first(link, *query);
    }
    deliver_frame(link, frame);
  }

  void filter_outgoing(wire::LinkId link, Principal peer, ByteView frame) override {
    const ClientId client{peer.index};
    if (auto run = decode_frame<sequencer::MacRun>(frame)) {
      const Bytes macs(run->macs.size());
      run->macs = macs;
      send_lie(link, *run);
    } else if (auto answer = decode_frame<sequencer::PeerAnswer>(frame)) {
      answer->mac = {};
      send_lie(link, *answer);
    } else if (const auto acknowledgment = decode_frame<session::Acknowledgment>(frame)) {
      falsify_acknowledgment(link, client, *acknowledgment);
    } else if (auto reply = decode_frame<session::QueryReply>(frame)) {
      const Bytes encoded = falsify_answer(reply->answer);
      const Bytes& query =
          encoded_queries_[{link, reply->request_id % session::kMaxPendingQueries}];
      const Bytes macs = forge_macs(client, session::compute_answer_digest(client, query, encoded),
                                    reply->replicas);
      send_lie(link, session::QueryReply{reply->request_id, encoded, reply->replicas, macs});
    } else {
      send_frame(link, frame);
    }
  }

 private:
  [[nodiscard]] const session::StateMachine& get_state() const {
    return get_context().core.get_state_machine();
  }

  // A status without a fresh read arrives before those of correct replicas.
  void answer_first(wire::LinkId link, const sequencer::PeerQuery& query) {
    session::ClientStatus status{.last_slot = get_state().get_last_slot()};
    falsify_status(status);
    const crypto::Digest digest = session::compute_answer_digest(
        query.client, wire::encode(query.query), wire::encode(session::Answer(status)));
    send_lie(link, sequencer::PeerAnswer{query.query_id, digest,
                                         compute_mac(get_context().self, query.client_key, digest),
                                         status});
  }

  // Withholds it, or moves it to the next slot.
  void falsify_acknowledgment(wire::LinkId link, ClientId client,
                              session::Acknowledgment acknowledgment) {
    if (draw_below(2) == 0) {
      count_lie();
      return;
    }
    ++acknowledgment.last_slot;
    const session::MacInput input =
        session::make_mac_input({acknowledgment.sequence, acknowledgment.last_slot,
                                 get_state().find_client(client)->digest},
                                acknowledgment.timestamp);
    const Bytes macs = forge_macs(client, input, acknowledgment.replicas);
    acknowledgment.macs = macs;
    send_lie(link, acknowledgment);
  }

  // Adds every liar to `replicas`, with a valid MAC. The other positions repeat this replica's.
  Bytes forge_macs(ClientId client, ByteView message, session::ReplicaMask& replicas) {
    const SharedKeys keys = collect_keys();
    Bytes macs;
    for (ReplicaId replica; replica.value < get_context().config.get_replica_count();
         ++replica.value) {
      if (keys.contains(replica) || (replicas & session::to_mask(replica)) != 0) {
        replicas |= session::to_mask(replica);
        append_bytes(macs, compute_mac(keys.contains(replica) ? replica : get_context().self,
                                       get_state().find_client(client)->key, message));
      }
    }
    return macs;
  }

  crypto::Mac compute_mac(ReplicaId liar, const crypto::PublicKey& client_key, ByteView message) {
    std::optional<crypto::MacKey>& key = mac_keys_[{liar, client_key}];
    if (!key) {
      key = session::derive_mac_key(collect_keys().at(liar), client_key, get_context().config.id);
    }
    return key ? key->compute_mac(message) : crypto::Mac{};
  }

  std::map<std::pair<wire::LinkId, uint64_t>, Bytes> encoded_queries_;
  std::map<std::pair<ReplicaId, crypto::PublicKey>, std::optional<crypto::MacKey>> mac_keys_;
};

}  // namespace

std::unique_ptr<Lie> make_false_acknowledgment(LieContext& context) {
  return std::make_unique<FalseAcknowledgment>(context);
}

}  // namespace fenceline::faulty
