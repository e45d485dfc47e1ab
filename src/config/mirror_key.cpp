#include "config/mirror_key.h"

#include "config/config_signatures.h"

namespace fenceline::config {
namespace {

// From the lowest bit on, a key_version has the identifier, the standby flag and the number.
constexpr uint64_t kStandbyFlag = 16;
constexpr uint64_t kVersionsPerNumber = 2 * kStandbyFlag;
static_assert(kMaxMirrorCount <= kStandbyFlag);

}  // namespace

std::optional<MirrorGrant> decode_mirror_grant(uint64_t key_version) {
  const MirrorGrant grant{key_version / kVersionsPerNumber,
                          {static_cast<uint32_t>(key_version % kStandbyFlag)},
                          (key_version & kStandbyFlag) != 0};
  return grant.number >= MirrorGrant::kMinNumber ? std::optional(grant) : std::nullopt;
}

uint64_t choose_grant_number(const ClusterConfig& config, uint64_t node_number, WallTime now) {
  uint64_t known_number = std::max(node_number, MirrorGrant::kMinNumber);
  for (const auto& [id, mirror] : config.mirrors) {
    known_number = std::max(known_number, mirror.node.key_version / kVersionsPerNumber);
  }
  return std::max<uint64_t>(known_number + 1, now.time_since_epoch() / std::chrono::minutes(1));
}

void sign_mirror_key(ClusterConfig& config, MirrorId id, uint64_t number,
                     const crypto::PrivateKey& operator_key) {
  NodeConfig& node = config.mirrors.at(id).node;
  node.key_version =
      number * kVersionsPerNumber + (config.is_standby_mirror(id) ? kStandbyFlag : 0) + id.value;
  sign_node_key(config.id, kUnlistedMirrorPrincipal, node, operator_key);
}

void sign_standby_mirror_keys(ClusterConfig& config, uint64_t number,
                              const crypto::PrivateKey& operator_key) {
  for (const MirrorId id : config.list_standby_mirrors()) {
    sign_mirror_key(config, id, number, operator_key);
  }
}

std::optional<Principal> identify_mirror(const ClusterConfig& config,
                                         const wire::CertifiedKey& key) {
  if (!is_authentic_key(config, kUnlistedMirrorPrincipal, key)) {
    return std::nullopt;
  }
  const std::optional<MirrorGrant> grant = decode_mirror_grant(key.version);
  return grant ? to_principal(grant->id) : kUnlistedMirrorPrincipal;
}

}  // namespace fenceline::config
