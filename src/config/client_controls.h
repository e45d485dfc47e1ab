// The operator's controls over clients: rate limits and suspensions. Value types, usable on any
// thread.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"

namespace fenceline::config {

// 0 is no limit.
struct RateLimit {
  uint32_t orders_per_second = 0;
  // Of the orders' payloads.
  uint32_t bytes_per_second = 0;
  FENCELINE_FIELDS(orders_per_second, bytes_per_second)

  [[nodiscard]] bool is_unlimited() const { return *this == RateLimit{}; }

  friend bool operator==(const RateLimit&, const RateLimit&) = default;
};

// A set of client identifiers, registered or not.
struct ClientSet {
  // The set holds every identifier except `clients`.
  bool is_complement = false;
  // Strictly ascending.
  std::vector<ClientId> clients;
  FENCELINE_FIELDS(is_complement, clients)

  // `clients` can be in any order, and hold duplicates.
  [[nodiscard]] static ClientSet create(std::vector<ClientId> clients, bool is_complement = false);

  // Whether `clients` is strictly ascending and below kMaxClientCount. The other methods need that.
  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] bool is_empty() const { return !is_complement && clients.empty(); }
  [[nodiscard]] bool contains_client(ClientId client) const;
  [[nodiscard]] ClientSet get_complement() const { return {!is_complement, clients}; }
  [[nodiscard]] ClientSet intersect_with(const ClientSet& other) const;
  [[nodiscard]] ClientSet unite_with(const ClientSet& other) const {
    return get_complement().intersect_with(other.get_complement()).get_complement();
  }

  friend bool operator==(const ClientSet&, const ClientSet&) = default;
};

// Such as "100 orders/s and 6400 bytes/s".
[[nodiscard]] std::string describe_limit(const RateLimit& limit);
// Such as "client 3" or "all clients except 0, 1". It abbreviates a long list.
[[nodiscard]] std::string describe_clients(const ClientSet& set);

}  // namespace fenceline::config
