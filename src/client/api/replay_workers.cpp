#include "client/api/replay_workers.h"

#include "net/loop_thread.h"
#include "net/system_limits.h"

namespace fenceline::client {
namespace {

// With more, the subscriber's own thread is the limit.
constexpr size_t kMaxWorkerCount = 4;

std::atomic<bool> is_pool_in_use = false;

class ThreadPool final : public WorkerPool {
 public:
  // The caller has set `is_pool_in_use`.
  ThreadPool() = default;
  ~ThreadPool() override { is_pool_in_use = false; }

  [[nodiscard]] bool start_threads(size_t thread_count) {
    while (threads_.size() < thread_count) {
      auto loop = net::EventLoop::create();
      if (!loop) {
        return false;
      }
      try {
        threads_.emplace_back(std::move(*loop)).start("replay", net::ThreadPriority::kBackground);
      } catch (const std::system_error&) {
        return false;
      }
    }
    return true;
  }

  [[nodiscard]] uint32_t get_worker_count() const override { return threads_.size(); }
  void post_task(uint32_t worker_index, std::function<void()> task) override {
    threads_[worker_index].get_calls().post(std::move(task));
  }

 private:
  std::deque<net::LoopThread> threads_;
};

}  // namespace

WorkerPoolFactory make_replay_pool_factory() {
  return [has_failed = false]() mutable -> std::unique_ptr<WorkerPool> {
    if (has_failed || is_pool_in_use.exchange(true)) {
      return nullptr;
    }
    auto pool = std::make_unique<ThreadPool>();
    const size_t thread_count =
        std::bit_floor(std::min(net::get_usable_core_count() / 2, kMaxWorkerCount));
    has_failed = thread_count < 2 || !pool->start_threads(thread_count);
    return has_failed ? nullptr : std::move(pool);
  };
}

}  // namespace fenceline::client
