// Chooses the ingress for the reads of a client that has a session, so that no read moves the
// session. Reads follow the session's ingress. If the oldest waits for the configured timeout, they
// also go to the next linked replica, preferably one that has not failed it.
//
// Invariant: a change of ingress discards no answer that is under way, so the timeout need not
// grow. Thread: the core's.
#pragma once

#include "client/routing/ingress_selector.h"

namespace fenceline::client {

class ReadRouter final : public QueryRoute {
 public:
  ReadRouter(ClientContext& context, const ReplicaSet& replicas, ReplicaLinks& links,
             IngressSelector& selector)
      : QueryRoute(context, replicas), links_(links), selector_(selector) {}

  // Follows the call of the same name on ReplicaLinks.
  void on_link_up(ReplicaId replica);
  // `oldest_read_time` is when the oldest active read became active, or kNoDeadline.
  TimePoint poll(TimePoint oldest_read_time);

 private:
  [[nodiscard]] bool has_failed(ReplicaId replica) const {
    return (failed_replicas_ & session::to_mask(replica)) != 0;
  }
  // At a timeout: whether the client's own link is the probable cause.
  [[nodiscard]] bool is_downlink_slow(wire::LinkId link, TimePoint oldest_read_time);
  void leave_ingress(Ingress ingress, TimePoint now);
  void enter_ingress(ReplicaId replica);

  ReplicaLinks& links_;
  IngressSelector& selector_;
  // Since the oldest read last completed.
  session::ReplicaMask failed_replicas_ = 0;
  // The ingresses since the reads left that of the session.
  session::ReplicaMask used_replicas_ = 0;
  TimePoint stay_start_time_;
  // Of the ingress's link, at the start of the stay or at its last timeout.
  uint64_t received_byte_count_ = 0;
  // Until then, the reads do not follow the session's ingress.
  std::optional<TimePoint> return_time_;
};

}  // namespace fenceline::client
