// The replaced client keys that no registry change may register again. Part of LogState.
//
// Invariant: the set only grows. Limit: kMaxRetiredKeys; a further replacement has no effect.
// Thread: that of its owner.
#pragma once

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/fields.h"
#include "crypto/keys.h"

namespace fenceline::session {

// They add 2 MiB to a checkpoint.
inline constexpr size_t kMaxRetiredKeys = 262'144;

struct RetiredKeys {
  // The first 8 bytes of each key, in ascending order.
  std::vector<uint64_t> prefixes;
  FENCELINE_FIELDS(prefixes)

  [[nodiscard]] bool is_full() const { return prefixes.size() >= kMaxRetiredKeys; }
  [[nodiscard]] bool contains_key(const crypto::PublicKey& key) const {
    return std::ranges::binary_search(prefixes, get_prefix(key));
  }
  void add_key(const crypto::PublicKey& key) {
    if (!contains_key(key)) {
      prefixes.insert(std::ranges::lower_bound(prefixes, get_prefix(key)), get_prefix(key));
    }
  }

 private:
  [[nodiscard]] static uint64_t get_prefix(const crypto::PublicKey& key) {
    uint64_t prefix = 0;
    std::memcpy(&prefix, key.data(), sizeof(prefix));
    return prefix;
  }
};

}  // namespace fenceline::session
