#include "base/heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/core_claim.h"
#include "base/signal_blocker.h"

namespace fenceline {
namespace {

// The smallest page size of any supported machine.
constexpr size_t kPageBytes = 4 * kKiB;
constexpr size_t kHugePageBytes = 2 * kMiB;
// The step by which an arena grows.
constexpr int kArenaGrowthBytes = kMiB;
constexpr Duration kScanInterval = std::chrono::milliseconds(10);
// A page that is in use is followed by at least this fraction of the reservation in resident pages.
constexpr size_t kMinLeadDivisor = 80;

// Makes the huge pages of a block resident. malloc and ring buffers both use memory in ascending
// order, so the pages that follow a used range are needed next. As in a file's readahead, the lead
// grows with that range.
class HeapPopulator {
 public:
  HeapPopulator(uint8_t* begin, size_t size_bytes)
      : begin_(begin), states_(size_bytes / kHugePageBytes, PageState::kAbsent) {}

  void populate_all() {
    for (size_t index = 0; index < states_.size(); ++index) {
      populate_page(index);
    }
  }

  void populate_ahead_of_use() {
    while (std::ranges::count(states_, PageState::kAbsent) > 0) {
      mark_used_pages();
      if (!extend_leads()) {
        std::this_thread::sleep_for(kScanInterval);
      }
      core_avoidance_.update_affinity(std::chrono::steady_clock::now());
    }
  }

 private:
  enum class PageState : uint8_t {
    kAbsent,
    kPopulated,
    // Another thread touched it first, as malloc does at the start of a large buffer.
    kTouched,
    // Its second half has content.
    kUsed,
  };

  // Other threads may use the page meanwhile, so every access is atomic and changes no content.
  [[nodiscard]] volatile uint64_t* get_word(size_t index, size_t offset) const {
    return reinterpret_cast<uint64_t*>(begin_ + index * kHugePageBytes + offset);
  }

  // Unlike MADV_POPULATE_WRITE, a page fault does not block the process's mmap and mprotect.
  void populate_page(size_t index) {
    core_avoidance_.update_affinity(std::chrono::steady_clock::now());
    for (size_t offset = 0; offset < kHugePageBytes; offset += kPageBytes) {
      __atomic_fetch_or(get_word(index, offset), 0, __ATOMIC_RELAXED);
    }
    states_[index] = PageState::kPopulated;
  }

  // It takes samples, so it can miss a page that holds mostly zeros.
  [[nodiscard]] bool has_content(size_t index) const {
    constexpr size_t kStrideBytes = 32 * kKiB + sizeof(uint64_t);
    for (size_t offset = kHugePageBytes / 2; offset < kHugePageBytes; offset += kStrideBytes) {
      if (__atomic_load_n(get_word(index, offset), __ATOMIC_RELAXED) != 0) {
        return true;
      }
    }
    return false;
  }

  void mark_used_pages() {
    const size_t flag_count = kHugePageBytes / ::getpagesize();
    residency_flags_.resize(states_.size() * flag_count);
    ::mincore(begin_, states_.size() * kHugePageBytes, residency_flags_.data());
    for (size_t index = 0; index < states_.size(); ++index) {
      PageState& state = states_[index];
      if (state == PageState::kAbsent &&
          std::memchr(&residency_flags_[index * flag_count], 1, flag_count) != nullptr) {
        populate_page(index);
        state = PageState::kTouched;
      }
      if (state != PageState::kAbsent && state != PageState::kUsed && has_content(index)) {
        state = PageState::kUsed;
      }
    }
  }

  // Adds a page to each lead that is too short, and returns whether there was one.
  bool extend_leads() {
    const size_t min_lead = states_.size() / kMinLeadDivisor;
    bool has_extended = false;
    size_t used_count = 0;
    size_t lead_end = 0;
    for (size_t index = 0; index < states_.size(); ++index) {
      used_count = states_[index] == PageState::kUsed ? used_count + 1 : 0;
      if (states_[index] >= PageState::kTouched) {
        lead_end = std::max(lead_end, index + used_count + min_lead + 1);
      } else if (states_[index] == PageState::kAbsent && index < std::exchange(lead_end, 0)) {
        populate_page(index);
        has_extended = true;
      }
    }
    return has_extended;
  }

  uint8_t* begin_;
  std::vector<PageState> states_;
  std::vector<uint8_t> residency_flags_;
  CoreAvoidance core_avoidance_;
};

}  // namespace

void reserve_heap(size_t size_bytes, HeapResidency residency) {
  if (::mallopt(M_MMAP_MAX, 0) != 1 || ::mallopt(M_TRIM_THRESHOLD, -1) != 1) {
    return;
  }
  void* block = nullptr;
  if (::posix_memalign(&block, kHugePageBytes, size_bytes) != 0) {
    return;
  }
  // Another allocator, such as a sanitizer's, may move or unmap the block, and glibc does not count
  // it.
  if (::mallinfo2().uordblks < size_bytes) {
    std::free(block);
    return;
  }
  ::madvise(block, size_bytes, MADV_HUGEPAGE);
  // malloc shrinks a block in place. The rest is never freed, or malloc could unmap the block.
  auto* begin = static_cast<uint8_t*>(std::realloc(block, 1));
  const SignalBlocker signal_blocker;
  std::thread([begin, size_bytes, residency] {
    ::pthread_setname_np(::pthread_self(), "heap-populator");
    HeapPopulator populator(begin, size_bytes);
    if (residency == HeapResidency::kImmediate) {
      populator.populate_all();
    } else {
      populator.populate_ahead_of_use();
    }
  }).detach();
  ::mallopt(M_TOP_PAD, kArenaGrowthBytes);
}

}  // namespace fenceline
