// Messages that multiplex the links of many clients over one link to a replica.
//
// A client turns its link into a *carrier*. Each *channel* of a carrier is the link of one client,
// which proves its own key. The key that dialed the carrier gives no access to a channel.
// See journal/shared-links.md.
#pragma once

#include <variant>

#include "session/session_crypto.h"
#include "wire/message.h"

namespace fenceline::session {

// The client side chooses it, and never reuses it on a carrier.
using ChannelId = Id<struct ChannelTag, uint64_t>;
using Challenge = std::array<uint8_t, 16>;

// Client to replica. Only CarrierClientMessage frames may follow.
struct CarrierRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 96;
};

// The reply to CarrierRequest.
struct CarrierChallenge {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 97;
  Challenge challenge{};
  FENCELINE_FIELDS(challenge)
};

// Client to replica. The reply is ChannelAccept or ChannelClose, which ChannelPending can precede.
struct ChannelRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 98;
  ChannelId channel;
  crypto::PublicKey client_key{};
  // Covers make_proof_input, under derive_mac_key of `client_key` and the replica's key.
  crypto::Mac proof{};
  FENCELINE_FIELDS(channel, client_key, proof)
};

struct ChannelAccept {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 99;
  ChannelId channel;
  FENCELINE_FIELDS(channel)
};

// In either direction. It has no reply, and later frames of `channel` are ignored.
struct ChannelClose {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 100;
  ChannelId channel;
  // From a replica: after a registry barrier, it does not know the key of the ChannelRequest.
  bool is_key_refused = false;
  FENCELINE_FIELDS(channel, is_key_refused)
};

// In either direction: one frame of session/client_protocol.h.
struct ChannelFrame {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 101;
  ChannelId channel;
  ByteView frame;
  FENCELINE_FIELDS(channel, frame)
};

inline constexpr size_t kChannelHeaderBytes = 1 + sizeof(ChannelId) + sizeof(uint32_t);

// Writes what precedes the `frame_size` bytes of ChannelFrame::frame.
inline void write_channel_header(wire::Writer& writer, ChannelId channel, uint32_t frame_size) {
  writer.write(ChannelFrame::kType, channel, frame_size);
}

// The request waits for a registry barrier. This tells that wait from a silent link.
struct ChannelPending {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 102;
};

using CarrierClientMessage = std::variant<ChannelFrame, ChannelRequest, ChannelClose>;
using CarrierReplicaMessage =
    std::variant<ChannelFrame, CarrierChallenge, ChannelAccept, ChannelClose, ChannelPending>;

using ProofInput = std::array<uint8_t, sizeof(Challenge) + sizeof(ChannelId)>;
// An ingress sees the other replicas' MACs on messages of these sizes, under the same keys.
static_assert(sizeof(ProofInput) != sizeof(MacInput) &&
              sizeof(ProofInput) != sizeof(crypto::Digest));

[[nodiscard]] inline ProofInput make_proof_input(const Challenge& challenge, ChannelId channel) {
  ProofInput input;
  wire::Writer(input).write(challenge, channel);
  return input;
}

}  // namespace fenceline::session
