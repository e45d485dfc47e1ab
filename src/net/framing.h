// The plaintext of a link. The accepting side first sends one Admission byte, possibly after
// kTicketFollows and a Ticket, and kRouteFollows and a DatagramRoute. After it, both directions
// carry frames: a little-endian uint32 length, then that many bytes. An empty frame is a heartbeat,
// which no endpoint receives. On a node link, kRewindMarker and a uint64 offset can take the
// position of a frame; see ordered_channel.h.
//
// Thread: any.
#pragma once

#include "net/output_buffer.h"
#include "wire/codec.h"

namespace fenceline::net {

enum class Admission : uint8_t {
  kRefused,
  kAccepted,
  kTicketFollows,
  kRouteFollows,
  kRevoked,
  kMaxValue = kRevoked
};

inline constexpr uint32_t kRewindMarker = UINT32_MAX;

// Appends a frame of `size` bytes to `output` and returns its body.
[[nodiscard]] inline MutableByteView append_frame(OutputBuffer& output, size_t size) {
  wire::Writer writer(output.allocate_bytes(sizeof(uint32_t) + size));
  writer.write(static_cast<uint32_t>(size));
  return writer.get_remaining();
}

// Calls handle_frame(body) for each complete frame at the start of `input`, and returns the bytes
// that they occupy. Returns nullopt at the first length above `max_frame_bytes`, or rewind for
// which handle_rewind(offset) returns false.
template <typename FrameHandler, typename RewindHandler>
[[nodiscard]] std::optional<size_t> split_frames(ByteView input, size_t max_frame_bytes,
                                                 const FrameHandler& handle_frame,
                                                 const RewindHandler& handle_rewind) {
  wire::Reader reader(input);
  size_t consumed_size = 0;
  uint32_t size = 0;
  for (; reader.read(size); consumed_size = input.size() - reader.get_remaining().size()) {
    if (size == kRewindMarker) {
      uint64_t offset = 0;
      if (!reader.read(offset)) {
        break;
      }
      if (!handle_rewind(offset)) {
        return std::nullopt;
      }
    } else if (size > max_frame_bytes) {
      return std::nullopt;
    } else if (ByteView frame; reader.read_raw(size, frame)) {
      handle_frame(frame);
    } else {
      break;
    }
  }
  return consumed_size;
}

template <typename FrameHandler>
[[nodiscard]] std::optional<size_t> split_frames(ByteView input, size_t max_frame_bytes,
                                                 const FrameHandler& handle_frame) {
  return split_frames(input, max_frame_bytes, handle_frame,
                      [](uint64_t /*offset*/) { return false; });
}

}  // namespace fenceline::net
