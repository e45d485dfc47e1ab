#include "learner/register_queue.h"

#include <algorithm>

namespace fenceline::learner {
namespace {

// Below malloc's mmap threshold, so that chunks are recycled without page faults.
constexpr size_t kChunkBytes = 60 * kKiB;
constexpr size_t kExpectedRegistersPerChunk = 256;

}  // namespace

void RegisterQueue::restart_at(uint64_t first_index) {
  chunks_.clear();
  end_index_ = first_index;
}

void RegisterQueue::append_register(ByteView value) {
  const size_t size = wire::get_encoded_size(value);
  if (chunks_.empty() || chunks_.back().packed->size() + size > kChunkBytes) {
    chunks_.push_back({end_index_, appended_bytes_, std::make_shared<Bytes>(), {}});
    chunks_.back().packed->reserve(std::max(size, kChunkBytes));
    chunks_.back().offsets.reserve(kExpectedRegistersPerChunk);
  }
  Chunk& chunk = chunks_.back();
  chunk.offsets.push_back(static_cast<uint32_t>(chunk.packed->size()));
  memory::append_register(*chunk.packed, value);
  appended_bytes_ += size;
  ++end_index_;
}

void RegisterQueue::trim_below(uint64_t index) {
  while (chunks_.size() > 1 && chunks_[1].first_index <= index) {
    chunks_.pop_front();
  }
}

void RegisterQueue::trim_to_size(size_t max_bytes) {
  while (chunks_.size() > 1 && appended_bytes_ - chunks_[1].start_bytes >= max_bytes) {
    chunks_.pop_front();
  }
}

size_t RegisterQueue::get_size_from(uint64_t index) const {
  index = std::max(index, get_first_index());
  if (index >= end_index_) {
    return 0;
  }
  const Chunk& chunk = find_chunk(index);
  return appended_bytes_ - chunk.start_bytes - chunk.offsets[index - chunk.first_index];
}

ByteView RegisterQueue::get_register(uint64_t index) const {
  return *get_run(index).registers.begin();
}

RegisterQueue::Run RegisterQueue::get_run(uint64_t index) const {
  const Chunk& chunk = find_chunk(index);
  const uint64_t skip_count = index - chunk.first_index;
  return {{ByteView(*chunk.packed).subspan(chunk.offsets[skip_count])},
          chunk.offsets.size() - skip_count};
}

const RegisterQueue::Chunk& RegisterQueue::find_chunk(uint64_t index) const {
  FENCELINE_CHECK(contains(index));
  if (index >= chunks_.back().first_index) {
    return chunks_.back();
  }
  return *std::prev(std::ranges::upper_bound(chunks_, index, {}, &Chunk::first_index));
}

}  // namespace fenceline::learner
