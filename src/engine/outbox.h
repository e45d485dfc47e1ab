// The messages that the application has sent and that the log does not yet hold, oldest first.
//
// Limit: its owner's, through get_byte_count. Thread: that of its owner.
#pragma once

#include <string_view>

#include "base/fifo_buffer.h"

namespace fenceline::engine {

struct Message {
  uint32_t recipient_id = 0;
  // Valid until the outbox changes.
  std::string_view payload;

  friend bool operator==(const Message&, const Message&) = default;
};

class Outbox {
 public:
  // `published_count` messages precede the first one.
  explicit Outbox(uint64_t published_count = 0) : entries_(published_count) {}

  void push_message(const Message& message) {
    entries_.emplace_back(payloads_.get_end_index(), static_cast<uint32_t>(message.payload.size()),
                          message.recipient_id);
    std::ranges::copy(message.payload, payloads_.append_elements(message.payload.size()).begin());
  }
  void pop_message() {
    payloads_.pop_front(entries_[get_published_count()].size);
    entries_.pop_front();
  }
  // `index` counts all messages from 0, and is that of an unpublished one.
  [[nodiscard]] Message get_message(uint64_t index) const {
    const Entry& entry = entries_[index];
    return {entry.recipient_id, {payloads_.get_span(entry.offset, entry.size).data(), entry.size}};
  }

  [[nodiscard]] uint64_t get_published_count() const { return entries_.get_begin_index(); }
  [[nodiscard]] uint64_t get_end_index() const { return entries_.get_end_index(); }
  [[nodiscard]] bool is_empty() const { return entries_.is_empty(); }
  [[nodiscard]] size_t get_byte_count() const {
    return payloads_.get_size() + entries_.get_size() * sizeof(Entry);
  }

 private:
  struct Entry {
    uint64_t offset;
    uint32_t size;
    uint32_t recipient_id;
  };

  FifoBuffer<Entry> entries_;
  FifoBuffer<char> payloads_;
};

}  // namespace fenceline::engine
