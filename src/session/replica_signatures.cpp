#include "session/replica_signatures.h"

#include "config/config_signatures.h"

namespace fenceline::session {
namespace {

constexpr std::string_view kBundleDomain = "fenceline bundle v2";

// Formats after the base format keep its domain.
std::string get_clock_domain(FormatLevel format) {
  return "fenceline clock v" + std::to_string(std::min(format, wire::kBaseFormat));
}

Bytes encode_clock(const config::ClusterId& cluster, const ClockStatement& statement) {
  return wire::encode(cluster, statement.replica, statement.batch_count, statement.time,
                      statement.lease_time, statement.generation);
}

Bytes encode_bundle(const config::ClusterId& cluster, const Bundle& bundle,
                    std::optional<uint64_t> signing_term) {
  return wire::encode(cluster, bundle.ingress, bundle.number, signing_term,
                      crypto::compute_digest(bundle.entries));
}

}  // namespace

ClockStatement ReplicaSigner::sign_clock(uint64_t batch_count, WallTime time, Duration lease_time,
                                         uint64_t generation) const {
  ClockStatement statement{self_, batch_count, time, lease_time, generation};
  statement.signature =
      sign_message(get_clock_domain(wire::kBaseFormat), encode_clock(config_.id, statement));
  return statement;
}

BundleSignature ReplicaSigner::sign_bundle(const Bundle& bundle,
                                           std::optional<uint64_t> signing_term) const {
  return {signing_term,
          sign_message(kBundleDomain, encode_bundle(config_.id, bundle, signing_term))};
}

ReplicaSignature ReplicaSigner::sign_message(std::string_view domain, ByteView message) const {
  return {config_.get_node(to_principal(self_)).get_certified_key(), key_.sign(domain, message)};
}

bool ReplicaKeys::verify_clock(const config::ClusterConfig& config, const ClockStatement& statement,
                               FormatLevel format_version) const {
  return verify_message(config, statement.generation, statement.replica,
                        get_clock_domain(format_version), encode_clock(config.id, statement),
                        statement.signature);
}

bool ReplicaKeys::verify_bundle(const config::ClusterConfig& config, const Bundle& bundle,
                                uint64_t generation) const {
  return bundle.signature &&
         verify_message(config, generation, bundle.ingress, kBundleDomain,
                        encode_bundle(config.id, bundle, bundle.signature->signing_term),
                        bundle.signature->signature);
}

bool ReplicaKeys::record_key(ReplicaId replica, const wire::CertifiedKey& key) {
  const bool is_newer = is_newer_key(replica, key);
  if (is_newer) {
    keys_.resize(std::max<size_t>(keys_.size(), replica.value + 1));
    keys_[replica.value] = key;
  }
  return is_newer;
}

const wire::CertifiedKey* ReplicaKeys::find_key(ReplicaId replica) const {
  if (replica.value >= keys_.size()) {
    return nullptr;
  }
  const std::optional<wire::CertifiedKey>& key = keys_[replica.value];
  return key ? &*key : nullptr;
}

bool ReplicaKeys::is_newer_key(ReplicaId replica, const wire::CertifiedKey& key) const {
  const wire::CertifiedKey* recorded = find_key(replica);
  return recorded == nullptr || key.version > recorded->version;
}

bool ReplicaKeys::verify_message(const config::ClusterConfig& config, uint64_t generation,
                                 ReplicaId replica, std::string_view domain, ByteView message,
                                 const ReplicaSignature& signature) const {
  const uint64_t membership = config::get_generation_membership(generation);
  if (!config.has_membership(membership) ||
      replica.value >= config.get_membership(membership).replica_keys.size() ||
      config::get_key_membership(signature.key.version) != membership) {
    return false;
  }
  const bool is_valid_key =
      is_newer_key(replica, signature.key)
          ? config::is_authentic_key(config, to_principal(replica), signature.key)
          : find_key(replica)->key == signature.key.key;
  return is_valid_key &&
         crypto::verify_signature(signature.key.key, domain, message, signature.value);
}

}  // namespace fenceline::session
