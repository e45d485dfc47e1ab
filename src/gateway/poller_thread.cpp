#include "gateway/poller_thread.h"

#include <pthread.h>

#include "base/heap.h"

namespace fenceline::gateway {

void PollerThread::start(const char* name, Task finish_round, size_t heap_bytes) {
  thread_ = std::jthread(
      [this, heap_bytes, finish_round = std::move(finish_round)](const std::stop_token& token) {
        const std::stop_callback wake_up(token, [this] { poller_.wake_up(); });
        if (heap_bytes > 0) {
          reserve_heap(heap_bytes);
        }
        while (!token.stop_requested()) {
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
