// Keeps the core that takes the disk's interrupts from sleeping while syncs are dense. A sync
// interrupts it twice, and each wake-up adds tens of microseconds. One thread per machine polls.
// See journal/disk-writes.md.
//
// Thread: the core thread.
#pragma once

#include "net/loop_thread.h"

namespace fenceline::node {

class InterruptCorePoller : net::Immovable {
 public:
  // Returns null if the process may not use that core.
  [[nodiscard]] static Result<std::unique_ptr<InterruptCorePoller>> start(Duration busy_poll);
  ~InterruptCorePoller() { thread_.stop(); }

  void record_sync(TimePoint now);

 private:
  InterruptCorePoller(std::unique_ptr<net::EventLoop> loop, Duration busy_poll, int core);

  net::LoopThread thread_;
  net::Notifier notifier_;
  net::TrafficMeter syncs_;
  Duration notification_interval_;
  TimePoint next_notification_time_;
};

}  // namespace fenceline::node
