// A FIFO of encoded entries in one buffer. Its owner bounds its size.
// Thread: that of its owner.
#pragma once

#include "session/entry.h"
#include "wire/codec.h"

namespace fenceline::ingress {

struct QueuedEntry {
  session::Entry entry;
  ByteView encoded;
};

class EntryQueue {
 public:
  // `run` must have passed decode_entries.
  void push_run(ByteView run) {
    if (offset_ >= get_size_bytes()) {
      buffer_.erase(buffer_.begin(), buffer_.begin() + offset_);
      offset_ = 0;
    }
    append_bytes(buffer_, run);
  }

  // Requires a non-empty queue. The result is valid until the next push_run.
  [[nodiscard]] QueuedEntry peek_entry() const {
    const ByteView remaining = ByteView(buffer_).subspan(offset_);
    wire::Reader reader(remaining);
    QueuedEntry front;
    const bool is_decoded = session::read_entry(reader, front.entry);
    FENCELINE_CHECK(is_decoded);
    front.encoded = remaining.first(remaining.size() - reader.get_remaining().size());
    return front;
  }

  void pop_entry(const QueuedEntry& front) { offset_ += front.encoded.size(); }

  // Removes the last entry, which has `entry_bytes`, if its payload equals `payload`.
  bool remove_last_entry(size_t entry_bytes, ByteView payload) {
    const bool is_equal = std::ranges::equal(
        ByteView(buffer_).last(entry_bytes - session::kEntryHeaderBytes), payload);
    buffer_.resize(buffer_.size() - (is_equal ? entry_bytes : 0));
    return is_equal;
  }

  [[nodiscard]] size_t get_size_bytes() const { return buffer_.size() - offset_; }
  [[nodiscard]] size_t get_capacity_bytes() const { return buffer_.capacity(); }
  [[nodiscard]] bool is_empty() const { return get_size_bytes() == 0; }

 private:
  Bytes buffer_;
  size_t offset_ = 0;
};

}  // namespace fenceline::ingress
