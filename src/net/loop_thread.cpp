#include "net/loop_thread.h"

#include <pthread.h>

#include "base/signal_blocker.h"

namespace fenceline::net {

CallQueue::CallQueue(EventLoop& loop) : notifier_(loop, [this] { run_calls(); }) {}

void CallQueue::post(Call call) {
  {
    const std::lock_guard lock(mutex_);
    calls_.push_back(std::move(call));
  }
  notifier_.notify();
}

void CallQueue::run_calls() {
  std::vector<Call> calls;
  {
    const std::lock_guard lock(mutex_);
    calls.swap(calls_);
  }
  for (Call& call : calls) {
    call();
  }
}

LoopThread::LoopThread(std::unique_ptr<EventLoop> loop) : loop_(std::move(loop)), calls_(*loop_) {}

LoopThread::~LoopThread() { stop(); }

void LoopThread::start(std::string name, ThreadPriority priority) {
  const SignalBlocker signal_blocker;
  thread_ = std::thread([this, name = std::move(name), priority] {
    ::pthread_setname_np(::pthread_self(), name.c_str());
    if (priority == ThreadPriority::kBackground) {
      const sched_param parameters{};
      ::pthread_setschedparam(::pthread_self(), SCHED_BATCH, &parameters);
      loop_->run_in_background();
    } else {
      loop_->run();
    }
  });
}

void LoopThread::stop() {
  if (loop_->is_inherited()) {
    // The thread does not exist in this process, so its handle can be neither joined nor detached.
    std::construct_at(&thread_);
  } else if (thread_.joinable()) {
    loop_->stop();
    thread_.join();
  }
}

}  // namespace fenceline::net
