// Decides on a client's optional moves: away from a slow ingress, or to a replica that a hint
// names. It also keeps the standby link and closes unused ones. An idle or fast client that needs
// no move has no timer and sends no probe. See journal/session-moves.md.
//
// Invariant: only set_state changes the state. Thread: the core's.
#pragma once

#include "client/reads/query_route.h"
#include "client/routing/avoidance_list.h"
#include "client/routing/latency_sampler.h"
#include "client/routing/replica_links.h"

namespace fenceline::client {

// The QueryRequest::request_id of the reads that measure another replica's latency.
inline constexpr uint64_t kProbeRequestId = 0;

class IngressRebalancer {
 public:
  // `replica` is linked.
  using MoveCallback = std::function<void(ReplicaId replica, bool is_hinted)>;

  // `move_client` changes the ingress of `route`, and calls on_ingress_change.
  IngressRebalancer(ClientContext& context, const ReplicaSet& replicas, ReplicaLinks& links,
                    const QueryRoute& route, bool has_standby_link, MoveCallback move_client)
      : context_(context),
        route_(route),
        has_standby_link_(has_standby_link),
        replicas_(replicas),
        links_(links),
        move_client_(std::move(move_client)) {}

  void on_ingress_change(bool is_hinted);
  void on_link_up(ReplicaId replica);
  // `sender` recommends `preferred_ingress`, which exists.
  void on_hint(ReplicaId sender, ReplicaId preferred_ingress);
  void on_leader_change(ReplicaId sender, ReplicaId former_leader);
  void on_probe_reply(ReplicaId sender, const session::QueryReply& reply);

  void set_idle(bool is_idle) { is_idle_ = is_idle; }
  // The oldest request has completed after `latency`.
  void record_completion(Duration latency, TimePoint now);
  // A request that is typical of the client has completed.
  void record_latency(TimePoint acceptance_time, TimePoint now) {
    if (sampler_.is_sample_due(acceptance_time)) {
      record_sample(acceptance_time, now);
    }
  }
  // `duration` is always that of the last round of the client's thread, and outlives this object.
  // The time that requests wait for that thread then does not count against the ingress.
  void track_round_duration(const Duration& duration) { round_duration_ = &duration; }
  void record_failure(ReplicaId replica, TimePoint now) { avoidance_.record_failure(replica, now); }

  void schedule_rebalancing();
  // Lets a failover finish first, so that no handshake competes with it.
  void postpone_rebalancing(TimePoint now);
  // When rebalance_ingress is due, or kNoDeadline.
  [[nodiscard]] TimePoint get_rebalance_time() const { return rebalance_time_; }
  void rebalance_ingress(ReplicaId ingress, TimePoint now);

  [[gnu::always_inline]] void prefetch_state() const {
    prefetch_members(rebalance_time_, sampler_.get_next_sample_time());
  }

 private:
  // A candidate has until the next rebalancing to connect and to answer.
  enum class State : uint8_t {
    // There is no candidate.
    kSettled,
    // A hint names the candidate. The client moves once it is linked.
    kDialingHinted,
    // The candidate may be faster than the ingress. The client probes it once it is linked.
    kDialingFaster,
    kProbing
  };

  struct Probe {
    TimePoint send_time;
    session::StatusQuery query;
    session::ReplicaMask repliers = 0;
    // The candidate's own ClientStatus::latency_margin_us.
    Duration latency_margin{};
  };

  void set_state(State state, std::string_view cause);
  void record_sample(TimePoint acceptance_time, TimePoint now);
  [[nodiscard]] std::optional<ReplicaId> select_faster_replica(TimePoint now) const;
  [[nodiscard]] std::optional<ReplicaId> select_hinted_replica(TimePoint now) const;
  void try_candidate();

  ClientContext& context_;
  const QueryRoute& route_;

  // Every order uses the members from here to the start of `sampler_`.
  TimePoint rebalance_time_ = kNoDeadline;
  // The lowest latency of any request so far.
  Duration min_latency_ = Duration::max();
  State state_ = State::kSettled;
  bool has_standby_link_;
  // Whether no request was pending at the last poll.
  bool is_idle_ = false;
  // Whether a hint led to the ingress, and its latency is still unknown. Following a further hint
  // would let two liars pass the client back and forth unmeasured.
  bool is_hint_unverified_ = false;
  // An ingress that attracted idle clients must be able to shed them, although its overload makes
  // them appear distant.
  bool was_hinted_while_idle_ = false;
  LatencySampler sampler_;

  const ReplicaSet& replicas_;
  ReplicaLinks& links_;
  MoveCallback move_client_;
  const Duration* round_duration_ = nullptr;
  // Of the last window at this ingress, or 0.
  Duration median_latency_{};
  // Valid unless the state is kSettled.
  ReplicaId candidate_;
  // Valid in kProbing.
  Probe probe_;
  // Each replica's latest IngressStatus::preferred_ingress.
  std::array<std::optional<ReplicaId>, kMaxNodeCount> hints_;
  AvoidanceList avoidance_;
};

}  // namespace fenceline::client
