#include "client/routing/link_verifier.h"

namespace fenceline::client {
namespace {

const config::ClusterConfig& get_latest_config(const ClientContext& context) {
  return context.latest_config != nullptr ? context.latest_config->get_config() : *context.config;
}

}  // namespace

void LinkVerifier::on_link_up(wire::LinkId link, ReplicaId replica) {
  renew_attestation(replica, links_[replica] = {link}, context_.host.get_uptime());
}

void LinkVerifier::renew_attestation(ReplicaId replica, Link& link, Duration now) {
  if (apply_shared_attestation(replica, link, now)) {
    return;
  }
  const config::KeyAttestationRequest request{context_.host.generate_random<crypto::Digest>()};
  link.nonce = request.nonce;
  link.request_time = now;
  renewal_times_[replica.value] = Duration::min();
  context_.host.send(link.id, request);
}

bool LinkVerifier::apply_shared_attestation(ReplicaId replica, Link& link, Duration now) {
  if (shared_attestation_ == nullptr) {
    return false;
  }
  const SharedKeyAttestation& shared = *shared_attestation_;
  if (shared.request_time < std::max(start_time_, shared.connection_times[replica.value]) ||
      now >= shared.request_time + config::kMinKeyAttestationInterval ||
      !std::ranges::equal(shared.memory_nodes, get_latest_config(context_).memory_nodes, {},
                          &config::NodeConfig::key, &config::NodeConfig::key)) {
    return false;
  }
  apply_attestation(replica, link, shared.request_time, shared.key_versions);
  return true;
}

void LinkVerifier::apply_attestation(ReplicaId replica, Link& link, Duration request_time,
                                     const std::vector<uint64_t>& key_versions) {
  for (ReplicaId id; id.value < key_versions.size(); ++id.value) {
    replicas_.exclude_keys_below(id, key_versions[id.value]);
  }
  link.nonce.reset();
  link.expiry_time = request_time + config::kKeyAttestationLifetime;
  // The offset keeps the clients of one thread from checking signatures at the same time.
  constexpr uint32_t kOffsetCount = 256;
  renewal_times_[replica.value] =
      request_time + config::kMinKeyAttestationInterval +
      config::kMinKeyAttestationInterval * context_.host.generate_random<uint8_t>() / kOffsetCount;
}

LinkVerifier::HoldResult LinkVerifier::hold_frame(ReplicaId sender, ByteView frame) {
  const Duration now = shared_attestation_ != nullptr ? shared_attestation_->delivery_time
                                                      : context_.host.get_uptime();
  if (now < renewal_times_[sender.value]) {
    return HoldResult::kLinkVerified;
  }
  const auto found = links_.find(sender);
  FENCELINE_CHECK(found != links_.end());
  Link& link = found->second;
  if (!link.nonce) {
    renew_attestation(sender, link, now);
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
  const crypto::Digest nonce = *link.nonce;
  if (!apply_shared_attestation(sender, link, context_.host.get_uptime())) {
    const config::ClusterConfig& config = get_latest_config(context_);
    const auto versions = config::verify_key_attestations(config, nonce, reply);
    if (!versions) {
      return std::nullopt;
    }
    apply_attestation(sender, link, link.request_time, *versions);
    if (shared_attestation_ != nullptr && link.request_time > shared_attestation_->request_time) {
      shared_attestation_->request_time = link.request_time;
      shared_attestation_->key_versions = *versions;
      shared_attestation_->memory_nodes = config.memory_nodes;
    }
  }
  link.held_bytes = 0;
  return std::exchange(link.held_frames, {});
}

}  // namespace fenceline::client
