// The last few results of an expensive pure function.
//
// Limit: kCapacity values; a new one replaces the oldest. Thread: that of its owner.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <utility>

namespace fenceline {

template <typename Key, typename Value, size_t kCapacity>
class RecentValues {
 public:
  // Returns `compute_value()`, or its earlier result for `key`.
  template <typename Function>
  [[nodiscard]] Value get_or_compute(const Key& key, Function compute_value) {
    for (const std::optional<std::pair<Key, Value>>& entry : entries_) {
      if (entry && entry->first == key) {
        return entry->second;
      }
    }
    const Value value = compute_value();
    entries_[insertion_count_++ % kCapacity].emplace(key, value);
    return value;
  }

 private:
  std::array<std::optional<std::pair<Key, Value>>, kCapacity> entries_;
  size_t insertion_count_ = 0;
};

}  // namespace fenceline
