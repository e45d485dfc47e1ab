#include "session/lease_table.h"

#include <algorithm>

namespace fenceline::session {
namespace {

using Leases = std::vector<LeaseTable::Lease>;

Leases::iterator find_or_insert_lease(Leases& leases, const crypto::PublicKey& key) {
  const auto lease = std::ranges::lower_bound(leases, key, {}, &LeaseTable::Lease::key);
  return lease != leases.end() && lease->key == key ? lease
                                                    : leases.insert(lease, LeaseTable::Lease{key});
}

}  // namespace

void LeaseTable::add_session(const crypto::PublicKey& key, ClientId client) {
  find_or_insert_lease(leases, key)->clients.push_back(client);
}

void LeaseTable::remove_session(const crypto::PublicKey& key, ClientId client) {
  const auto lease = find_or_insert_lease(leases, key);
  if (const auto position = std::find(lease->clients.rbegin(), lease->clients.rend(), client);
      position != lease->clients.rend()) {
    lease->clients.erase(std::prev(position.base()));
  }
  if (lease->clients.empty()) {
    leases.erase(lease);
  }
}

const LeaseTable::Lease* LeaseTable::find_lease(const crypto::PublicKey& key) const {
  const auto lease = std::ranges::lower_bound(leases, key, {}, &Lease::key);
  return lease != leases.end() && lease->key == key ? &*lease : nullptr;
}

void LeaseTable::renew_lease(const crypto::PublicKey& key, Duration time) {
  Duration& proven_time = find_or_insert_lease(leases, key)->proven_time;
  proven_time = std::max(proven_time, time);
}

std::vector<ClientId> LeaseTable::find_expired_sessions(
    Duration lease_time, const std::vector<ClientState>& clients) const {
  const Duration cutoff_time = lease_time - kLeaseDuration;
  const auto was_opened_before_cutoff = [&](ClientId client) {
    return client.value < clients.size() &&
           clients[client.value].lease.value_or(SessionLease{}).opening_time <= cutoff_time;
  };
  std::vector<ClientId> expired_clients;
  for (const Lease& lease : leases) {
    if (lease.proven_time <= cutoff_time) {
      std::ranges::copy_if(lease.clients, std::back_inserter(expired_clients),
                           was_opened_before_cutoff);
    }
  }
  // In this order, remove_session takes constant time.
  std::reverse(expired_clients.begin(), expired_clients.end());
  return expired_clients;
}

}  // namespace fenceline::session
