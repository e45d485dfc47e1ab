// Computes Checkpoint::history_digest in the host's background tasks, which spares the core thread
// a fifth of its work per entry.
//
// Limit: at 64 MiB of unhashed batches, append_batch waits for the oldest task.
// Thread: the core thread. The tasks share nothing with this object but their result.
#pragma once

#include <deque>
#include <future>

#include "crypto/digest.h"
#include "wire/endpoint.h"

namespace fenceline::learner {

template <typename Task>
[[nodiscard]] auto start_background_task(wire::Host& host, Task task) {
  const auto packaged_task =
      std::make_shared<std::packaged_task<decltype(task())()>>(std::move(task));
  auto result = packaged_task->get_future();
  host.run_in_background([packaged_task] { (*packaged_task)(); });
  return result;
}

template <typename Future>
[[nodiscard]] bool is_ready(const Future& future) {
  return future.wait_for(Duration::zero()) == std::future_status::ready;
}

class HistoryHasher {
 public:
  explicit HistoryHasher(wire::Host& host) : host_(host) { restart_at({}); }

  // The history so far has `digest`.
  void restart_at(const crypto::Digest& digest);
  // `value` is the register of the next batch.
  void append_batch(ByteView value);
  // The digest of the history so far. It is ready before any later background task runs.
  [[nodiscard]] std::shared_future<crypto::Digest> request_digest();

 private:
  void start_task();

  wire::Host& host_;
  // The packed registers that no task has yet.
  Bytes batches_;
  // The digests after the latest tasks, oldest first. It is never empty.
  std::deque<std::shared_future<crypto::Digest>> digests_;
};

}  // namespace fenceline::learner
