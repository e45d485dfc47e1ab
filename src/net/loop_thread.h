// Calls between event loops, and a loop on its own thread. Both are for rare work such as opening
// and closing links; frames cross threads in a BatchChannel.
#pragma once

#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "net/event_loop.h"

namespace fenceline::net {

// Runs calls on a loop's thread, in order. It has no limit of its own: each caller posts a bounded
// number of calls per socket. Destruction discards the calls that have not run.
class CallQueue : Immovable {
 public:
  using Call = absl::AnyInvocable<void()>;

  explicit CallQueue(EventLoop& loop);

  // Thread-safe.
  void post(Call call);

 private:
  void run_calls();

  std::mutex mutex_;
  std::vector<Call> calls_;
  Notifier notifier_;
};

enum class ThreadPriority {
  kNormal,
  // Gets a normal share of a core, but preempts no thread when it wakes. fork() and exit() wait for
  // its current round.
  kBackground,
};

// The owner may use the loop and its sources only before start and after stop.
class LoopThread : Immovable {
 public:
  explicit LoopThread(std::unique_ptr<EventLoop> loop);
  ~LoopThread();

  // `name` has at most 15 characters. The thread receives none of the process's signals. Throws
  // std::system_error at the thread limit.
  void start(std::string name, ThreadPriority priority);
  // Waits for the thread to end.
  void stop();

  [[nodiscard]] EventLoop& get_loop() { return *loop_; }
  [[nodiscard]] CallQueue& get_calls() { return calls_; }

 private:
  std::unique_ptr<EventLoop> loop_;
  CallQueue calls_;
  std::thread thread_;
};

}  // namespace fenceline::net
