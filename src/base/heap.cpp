#include "base/heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdlib>
#include <thread>

#include "base/bytes.h"

namespace fenceline {
namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;
// The step by which an arena grows.
constexpr int kArenaGrowthBytes = kMiB;

// It changes no content, so malloc may use the pages meanwhile. Each call blocks the process's
// other calls of mmap, so it covers one huge page.
void populate_pages(uint8_t* begin, size_t size_bytes) {
  for (size_t offset = 0; offset < size_bytes; offset += kHugePageBytes) {
    ::madvise(begin + offset, std::min(kHugePageBytes, size_bytes - offset), MADV_POPULATE_WRITE);
  }
}

}  // namespace

void reserve_heap(size_t size_bytes) {
  // Another allocator, such as a sanitizer's, refuses these.
  if (::mallopt(M_MMAP_MAX, 0) != 1 || ::mallopt(M_TRIM_THRESHOLD, -1) != 1) {
    return;
  }
  void* block = nullptr;
  if (::posix_memalign(&block, kHugePageBytes, size_bytes) == 0) {
    ::madvise(block, size_bytes, MADV_HUGEPAGE);
    std::thread(populate_pages, static_cast<uint8_t*>(block), size_bytes).detach();
    std::free(block);
  }
  ::mallopt(M_TOP_PAD, kArenaGrowthBytes);
}

}  // namespace fenceline
