// The bytes of consecutive registers, packed in chunks so that appending rarely allocates and a
// run can be sent without repacking. The owner bounds it by trimming.
// Thread: the core thread.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "memory/protocol/registers.h"

namespace fenceline::learner {

class RegisterQueue {
 public:
  struct Run {
    memory::PackedRegisters registers;
    uint64_t count = 0;
  };

  // Discards everything; the next register appended has `first_index`.
  void restart_at(uint64_t first_index);
  void append_register(ByteView value);
  // These discard whole chunks, oldest first, so some earlier registers can remain.
  void trim_below(uint64_t index);
  void trim_to_size(size_t max_bytes);

  [[nodiscard]] uint64_t get_first_index() const {
    return chunks_.empty() ? end_index_ : chunks_.front().first_index;
  }
  [[nodiscard]] uint64_t get_end_index() const { return end_index_; }
  [[nodiscard]] bool contains(uint64_t index) const {
    return index >= get_first_index() && index < end_index_;
  }
  // The packed size of the stored registers from `index` on.
  [[nodiscard]] size_t get_size_from(uint64_t index) const;

  // These require contains(index). The views stay valid until the register is discarded.
  [[nodiscard]] ByteView get_register(uint64_t index) const;
  // The registers from `index` to the end of its chunk.
  [[nodiscard]] Run get_run(uint64_t index) const;
  // Holding the result keeps the view of get_run(index) valid.
  [[nodiscard]] std::shared_ptr<const void> share_run(uint64_t index) const {
    return find_chunk(index).packed;
  }

 private:
  struct Chunk {
    uint64_t first_index = 0;
    // The value of `appended_bytes_` before the chunk.
    uint64_t start_bytes = 0;
    // It never reallocates, so other threads can read its earlier registers.
    std::shared_ptr<Bytes> packed;
    std::vector<uint32_t> offsets;
  };

  [[nodiscard]] const Chunk& find_chunk(uint64_t index) const;

  std::deque<Chunk> chunks_;
  uint64_t end_index_ = 0;
  uint64_t appended_bytes_ = 0;
};

}  // namespace fenceline::learner
