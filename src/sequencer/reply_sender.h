// Sends the replies to clients' queries, and limits the rate of large ones. A reply can be 2,000
// times the size of its request, so a few clients could otherwise fill the network link that this
// replica also needs for the other nodes.
//
// Limit: a large reply is dropped while kMaxQueuedReplyBytes wait. Its client asks again.
// Thread: the core thread.
#pragma once

#include <deque>

#include "sequencer/replica_context.h"
#include "session/client_protocol.h"

namespace fenceline::sequencer {

inline constexpr size_t kMaxQueuedReplyBytes = 8 * kMiB;

class ReplySender {
 public:
  explicit ReplySender(const ReplicaContext& context) : context_(context) {}

  void send_reply(wire::LinkId link, const QueryReply& reply);
  TimePoint poll();

 private:
  const ReplicaContext& context_;
  std::deque<std::pair<wire::LinkId, Bytes>> frames_;
  size_t queued_bytes_ = 0;
  TimePoint next_send_time_ = TimePoint::min();
};

}  // namespace fenceline::sequencer
