// The event loop that drives any number of Clients and Subscribers. Their callbacks run only inside
// Poller::poll, and what they accumulate between two polls leaves as one batch.
//
// Thread: one thread at a time uses a Poller and everything attached to it. Only wake_up is
// thread-safe.
//
// After fork(), the child's copies of a Poller and of its Clients and Subscribers only report the
// error of validate_process. The child may destroy them and create its own; the parent is
// unaffected.
#pragma once

#include <chrono>
#include <functional>
#include <memory>

#include "fenceline/result.h"

namespace fenceline {

struct DescriptorEvents {
  // Also set by a hang-up or an error, which the next read reports.
  bool is_readable = false;
  bool is_writable = false;
  // The connection was reset, or has another error. Data that preceded it can still be read. It has
  // no effect as an interest.
  bool has_error = false;
};

class Poller {
 public:
  using DescriptorCallback = std::function<void(DescriptorEvents)>;

  // Under dense traffic, poll spins for up to `busy_poll` after an event before it sleeps. That
  // trades a core for the latency of a wake-up.
  [[nodiscard]] static Result<Poller> create(std::chrono::nanoseconds busy_poll = {});

  Poller(Poller&&) noexcept;
  Poller& operator=(Poller&&) noexcept;
  ~Poller();

  // Sends what was submitted, waits at most `timeout` for events, and handles one round of them. It
  // can return early. A zero `timeout` never sleeps. A callback must not throw. Fails if a callback
  // calls it, or if validate_process fails.
  Result<> poll(std::chrono::nanoseconds timeout);
  // Polls until `condition` holds. Returns false if `timeout` passes first or poll fails.
  [[nodiscard]] bool poll_until(const std::function<bool()>& condition,
                                std::chrono::nanoseconds timeout);
  // Makes the current or next poll return without sleeping.
  void wake_up();
  // Fails with kInvalidArgument if this process inherited the Poller through fork().
  [[nodiscard]] Result<> validate_process() const;

  // Calls `callback` in each poll while the caller's `descriptor` is ready for `interest`.
  [[nodiscard]] Result<> watch_descriptor(int descriptor, DescriptorEvents interest,
                                          DescriptorCallback callback);
  Result<> set_interest(int descriptor, DescriptorEvents interest);
  // Must precede closing `descriptor`. Any callback may call it.
  void unwatch_descriptor(int descriptor);

  // To nest the Poller in another event loop, call poll with a zero timeout when get_descriptor()
  // is readable or get_timeout() has passed. Any call on a Client or Subscriber can shorten it.
  [[nodiscard]] int get_descriptor() const;
  [[nodiscard]] std::chrono::nanoseconds get_timeout() const;

  class Impl;

 private:
  friend class Client;
  friend class Subscriber;

  explicit Poller(std::shared_ptr<Impl> impl);

  std::shared_ptr<Impl> impl_;
};

}  // namespace fenceline
