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

void ReplySender::send_reply(wire::LinkId link, const QueryReply& reply) {
  if (reply.answer.size() < kMinLargeAnswerBytes) {
    context_.host.send_unreliably(link, reply);
  } else if (queued_bytes_ < kMaxQueuedReplyBytes) {
    queued_bytes_ += frames_.emplace_back(link, wire::encode_message(reply)).second.size();
    poll();
  } else {
    ++context_.counters.refused_queue_full;
  }
}

TimePoint ReplySender::poll() {
  const TimePoint now = context_.host.get_time();
  const uint64_t rate = kRateFactor * context_.config.tuning.min_leader_bytes_per_second;
  for (; !frames_.empty() && now >= next_send_time_; frames_.pop_front()) {
    const auto& [link, frame] = frames_.front();
    wire::Writer(context_.host.allocate_unreliable_frame(link, frame.size())).write_raw(frame);
    queued_bytes_ -= frame.size();
    next_send_time_ = std::max(next_send_time_, now - kMaxBurstDuration) +
                      std::chrono::nanoseconds(frame.size() * std::nano::den / rate);
  }
  return frames_.empty() ? kNoDeadline : next_send_time_;
}

}  // namespace fenceline::sequencer
