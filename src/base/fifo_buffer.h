// A contiguous first-in, first-out buffer. An element keeps its index for life, and a buffer that
// has reached its working size allocates nothing. Its owner bounds the size.
//
// Any modification invalidates references and spans. Thread: that of its owner.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>

#include "base/check.h"
#include "base/prefetch.h"

namespace fenceline {

template <typename T>
class FifoBuffer {
 public:
  explicit FifoBuffer(uint64_t first_index = 0)
      : storage_index_(first_index), begin_index_(first_index), end_index_(first_index) {}

  [[nodiscard]] uint64_t get_begin_index() const { return begin_index_; }
  [[nodiscard]] uint64_t get_end_index() const { return end_index_; }
  [[nodiscard]] size_t get_size() const { return end_index_ - begin_index_; }
  [[nodiscard]] bool is_empty() const { return get_size() == 0; }
  [[nodiscard]] bool contains_index(uint64_t index) const {
    return index >= begin_index_ && index < end_index_;
  }

  T& operator[](uint64_t index) { return storage_[get_offset(index)]; }
  const T& operator[](uint64_t index) const { return storage_[get_offset(index)]; }
  [[nodiscard]] std::span<const T> get_span(uint64_t first_index, size_t count) const {
    FENCELINE_CHECK(first_index + count <= end_index_);
    return {&(*this)[first_index], count};
  }

  void push_back(const T& element) { append_elements(1).front() = element; }
  // Unlike push_back, it reads no fresh stack copy, which would wait for earlier cache misses.
  template <typename... Fields>
  void emplace_back(const Fields&... fields) {
    new (append_elements(1).data()) T{fields...};
  }
  // Appends `count` elements for the caller to fill.
  [[nodiscard]] std::span<T> append_elements(size_t count) {
    if (end_index_ + count > storage_index_ + capacity_) {
      reserve_elements(get_size() + count);
    }
    end_index_ += count;
    return {storage_.get() + (end_index_ - count - storage_index_), count};
  }

  void pop_front(size_t count = 1) {
    FENCELINE_CHECK(count <= get_size());
    begin_index_ += count;
    if (is_empty()) {
      storage_index_ = begin_index_;
    }
  }

  // Prefetches the first `kByteCount` bytes from the oldest element on.
  template <size_t kByteCount = sizeof(T)>
  [[gnu::always_inline]] void prefetch_front() const {
    prefetch_bytes(storage_.get() + (begin_index_ - storage_index_), kByteCount);
  }

 private:
  [[nodiscard]] size_t get_offset(uint64_t index) const {
    FENCELINE_CHECK(contains_index(index));
    return index - storage_index_;
  }

  // Moves the elements to the start of a storage that `count` elements fill at most by half, so an
  // element moves at most once on average.
  [[gnu::noinline]] void reserve_elements(size_t count) {
    const T* elements = storage_.get() + (begin_index_ - storage_index_);
    if (2 * count <= capacity_) {
      std::copy_n(elements, get_size(), storage_.get());
    } else {
      capacity_ = std::max(2 * count, capacity_ + capacity_ / 2);
      auto storage = std::make_unique_for_overwrite<T[]>(capacity_);
      std::copy_n(elements, get_size(), storage.get());
      storage_ = std::move(storage);
    }
    storage_index_ = begin_index_;
  }

  std::unique_ptr<T[]> storage_;
  size_t capacity_ = 0;
  // The index of storage_[0].
  uint64_t storage_index_;
  uint64_t begin_index_;
  uint64_t end_index_;
};

}  // namespace fenceline
