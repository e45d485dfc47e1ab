#include "memory/protocol/checkpoint.h"

namespace fenceline::memory {
namespace {

constexpr std::string_view kCheckpointDomain = "fenceline checkpoint v1";

}  // namespace

crypto::Signature sign_checkpoint(const Checkpoint& checkpoint, const config::ClusterId& cluster_id,
                                  const crypto::PrivateKey& key) {
  return key.sign(kCheckpointDomain, wire::encode(cluster_id, checkpoint));
}

bool verify_checkpoint(const Checkpoint& checkpoint, const config::ClusterId& cluster_id,
                       const crypto::PublicKey& key, const crypto::Signature& signature) {
  return crypto::verify_signature(key, kCheckpointDomain, wire::encode(cluster_id, checkpoint),
                                  signature);
}

}  // namespace fenceline::memory
