// Reads the memory nodes' wall clocks, for a replica that lacks a peer's clock from a link. A
// memory majority runs whenever the log commits, so it tells a wrong clock from a long outage.
//
// Invariant: a sample is the lower median of at least a memory majority, and at most kMaxClockLead
// passed between its request and its replies. Thread: the core thread.
#pragma once

#include "learner/remote_memory.h"
#include "sequencer/peer_table.h"

namespace fenceline::sequencer {

class MemoryClockSampler {
 public:
  explicit MemoryClockSampler(learner::RemoteMemory& memory) : memory_(memory) {}

  // Requires a call at least every kStatusInterval, and after each frame from a memory node.
  [[nodiscard]] std::optional<ClockLimiter::Sample> poll() {
    const TimePoint now = memory_.get_time();
    const bool is_expired = now >= request_time_ + session::kMaxClockLead;
    const std::optional<ClockLimiter::Sample> sample = is_expired ? std::nullopt : find_median(now);
    const learner::NodeSet active_nodes = memory_.select_nodes(&learner::NodeView::is_active);
    if (std::exchange(active_nodes_, active_nodes) != active_nodes || is_expired ||
        (sample && now >= request_time_ + kStatusInterval)) {
      request_id_ = memory_.start_ping(ByteView{});
      request_time_ = now;
    }
    return sample;
  }

 private:
  [[nodiscard]] std::optional<ClockLimiter::Sample> find_median(TimePoint now) const {
    std::array<WallTime, kMaxNodeCount> times;
    size_t count = 0;
    bool is_reply_pending = false;
    for (const MemoryNodeId node : memory_.get_node_ids()) {
      if (memory_.has_answered_ping(node, request_id_)) {
        times.at(count++) = memory_.get_ping_wall_time(node);
      } else {
        is_reply_pending = true;
      }
    }
    if (count < memory_.get_config().get_quorums().memory_majority) {
      return std::nullopt;
    }
    std::ranges::sort(std::span(times).first(count));
    // The log's time never decreases, so a lead needs over half of the reachable nodes. While the
    // replies disagree, any other node can change the median, even one that is still connecting.
    const WallTime median = times.at((count - 1) / 2);
    if (times.at(count - 1) > times.front() + session::kMaxClockLead && is_reply_pending &&
        now < request_time_ + kStatusInterval) {
      return std::nullopt;
    }
    return ClockLimiter::Sample{median, request_time_};
  }

  learner::RemoteMemory& memory_;
  learner::NodeSet active_nodes_;
  uint64_t request_id_ = 0;
  TimePoint request_time_ = TimePoint::min();
};

}  // namespace fenceline::sequencer
