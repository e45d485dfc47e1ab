// The frames of a byte stream do not depend on where the stream is cut, and encode back to it.
#include "net/framing.h"

namespace fenceline::net {
namespace {

constexpr size_t kMaxFrameBytes = 300;

// Feeds `stream` in chunks of `chunk_size` bytes, and returns the encoding of the frames in it.
Bytes reencode_frames(ByteView stream, size_t chunk_size) {
  Bytes pending_input;
  OutputBuffer output;
  for (size_t offset = 0; offset < stream.size(); offset += chunk_size) {
    append_bytes(pending_input,
                 stream.subspan(offset, std::min(chunk_size, stream.size() - offset)));
    const std::optional<size_t> consumed_size =
        split_frames(pending_input, kMaxFrameBytes, [&](ByteView frame) {
          FENCELINE_CHECK(frame.size() <= kMaxFrameBytes);
          wire::Writer(append_frame(output, frame.size())).write_raw(frame);
        });
    if (!consumed_size) {
      break;
    }
    pending_input.erase(pending_input.begin(), pending_input.begin() + *consumed_size);
  }
  return copy_bytes(output.get_bytes());
}

void check_framing(ByteView stream, size_t chunk_size) {
  const Bytes expected = reencode_frames(stream, stream.size());
  FENCELINE_CHECK(to_string_view(stream).starts_with(to_string_view(expected)));
  FENCELINE_CHECK(reencode_frames(stream, chunk_size) == expected);
}

}  // namespace
}  // namespace fenceline::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) {
    fenceline::net::check_framing({data + 1, size - 1}, data[0] + 1);
  }
  return 0;
}
