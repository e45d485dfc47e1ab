#include "session/channel_sender.h"

#include "base/check.h"

namespace fenceline::session {
namespace {

constexpr size_t kMaxQueueBytes = 16 * kMiB;

}  // namespace

MutableByteView ChannelSender::allocate_frame(ChannelId channel, size_t size) {
  if (queues_.empty() && has_capacity()) {
    return allocate_urgent_frame(channel, size);
  }
  Queue& queue = queues_[channel];
  queue.byte_count += size;
  if (queue.byte_count > kMaxQueueBytes) {
    host_.close_link(carrier_);
  }
  return queue.frames.emplace_back(size);
}

size_t ChannelSender::get_backlog_bytes(ChannelId channel) const {
  const auto queue = queues_.find(channel);
  return queue == queues_.end() ? 0 : queue->second.byte_count;
}

TimePoint ChannelSender::send_queued_frames() {
  while (!queues_.empty() && has_capacity()) {
    const auto next = queues_.upper_bound(last_served_channel_);
    auto& [channel, queue] = next == queues_.end() ? *queues_.begin() : *next;
    last_served_channel_ = channel;
    FENCELINE_CHECK(!queue.frames.empty());
    const Bytes& frame = queue.frames.front();
    std::copy(frame.begin(), frame.end(), allocate_urgent_frame(channel, frame.size()).begin());
    queue.byte_count -= frame.size();
    queue.frames.pop_front();
    if (queue.frames.empty()) {
      FENCELINE_CHECK(queue.byte_count == 0);
      queues_.erase(last_served_channel_);
    }
  }
  // If the network accepts all new output at once, the host reports no change of the backlog.
  const bool has_new_output = std::exchange(has_new_output_, false);
  return has_new_output && has_queued_frames() ? host_.get_time() : kNoDeadline;
}

MutableByteView ChannelSender::allocate_urgent_frame(ChannelId channel, size_t size) {
  has_new_output_ = true;
  wire::Writer writer(host_.allocate_frame(carrier_, kChannelHeaderBytes + size));
  write_channel_header(writer, channel, size);
  return writer.get_remaining();
}

}  // namespace fenceline::session
