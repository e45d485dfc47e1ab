// Carries batches of bytes from one event loop to another without a lock or a copy. The producer
// appends to a pending buffer and swaps it into a ring. While the ring is full the pending buffer
// grows instead, and the producer limits it through get_pending_batch().size().
//
// Threads: one producer and one consumer. Neither loop may be running on another thread during
// construction and destruction.
#pragma once

#include "net/event_loop.h"
#include "net/output_buffer.h"

namespace fenceline::net {

class BatchChannel : Immovable {
 public:
  static constexpr size_t kSlotCount = 16;

  // `handle_space` runs on the producer's loop when a failed publish can be repeated.
  // `handle_batch` runs on the consumer's loop for each batch, in order.
  BatchChannel(EventLoop& producer_loop, std::function<void()> handle_space,
               EventLoop& consumer_loop, std::function<void(ByteView)> handle_batch);

  [[nodiscard]] OutputBuffer& get_pending_batch() { return pending_batch_; }
  // Hands over the pending batch, if it is not empty. Returns false if the ring is full.
  bool publish();

 private:
  struct alignas(kCacheLineBytes) Slot {
    // While set, `batch` belongs to the consumer.
    std::atomic<bool> is_full = false;
    OutputBuffer batch;
  };

  void consume_batches();

  std::array<Slot, kSlotCount> slots_;
  alignas(kCacheLineBytes) OutputBuffer pending_batch_;
  size_t write_index_ = 0;
  alignas(kCacheLineBytes) size_t read_index_ = 0;
  std::atomic<bool> is_producer_waiting_ = false;
  std::function<void(ByteView)> handle_batch_;
  Notifier space_notifier_;
  Notifier batch_notifier_;
};

}  // namespace fenceline::net
