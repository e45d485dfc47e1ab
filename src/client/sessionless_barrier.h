// Answers a BarrierQueue without the session: the leader logs a random nonce ahead of all orders,
// and a quorum of replicas reports the last slot before it. A read-only client has no other
// barrier. Another client needs it when its barrier entry waits behind its own orders.
//
// Limit: one barrier at a time; later requests share the next. Thread: the core's.
#pragma once

#include "client/barrier_queue.h"
#include "client/replica_set.h"
#include "client/vote_set.h"

namespace fenceline::client {

class SessionlessBarrier {
 public:
  // If `has_session`, a barrier starts only once a request has waited for the escalation timeout.
  SessionlessBarrier(ClientContext& context, ReplicaSet& replicas, BarrierQueue& queue,
                     bool has_session)
      : context_(context), replicas_(replicas), queue_(queue), has_session_(has_session) {}

  void on_link_up(wire::LinkId link);
  void on_reply(ReplicaId sender, const sequencer::ReadBarrierReply& reply);
  TimePoint poll();

 private:
  struct Attempt {
    sequencer::ReadBarrierRequest request;
    // It answers the requests below this index.
    uint64_t end_index = 0;
    VoteSet<uint64_t> last_slot_votes;
    sequencer::ReplicaMask voters = 0;
  };

  [[nodiscard]] Attempt make_attempt();
  void broadcast_request(const Attempt& attempt, Duration timeout);

  ClientContext& context_;
  ReplicaSet& replicas_;
  BarrierQueue& queue_;
  bool has_session_;
  std::optional<Attempt> attempt_;

  // As of the last broadcast.
  std::optional<Admission> admission_;
  Duration timeout_{};
  TimePoint retry_time_;
};

}  // namespace fenceline::client
