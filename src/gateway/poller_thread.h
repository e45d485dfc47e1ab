// A thread with its own Poller, and a queue of tasks from other threads.
//
// Limit: none of its own; each connection has at most two queued tasks.
// Thread: post_task is thread-safe, get_poller belongs to the new thread, the rest to the creator.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "fenceline/poller.h"

namespace fenceline::gateway {

// The resolution of heartbeats and timeouts.
inline constexpr std::chrono::milliseconds kTickInterval(50);

struct ThreadOptions {
  size_t heap_bytes = 0;
  // Whether the Poller spins. Other threads leave the cores of those that do, where each of their
  // rounds would delay orders.
  bool is_polling = false;
};

class PollerThread {
 public:
  using Task = std::function<void()>;

  explicit PollerThread(Poller poller) : poller_(std::move(poller)) {}

  // `finish_round` runs after every poll and its tasks, so at least every kTickInterval.
  void start(const char* name, Task finish_round, ThreadOptions options = {});
  // Runs the tasks that were posted before the call, and joins the thread.
  void stop();
  void post_task(Task task);

  [[nodiscard]] Poller& get_poller() { return poller_; }

 private:
  void run_tasks();

  Poller poller_;
  std::mutex mutex_;
  std::vector<Task> tasks_;
  std::jthread thread_;
};

}  // namespace fenceline::gateway
