#include "net/ordered_channel.h"

#include <algorithm>
#include <utility>

#include "net/framing.h"

namespace fenceline::net {
namespace {

using Kind = ChannelHeader::Kind;

// Datagrams that have worked for this long show that an earlier failure was transient.
constexpr Duration kStableDuration = std::chrono::milliseconds(500);
constexpr Duration kProbeInterval = std::chrono::milliseconds(500);

}  // namespace

void OrderedChannel::send_frames(ChannelTransport& transport, ByteView frames, TimePoint now) {
  const bool is_dense = now - std::exchange(last_send_time_, now) <= kMaxSendGap;
  dense_send_count_ = is_dense ? std::min(dense_send_count_ + 1, kMinDenseSendCount) : 0;
  if (!is_sending_datagrams_ && dense_send_count_ == kMinDenseSendCount &&
      !transport.has_stream_backlog()) {
    if (has_probe_reply_) {
      is_sending_datagrams_ = true;
      datagram_start_time_ = now;
    } else if (now >= next_probe_time_) {
      next_probe_time_ = now + kProbeInterval;
      send_datagram(transport, Kind::kProbe);
    }
  }
  if (is_sending_datagrams_ && !is_dense && unacknowledged_.empty()) {
    return_to_stream(transport);
  } else if (is_sending_datagrams_ && (frames.size() > kMaxFrameRunBytes ||
                                       unacknowledged_.size() + frames.size() > kWindowBytes)) {
    handle_failure(transport, now);
  }

  if (is_sending_datagrams_) {
    send_datagram(transport, Kind::kData, frames);
    append_bytes(unacknowledged_, frames);
    loss_time_ = std::min(loss_time_, now + kLossTimeout);
  } else {
    transport.write_stream(frames);
    stream_output_offset_ += frames.size();
  }
  sent_offset_ += frames.size();
}

void OrderedChannel::return_to_stream(ChannelTransport& transport) {
  is_sending_datagrams_ = false;
  loss_time_ = kNoDeadline;
  if (std::exchange(stream_output_offset_, sent_offset_) != sent_offset_) {
    Bytes output = wire::encode(kRewindMarker, sent_offset_ - unacknowledged_.size());
    append_bytes(output, unacknowledged_);
    unacknowledged_.clear();
    transport.write_stream(output);
  }
}

void OrderedChannel::handle_failure(ChannelTransport& transport, TimePoint now) {
  const bool was_stable = now - datagram_start_time_ >= kStableDuration;
  backoff_ = was_stable ? kMinBackoff : std::clamp(2 * backoff_, kMinBackoff, kMaxBackoff);
  next_probe_time_ = now + backoff_;
  has_probe_reply_ = false;
  return_to_stream(transport);
}

void OrderedChannel::send_datagram(ChannelTransport& transport, Kind kind, ByteView frames) {
  acknowledged_input_offset_ = delivered_offset_;
  acknowledgment_time_ = kNoDeadline;
  transport.write_datagram({kind, sent_offset_, delivered_offset_}, frames);
}

void OrderedChannel::acknowledge_output(uint64_t offset, TimePoint now) {
  const uint64_t first_offset = sent_offset_ - unacknowledged_.size();
  if (offset > first_offset && offset <= sent_offset_) {
    unacknowledged_.erase(unacknowledged_.begin(),
                          unacknowledged_.begin() + static_cast<ptrdiff_t>(offset - first_offset));
    loss_time_ = unacknowledged_.empty() ? kNoDeadline : now + kLossTimeout;
  }
}

void OrderedChannel::poll(ChannelTransport& transport, TimePoint now) {
  if (now >= acknowledgment_time_) {
    send_datagram(transport, Kind::kData);
  }
  if (now >= loss_time_) {
    handle_failure(transport, now);
  }
}

void OrderedChannel::receive_stream_frame(ChannelTransport& transport, ByteView frame) {
  accept_frame(transport, stream_input_offset_, frame);
}

bool OrderedChannel::rewind_input(uint64_t offset) {
  stream_input_offset_ = offset;
  return offset <= delivered_offset_;
}

void OrderedChannel::receive_datagram(ChannelTransport& transport, ByteView payload,
                                      TimePoint now) {
  wire::Reader reader(payload);
  ChannelHeader header;
  if (!reader.read(header)) {
    return;
  }
  acknowledge_output(header.acknowledged_offset, now);
  if (header.kind == Kind::kProbe) {
    send_datagram(transport, Kind::kProbeReply);
  } else if (header.kind == Kind::kProbeReply) {
    has_probe_reply_ = true;
  } else if (header.kind == Kind::kGap && is_sending_datagrams_) {
    handle_failure(transport, now);
  } else if (header.kind == Kind::kData && !reader.is_at_end()) {
    receive_frames(transport, header.offset, reader.get_remaining(), now);
  }
}

void OrderedChannel::receive_frames(ChannelTransport& transport, uint64_t offset, ByteView frames,
                                    TimePoint now) {
  // The first datagram can be read before the last frames of the stream. The limit keeps a lying
  // peer from holding the thread.
  constexpr int kMaxStreamReadCount = 4;
  for (int count = 0;
       offset > delivered_offset_ && count < kMaxStreamReadCount && transport.read_stream();) {
    ++count;
  }
  if (offset > delivered_offset_) {
    send_datagram(transport, Kind::kGap);
    return;
  }
  std::ignore = split_frames(frames, frames.size(),
                             [&](ByteView frame) { accept_frame(transport, offset, frame); });
  const bool is_urgent = delivered_offset_ - acknowledged_input_offset_ >= kWindowBytes / 4;
  acknowledgment_time_ =
      std::min(acknowledgment_time_, is_urgent ? now : now + kAcknowledgmentDelay);
}

void OrderedChannel::accept_frame(ChannelTransport& transport, uint64_t& offset, ByteView frame) {
  const bool is_new = offset == delivered_offset_;
  offset += sizeof(uint32_t) + frame.size();
  if (is_new) {
    delivered_offset_ = offset;
    if (!frame.empty()) {
      transport.deliver_frame(frame);
    }
  }
}

}  // namespace fenceline::net
