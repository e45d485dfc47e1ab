// Asks all linked replicas how long their own clients wait at present. The replies tell a faulty
// ingress, which the client should leave, from a slow cluster, in which a move only discards the
// progress of its requests. See journal/slow-recoveries.md.
//
// Each reply is an unverified claim. Thread: the core's.
#pragma once

#include "client/routing/replica_links.h"

namespace fenceline::client {

class LatencyProbe {
 public:
  // Discards the replies to earlier requests, including those that are still in flight.
  void send_requests(wire::Host& host, const ReplicaLinks& links);
  void record_reply(ReplicaId sender, const session::DelayReply& reply, TimePoint now);

  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // The replicas whose stated delay plus round trip is at least `min_delay`.
  [[nodiscard]] session::ReplicaMask select_replicas(Duration min_delay) const;

 private:
  struct Reply {
    ReplicaId sender;
    Duration delay{};
  };

  uint32_t number_ = 0;
  TimePoint start_time_ = TimePoint::min();
  std::vector<Reply> replies_;
};

}  // namespace fenceline::client
