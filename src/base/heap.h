// Keeps page faults and TLB shootdowns off a latency-critical thread; see journal/heap.md.
//
// Thread: any. A background thread for each reservation takes the page faults.
#pragma once

#include <cstddef>

namespace fenceline {

enum class HeapResidency {
  kImmediate,
  // A page becomes resident shortly before it is likely to be used, so an idle process stays small.
  kAheadOfUse,
};

// Reserves `size_bytes` of the calling thread's heap, in huge pages if the system has them, and
// makes them resident. That can take seconds on a virtual machine, so it happens in the background.
// malloc then never returns memory to the system, in any thread, so a library must not call this.
// It does nothing under a sanitizer.
void reserve_heap(size_t size_bytes, HeapResidency residency = HeapResidency::kImmediate);

}  // namespace fenceline
