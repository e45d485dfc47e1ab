// Hints to load memory into the CPU cache before its use. No address can make them fault.
#pragma once

#include <cstddef>
#include <cstdint>

namespace fenceline {

[[gnu::always_inline]] inline void prefetch_bytes(const void* first_byte, size_t byte_count) {
  constexpr uintptr_t kLineBytes = 64;
  const auto address = reinterpret_cast<uintptr_t>(first_byte);
  // NOLINTBEGIN(performance-no-int-to-ptr): the range need not lie within one object.
#pragma GCC unroll 16
  for (size_t offset = 0; offset < byte_count - 1; offset += kLineBytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(address + offset));
  }
  __builtin_prefetch(reinterpret_cast<const void*>(address + byte_count - 1));
  // NOLINTEND(performance-no-int-to-ptr)
  // GCC deletes a call of a function that only prefetches, unless it is inlined early.
  asm volatile("");
}

template <typename T>
[[gnu::always_inline]] inline void prefetch_object(const T& object) {
  prefetch_bytes(&object, sizeof(T));
}

// Prefetches from the start of `first` to the end of `last`, which lie within one object. `first`
// can be that object.
template <typename First, typename Last>
[[gnu::always_inline]] inline void prefetch_members(const First& first, const Last& last) {
  prefetch_bytes(&first,
                 reinterpret_cast<const char*>(&last + 1) - reinterpret_cast<const char*>(&first));
}

}  // namespace fenceline
