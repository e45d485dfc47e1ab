#include "client/routing/link_verifier.h"

namespace fenceline::client {

void LinkVerifier::on_link_up(wire::LinkId link, ReplicaId replica) {
  const config::KeyAttestationRequest request{context_.host.generate_random<crypto::Digest>()};
  links_[replica] = {request.nonce};
  context_.host.send(link, request);
}

LinkVerifier::HoldResult LinkVerifier::hold_frame(ReplicaId sender, ByteView frame) {
  const auto found = links_.find(sender);
  if (found == links_.end()) {
    return HoldResult::kLinkVerified;
  }
  if (UnverifiedLink& link = found->second; link.held_bytes + frame.size() <= kMaxHeldBytes) {
    link.held_bytes += frame.size();
    link.held_frames.push_back(copy_bytes(frame));
    return HoldResult::kHeld;
  }
  return HoldResult::kDropped;
}

std::optional<std::vector<Bytes>> LinkVerifier::verify_link(
    ReplicaId sender, const config::KeyAttestationReply& reply) {
  const auto found = links_.find(sender);
  if (found == links_.end()) {
    return std::nullopt;
  }
  const config::ClusterConfig& config =
      context_.latest_config != nullptr ? context_.latest_config->get_config() : context_.config;
  const auto versions = config::verify_key_attestations(config, found->second.nonce, reply);
  if (!versions) {
    return std::nullopt;
  }
  for (ReplicaId id; id.value < versions->size(); ++id.value) {
    replicas_.exclude_keys_below(id, (*versions)[id.value]);
  }
  return std::move(links_.extract(found).mapped().held_frames);
}

}  // namespace fenceline::client
