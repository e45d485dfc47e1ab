#include "net/batch_channel.h"

namespace fenceline::net {
namespace {

constexpr size_t kMaxRetainedBytes = 256 * kKiB;

}  // namespace

BatchChannel::BatchChannel(EventLoop& producer_loop, std::function<void()> handle_space,
                           EventLoop& consumer_loop, std::function<void(ByteView)> handle_batch)
    : handle_batch_(std::move(handle_batch)),
      space_notifier_(producer_loop, std::move(handle_space)),
      batch_notifier_(consumer_loop, [this] { consume_batches(); }) {}

bool BatchChannel::publish() {
  if (pending_batch_.empty()) {
    return true;
  }
  Slot& slot = slots_[write_index_];
  if (slot.is_full) {
    is_producer_waiting_ = true;
    // The consumer may have emptied the slot before it could see the flag.
    if (slot.is_full) {
      return false;
    }
  }
  slot.batch.swap_contents(pending_batch_);
  slot.is_full.store(true, std::memory_order_release);
  batch_notifier_.notify();
  write_index_ = (write_index_ + 1) % kSlotCount;
  pending_batch_.recycle(kMaxRetainedBytes);
  return true;
}

void BatchChannel::consume_batches() {
  // A batch that is published during this loop notifies again, so one pass over the ring suffices.
  for (size_t count = 0; count < kSlotCount && slots_[read_index_].is_full; ++count) {
    handle_batch_(slots_[read_index_].batch.get_bytes());
    slots_[read_index_].is_full = false;
    read_index_ = (read_index_ + 1) % kSlotCount;
  }
  if (is_producer_waiting_ && is_producer_waiting_.exchange(false)) {
    space_notifier_.notify();
  }
}

}  // namespace fenceline::net
