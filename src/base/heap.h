// Keeps page faults and TLB shootdowns off a latency-critical thread; see journal/heap.md.
#pragma once

#include <cstddef>

namespace fenceline {

// Makes `size_bytes` of the calling thread's heap resident, in huge pages if the system has them.
// That can take seconds on a virtual machine, so it happens in the background.
// malloc then never returns memory to the system, in any thread, so a library must not call this.
// It does nothing under a sanitizer.
void reserve_heap(size_t size_bytes);

}  // namespace fenceline
