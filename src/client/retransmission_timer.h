// When to repeat a request that the ingress may have discarded. It affects no choice of ingress.
// Thread: the core's.
#pragma once

#include "client/client_context.h"

namespace fenceline::client {

class RetransmissionTimer {
 public:
  // `latency` is that of a recent request. The minimum allows three attempts at each ingress.
  void start_timer(const ClientContext& context, TimePoint now, Duration latency) {
    delay_ = std::max(context.config.tuning.ingress_timeout / 10, 2 * latency);
    // Every acknowledgment restarts the timer, so this jitter must not cost a random number.
    deadline_ = now + delay_ + delay_ * (context.id.value % 64) / 64;
  }

  // Returns whether the request is due again, and if so doubles the delay.
  [[nodiscard]] bool take_expiry(const ClientContext& context, TimePoint now) {
    if (now < deadline_) {
      return false;
    }
    delay_ *= 2;
    deadline_ = now + context.add_jitter(delay_);
    return true;
  }

  void force_expiry() { deadline_ = {}; }
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

 private:
  TimePoint deadline_ = kNoDeadline;
  Duration delay_{};
};

}  // namespace fenceline::client
