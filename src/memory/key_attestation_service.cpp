#include "memory/key_attestation_service.h"

namespace fenceline::memory {
namespace {

// Bounds the share of the node's thread that lying replicas can take.
constexpr Duration kMinSignatureInterval = std::chrono::milliseconds(1);

}  // namespace

bool KeyAttestationService::handle_frame(wire::LinkId link, ByteView frame) {
  const auto request = wire::decode_message<std::variant<config::RootSignatureRequest>>(
      frame, context_.host.get_link_format(link));
  if (!request ||
      std::get<0>(*request).roots.size() > config::RootSignatureRequest::kMaxRootCount) {
    return false;
  }
  requests_[link] = std::get<0>(*request);
  return true;
}

TimePoint KeyAttestationService::poll() {
  if (requests_.empty() || context_.state.get_published_control().is_waiting) {
    return kNoDeadline;
  }
  if (context_.host.get_time() < next_signature_time_) {
    return next_signature_time_;
  }
  next_signature_time_ = context_.host.get_time() + kMinSignatureInterval;
  std::vector<crypto::Digest> nonces;
  for (const auto& [link, request] : requests_) {
    nonces.insert(nonces.end(), request.roots.begin(), request.roots.end());
  }
  const config::KeyAttestation attestation = config::sign_key_attestation(
      context_.config, context_.id, certified_key_, key_, std::move(nonces));
  for (const auto& [link, request] : std::exchange(requests_, {})) {
    context_.host.send(link, attestation);
  }
  return kNoDeadline;
}

}  // namespace fenceline::memory
