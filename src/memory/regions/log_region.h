// The untrimmed registers of one log region, in RAM.
//
// Registers are kept in chunks, in the layout of a LogRun, so a report is a view and an append
// allocates nothing once chunks are being reused.
// Invariant: a register never changes. Thread: the memory node's.
#pragma once

#include <deque>
#include <vector>

#include "memory/records.h"

namespace fenceline::memory {

struct LogChunk {
  struct Entry {
    storage::Position position;
    // The window cost of the region up to and including this register.
    uint64_t total_cost;
    size_t packed_offset;
  };

  uint64_t first_index = 0;
  std::vector<Entry> entries;
  Bytes digests;
  Bytes paths;
  Bytes packed;
};

// Keeps trimmed chunks for reuse, because the first touch of fresh memory is slow. Chunks beyond
// `max_bytes` are freed.
class ChunkPool {
 public:
  explicit ChunkPool(size_t max_bytes) : max_bytes_(max_bytes) {}

  [[nodiscard]] LogChunk acquire_chunk(uint64_t first_index);
  void release_chunk(LogChunk chunk);

 private:
  size_t max_bytes_;
  size_t pooled_bytes_ = 0;
  std::vector<LogChunk> chunks_;
};

// What register `index` with `size` bytes counts against a window.
[[nodiscard]] constexpr uint64_t compute_window_cost(uint64_t index, size_t size) {
  return index == 0 ? 0 : size + kRegisterOverheadBytes;
}

class LogRegion {
 public:
  // A log without registers, whose first one will follow start.base.
  LogRegion(const LogSnapshot& start, ChunkPool& pool);

  void append_register(ByteView value, wire::CausalPath path, storage::Position position);
  // Drops the registers below `length`, which is in [get_base().length, get_length()].
  void trim_to(uint64_t length);
  // Frees the registers' bytes and keeps their digests. Nothing may be appended afterwards.
  void evict_bytes();

  [[nodiscard]] Epoch get_epoch() const { return base_.epoch; }
  [[nodiscard]] const LogPrefix& get_base() const { return base_; }
  [[nodiscard]] uint64_t get_length() const { return end_.length; }
  [[nodiscard]] const Bytes& get_certificate() const { return certificate_; }
  [[nodiscard]] uint64_t get_window_cost() const { return total_cost_ - trimmed_cost_; }
  [[nodiscard]] bool has_bytes() const { return has_bytes_; }
  [[nodiscard]] size_t get_ram_bytes() const;

  // `length` is in [get_base().length, get_length()].
  [[nodiscard]] LogPrefix get_prefix(uint64_t length) const;
  [[nodiscard]] bool holds_prefix(const LogPrefix& prefix) const;
  // These take a non-empty range of untrimmed registers. A run stops at the end of its chunk and
  // is valid until the region changes.
  [[nodiscard]] LogRun get_run(uint64_t first_index, uint64_t end_index, bool include_bytes) const;
  [[nodiscard]] ValueLocation locate_registers(uint64_t first_index, uint64_t end_index) const;

  [[nodiscard]] LogSnapshot make_snapshot() const;

 private:
  [[nodiscard]] const LogChunk& find_chunk(uint64_t index) const;
  [[nodiscard]] const LogChunk::Entry& find_entry(uint64_t index) const;

  ChunkPool* pool_;
  uint64_t initial_length_;
  LogPrefix base_;
  LogPrefix end_;
  Bytes certificate_;
  std::deque<LogChunk> chunks_;
  uint64_t total_cost_ = 0;
  uint64_t trimmed_cost_ = 0;
  bool has_bytes_ = true;
};

}  // namespace fenceline::memory
