#include "net/event_loop.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"
#include "net/system_limits.h"

namespace fenceline::net {

using Clock = std::chrono::steady_clock;

DescriptorWatch::DescriptorWatch(EventLoop& loop, int descriptor,
                                 std::function<void(uint32_t)> callback)
    : loop_(loop), descriptor_(descriptor), callback_(std::move(callback)) {}

DescriptorWatch::~DescriptorWatch() { clear_events(); }

Result<> DescriptorWatch::set_events(uint32_t events) {
  if (events == 0) {
    clear_events();
  }
  if (events == events_ || loop_.is_inherited()) {
    return {};
  }
  epoll_event event{.events = events, .data = {.ptr = this}};
  const int operation = events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (::epoll_ctl(loop_.epoll_.get(), operation, descriptor_, &event) != 0) {
    return make_system_error("cannot watch a descriptor with epoll");
  }
  events_ = events;
  return {};
}

void DescriptorWatch::clear_events() {
  if (std::exchange(events_, 0) == 0) {
    return;
  }
  if (!loop_.is_inherited()) {
    ::epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
  }
  for (epoll_event& event : loop_.ready_events_) {
    if (event.data.ptr == this) {
      event.data.ptr = nullptr;
    }
  }
}

Timer::Timer(EventLoop& loop, std::function<void()> callback)
    : loop_(loop), callback_(std::move(callback)) {}

Timer::~Timer() { loop_.timers_.erase({queued_deadline_, this}); }

void Timer::set_deadline(TimePoint deadline) {
  // A timer that is set during a round fires in a later one, so it cannot starve the descriptors.
  deadline_ = std::max(deadline, loop_.round_time_ + Duration(1));
  if (deadline_ < queued_deadline_) {
    loop_.timers_.erase({queued_deadline_, this});
    queued_deadline_ = deadline_;
    loop_.timers_.insert({queued_deadline_, this});
    loop_.interrupt_sleep();
  }
}

Task::Task(EventLoop& loop, std::function<void()> callback)
    : loop_(loop), callback_(std::move(callback)) {}

Task::~Task() {
  if (is_scheduled_) {
    *std::find(loop_.tasks_.begin(), loop_.tasks_.end(), this) = nullptr;
  }
}

void Task::schedule() {
  if (!std::exchange(is_scheduled_, true)) {
    loop_.tasks_.push_back(this);
    loop_.interrupt_sleep();
  }
}

Notifier::Notifier(EventLoop& loop, std::function<void()> callback)
    : loop_(loop), callback_(std::move(callback)) {
  loop_.notifiers_.push_back(this);
}

Notifier::~Notifier() {
  *std::find(loop_.notifiers_.begin(), loop_.notifiers_.end(), this) = nullptr;
}

void Notifier::notify() {
  // This sets is_notified_ and then reads is_sleeping_; prepare_to_sleep does the reverse. All four
  // accesses are sequentially consistent, so at least one side sees the other.
  if (!is_notified_.exchange(true)) {
    loop_.interrupt_sleep();
  }
}

Result<std::unique_ptr<EventLoop>> EventLoop::create(PollOptions options) {
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  FileDescriptor wake_event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!epoll.is_open() || !wake_event.is_open()) {
    return make_descriptor_error("cannot create an event loop");
  }
  std::unique_ptr<EventLoop> loop(new EventLoop(std::move(epoll), std::move(wake_event), options));
  FENCELINE_RETURN_IF_ERROR(loop->wake_watch_.set_events(EPOLLIN));
  return loop;
}

EventLoop::EventLoop(FileDescriptor epoll, FileDescriptor wake_event, PollOptions options)
    : epoll_(std::move(epoll)),
      wake_event_(std::move(wake_event)),
      poll_policy_(options),
      wake_notifier_(*this, [] {}),
      wake_watch_(*this, wake_event_.get(), [this](uint32_t /*events*/) {
        if (eventfd_t count = 0; !is_inherited()) {
          ::eventfd_read(wake_event_.get(), &count);
        }
      }) {}

bool EventLoop::run_once(TimePoint deadline) {
  FENCELINE_CHECK(!is_in_round_);
  while (true) {
    if (is_sleeping_.load(std::memory_order_relaxed)) {
      is_sleeping_ = false;
    }
    collect_ready_events();
    const TimePoint now = Clock::now();
    // Also asked while there is work, since a loop that shares its core may never run out of it.
    const bool should_poll = poll_policy_.should_poll(now);
    if (!ready_events_.empty() || get_next_deadline() <= now) {
      run_round(now);
      return true;
    }
    if (deadline <= now) {
      return false;
    }
    if (should_poll) {
      // The scheduler often queues a woken thread on its waker's core.
      ::sched_yield();
    } else {
      sleep_until(std::min(deadline, prepare_to_sleep()));
    }
  }
}

void EventLoop::run() {
  while (!is_stop_requested_) {
    run_once(kNoDeadline);
  }
  is_stop_requested_ = false;
}

void EventLoop::run_in_background() {
  while (!is_stop_requested_) {
    sleep_until(prepare_to_sleep());
    if (!run_background_round([this] { run_once(TimePoint{}); })) {
      // The end of the thread would run OpenSSL's thread cleanup, concurrently with its global one.
      is_stop_requested_.wait(false);
    }
  }
  is_stop_requested_ = false;
}

void EventLoop::stop() {
  is_stop_requested_ = true;
  is_stop_requested_.notify_one();
  wake();
}

void EventLoop::wake() { wake_notifier_.notify(); }

TimePoint EventLoop::prepare_to_sleep() {
  // A postponed timer keeps its position in the queue, where it would end the sleep for nothing.
  while (!timers_.empty() && timers_.begin()->second->deadline_ > timers_.begin()->first) {
    Timer& timer = take_first_timer();
    timer.set_deadline(timer.deadline_);
  }
  is_sleeping_ = true;
  return get_next_deadline();
}

TimePoint EventLoop::get_next_deadline() const {
  const auto is_notified = [](const Notifier* notifier) {
    return notifier != nullptr && notifier->is_notified_;
  };
  if (!tasks_.empty() || std::any_of(notifiers_.begin(), notifiers_.end(), is_notified)) {
    return round_time_;
  }
  return timers_.empty() ? kNoDeadline : timers_.begin()->first;
}

void EventLoop::interrupt_sleep() {
  if (is_sleeping_ && is_sleeping_.exchange(false) && !is_inherited()) {
    ::eventfd_write(wake_event_.get(), 1);
  }
}

void EventLoop::sleep_until(TimePoint deadline) {
  // ppoll has the nanosecond timeout that epoll_wait lacks.
  const Duration remaining = std::max(deadline - Clock::now(), Duration::zero());
  const auto seconds = std::chrono::floor<std::chrono::seconds>(remaining);
  const timespec timeout{.tv_sec = seconds.count(), .tv_nsec = (remaining - seconds).count()};
  pollfd request{.fd = epoll_.get(), .events = POLLIN};
  ::ppoll(&request, 1, deadline == kNoDeadline ? nullptr : &timeout, nullptr);
}

void EventLoop::collect_ready_events() {
  const int count = ::epoll_wait(epoll_.get(), event_buffer_.data(), event_buffer_.size(), 0);
  ready_events_ = std::span(event_buffer_).first(std::max(count, 0));
}

void EventLoop::run_round(TimePoint now) {
  round_time_ = now;
  ++round_number_;
  is_in_round_ = true;
  for (const epoll_event& event : ready_events_) {
    if (auto* watch = static_cast<DescriptorWatch*>(event.data.ptr)) {
      watch->callback_(event.events);
    }
  }
  ready_events_ = {};
  run_notifiers();
  run_timers();
  run_tasks();
  if (std::exchange(has_traffic_, false)) {
    poll_policy_.record_event(now, Clock::now());
  }
  is_in_round_ = false;
}

void EventLoop::run_notifiers() {
  std::erase(notifiers_, nullptr);
  // Callbacks can append to notifiers_, which invalidates iterators.
  for (size_t index = 0; index < notifiers_.size(); ++index) {
    Notifier* notifier = notifiers_[index];
    if (notifier != nullptr && notifier->is_notified_ && notifier->is_notified_.exchange(false)) {
      notifier->callback_();
    }
  }
}

Timer& EventLoop::take_first_timer() {
  Timer& timer = *timers_.begin()->second;
  timers_.erase(timers_.begin());
  timer.queued_deadline_ = kNoDeadline;
  return timer;
}

void EventLoop::run_timers() {
  while (!timers_.empty() && timers_.begin()->first <= round_time_) {
    Timer& timer = take_first_timer();
    if (timer.deadline_ > round_time_) {
      timer.set_deadline(timer.deadline_);
    } else {
      timer.deadline_ = kNoDeadline;
      timer.callback_();
    }
  }
}

void EventLoop::run_tasks() {
  // Callbacks can append to tasks_, which invalidates iterators.
  for (size_t index = 0; index < tasks_.size(); ++index) {
    Task* task = tasks_[index];
    if (task != nullptr && task->last_round_ != round_number_) {
      tasks_[index] = nullptr;
      task->is_scheduled_ = false;
      task->last_round_ = round_number_;
      task->callback_();
    }
  }
  std::erase(tasks_, nullptr);
}

}  // namespace fenceline::net
