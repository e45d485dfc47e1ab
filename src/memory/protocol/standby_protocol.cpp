#include "memory/protocol/standby_protocol.h"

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

}  // namespace fenceline::memory
