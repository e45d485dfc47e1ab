#include "base/huge_page_resource.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/bytes.h"

namespace fenceline {
namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;

class HugePageResource final : public std::pmr::memory_resource {
  // The size and the alignment of the block for a request.
  static std::pair<size_t, size_t> compute_layout(size_t size_bytes, size_t alignment) {
    if (size_bytes < kHugePageBytes / 2) {
      return {size_bytes, alignment};
    }
    return {((size_bytes - 1) / kHugePageBytes + 1) * kHugePageBytes,
            std::max(alignment, kHugePageBytes)};
  }

  void* do_allocate(size_t size_bytes, size_t alignment) override {
    const auto [block_bytes, block_alignment] = compute_layout(size_bytes, alignment);
    void* block = std::pmr::new_delete_resource()->allocate(block_bytes, block_alignment);
    if (block_alignment >= kHugePageBytes) {
      ::madvise(block, block_bytes, MADV_HUGEPAGE);
    }
    return block;
  }

  void do_deallocate(void* block, size_t size_bytes, size_t alignment) override {
    const auto [block_bytes, block_alignment] = compute_layout(size_bytes, alignment);
    std::pmr::new_delete_resource()->deallocate(block, block_bytes, block_alignment);
  }

  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }
};

}  // namespace

std::pmr::memory_resource* get_huge_page_resource() {
  // It is never destroyed, because exit handlers can still use it.
  static auto* const resource = new HugePageResource;
  return resource;
}

}  // namespace fenceline
