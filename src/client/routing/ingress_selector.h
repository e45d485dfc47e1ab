// Chooses the replica through which a client submits, and keeps a standby link. A read-only client
// reads through it.
//
// The client must leave an ingress that times out, loses its link or relays what no correct replica
// would; it then takes the next replica in the order of ReplicaLinks. A *review* decides on moves
// by choice: away from a slow ingress, or after a hint. An idle or fast client that needs no move
// has no timer and sends no probe. See journal/session-moves.md.
// Invariant: the choice affects only progress. Thread: the core's.
#pragma once

#include "client/reads/query_route.h"
#include "client/routing/avoidance_list.h"
#include "client/routing/congestion_detector.h"
#include "client/routing/delay_survey.h"
#include "client/routing/latency_sampler.h"
#include "client/routing/replica_links.h"

namespace fenceline::client {

// The QueryRequest::request_id of the reads that measure another replica's latency.
inline constexpr uint64_t kProbeRequestId = 0;

class IngressSelector final : public QueryRoute {
 public:
  IngressSelector(ClientContext& context, const ReplicaSet& replicas, ReplicaLinks& links,
                  bool has_standby_link);

  // These two follow the calls of the same name on ReplicaLinks.
  void on_link_up(ReplicaId replica);
  void on_link_down() { schedule_review(); }
  void on_status(ReplicaId sender, const session::IngressStatus& status);
  void on_deposition(ReplicaId sender, ReplicaId leader);
  void on_probe_reply(ReplicaId sender, const session::QueryReply& reply);
  void on_delay_reply(ReplicaId sender, const session::DelayReply& reply) {
    survey_.record_reply(sender, reply, context_.host.get_time());
  }
  // `oldest_request_time` is when the client accepted its oldest pending request, or kNoDeadline.
  TimePoint poll(TimePoint oldest_request_time);

  // If `sender` is the ingress, the next poll leaves it.
  void reject_ingress(ReplicaId sender);
  // A request that is typical of the client has completed.
  void record_latency(TimePoint acceptance_time, TimePoint now) {
    if (const std::optional<Duration> median = sampler_.record_request(acceptance_time, now)) {
      record_median(*median, now);
    }
  }
  // Replaces all links, and blames no replica.
  void redial_links();
  // A review also closes the links that the session does not need.
  void schedule_review();

  // Whether a request has stalled behind the output of the ingress's link since the last call.
  [[nodiscard]] bool take_congestion() { return std::exchange(has_congestion_, false); }
  // After each check that keeps a stalled ingress, returns a link to another replica, in turn.
  [[nodiscard]] std::optional<wire::LinkId> take_hedge_link();
  [[nodiscard]] bool is_storage_full() const {
    return ingress_ && (storage_full_reporters_ & session::to_mask(ingress_->replica)) != 0;
  }
  // The most likely cause of a timeout at this moment.
  [[nodiscard]] Error describe_timeout() const;

 private:
  // A replica that the last review chose. It has until the next one to connect and to answer.
  struct Candidate {
    ReplicaId replica;
    bool is_hinted = false;
    std::optional<TimePoint> probe_time;
    session::StatusQuery probe;
    session::ReplicaMask probe_repliers = 0;
    // The candidate's own ClientStatus::latency_margin_us.
    Duration latency_margin{};
  };

  // When the requests for the next check are due, or kNoDeadline.
  [[nodiscard]] TimePoint get_survey_time() const;
  [[nodiscard]] TimePoint get_survey_start_time() const;
  // The replicas whose reply for this check shows that they need at least `timeout`.
  [[nodiscard]] session::ReplicaMask select_slow_replicas(Duration timeout) const;
  void check_ingress(Ingress& ingress, TimePoint oldest_request_time, TimePoint now);
  // Returns whether the timeout has grown.
  [[nodiscard]] bool record_timeout(Ingress& ingress, TimePoint oldest_request_time, TimePoint now);
  void leave_failed_ingress(ReplicaId replica, TimePoint now,
                            session::ReplicaMask preferred_replicas = 0);
  void enter_ingress(ReplicaId replica, bool is_hinted = false);
  void restart_timers(TimePoint now, bool keeps_deadline = false);
  void record_median(Duration median, TimePoint now);
  void review_placement(ReplicaId ingress, TimePoint now);
  [[nodiscard]] std::optional<ReplicaId> select_faster_replica(TimePoint now) const;
  [[nodiscard]] std::optional<ReplicaId> select_hinted_replica(TimePoint now) const;
  void try_candidate();

  ReplicaLinks& links_;
  bool has_standby_link_;
  bool has_congestion_ = false;
  // Whether no request was pending at the last poll.
  bool is_idle_ = false;
  // Whether an ingress has failed since the oldest request last completed. Further failures then
  // suggest an outage, and earn no avoidance.
  bool is_recovering_ = false;
  // Whether a hint led to the ingress, and its latency is still unknown. Following a further hint
  // would let two liars pass the client back and forth unmeasured.
  bool is_hint_unverified_ = false;
  // An ingress that attracted idle clients must be able to shed them, although its overload makes
  // them appear distant.
  bool was_hinted_while_idle_ = false;
  bool is_hedge_due_ = false;
  ReplicaId hedge_replica_;
  // The moves that surveys have caused since the last timeout.
  uint8_t early_move_count_ = 0;
  session::ReplicaMask storage_full_reporters_ = 0;
  // The ingresses that have failed since the last review.
  session::ReplicaMask failed_replicas_ = 0;
  TimePoint review_time_ = kNoDeadline;
  // The lowest latency of any request so far.
  Duration min_latency_ = Duration::max();
  CongestionDetector congestion_{context_};
  DelaySurvey survey_;
  LatencySampler sampler_;
  // Of the last window at this ingress, or 0.
  Duration median_latency_{};
  std::optional<Candidate> candidate_;
  // Each replica's latest IngressStatus::preferred_ingress.
  std::array<std::optional<ReplicaId>, kMaxNodeCount> hints_;
  AvoidanceList avoidance_;
};

}  // namespace fenceline::client
