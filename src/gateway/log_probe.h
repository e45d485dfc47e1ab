// Tests every few seconds whether the log can continue a position, until it can.
//
// Thread: that of its Poller.
#pragma once

#include "base/time.h"
#include "fenceline/subscriber.h"

namespace fenceline::gateway {

class LogProbe {
 public:
  // `options` holds the position and the source. The probe replaces its callbacks.
  LogProbe(Poller& poller, const Cluster& cluster, SubscriberOptions options);
  LogProbe(const LogProbe&) = delete;
  LogProbe& operator=(const LogProbe&) = delete;

  // Runs after every poll. Returns true once the log has supplied the next slot, has none, or has
  // shown that a restore abandoned the position.
  [[nodiscard]] bool poll_result(TimePoint now);

 private:
  Poller& poller_;
  const Cluster& cluster_;
  SubscriberOptions options_;
  std::optional<Subscriber> subscriber_;
  TimePoint retry_time_;
  bool has_succeeded_ = false;
};

}  // namespace fenceline::gateway
