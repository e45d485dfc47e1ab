#include "config/client_controls.h"

#include <algorithm>

#include <fmt/format.h>

#include "config/cluster_config.h"

namespace fenceline::config {

ClientSet ClientSet::create(std::vector<ClientId> clients, bool is_complement) {
  std::ranges::sort(clients);
  clients.erase(std::unique(clients.begin(), clients.end()), clients.end());
  return {is_complement, std::move(clients)};
}

bool ClientSet::is_valid() const {
  return std::ranges::adjacent_find(clients, std::greater_equal()) == clients.end() &&
         (clients.empty() || clients.back().value < kMaxClientCount);
}

bool ClientSet::contains_client(ClientId client) const {
  return std::ranges::binary_search(clients, client) != is_complement;
}

ClientSet ClientSet::intersect_with(const ClientSet& other) const {
  ClientSet result{.is_complement = is_complement && other.is_complement};
  std::ranges::set_union(clients, other.clients, std::back_inserter(result.clients));
  std::erase_if(result.clients, [&](ClientId client) {
    return (contains_client(client) && other.contains_client(client)) == result.is_complement;
  });
  return result;
}

std::string describe_limit(const RateLimit& limit) {
  const std::string orders = fmt::format("{} orders/s", limit.orders_per_second);
  const std::string bytes = fmt::format("{} bytes/s", limit.bytes_per_second);
  if (limit.bytes_per_second == 0) {
    return limit.orders_per_second == 0 ? "no limit" : orders;
  }
  return limit.orders_per_second == 0 ? bytes : fmt::format("{} and {}", orders, bytes);
}

std::string describe_clients(const ClientSet& set) {
  constexpr size_t kMaxListedCount = 16;
  std::string list;
  for (size_t index = 0; index < std::min(set.clients.size(), kMaxListedCount); ++index) {
    list += fmt::format("{}{}", index == 0 ? "" : ", ", set.clients[index].value);
  }
  if (set.clients.size() > kMaxListedCount) {
    list += fmt::format(" and {} more", set.clients.size() - kMaxListedCount);
  }
  if (set.clients.empty()) {
    return set.is_complement ? "all clients" : "no client";
  }
  if (set.is_complement) {
    return "all clients except " + list;
  }
  return (set.clients.size() == 1 ? "client " : "clients ") + list;
}

}  // namespace fenceline::config
