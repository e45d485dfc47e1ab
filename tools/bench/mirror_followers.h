// The workload's subscribers behind mirrors. The checker compares every delivery with those of the
// other streams. Matching each with its order as well would take a core per few subscribers, so the
// latency is that of evenly spaced slots, on every subscriber.
//
// Thread: record_orders is thread-safe; the rest belongs to the owner.
#pragma once

#include <deque>
#include <mutex>

#include "bench/stream_follower.h"

namespace fenceline::bench {

class MirrorFollowers {
 public:
  // `workload` must outlive this object.
  explicit MirrorFollowers(const Workload& workload);

  // Returns once every subscriber is live. Their stream indexes ascend from that of `options`.
  [[nodiscard]] Result<> connect_subscribers(const FollowerOptions& options);
  void record_orders(const ClientBatch& batch);
  // As StreamFollower::finish_stream, for each subscriber.
  [[nodiscard]] std::vector<Result<CatchUp>> finish_streams(Duration stall_timeout);
  // Nanoseconds from an order's scheduled time to its delivery. Call it after finish_streams.
  [[nodiscard]] Histogram compute_latency() const;

 private:
  struct Sample {
    uint64_t slot = 0;
    TimePoint time;
  };

  const Workload& workload_;
  uint64_t slot_stride_;
  std::mutex mutex_;
  std::deque<Sample> scheduled_orders_;
  // By subscriber, whose thread owns the element while it runs.
  std::vector<std::deque<Sample>> deliveries_;
  std::vector<std::unique_ptr<StreamFollower>> followers_;
};

}  // namespace fenceline::bench
