#include "learner/formats.h"

#include "base/error.h"
#include "wire/codec.h"

namespace fenceline::learner {

void encode_batch_register(const BatchRegister& batch, Bytes& output) {
  output.clear();
  wire::append_encoded(output, batch.term);
  append_bytes(output, batch.payload);
}

BatchRegister decode_batch_register(ByteView bytes) {
  wire::Reader reader(bytes);
  uint64_t term = 0;
  return reader.read(term) ? BatchRegister{term, reader.get_remaining()} : BatchRegister{};
}

std::optional<CheckpointState> decode_checkpoint_state(ByteView bytes) {
  const auto state = wire::decode<CheckpointState>(bytes);
  return state && state->version == CheckpointState::kVersion ? state : std::nullopt;
}

Result<FormatLevel> read_active_format(ByteView listener_state) {
  const FormatLevel format = listener_state.empty() ? 0 : listener_state.front();
  if (format > wire::kCurrentFormat) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the log has format {} at a checkpoint, but this release reads up to format {}; "
        "upgrade this program",
        format, wire::kCurrentFormat);
  }
  return format;
}

}  // namespace fenceline::learner
