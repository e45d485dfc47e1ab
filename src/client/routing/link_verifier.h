// A client's side of config/key_attestation.h.
//
// Invariant: no MAC from a link reaches the client before it has excluded every replica key that
// was replaced before that link came up. Limit: kMaxHeldBytes for each link; further frames are
// dropped, and the client repeats its requests. Thread: the core's.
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
  struct UnverifiedLink {
    crypto::Digest nonce{};
    std::vector<Bytes> held_frames;
    size_t held_bytes = 0;
  };

  ClientContext& context_;
  ReplicaSet& replicas_;
  // Each replica's latest link, until it is verified.
  std::map<ReplicaId, UnverifiedLink> links_;
};

}  // namespace fenceline::client
