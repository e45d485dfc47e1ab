#include "memory/protocol/standby_protocol.h"

#include "config/mirror_key.h"
#include "crypto/digest.h"

namespace fenceline::memory {

StandbyContacts make_standby_contacts(const config::ClusterConfig& config) {
  StandbyContacts contacts{config.get_membership_number()};
  for (const auto& [id, mirror] : config.mirrors) {
    if (config.is_standby_mirror(id)) {
      contacts.mirrors.push_back({id, mirror.node.get_address(), mirror.node.key});
    }
  }
  return contacts;
}

std::vector<StandbyMirror> list_site_mirrors(const config::ClusterConfig& config) {
  std::vector<StandbyMirror> mirrors;
  for (const auto& [id, mirror] : config.mirrors) {
    if (!mirror.site.empty() && mirror.site == config.site) {
      mirrors.push_back({id, mirror.node.get_address(), mirror.node.key});
    }
  }
  return mirrors;
}

uint64_t find_standby_number(const config::ClusterConfig& config) {
  uint64_t number = 0;
  for (const MirrorId id : config.list_standby_mirrors()) {
    const auto grant = config::decode_mirror_grant(config.mirrors.at(id).node.key_version);
    number = std::max(number, grant ? grant->number : 0);
  }
  return number;
}

uint64_t compute_standby_checksum(const std::vector<StandbyMirror>& mirrors) {
  const crypto::Digest digest = crypto::extend_digest({}, wire::encode(mirrors));
  return wire::decode<uint32_t>(ByteView(digest).first(sizeof(uint32_t))).value_or(0);
}

}  // namespace fenceline::memory
