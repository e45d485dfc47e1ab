#include "learner/history_hasher.h"

#include "memory/protocol/registers.h"

namespace fenceline::learner {
namespace {

// A task takes about 250 microseconds, so waking its thread costs 2%.
constexpr size_t kBytesPerTask = 256 * kKiB;
constexpr size_t kMaxTaskCount = 256;

}  // namespace

void HistoryHasher::restart_at(const crypto::Digest& digest) {
  std::promise<crypto::Digest> promise;
  promise.set_value(digest);
  digests_.emplace_back(promise.get_future());
  batches_.clear();
}

void HistoryHasher::append_batch(ByteView value) {
  if (batches_.size() + wire::get_encoded_size(value) > kBytesPerTask) {
    start_task();
  }
  batches_.reserve(kBytesPerTask);
  // Unlike memory::append_register, this does not first fill the bytes with zeros.
  wire::append_encoded(batches_, static_cast<uint32_t>(value.size()));
  append_bytes(batches_, value);
}

std::shared_future<crypto::Digest> HistoryHasher::request_digest() {
  start_task();
  return digests_.back();
}

void HistoryHasher::start_task() {
  if (batches_.empty()) {
    return;
  }
  // A future keeps its task alive, so the task moves its inputs out when it runs.
  digests_.emplace_back(start_background_task(
      host_, [previous = digests_.back(), batches = std::exchange(batches_, {})]() mutable {
        crypto::Digest digest = std::exchange(previous, {}).get();
        const Bytes packed = std::move(batches);
        for (const ByteView value : memory::PackedRegisters{packed}) {
          digest = crypto::extend_digest(digest, value);
        }
        return digest;
      }));
  for (; digests_.size() > kMaxTaskCount || (digests_.size() > 1 && is_ready(digests_.front()));
       digests_.pop_front()) {
    digests_.front().wait();
  }
}

}  // namespace fenceline::learner
