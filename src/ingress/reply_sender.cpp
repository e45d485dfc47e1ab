#include "ingress/reply_sender.h"

namespace fenceline::ingress {
namespace {

// The cost of the query limits the rate of smaller ones.
constexpr size_t kMinLargeAnswerBytes = 512;
// In multiples of Tuning::min_leader_bytes_per_second. A leader's link carries five more.
constexpr uint64_t kRateFactor = 2;
// The unused time that a burst may make up for.
constexpr Duration kMaxBurstDuration = std::chrono::milliseconds(4);
// No datagram holds a frame of this size.
constexpr size_t kMinStreamFrameBytes = 2 * kKiB;
// For how long the request of such a frame is remembered.
constexpr Duration kSentRequestLifetime = std::chrono::seconds(10);

}  // namespace

void ReplySender::send_reply(wire::LinkId link, session::QueryClass query_class,
                             session::ReplicaMask excluded_replicas,
                             const session::QueryReply& reply) {
  Queue& queue = queues_[query_class];
  if (reply.answer.size() < kMinLargeAnswerBytes) {
    context_.host.send_unreliably(link, reply);
  } else if (queue.byte_count < kMaxQueuedReplyBytes) {
    const RequestKey key = *queued_requests_.emplace(link, reply.request_id, excluded_replicas);
    Bytes frame = wire::encode_message(reply, context_.host.get_link_format(link));
    queue.byte_count += queue.frames.emplace_back(key, std::move(frame)).second.size();
    poll();
  } else {
    ++context_.counters.refused_queue_full;
  }
}

bool ReplySender::is_repetition(wire::LinkId link, const session::QueryRequest& request) {
  expire_sent_requests();
  const RequestKey key{link, request.request_id, request.excluded_replicas};
  return queued_requests_.contains(key) || sent_requests_.contains(key);
}

void ReplySender::expire_sent_requests() {
  while (!sent_request_expiries_.empty() &&
         sent_request_expiries_.front().first <= context_.host.get_time()) {
    sent_requests_.erase(sent_request_expiries_.front().second);
    sent_request_expiries_.pop_front();
  }
}

TimePoint ReplySender::poll() {
  while (!queued_requests_.empty() && context_.host.get_time() >= next_send_time_) {
    for (Queue& queue : queues_.values) {
      if (!queue.frames.empty()) {
        send_oldest_frame(queue);
      }
    }
  }
  return queued_requests_.empty() ? kNoDeadline : next_send_time_;
}

void ReplySender::send_oldest_frame(Queue& queue) {
  const uint64_t rate = kRateFactor * context_.config.tuning.min_leader_bytes_per_second;
  const auto& [key, frame] = queue.frames.front();
  const wire::LinkId link = std::get<wire::LinkId>(key);
  if (frame.size() < kMinStreamFrameBytes) {
    wire::Writer(context_.host.allocate_unreliable_frame(link, frame.size())).write_raw(frame);
  } else {
    wire::Writer(context_.host.allocate_frame(link, frame.size())).write_raw(frame);
    sent_requests_.insert(key);
    sent_request_expiries_.emplace_back(context_.host.get_time() + kSentRequestLifetime, key);
  }
  queue.byte_count -= frame.size();
  next_send_time_ = std::max(next_send_time_, context_.host.get_time() - kMaxBurstDuration) +
                    std::chrono::nanoseconds(frame.size() * std::nano::den / rate);
  queued_requests_.erase(queued_requests_.find(key));
  queue.frames.pop_front();
}

}  // namespace fenceline::ingress
