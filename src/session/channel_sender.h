// Sends the frames of all channels of one carrier, on either side. While the carrier has a backlog,
// frames wait in one queue per channel, and the queues are served round-robin.
//
// Invariant: a channel's frames keep their order, except urgent ones.
// Limit: a queue beyond 16 MiB closes the carrier, as such a backlog closes any client link.
// Thread: the host's.
#pragma once

#include <deque>
#include <map>

#include "session/channel_protocol.h"
#include "wire/endpoint.h"

namespace fenceline::session {

// The carrier's backlog from which frames are queued.
inline constexpr size_t kMaxCarrierBacklogBytes = 256 * kKiB;

class ChannelSender {
 public:
  ChannelSender(wire::Host& host, wire::LinkId carrier) : host_(host), carrier_(carrier) {}

  // These three have the contracts of their namesakes in wire::Host.
  [[nodiscard]] MutableByteView allocate_frame(ChannelId channel, size_t size);
  [[nodiscard]] MutableByteView allocate_urgent_frame(ChannelId channel, size_t size);
  [[nodiscard]] size_t get_backlog_bytes(ChannelId channel) const;
  // The delivered bytes are those of all channels.
  [[nodiscard]] wire::SendProgress get_send_progress(ChannelId channel) const {
    return {host_.get_send_progress(carrier_).delivered_bytes, get_backlog_bytes(channel)};
  }
  void discard_frames(ChannelId channel) { queues_.erase(channel); }
  // `message` overtakes the queued frames.
  template <typename Message>
  void send_control_message(const Message& message) {
    has_new_output_ = true;
    host_.send(carrier_, message);
  }

  [[nodiscard]] bool has_queued_frames() const { return !queues_.empty(); }
  // Must end each poll of the endpoint while has_queued_frames. Returns the next deadline.
  TimePoint send_queued_frames();

 private:
  struct Queue {
    std::deque<Bytes> frames;
    size_t byte_count = 0;
  };

  [[nodiscard]] bool has_capacity() const {
    return host_.get_backlog_bytes(carrier_) < kMaxCarrierBacklogBytes;
  }

  wire::Host& host_;
  wire::LinkId carrier_;
  // None is empty.
  std::map<ChannelId, Queue> queues_;
  ChannelId last_served_channel_;
  bool has_new_output_ = false;
};

}  // namespace fenceline::session
