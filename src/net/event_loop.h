// An epoll event loop and its four event sources. One round runs the callbacks of ready
// descriptors, then of notifiers, then of expired timers, then the scheduled tasks. Between rounds
// the loop polls or sleeps, as its PollPolicy decides.
//
// A source must not outlive its loop. A callback may create and destroy sources; if it destroys its
// own, it must not use its captures afterwards.
//
// After fork(), the child may finish the current round and destroy the loop and its sources.
// Neither affects the parent.
//
// Thread: one at a time, except for the methods that are marked thread-safe.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/btree_set.h>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "fenceline/result.h"
#include "net/poll_policy.h"
#include "net/process_lifecycle.h"

namespace fenceline::net {

inline constexpr size_t kCacheLineBytes = 64;

class EventLoop;

// A base for objects whose address is registered elsewhere.
struct Immovable {
  Immovable() = default;
  Immovable(const Immovable&) = delete;
  Immovable& operator=(const Immovable&) = delete;
};

// Reports the level-triggered epoll events of a descriptor, which must outlive the watch.
class DescriptorWatch : Immovable {
 public:
  DescriptorWatch(EventLoop& loop, int descriptor, std::function<void(uint32_t events)> callback);
  ~DescriptorWatch();

  // Replaces the mask of EPOLLIN, EPOLLOUT and EPOLLRDHUP. With 0, the initial mask, nothing is
  // reported. Fails for a descriptor that epoll does not support, such as a regular file.
  [[nodiscard]] Result<> set_events(uint32_t events);
  // Sets the mask to 0.
  void clear_events();

 private:
  friend class EventLoop;
  EventLoop& loop_;
  int descriptor_;
  uint32_t events_ = 0;
  std::function<void(uint32_t)> callback_;
};

// Runs its callback once, in the first round at or after the deadline.
class Timer : Immovable {
 public:
  Timer(EventLoop& loop, std::function<void()> callback);
  ~Timer();

  // Replaces the deadline; kNoDeadline cancels it. Postponing takes constant time.
  void set_deadline(TimePoint deadline);

 private:
  friend class EventLoop;
  EventLoop& loop_;
  TimePoint deadline_ = kNoDeadline;
  // The key in the loop's queue. It is never later than deadline_.
  TimePoint queued_deadline_ = kNoDeadline;
  std::function<void()> callback_;
};

// Runs its callback at the end of a round, once for any number of calls to schedule.
class Task : Immovable {
 public:
  Task(EventLoop& loop, std::function<void()> callback);
  ~Task();

  // A task that has already run in the current round runs in the next, which starts at once.
  void schedule();

 private:
  friend class EventLoop;
  EventLoop& loop_;
  bool is_scheduled_ = false;
  uint64_t last_round_ = 0;
  std::function<void()> callback_;
};

// Runs its callback on the loop's thread, once for any number of calls to notify.
class Notifier : Immovable {
 public:
  Notifier(EventLoop& loop, std::function<void()> callback);
  ~Notifier();

  // Thread-safe and async-signal-safe. The callback sees all that the caller wrote before. It makes
  // a system call only if the loop sleeps.
  void notify();

 private:
  friend class EventLoop;
  EventLoop& loop_;
  std::function<void()> callback_;
  alignas(kCacheLineBytes) std::atomic<bool> is_notified_ = false;
};

class EventLoop : Immovable {
 public:
  [[nodiscard]] static Result<std::unique_ptr<EventLoop>> create(PollOptions options = {});

  // Waits for an event or for `deadline`, and runs at most one round. Returns whether it ran one.
  // With a `deadline` in the past it never blocks.
  bool run_once(TimePoint deadline);
  // Runs rounds until stop is called.
  void run();
  // Like run, but no round overlaps fork() or follows exit(); see net/process_lifecycle.h.
  void run_in_background();
  // Thread-safe. Makes the current or next call of run or run_in_background return.
  void stop();
  // Thread-safe. Makes the current or next call of run_once return.
  void wake();

  // Reports a frame of the current round to the PollPolicy. Timers and disk completions also occur
  // in an idle cluster, so only frames make the loop poll.
  void record_traffic() { has_traffic_ = true; }
  void set_poll_eagerness(PollEagerness eagerness) { poll_policy_.set_eagerness(eagerness); }

  // The start of the current round, or the present time outside a round.
  [[nodiscard]] TimePoint get_time() const {
    return is_in_round_ ? round_time_ : std::chrono::steady_clock::now();
  }

  // The start of the current or the last round.
  [[nodiscard]] TimePoint get_round_time() const { return round_time_; }

  // To nest this loop in another: call prepare_to_sleep, wait until get_descriptor() is readable or
  // the returned time has come, call run_once with a past deadline, and repeat. Until that call,
  // notifiers, new tasks and earlier timers make the descriptor readable too.
  [[nodiscard]] TimePoint prepare_to_sleep();
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

  // Thread-safe. Whether this process got the loop through fork().
  [[nodiscard]] bool is_inherited() const { return process_.is_inherited(); }
  // More ready descriptors than this wait for the next round; epoll serves them in rotation. It
  // must not be called during a round.
  void set_max_events_per_round(size_t event_count) { event_buffer_.resize(event_count); }

 private:
  friend class DescriptorWatch;
  friend class Timer;
  friend class Task;
  friend class Notifier;

  static constexpr size_t kDefaultEventsPerRound = 64;

  EventLoop(FileDescriptor epoll, FileDescriptor wake_event, PollOptions options);

  [[nodiscard]] TimePoint get_next_deadline() const;
  void interrupt_sleep();
  void sleep_until(TimePoint deadline);
  void collect_ready_events();
  void run_round(TimePoint now);
  void run_notifiers();
  Timer& take_first_timer();
  void run_timers();
  void run_tasks();

  ProcessToken process_;
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  PollPolicy poll_policy_;
  TimePoint round_time_;
  uint64_t round_number_ = 0;
  bool is_in_round_ = false;
  bool has_traffic_ = false;
  std::vector<epoll_event> event_buffer_ = std::vector<epoll_event>(kDefaultEventsPerRound);
  // A source that is destroyed during a round leaves a null pointer in the next three lists.
  std::span<epoll_event> ready_events_;
  std::vector<Notifier*> notifiers_;
  std::vector<Task*> tasks_;
  absl::btree_set<std::pair<TimePoint, Timer*>> timers_;
  alignas(kCacheLineBytes) std::atomic<bool> is_sleeping_ = false;
  std::atomic<bool> is_stop_requested_ = false;
  Notifier wake_notifier_;
  DescriptorWatch wake_watch_;
};

}  // namespace fenceline::net
