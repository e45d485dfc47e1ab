#include "learner/certificate.h"

#include <algorithm>

#include "migration/trust_grant.h"

namespace fenceline::learner {
namespace {

constexpr std::string_view kOpeningDomain = "fenceline opening v1";

bool has_witness_quorum(const Certificate& certificate, const config::ClusterConfig& config) {
  const auto& signatures = certificate.signatures;
  const auto is_out_of_order = [](const OpeningSignature& left, const OpeningSignature& right) {
    return left.replica >= right.replica;
  };
  return signatures.size() == config.get_quorums().witness &&
         std::ranges::adjacent_find(signatures, is_out_of_order) == signatures.end();
}

}  // namespace

crypto::Signature sign_opening(const Opening& opening, const config::ClusterId& cluster_id,
                               const crypto::PrivateKey& key) {
  return key.sign(kOpeningDomain, wire::encode(cluster_id, opening));
}

bool verify_opening(const Opening& opening, const config::ClusterId& cluster_id,
                    const crypto::PublicKey& key, const crypto::Signature& signature) {
  return crypto::verify_signature(key, kOpeningDomain, wire::encode(cluster_id, opening),
                                  signature);
}

bool verify_certificate(const Certificate& certificate, Epoch epoch,
                        const config::ClusterConfig& config, const ReplicaKeys& keys) {
  const auto is_valid = [&](const OpeningSignature& entry) {
    return entry.replica.value < keys.size() &&
           verify_opening(certificate.opening, config.id, keys[entry.replica.value],
                          entry.signature);
  };
  return certificate.version == Certificate::kVersion && certificate.opening.epoch == epoch &&
         (certificate.version_1_grant ? migration::is_signed_under_grant(certificate, config)
                                      : has_witness_quorum(certificate, config)) &&
         std::ranges::all_of(certificate.signatures, is_valid);
}

}  // namespace fenceline::learner
