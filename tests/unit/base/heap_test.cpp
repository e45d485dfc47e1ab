#include "base/heap.h"

#include <malloc.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/time.h"

namespace fenceline {
namespace {

size_t read_resident_bytes() {
  size_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * ::getpagesize();
}

bool wait_until_resident(size_t size_bytes) {
  const TimePoint deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (read_resident_bytes() < size_bytes && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return read_resident_bytes() >= size_bytes;
}

TEST(HeapTest, PagesBecomeResidentAheadOfTheirUseAndKeepTheirContent) {
  if (::mallopt(M_MMAP_MAX, 0) != 1 || ::mallinfo2().uordblks == 0) {
    GTEST_SKIP() << "a sanitizer has replaced malloc";
  }
  const size_t start_bytes = read_resident_bytes();
  reserve_heap(160 * kMiB, HeapResidency::kAheadOfUse);
  ASSERT_TRUE(wait_until_resident(start_bytes + 2 * kMiB));

  const Bytes buffer(16 * kMiB, 0x5A);
  EXPECT_TRUE(wait_until_resident(start_bytes + 2 * buffer.size()));
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_LT(read_resident_bytes(), start_bytes + 3 * buffer.size());
  EXPECT_EQ(std::ranges::count(buffer, 0x5A), buffer.size());
}

}  // namespace
}  // namespace fenceline
