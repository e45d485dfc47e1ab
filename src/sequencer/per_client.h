// Tables that are indexed by client identifier and grow on demand.
#pragma once

#include <vector>

#include "base/ids.h"
#include "base/prefetch.h"

namespace fenceline::sequencer {

// `client` must have been registered, which bounds the table by config::kMaxClientCount.
template <typename T>
T& get_or_create(std::vector<T>& table, ClientId client) {
  if (client.value >= table.size()) {
    table.resize(client.value + 1);
  }
  return table[client.value];
}

template <typename T>
[[gnu::always_inline]] inline void prefetch_element(const std::vector<T>& table, ClientId client) {
  if (client.value < table.size()) {
    prefetch_object(table[client.value]);
  }
}

}  // namespace fenceline::sequencer
