#include "client/routing/link_verifier.h"

namespace fenceline::client {

void LinkVerifier::on_link_up(wire::LinkId link, ReplicaId replica) {
  request_attestation(links_[replica] = {link});
}

void LinkVerifier::request_attestation(Link& link) {
  const config::KeyAttestationRequest request{context_.host.generate_random<crypto::Digest>()};
  link.nonce = request.nonce;
  link.request_time = context_.host.get_uptime();
  // The random part keeps the clients of one thread from checking signatures at the same time.
  link.renewal_time = link.request_time + config::kMinKeyAttestationInterval +
                      config::kMinKeyAttestationInterval * request.nonce.front() / UINT8_MAX;
  context_.host.send(link.id, request);
}

LinkVerifier::HoldResult LinkVerifier::hold_frame(ReplicaId sender, ByteView frame) {
  const auto found = links_.find(sender);
  FENCELINE_CHECK(found != links_.end());
  Link& link = found->second;
  const Duration now = context_.host.get_uptime();
  if (!link.nonce && now >= link.renewal_time) {
    request_attestation(link);
  }
  if (now < link.expiry_time) {
    return HoldResult::kLinkVerified;
  }
  if (link.held_bytes + frame.size() <= kMaxHeldBytes) {
    link.held_bytes += frame.size();
    link.held_frames.push_back(copy_bytes(frame));
    return HoldResult::kHeld;
  }
  return HoldResult::kDropped;
}

std::optional<std::vector<Bytes>> LinkVerifier::verify_link(
    ReplicaId sender, const config::KeyAttestationReply& reply) {
  const auto found = links_.find(sender);
  FENCELINE_CHECK(found != links_.end());
  Link& link = found->second;
  if (!link.nonce) {
    return std::nullopt;
  }
  const config::ClusterConfig& config =
      context_.latest_config != nullptr ? context_.latest_config->get_config() : context_.config;
  const auto versions = config::verify_key_attestations(config, *link.nonce, reply);
  if (!versions) {
    return std::nullopt;
  }
  for (ReplicaId id; id.value < versions->size(); ++id.value) {
    replicas_.exclude_keys_below(id, (*versions)[id.value]);
  }
  link.nonce.reset();
  link.expiry_time = link.request_time + config::kKeyAttestationLifetime;
  link.held_bytes = 0;
  return std::exchange(link.held_frames, {});
}

}  // namespace fenceline::client
