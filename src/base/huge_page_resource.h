// A memory resource that asks for huge pages for its large blocks, so that random accesses to a
// table of many MiB miss no TLB entry. Thread: any.
#pragma once

#include <memory_resource>

namespace fenceline {

// The upstream resource for a pool. It lives as long as the process.
[[nodiscard]] std::pmr::memory_resource* get_huge_page_resource();

}  // namespace fenceline
