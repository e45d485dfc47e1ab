// Decides whether an event loop that has nothing to do polls or sleeps. Waking a sleeping thread
// costs several times a message's transit, so a loop polls while traffic is dense. It sleeps when
// events are sparse, and when other threads wait for its core. See journal/busy-polling.md.
//
// Thread: the loop's.
#pragma once

#include <cstdint>

#include "base/core_claim.h"
#include "base/time.h"

namespace fenceline::net {

// How sparse the traffic can be for which a loop polls.
enum class PollEagerness {
  kNever,
  // For the many threads of a cluster: from about 4,000 events a second at the default busy_poll.
  kLow,
  // For a thread that every order passes several times: from about 400 events a second.
  kHigh,
};

struct PollOptions {
  // The longest time that the loop polls after its last event; with 0 it always sleeps. The event
  // rates of PollEagerness are inversely proportional to it.
  Duration busy_poll{0};
  PollEagerness eagerness = PollEagerness::kHigh;
  // Whether the thread leaves the polled cores. That narrows its affinity mask, so it is only for
  // Fenceline's own threads with a zero busy_poll.
  bool should_avoid_polled_cores = false;
};

// Traffic is dense while more than half of the time lies in an event or shortly after one.
// Simultaneous events count once, since one wake-up serves them all.
class TrafficMeter {
 public:
  explicit TrafficMeter(PollOptions options) : options_(options) {}

  void set_eagerness(PollEagerness eagerness) { options_.eagerness = eagerness; }
  // Handling the event lasted from `start_time` to `end_time`.
  void record_event(TimePoint start_time, TimePoint end_time);
  void record_event(TimePoint now) { record_event(now, now); }
  // Whether the next event is likely to come soon enough to poll for it.
  [[nodiscard]] bool is_dense(TimePoint now) const {
    return is_dense_ && now - last_event_time_ < credit_;
  }

 private:
  [[nodiscard]] Duration get_short_gap() const;

  PollOptions options_;
  TimePoint last_event_time_;
  // The time in events and within get_short_gap() after them, minus all other time; from 0 to
  // busy_poll.
  Duration credit_{0};
  // Set at a threshold of credit_ and cleared at 0, so that a thread rarely changes its core.
  bool is_dense_ = false;
};

class PollPolicy {
 public:
  explicit PollPolicy(PollOptions options);

  void set_eagerness(PollEagerness eagerness) { traffic_.set_eagerness(eagerness); }
  void record_event(TimePoint start_time, TimePoint end_time) {
    traffic_.record_event(start_time, end_time);
  }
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
