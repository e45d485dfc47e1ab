// Carries a node link's frames in order and without loss, in datagrams while that works and on the
// TLS stream otherwise. A datagram costs its receiver a fifth of a TCP segment, which it would have
// to acknowledge at once. See journal/node-datagrams.md.
//
// The frames of one direction form one sequence of bytes, and a datagram names its offset in it.
// The stream is the only means of recovery: after a gap, a timeout or a full window the sender
// rewinds the stream to its first unacknowledged byte, and stays there for a growing time. So TCP's
// flow control and congestion control govern every link that needs them.
//
// Invariant: the stream is never ahead of the delivered offset, so no frame is buffered for
// reordering. It does no I/O. Thread: the one that serves the link.
#pragma once

#include "base/bytes.h"
#include "base/fields.h"
#include "base/time.h"

namespace fenceline::net {

// Precedes the frames of a datagram.
struct ChannelHeader {
  enum class Kind : uint8_t { kData, kProbe, kProbeReply, kGap, kMaxValue = kGap };
  static constexpr size_t kEncodedBytes = 17;

  Kind kind = Kind::kData;
  uint64_t offset = 0;
  // What the sender has received of the other direction.
  uint64_t acknowledged_offset = 0;
  FENCELINE_FIELDS(kind, offset, acknowledged_offset)
};

class ChannelTransport {
 public:
  virtual ~ChannelTransport() = default;

  virtual void write_stream(ByteView bytes) = 0;
  // Passes some of the stream's input to the channel. Returns false if there was none.
  virtual bool read_stream() = 0;
  [[nodiscard]] virtual bool has_stream_backlog() const = 0;
  virtual void write_datagram(const ChannelHeader& header, ByteView frames) = 0;
  virtual void deliver_frame(ByteView frame) = 0;
};

// Each call names the transport, because that changes when the link moves to another thread.
class OrderedChannel {
 public:
  // The network fragments a datagram that exceeds its MTU.
  static constexpr size_t kMaxFrameRunBytes = 48 * kKiB;
  static constexpr size_t kWindowBytes = 256 * kKiB;
  // Most acknowledgments share a datagram with frames, or cover many datagrams.
  static constexpr Duration kAcknowledgmentDelay = std::chrono::milliseconds(2);
  static constexpr Duration kLossTimeout = std::chrono::milliseconds(15);
  // Sparse traffic stays on the stream, where it needs no timers.
  static constexpr Duration kMaxSendGap = std::chrono::milliseconds(1);
  static constexpr int kMinDenseSendCount = 16;
  // The time on the stream after a failure. It doubles unless datagrams have worked for longer.
  static constexpr Duration kMinBackoff = std::chrono::milliseconds(20);
  static constexpr Duration kMaxBackoff = std::chrono::seconds(10);

  // `frames` holds whole frames, none of them empty.
  void send_frames(ChannelTransport& transport, ByteView frames, TimePoint now);
  // Resends on the stream whatever is unacknowledged.
  void return_to_stream(ChannelTransport& transport);

  void receive_stream_frame(ChannelTransport& transport, ByteView frame);
  // The stream continues at `offset`. Returns false if the peer violates the protocol.
  [[nodiscard]] bool rewind_input(uint64_t offset);
  // `payload` is authentic. A malformed one is ignored.
  void receive_datagram(ChannelTransport& transport, ByteView payload, TimePoint now);

  void poll(ChannelTransport& transport, TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const {
    return std::min(acknowledgment_time_, loss_time_);
  }
  [[nodiscard]] bool is_sending_datagrams() const { return is_sending_datagrams_; }

 private:
  void send_datagram(ChannelTransport& transport, ChannelHeader::Kind kind, ByteView frames = {});
  void handle_failure(ChannelTransport& transport, TimePoint now);
  void acknowledge_output(uint64_t offset, TimePoint now);
  void receive_frames(ChannelTransport& transport, uint64_t offset, ByteView frames, TimePoint now);
  // Delivers `frame` unless it has arrived before, and advances `offset` past it.
  void accept_frame(ChannelTransport& transport, uint64_t& offset, ByteView frame);

  uint64_t sent_offset_ = 0;
  // Where the peer takes the stream's next frame to be.
  uint64_t stream_output_offset_ = 0;
  // The last bytes before sent_offset_, which only datagrams have carried.
  Bytes unacknowledged_;
  TimePoint loss_time_ = kNoDeadline;
  bool is_sending_datagrams_ = false;
  // Since the last failure.
  bool has_probe_reply_ = false;
  int dense_send_count_ = 0;
  TimePoint last_send_time_;
  TimePoint next_probe_time_;
  TimePoint datagram_start_time_;
  Duration backoff_{};

  uint64_t delivered_offset_ = 0;
  uint64_t stream_input_offset_ = 0;
  uint64_t acknowledged_input_offset_ = 0;
  TimePoint acknowledgment_time_ = kNoDeadline;
};

}  // namespace fenceline::net
