#include "learner/formats.h"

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

}  // namespace fenceline::learner
