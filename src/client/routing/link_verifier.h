// A client's side of config/key_attestation.h.
//
// Invariant: no MAC from a link reaches the client before it has excluded every replica key that
// was replaced before that link came up, or more than config::kKeyAttestationLifetime ago. Only a
// link that carries MACs renews its attestation, so an idle client has no timer.
// Limit: kMaxHeldBytes for each link; further frames are dropped, and the client repeats its
// requests. Thread: the core's.
#pragma once

#include <map>

#include "client/routing/replica_set.h"

namespace fenceline::client {

class LinkVerifier {
 public:
  static constexpr size_t kMaxHeldBytes = wire::kMaxClientFrameBytes;

  enum class HoldResult : uint8_t { kLinkVerified, kHeld, kDropped };

  LinkVerifier(ClientContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  void on_link_up(wire::LinkId link, ReplicaId replica);
  // `frame` carries MACs. The caller may process it only if the result is kLinkVerified.
  [[nodiscard]] HoldResult hold_frame(ReplicaId sender, ByteView frame);
  // Returns the frames that were held, or nullopt if `reply` is invalid or repeated.
  [[nodiscard]] std::optional<std::vector<Bytes>> verify_link(
      ReplicaId sender, const config::KeyAttestationReply& reply);

 private:
  // Its times are values of wire::Host::get_uptime, which includes a suspension of the host.
  struct Link {
    wire::LinkId id{};
    // Of the unanswered request.
    std::optional<crypto::Digest> nonce;
    Duration request_time{};
    Duration renewal_time{};
    Duration expiry_time = Duration::min();
    std::vector<Bytes> held_frames;
    size_t held_bytes = 0;
  };

  void request_attestation(Link& link);

  ClientContext& context_;
  ReplicaSet& replicas_;
  // Each replica's latest link.
  std::map<ReplicaId, Link> links_;
};

}  // namespace fenceline::client
