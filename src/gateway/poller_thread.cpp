#include "gateway/poller_thread.h"

#include <pthread.h>

#include "base/core_claim.h"
#include "base/heap.h"

namespace fenceline::gateway {

void PollerThread::start(const char* name, Task finish_round, ThreadOptions options) {
  thread_ = std::jthread(
      [this, options, finish_round = std::move(finish_round)](const std::stop_token& token) {
        const std::stop_callback wake_up(token, [this] { poller_.wake_up(); });
        if (options.heap_bytes > 0) {
          reserve_heap(options.heap_bytes);
        }
        CoreAvoidance core_avoidance;
        while (!token.stop_requested()) {
          if (!options.is_polling) {
            core_avoidance.update_affinity(std::chrono::steady_clock::now());
          }
          poller_.poll(kTickInterval);
          run_tasks();
          finish_round();
        }
        run_tasks();
      });
  ::pthread_setname_np(thread_.native_handle(), name);
}

void PollerThread::stop() { thread_ = {}; }

void PollerThread::post_task(Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  poller_.wake_up();
}

void PollerThread::run_tasks() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(mutex_);
    tasks.swap(tasks_);
  }
  for (const Task& task : tasks) {
    task();
  }
}

}  // namespace fenceline::gateway
