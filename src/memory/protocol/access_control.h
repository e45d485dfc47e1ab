// Applies the operator's access list to the incoming links of a memory node or a mirror: it
// identifies their keys, names the links that a new list revokes, and passes each list on to the
// connected mirrors.
//
// Invariant: the list is authentic, and its version never falls. Thread: the core's.
#pragma once

#include <map>

#include "memory/protocol/protocol.h"
#include "wire/endpoint.h"

namespace fenceline::memory {

class AccessControl {
 public:
  explicit AccessControl(wire::Host& host) : host_(host) {}

  // These three implement their namesakes in wire::Endpoint.
  [[nodiscard]] std::optional<Principal> identify_peer(const config::ClusterConfig& config,
                                                       const crypto::PublicKey& key) const;
  [[nodiscard]] std::optional<Principal> identify_certified_peer(
      const config::ClusterConfig& config, const wire::CertifiedKey& key) const;
  [[nodiscard]] bool is_key_revoked(const config::ClusterConfig& config,
                                    const crypto::PublicKey& key) const;

  // `link` is incoming.
  void add_link(wire::LinkId link, Principal peer);
  void remove_link(wire::LinkId link) { links_.erase(link); }

  [[nodiscard]] uint64_t get_version() const { return list_.statement.version; }
  // `list` is authentic, and its version is above get_version(). Returns the links that the caller
  // must close.
  [[nodiscard]] std::vector<wire::LinkId> replace_list(const config::SignedAccessList& list);
  void collect_metrics(Metrics& metrics) const;

 private:
  [[nodiscard]] bool is_subscriber_listed(Principal subscriber) const;

  wire::Host& host_;
  config::SignedAccessList list_;
  // Of subscribers and mirrors.
  std::map<wire::LinkId, Principal> links_;
};

}  // namespace fenceline::memory
