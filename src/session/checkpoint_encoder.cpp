#include "session/checkpoint_encoder.h"

#include "base/overloaded.h"
#include "migration/log_checkpoints.h"

namespace fenceline::session {
namespace {

// About 10 microseconds.
constexpr size_t kClientsPerPart = 32;

}  // namespace

CheckpointEncoder::CheckpointEncoder(LogState& state) : clients_(&state.clients) {
  clients_->begin_snapshot(state.version);
  Bytes* output = &head_;
  const Overloaded encode_field{
      [&](const ClientTable& clients) {
        wire::append_encoded(head_, static_cast<uint32_t>(clients.size()));
        output = &tail_;
      },
      [&](const auto& field) {
        wire::append_encoded(*output, wire::InFormat{state.version, field});
      }};
  std::apply([&](const auto&... fields) { (encode_field(fields), ...); }, state.tie_fields());
  migration::append_checkpoint_extension(state, tail_);
}

bool CheckpointEncoder::append_part(Bytes& output) {
  if (!head_.empty()) {
    output.reserve(output.size() + head_.size() + clients_->size() * sizeof(ClientState) +
                   tail_.size());
    append_bytes(output, std::exchange(head_, {}));
  }
  for (size_t count = 0; count < kClientsPerPart; ++count) {
    if (!clients_->append_snapshot_state(output)) {
      append_bytes(output, tail_);
      return false;
    }
  }
  return true;
}

}  // namespace fenceline::session
