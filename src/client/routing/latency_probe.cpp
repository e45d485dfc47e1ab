#include "client/routing/latency_probe.h"

namespace fenceline::client {

void LatencyProbe::send_requests(wire::Host& host, const ReplicaLinks& links) {
  ++number_;
  start_time_ = host.get_time();
  replies_.clear();
  for (const ReplicaId replica : links.get_order()) {
    if (const std::optional<wire::LinkId> link = links.find_link(replica)) {
      host.send(*link, session::DelayRequest{number_});
    }
  }
}

void LatencyProbe::record_reply(ReplicaId sender, const session::DelayReply& reply, TimePoint now) {
  if (number_ == 0 || reply.survey_number != number_ ||
      (select_replicas({}) & session::to_mask(sender)) != 0) {
    return;
  }
  replies_.push_back({sender, now - start_time_ + std::chrono::milliseconds(reply.delay_ms)});
}

session::ReplicaMask LatencyProbe::select_replicas(Duration min_delay) const {
  session::ReplicaMask replicas = 0;
  for (const Reply& reply : replies_) {
    replicas |= reply.delay >= min_delay ? session::to_mask(reply.sender) : 0;
  }
  return replicas;
}

}  // namespace fenceline::client
