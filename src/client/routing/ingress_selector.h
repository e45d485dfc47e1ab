// Keeps a client at a working ingress, the replica through which it submits. A read-only client
// reads through it.
//
// The client must leave an ingress that times out, loses its link or relays what no correct replica
// would; it then takes the next replica in the order of ReplicaLinks. IngressRebalancer decides on
// all other moves.
// Invariants: the choice affects only progress. Only change_state changes the state.
// Thread: the core's.
#pragma once

#include "client/routing/congestion_detector.h"
#include "client/routing/ingress_rebalancer.h"
#include "client/routing/latency_probe.h"

namespace fenceline::client {

class IngressSelector final : public QueryRoute {
 public:
  IngressSelector(ClientContext& context, const ReplicaSet& replicas, ReplicaLinks& links,
                  bool has_standby_link);
  IngressSelector(const IngressSelector&) = delete;
  IngressSelector& operator=(const IngressSelector&) = delete;

  // Follows the call of the same name on ReplicaLinks.
  void on_link_up(ReplicaId replica);
  void on_status(ReplicaId sender, const session::IngressStatus& status);
  void on_delay_reply(ReplicaId sender, const session::DelayReply& reply) {
    probe_.record_reply(sender, reply, context_.host.get_time());
  }
  // `oldest_request_time` is when the client accepted its oldest pending request, or kNoDeadline.
  TimePoint poll(TimePoint oldest_request_time);

  // If `sender` is the ingress, the next poll leaves it.
  void reject_ingress(ReplicaId sender);
  // Replaces all links, and blames no replica.
  void redial_links();

  [[nodiscard]] IngressRebalancer& get_rebalancer() { return rebalancer_; }
  // Whether take_ingress_change, take_exclusion_change or take_hedge_link has a result.
  [[nodiscard]] bool has_route_change() const {
    return has_new_ingress_ || has_new_exclusion_ || is_hedge_due_;
  }
  // Whether a request has stalled behind the output of the ingress's link since the last call.
  [[nodiscard]] bool take_congestion() { return std::exchange(has_congestion_, false); }
  // After each check that keeps a stalled ingress, returns a link to another replica, in turn.
  [[nodiscard]] std::optional<wire::LinkId> take_hedge_link();
  [[nodiscard]] bool is_storage_full() const {
    return ingress_ && (storage_full_reporters_ & session::to_mask(ingress_->replica)) != 0;
  }
  // The most likely cause of a timeout at this moment.
  [[nodiscard]] Error describe_timeout() const;

  [[gnu::always_inline]] void prefetch_state() const {
    prefetch_members(*this, congestion_);
    rebalancer_.prefetch_state();
  }

 private:
  enum class State : uint8_t {
    // The client has no ingress.
    kConnecting,
    kConnected,
    // An ingress has failed since the oldest request last completed. Further failures suggest an
    // outage, and earn no avoidance.
    kRecovering,
    // The same, and the client has no ingress.
    kReconnecting
  };
  enum class Event : uint8_t { kIngressEntered, kIngressLeft, kIngressFailed, kRequestCompleted };

  void change_state(Event event);
  // When the requests for the next check are due, or kNoDeadline.
  [[nodiscard]] TimePoint get_probe_time() const;
  [[nodiscard]] TimePoint get_probe_start_time() const;
  // The replicas whose reply for this check shows that they need at least `timeout`.
  [[nodiscard]] session::ReplicaMask select_slow_replicas(Duration timeout) const;
  void record_completion(Duration latency, TimePoint now);
  void check_ingress(Ingress& ingress, TimePoint oldest_request_time, TimePoint now);
  // Returns whether the timeout has grown.
  [[nodiscard]] bool record_timeout(Ingress& ingress, TimePoint oldest_request_time, TimePoint now);
  void leave_failed_ingress(ReplicaId replica, TimePoint now,
                            session::ReplicaMask preferred_replicas = 0);
  void enter_ingress(ReplicaId replica, bool is_hinted = false);
  void restart_timers(TimePoint now, bool keeps_deadline = false);

  ReplicaLinks& links_;
  State state_ = State::kConnecting;
  bool has_congestion_ = false;
  bool is_hedge_due_ = false;
  // The moves that probes have caused since the last timeout or idle period.
  uint8_t early_move_count_ = 0;
  session::ReplicaMask storage_full_reporters_ = 0;
  // The ingresses that have failed since the last rebalancing.
  session::ReplicaMask failed_replicas_ = 0;
  CongestionDetector congestion_{context_};
  IngressRebalancer rebalancer_;
  ReplicaId hedge_replica_;
  LatencyProbe probe_;
};

}  // namespace fenceline::client
