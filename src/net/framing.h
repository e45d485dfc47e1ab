// The plaintext of a link. The accepting side first sends one Admission byte, possibly after
// kTicketFollows and a Ticket, and kRouteFollows and a DatagramRoute. After it, both directions
// carry frames: a little-endian uint32 length, then that many bytes. An empty frame is a heartbeat,
// which no endpoint receives.
//
// Thread: any.
#pragma once

#include "wire/codec.h"

namespace fenceline::net {

enum class Admission : uint8_t {
  kRefused,
  kAccepted,
  kTicketFollows,
  kRouteFollows,
  kMaxValue = kRouteFollows
};

// Appends a frame of `size` bytes to `output` and returns its body.
[[nodiscard]] inline MutableByteView append_frame(Bytes& output, size_t size) {
  const size_t offset = output.size();
  output.resize(offset + sizeof(uint32_t) + size);
  wire::Writer writer(MutableByteView(output).subspan(offset));
  writer.write(static_cast<uint32_t>(size));
  return writer.get_remaining();
}

// Calls handle_frame(body) for each complete frame at the start of `input`, and returns the bytes
// that they occupy. Returns nullopt at the first length above `max_frame_bytes`.
template <typename Handler>
[[nodiscard]] std::optional<size_t> split_frames(ByteView input, size_t max_frame_bytes,
                                                 const Handler& handle_frame) {
  wire::Reader reader(input);
  size_t consumed_size = 0;
  uint32_t size = 0;
  ByteView frame;
  while (reader.read(size)) {
    if (size > max_frame_bytes) {
      return std::nullopt;
    }
    if (!reader.read_raw(size, frame)) {
      break;
    }
    handle_frame(frame);
    consumed_size += sizeof(size) + size;
  }
  return consumed_size;
}

}  // namespace fenceline::net
