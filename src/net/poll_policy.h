// Decides whether an event loop that has nothing to do polls or sleeps. Waking a sleeping thread
// costs several times a message's transit, so a loop polls while traffic is dense. It sleeps when
// only heartbeats arrive, and when other threads wait for its core. See journal/busy-polling.md.
//
// Thread: the loop's.
#pragma once

#include <cstdint>

#include "base/core_claim.h"
#include "base/time.h"

namespace fenceline::net {

struct PollOptions {
  // How long the loop polls after its last event; with 0 it always sleeps.
  Duration busy_poll{0};
  // Polling starts after this many events with no gap of busy_poll between them. The default is
  // above what one heartbeat causes.
  uint64_t min_event_count = 64;
  // Whether the thread leaves the polled cores. That narrows its affinity mask, so it is only for
  // Fenceline's own threads with a zero busy_poll.
  bool should_avoid_polled_cores = false;
};

class TrafficMeter {
 public:
  explicit TrafficMeter(PollOptions options) : options_(options) {}

  void record_event(TimePoint now);
  // Whether the next event is likely to come soon enough to poll for it.
  [[nodiscard]] bool is_dense(TimePoint now) const;

 private:
  PollOptions options_;
  TimePoint last_event_time_;
  // The events since the last gap.
  uint64_t event_count_ = 0;
};

class PollPolicy {
 public:
  explicit PollPolicy(PollOptions options);

  void record_event(TimePoint now) { traffic_.record_event(now); }
  [[nodiscard]] bool should_poll(TimePoint now);

 private:
  void stop_polling(TimePoint resume_time);
  [[nodiscard]] bool is_short_of_cores(TimePoint now);
  void restart_contention_check(TimePoint now);

  size_t core_count_;
  TrafficMeter traffic_;
  TimePoint last_check_time_;
  Duration last_run_queue_delay_{0};
  TimePoint suspended_until_;
  bool is_polling_ = false;
  CoreClaim core_claim_;
  bool should_avoid_polled_cores_;
  CoreAvoidance core_avoidance_;
};

}  // namespace fenceline::net
