// Collects the output of one round. Unlike Bytes, it does not clear what its caller overwrites.
//
// Its capacity follows the recent sizes, so that one burst does not enlarge each of many buffers
// permanently, and alternating sizes do not reallocate it. Thread: that of its owner.
#pragma once

#include <cstring>
#include <memory>
#include <utility>

#include "base/bytes.h"

namespace fenceline::net {

class OutputBuffer {
 public:
  // Appends `size` bytes of unspecified value, and returns them. Earlier views become invalid.
  [[nodiscard]] MutableByteView allocate_bytes(size_t size) {
    if (size > capacity_ - size_) {
      capacity_ = std::max({size_ + size, 2 * capacity_, recent_size_});
      auto data = std::make_unique_for_overwrite<uint8_t[]>(capacity_);  // NOLINT(*-c-arrays)
      std::copy_n(data_.get(), size_, data.get());
      data_ = std::move(data);
    }
    return {data_.get() + std::exchange(size_, size_ + size), size};
  }

  // Empties the buffer. It frees a capacity above `max_capacity`, or far above the recent sizes.
  void recycle(size_t max_capacity) {
    recent_size_ = std::min(std::max(size_, recent_size_ - recent_size_ / 6), max_capacity);
    size_ = 0;
    if (capacity_ > std::min(max_capacity, kKiB + 8 * recent_size_)) {
      data_.reset();
      capacity_ = 0;
    }
  }

  // Each buffer keeps its own record of the recent sizes.
  void swap_contents(OutputBuffer& other) {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

  [[nodiscard]] ByteView get_bytes() const { return {data_.get(), size_}; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t capacity() const { return capacity_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

 private:
  std::unique_ptr<uint8_t[]> data_;  // NOLINT(*-c-arrays)
  size_t size_ = 0;
  size_t capacity_ = 0;
  // The maximum of the sizes at recycle, which decays with each call.
  size_t recent_size_ = 0;
};

}  // namespace fenceline::net
