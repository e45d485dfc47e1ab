// A contiguous first-in, first-out buffer. An element keeps its index for life, and a buffer that
// has reached its working size allocates nothing. Its owner bounds the size.
//
// Any modification invalidates references and spans. Thread: that of its owner.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/check.h"

namespace fenceline::client {

template <typename T>
class FifoBuffer {
 public:
  explicit FifoBuffer(uint64_t first_index = 0)
      : storage_index_(first_index), begin_index_(first_index) {}

  [[nodiscard]] uint64_t get_begin_index() const { return begin_index_; }
  [[nodiscard]] uint64_t get_end_index() const { return storage_index_ + storage_.size(); }
  [[nodiscard]] size_t get_size() const { return get_end_index() - begin_index_; }
  [[nodiscard]] bool is_empty() const { return get_size() == 0; }
  [[nodiscard]] bool contains_index(uint64_t index) const {
    return index >= begin_index_ && index < get_end_index();
  }

  T& operator[](uint64_t index) { return storage_[get_offset(index)]; }
  const T& operator[](uint64_t index) const { return storage_[get_offset(index)]; }
  [[nodiscard]] std::span<const T> get_span(uint64_t first_index, size_t count) const {
    FENCELINE_CHECK(first_index + count <= get_end_index());
    return {&(*this)[first_index], count};
  }

  void push_back(const T& element) { storage_.push_back(element); }
  // Appends `count` elements for the caller to fill.
  [[nodiscard]] std::span<T> append_elements(size_t count) {
    storage_.resize(storage_.size() + count);
    return std::span<T>(storage_).last(count);
  }

  void pop_front(size_t count = 1) {
    FENCELINE_CHECK(count <= get_size());
    begin_index_ += count;
    const size_t removed_count = begin_index_ - storage_index_;
    if (removed_count >= get_size()) {
      storage_.erase(storage_.begin(), storage_.begin() + removed_count);
      storage_index_ = begin_index_;
    }
  }

 private:
  [[nodiscard]] size_t get_offset(uint64_t index) const {
    FENCELINE_CHECK(contains_index(index));
    return index - storage_index_;
  }

  std::vector<T> storage_;
  // The index of storage_[0].
  uint64_t storage_index_;
  uint64_t begin_index_;
};

}  // namespace fenceline::client
