// An ingress's side of queries: forwards each to all replicas once it has applied what the query
// names, and relays the answer with the MACs of a witness quorum.
//
// In each QueryClass, links are served round robin, within a window of unanswered queries, so that
// no client can flood the links between replicas.
// Limit: get_max_pending_queries per link; a further query replaces the link's oldest of its class.
// Thread: the core thread.
#pragma once

#include <map>

#include "ingress/client_table.h"
#include "ingress/reply_sender.h"
#include "query/query_service.h"
#include "sequencer/peer_table.h"

namespace fenceline::ingress {

inline constexpr size_t kQueryWindow = 1024;

class QueryRelay {
 public:
  QueryRelay(const sequencer::ReplicaContext& context, const sequencer::PeerTable& peers,
             query::QueryService& local_service);

  // Requires is_valid_query.
  void on_request(wire::LinkId link, const ClientLink& client_link,
                  const session::QueryRequest& request);
  void on_link_down(wire::LinkId link);
  // `encoded` is empty unless `replica` is this one.
  void on_answer(ReplicaId replica, const sequencer::PeerAnswer& answer, ByteView encoded);
  TimePoint poll();
  // Call after QueryService::poll, which can complete replies.
  TimePoint send_replies() { return replies_.poll(); }

 private:
  struct PendingQuery {
    wire::LinkId link;
    uint64_t request_id = 0;
    session::ReplicaMask excluded_replicas = 0;
    sequencer::PeerQuery query;
    // Answers may be in flight until then, and their replicas would repeat the work.
    TimePoint repeat_time = TimePoint::min();
    // Indexed by replica.
    std::vector<std::optional<sequencer::PeerAnswer>> answers;
    Bytes own_answer;
    // The replicas whose statuses the client has been sent.
    session::ReplicaMask relayed_replicas = 0;
  };

  struct LinkQueries {
    // Both hold query identifiers, oldest first.
    std::vector<uint64_t> pending;
    std::vector<uint64_t> unsent;
    bool is_in_rotation = false;
  };

  // The state of one QueryClass.
  struct ClassQueues {
    absl::flat_hash_map<wire::LinkId, LinkQueries> links;
    std::deque<wire::LinkId> rotation;
    // For each forwarded query that lacks a quorum, the time at which it stops counting.
    std::map<uint64_t, TimePoint> window;
  };

  // The last slot that a status states, and the identifier of its query.
  using HeldStatus = std::pair<uint64_t, uint64_t>;

  // Returns the pending query that `request` repeats, or nullptr. Removes those that it replaces.
  PendingQuery* match_request(const LinkQueries& queries, const session::QueryRequest& request);
  void repeat_status_query();
  TimePoint forward_queries(ClassQueues& queues);
  // Returns false if the link's next query names something that is not applied yet.
  bool forward_next_query(LinkQueries& queries);
  void relay_answer(PendingQuery& pending);
  void relay_statuses(PendingQuery& pending);
  void remove_query(uint64_t query_id);

  const sequencer::ReplicaContext& context_;
  const sequencer::PeerTable& peers_;
  query::QueryService& local_service_;
  ReplySender replies_{context_};
  int witness_quorum_;
  // It starts at random, so that an answer to an earlier process matches no query.
  uint64_t next_query_id_;
  std::map<uint64_t, PendingQuery> queries_;
  session::PerQueryClass<ClassQueues> classes_;
  // A status above the applied slot may be a lie, which the client would wait for in vain.
  std::set<HeldStatus> held_statuses_;
  // The first status query since the last that got a quorum, and when to repeat it.
  std::optional<sequencer::PeerQuery> unanswered_status_query_;
  TimePoint status_repeat_time_;
};

}  // namespace fenceline::ingress
