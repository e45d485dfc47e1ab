// Measures for how long a follower or a memory node has trailed the decisions.
//
// Invariant: time counts only while decisions arrive, so neither an outage nor a pause of this
// process adds more than a quarter of AdaptiveTimeouts::get_echo_timeout().
// Thread: the core thread.
#pragma once

#include "consensus/replica_context.h"

namespace fenceline::consensus {

struct DecisionSample {
  memory::LogPrefix decided;
  // Since the previous sample.
  Duration elapsed{};
};

class DecisionSampler {
 public:
  // Returns a sample if the decision has advanced, at most twice per heartbeat interval.
  [[nodiscard]] std::optional<DecisionSample> poll_sample(const ReplicaContext& context) {
    const TimePoint now = context.host.get_time();
    const Duration elapsed = now - sample_time_;
    if (2 * elapsed < context.timeouts.get_heartbeat_interval() ||
        !decided_.is_before(context.get_decided().prefix)) {
      return std::nullopt;
    }
    sample_time_ = now;
    decided_ = context.get_decided().prefix;
    return DecisionSample{decided_, std::min(elapsed, context.timeouts.get_echo_timeout() / 4)};
  }

 private:
  memory::LogPrefix decided_;
  TimePoint sample_time_;
};

class LagMeter {
 public:
  // The measured party has reached `length` in the epoch of `sample.decided`.
  void record_length(const DecisionSample& sample, uint64_t length) {
    if (length > 0 && (target_.epoch < sample.decided.epoch || target_.length <= length)) {
      target_ = sample.decided;
      lag_ = {};
    } else {
      lag_ += sample.elapsed;
    }
  }
  void reset_lag() { lag_ = {}; }

  [[nodiscard]] Duration get_lag() const { return lag_; }

 private:
  memory::LogPrefix target_;
  Duration lag_{};
};

}  // namespace fenceline::consensus
