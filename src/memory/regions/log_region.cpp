#include "memory/regions/log_region.h"

#include <algorithm>

namespace fenceline::memory {
namespace {

constexpr size_t kMaxChunkRegisters = 2048;
constexpr size_t kMaxPooledChunkBytes = kMaxRunBytes + kMaxRunBytes / 4;

// Only a single register makes a chunk too large for the pool.
bool is_chunk_full(const LogChunk& chunk, size_t value_bytes) {
  return chunk.packed.size() >= kMaxRunBytes || chunk.entries.size() >= kMaxChunkRegisters ||
         chunk.packed.size() + sizeof(uint32_t) + value_bytes > kMaxPooledChunkBytes;
}

uint64_t get_end_index(const LogChunk& chunk) { return chunk.first_index + chunk.entries.size(); }

template <typename Element>
ByteView get_elements(ByteView elements, size_t first, size_t end) {
  return elements.subspan(first * sizeof(Element), (end - first) * sizeof(Element));
}

}  // namespace

LogChunk ChunkPool::acquire_chunk(uint64_t first_index) {
  LogChunk chunk;
  if (!chunks_.empty()) {
    chunk = std::move(chunks_.back());
    chunks_.pop_back();
    pooled_bytes_ -= std::max(chunk.packed.capacity(), kMaxRunBytes);
  }
  chunk.first_index = first_index;
  return chunk;
}

void ChunkPool::release_chunk(LogChunk chunk) {
  // A pooled chunk keeps the memory of its largest use, so those of rare large batches are freed.
  if (pooled_bytes_ >= max_bytes_ || chunk.packed.size() > kMaxPooledChunkBytes) {
    return;
  }
  pooled_bytes_ += std::max(chunk.packed.capacity(), kMaxRunBytes);
  chunk.entries.clear();
  chunk.digests.clear();
  chunk.paths.clear();
  chunk.packed.clear();
  chunks_.push_back(std::move(chunk));
}

LogRegion::LogRegion(const LogSnapshot& start, ChunkPool& pool)
    : pool_(&pool),
      initial_length_(start.initial_length),
      base_(start.base),
      end_(start.base),
      certificate_(start.certificate) {}

void LogRegion::append_register(ByteView value, wire::CausalPath path, storage::Position position) {
  FENCELINE_CHECK(has_bytes_);
  const uint64_t index = end_.length++;
  if (index == 0) {
    certificate_ = copy_bytes(value);
  }
  if (chunks_.empty() || is_chunk_full(chunks_.back(), value.size())) {
    chunks_.push_back(pool_->acquire_chunk(index));
  }
  end_.digest = crypto::extend_digest(end_.digest, value);
  total_cost_ += compute_window_cost(index, value.size());

  LogChunk& chunk = chunks_.back();
  chunk.entries.push_back({position, total_cost_, chunk.packed.size()});
  append_bytes(chunk.digests, end_.digest);
  wire::append_encoded(chunk.paths, path);
  // As memory::append_register, which would first fill the cold memory with zeros.
  wire::append_encoded(chunk.packed, static_cast<uint32_t>(value.size()));
  append_bytes(chunk.packed, value);
}

void LogRegion::trim_to(uint64_t length) {
  if (length == base_.length) {
    return;
  }
  trimmed_cost_ = find_entry(length - 1).total_cost;
  base_ = get_prefix(length);
  while (!chunks_.empty() && get_end_index(chunks_.front()) <= length) {
    pool_->release_chunk(std::move(chunks_.front()));
    chunks_.pop_front();
  }
}

void LogRegion::evict_bytes() {
  has_bytes_ = false;
  for (LogChunk& chunk : chunks_) {
    chunk.packed = Bytes();
  }
}

size_t LogRegion::get_ram_bytes() const {
  size_t size = certificate_.size();
  for (const LogChunk& chunk : chunks_) {
    size += chunk.entries.size() * sizeof(LogChunk::Entry) + chunk.digests.size() +
            chunk.paths.size() + chunk.packed.size();
  }
  return size;
}

LogPrefix LogRegion::get_prefix(uint64_t length) const {
  if (length == base_.length) {
    return base_;
  }
  return {get_epoch(), length, get_run(length - 1, length, false).get_digest(0)};
}

bool LogRegion::holds_prefix(const LogPrefix& prefix) const {
  return prefix.length >= base_.length && prefix.length <= end_.length &&
         get_prefix(prefix.length) == prefix;
}

LogRun LogRegion::get_run(uint64_t first_index, uint64_t end_index, bool include_bytes) const {
  const LogChunk& chunk = find_chunk(first_index);
  const size_t first = first_index - chunk.first_index;
  const size_t end = std::min(end_index, get_end_index(chunk)) - chunk.first_index;
  LogRun run{get_epoch(),
             first_index,
             get_elements<crypto::Digest>(chunk.digests, first, end),
             get_elements<wire::CausalPath>(chunk.paths, first, end),
             {}};
  if (include_bytes && has_bytes_) {
    const size_t end_offset =
        end < chunk.entries.size() ? chunk.entries[end].packed_offset : chunk.packed.size();
    run.registers.bytes =
        ByteView(chunk.packed).first(end_offset).subspan(chunk.entries[first].packed_offset);
  }
  return run;
}

ValueLocation LogRegion::locate_registers(uint64_t first_index, uint64_t end_index) const {
  const RecordSpan span{find_entry(first_index).position, find_entry(end_index - 1).position + 1};
  return {get_epoch(), first_index, span, initial_length_};
}

LogSnapshot LogRegion::make_snapshot() const {
  const bool is_empty = base_.length == end_.length;
  return {base_, certificate_,
          is_empty ? RecordSpan{} : locate_registers(base_.length, end_.length).span,
          initial_length_};
}

const LogChunk& LogRegion::find_chunk(uint64_t index) const {
  FENCELINE_CHECK(index >= base_.length && index < end_.length);
  if (index >= chunks_.back().first_index) {
    return chunks_.back();
  }
  return *std::partition_point(chunks_.begin(), chunks_.end(), [&](const LogChunk& chunk) {
    return get_end_index(chunk) <= index;
  });
}

const LogChunk::Entry& LogRegion::find_entry(uint64_t index) const {
  const LogChunk& chunk = find_chunk(index);
  return chunk.entries[index - chunk.first_index];
}

}  // namespace fenceline::memory
