// Sends the replies to clients' queries, and limits the rate of large ones. A reply can be 2,000
// times the size of its request, so a few clients could otherwise fill the network link that this
// replica also needs for the other nodes.
//
// The classes of queries take turns. A reply that no datagram holds cannot be lost while its link
// is up, so a repetition of its request is ignored: a copy would only queue behind it. A client
// that rejects the reply asks with another identifier. Limit: a large reply is dropped while
// kMaxQueuedReplyBytes of its class wait. Its client asks again. Thread: the core thread.
#pragma once

#include <deque>
#include <set>
#include <tuple>

#include "sequencer/replica_context.h"
#include "session/client_protocol.h"

namespace fenceline::ingress {

inline constexpr size_t kMaxQueuedReplyBytes = 8 * kMiB;

class ReplySender {
 public:
  explicit ReplySender(const sequencer::ReplicaContext& context) : context_(context) {}

  // `excluded_replicas` is that of the request.
  void send_reply(wire::LinkId link, session::QueryClass query_class,
                  session::ReplicaMask excluded_replicas, const session::QueryReply& reply);
  // Whether the reply to `request` is queued, or was recently sent on the stream of `link`.
  [[nodiscard]] bool is_repetition(wire::LinkId link, const session::QueryRequest& request);
  TimePoint poll();

 private:
  // The link, QueryRequest::request_id and QueryRequest::excluded_replicas.
  using RequestKey = std::tuple<wire::LinkId, uint64_t, session::ReplicaMask>;

  struct Queue {
    std::deque<std::pair<RequestKey, Bytes>> frames;
    size_t byte_count = 0;
  };

  void send_oldest_frame(Queue& queue);
  void expire_sent_requests();

  const sequencer::ReplicaContext& context_;
  session::PerQueryClass<Queue> queues_;
  std::multiset<RequestKey> queued_requests_;
  // The rate limit bounds these two. The second holds the expiry times, oldest first.
  std::set<RequestKey> sent_requests_;
  std::deque<std::pair<TimePoint, RequestKey>> sent_request_expiries_;
  TimePoint next_send_time_ = TimePoint::min();
};

}  // namespace fenceline::ingress
