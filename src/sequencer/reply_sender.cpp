#include "sequencer/reply_sender.h"

namespace fenceline::sequencer {
namespace {

// The cost of the query limits the rate of smaller ones.
constexpr size_t kMinLargeAnswerBytes = 512;
// In multiples of Tuning::min_leader_bytes_per_second. A leader's link carries five more.
constexpr uint64_t kRateFactor = 2;
// The unused time that a burst may make up for.
constexpr Duration kMaxBurstDuration = std::chrono::milliseconds(4);

}  // namespace

void ReplySender::send_reply(wire::LinkId link, QueryClass query_class, const QueryReply& reply) {
  Queue& queue = queues_[query_class];
  if (reply.answer.size() < kMinLargeAnswerBytes) {
    context_.host.send_unreliably(link, reply);
  } else if (queue.byte_count < kMaxQueuedReplyBytes) {
    const RequestKey key = *queued_requests_.emplace(link, reply.request_id);
    queue.byte_count += queue.frames.emplace_back(key, wire::encode_message(reply)).second.size();
    poll();
  } else {
    ++context_.counters.refused_queue_full;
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
  wire::Writer(context_.host.allocate_unreliable_frame(key.first, frame.size())).write_raw(frame);
  queue.byte_count -= frame.size();
  next_send_time_ = std::max(next_send_time_, context_.host.get_time() - kMaxBurstDuration) +
                    std::chrono::nanoseconds(frame.size() * std::nano::den / rate);
  queued_requests_.erase(queued_requests_.find(key));
  queue.frames.pop_front();
}

}  // namespace fenceline::sequencer
