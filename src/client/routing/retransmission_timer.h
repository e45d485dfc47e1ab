// When to repeat a request that the ingress may have discarded. It affects no choice of ingress.
// Thread: the core's.
#pragma once

#include "client/client_context.h"

namespace fenceline::client {

class RetransmissionTimer {
 public:
  // `latency` is that of a recent request.
  void start_timer(const ClientContext& context, TimePoint now, Duration latency) {
    delay_ =
        std::max(timeouts::get_min_retransmission_delay(context.config->tuning.ingress_timeout),
                 2 * latency);
    // Every acknowledgment restarts the timer, so this jitter must not cost a random number.
    deadline_ = now + delay_ + delay_ * (context.id.value % 64) / 64;
  }

  // Returns whether the request is due again, and if so doubles the delay.
  [[nodiscard]] bool take_expiry(const ClientContext& context, TimePoint now) {
    if (now < deadline_) {
      return false;
    }
    delay_ *= 2;
    expiry_time_ = now;
    deadline_ = now + context.add_jitter(delay_);
    return true;
  }

  // Of a request that began at `start_time` and is answered `now`. A prompt answer to a
  // retransmission shows a loss. Counting that wait would double the delay with every loss.
  [[nodiscard]] Duration measure_latency(TimePoint start_time, TimePoint now) const {
    const bool was_lost =
        expiry_time_ > start_time && 4 * (now - expiry_time_) < expiry_time_ - start_time;
    return now - (was_lost ? expiry_time_ : start_time);
  }

  void force_expiry() { deadline_ = {}; }
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

 private:
  TimePoint deadline_ = kNoDeadline;
  TimePoint expiry_time_ = TimePoint::min();
  Duration delay_{};
};

}  // namespace fenceline::client
