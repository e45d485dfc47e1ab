#include "config/access_list.h"

#include <algorithm>
#include <cstring>

namespace fenceline::config {
namespace {

template <typename Value, typename Projection>
const NamedSubscriber* find_element(const AccessList& list, const Value& value,
                                    Projection projection) {
  const auto found = std::ranges::find(list.subscribers, value, projection);
  return found != list.subscribers.end() ? &*found : nullptr;
}

}  // namespace

Principal NamedSubscriber::get_principal() const {
  uint32_t prefix = 0;
  std::memcpy(&prefix, key.data(), sizeof(prefix));
  return {Role::kSubscriber, prefix | 1};
}

void AccessList::revoke_subscriber(std::string_view name) {
  const auto found = std::ranges::find(subscribers, name, &NamedSubscriber::name);
  if (found == subscribers.end()) {
    return;
  }
  if (revoked_subscriber_keys.size() >= kMaxRevokedSubscriberKeys) {
    revoked_subscriber_keys.erase(revoked_subscriber_keys.begin());
  }
  revoked_subscriber_keys.push_back(found->key);
  subscribers.erase(found);
}

const NamedSubscriber* AccessList::find_subscriber(std::string_view name) const {
  return find_element(*this, name, &NamedSubscriber::name);
}

const NamedSubscriber* AccessList::find_subscriber(const crypto::PublicKey& key) const {
  return find_element(*this, key, &NamedSubscriber::key);
}

const NamedSubscriber* AccessList::find_subscriber(Principal principal) const {
  return find_element(*this, principal, &NamedSubscriber::get_principal);
}

}  // namespace fenceline::config
