// Whatever a peer sends, an OrderedChannel delivers frames once and in order, and its own stream
// ends at the offset of its last frame.
#include "net/ordered_channel.h"

#include <utility>

#include "net/framing.h"

namespace fenceline::net {
namespace {

struct Step {
  enum class Action : uint8_t { kSend, kDatagram, kStreamFrame, kRewind, kMaxValue = kRewind };

  Action action = Action::kSend;
  uint8_t kind = 0;
  // In frames.
  uint8_t offset = 0;
  uint8_t acknowledged_offset = 0;
  uint8_t frame_count = 0;
  uint8_t elapsed_100us = 0;
  FENCELINE_FIELDS(action, kind, offset, acknowledged_offset, frame_count, elapsed_100us)
};

constexpr size_t kBodyBytes = 12;
constexpr uint64_t kFrameBytes = sizeof(uint32_t) + kBodyBytes;

struct CheckingTransport final : ChannelTransport {
  void write_stream(ByteView bytes) override {
    const auto size = split_frames(
        bytes, kBodyBytes, [&](ByteView /*frame*/) { stream_offset += kFrameBytes; },
        [&](uint64_t offset) { return std::exchange(stream_offset, offset) <= offset; });
    FENCELINE_CHECK(size == bytes.size());
  }
  bool read_stream() override { return true; }
  [[nodiscard]] bool has_stream_backlog() const override { return false; }
  void write_datagram(const ChannelHeader& header, ByteView /*frames*/) override {
    FENCELINE_CHECK(header.acknowledged_offset == delivered_offset);
  }
  // Each frame holds its own offset.
  void deliver_frame(ByteView frame) override {
    uint64_t offset = 0;
    FENCELINE_CHECK(wire::Reader(frame).read(offset) && offset == delivered_offset);
    delivered_offset += kFrameBytes;
  }

  uint64_t stream_offset = 0;
  uint64_t delivered_offset = 0;
};

Bytes make_frames(uint64_t offset, size_t frame_count) {
  OutputBuffer frames;
  for (size_t index = 0; index < frame_count; ++index) {
    wire::Writer(append_frame(frames, kBodyBytes)).write(offset + index * kFrameBytes);
  }
  return copy_bytes(frames.get_bytes());
}

void run_steps(ByteView input) {
  OrderedChannel channel;
  CheckingTransport transport;
  TimePoint now = TimePoint{} + std::chrono::hours(1);
  uint64_t sent_offset = 0;
  uint64_t stream_offset = 0;
  wire::Reader reader(input);
  for (Step step; reader.read(step); channel.poll(transport, now)) {
    now += step.elapsed_100us * std::chrono::microseconds(100);
    const uint64_t offset = step.offset * kFrameBytes;
    if (step.action == Step::Action::kSend) {
      for (size_t index = 0; index < step.frame_count; ++index, sent_offset += kFrameBytes) {
        channel.send_frames(transport, make_frames(sent_offset, 1), now);
      }
    } else if (step.action == Step::Action::kDatagram) {
      Bytes payload = wire::encode(step.kind, offset, step.acknowledged_offset * kFrameBytes);
      append_bytes(payload, make_frames(offset, step.frame_count));
      channel.receive_datagram(transport, payload, now);
    } else if (step.action == Step::Action::kStreamFrame) {
      const Bytes frame = make_frames(std::exchange(stream_offset, stream_offset + kFrameBytes), 1);
      channel.receive_stream_frame(transport, ByteView(frame).last(kBodyBytes));
    } else if (stream_offset = offset; !channel.rewind_input(offset)) {
      return;
    }
  }
  channel.return_to_stream(transport);
  FENCELINE_CHECK(transport.stream_offset == sent_offset);
}

}  // namespace
}  // namespace fenceline::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fenceline::net::run_steps({data, size});
  return 0;
}
