#include "node/interrupt_core_poller.h"

#include <sched.h>

#include "base/error.h"
#include "base/scheduler_statistics.h"

namespace fenceline::node {

Result<std::unique_ptr<InterruptCorePoller>> InterruptCorePoller::start(Duration busy_poll) {
  const int core = find_disk_interrupt_core();
  cpu_set_t allowed_cores{};
  ::sched_getaffinity(0, sizeof(allowed_cores), &allowed_cores);
  if (!CPU_ISSET(core, &allowed_cores)) {
    return nullptr;
  }
  auto loop = net::EventLoop::create({.busy_poll = busy_poll});
  FENCELINE_RETURN_IF_ERROR(loop);
  return std::unique_ptr<InterruptCorePoller>(
      new InterruptCorePoller(std::move(*loop), busy_poll, core));
}

InterruptCorePoller::InterruptCorePoller(std::unique_ptr<net::EventLoop> loop, Duration busy_poll,
                                         int core)
    : thread_(std::move(loop)),
      notifier_(thread_.get_loop(), [this] { thread_.get_loop().record_traffic(); }),
      syncs_({.busy_poll = busy_poll, .eagerness = net::PollEagerness::kLow}),
      notification_interval_(busy_poll / 10) {
  thread_.get_calls().post([core] {
    cpu_set_t mask{};
    CPU_SET(core, &mask);
    ::sched_setaffinity(0, sizeof(mask), &mask);
  });
  thread_.start("disk-interrupts", net::ThreadPriority::kNormal);
}

void InterruptCorePoller::record_sync(TimePoint now) {
  syncs_.record_event(now);
  if (now >= next_notification_time_ && syncs_.is_dense(now)) {
    next_notification_time_ = now + notification_interval_;
    notifier_.notify();
  }
}

}  // namespace fenceline::node
