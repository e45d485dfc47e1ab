// Sends the replies to clients' queries, and limits the rate of large ones. A reply can be 2,000
// times the size of its request, so a few clients could otherwise fill the network link that this
// replica also needs for the other nodes.
//
// The classes of queries take turns.
// Limit: a large reply is dropped while kMaxQueuedReplyBytes of its class wait. Its client asks
// again.
// Thread: the core thread.
#pragma once

#include <deque>
#include <set>

#include "sequencer/replica_context.h"
#include "session/client_protocol.h"

namespace fenceline::sequencer {

inline constexpr size_t kMaxQueuedReplyBytes = 8 * kMiB;

class ReplySender {
 public:
  explicit ReplySender(const ReplicaContext& context) : context_(context) {}

  void send_reply(wire::LinkId link, QueryClass query_class, const QueryReply& reply);
  [[nodiscard]] bool has_queued_reply(wire::LinkId link, uint64_t request_id) const {
    return queued_requests_.contains({link, request_id});
  }
  TimePoint poll();

 private:
  // The link and QueryRequest::request_id.
  using RequestKey = std::pair<wire::LinkId, uint64_t>;

  struct Queue {
    std::deque<std::pair<RequestKey, Bytes>> frames;
    size_t byte_count = 0;
  };

  void send_oldest_frame(Queue& queue);

  const ReplicaContext& context_;
  PerQueryClass<Queue> queues_;
  std::multiset<RequestKey> queued_requests_;
  TimePoint next_send_time_ = TimePoint::min();
};

}  // namespace fenceline::sequencer
