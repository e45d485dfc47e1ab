// Measures what a commit would take this replica without the leader: a durable write to the memory
// nodes that the current path needs, and the delivery of all that was decided by then. So it grows
// with slow disks, a slow network and this process's own lag.
//
// The write is one of the replica's echoes, which a sync makes durable. The probe runs only on
// request, since that sync costs an idle memory node a disk write.
// Thread: the core thread.
#pragma once

#include "consensus/replica_context.h"
#include "learner/fresh_read.h"

namespace fenceline::consensus {

class RoundTripProbe {
 public:
  explicit RoundTripProbe(ReplicaContext& context) : context_(context) {}

  // Starts a sample at the next echo, unless one is in progress.
  void request_sample() { request_time_ = request_time_.value_or(context_.host.get_time()); }
  // `last_echo` is the prefix of this replica's latest echo.
  void poll(const memory::LogPrefix& last_echo, uint64_t delivered_count);

  // The moving average of the samples, or the last one if that is longer.
  [[nodiscard]] Duration get_round_trip() const { return std::max(average_, last_sample_); }
  // The age of the sample in progress, or 0.
  [[nodiscard]] Duration get_pending_duration() const {
    return read_ ? context_.host.get_time() - start_time_ : Duration::zero();
  }

 private:
  ReplicaContext& context_;
  std::optional<TimePoint> request_time_;
  memory::LogPrefix last_echo_;
  std::optional<learner::FreshRead> read_;
  TimePoint start_time_ = TimePoint::min();
  // The batches that were decided when the read completed.
  std::optional<uint64_t> target_count_;
  Duration last_sample_{};
  Duration average_{};
};

}  // namespace fenceline::consensus
