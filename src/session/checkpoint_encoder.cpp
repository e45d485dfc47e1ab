#include "session/checkpoint_encoder.h"

#include "base/overloaded.h"
#include "migration/log_checkpoints.h"

namespace fenceline::session {
namespace {

// About 15 microseconds.
constexpr size_t kClientsPerPart = 64;

}  // namespace

CheckpointEncoder::CheckpointEncoder(LogState& state)
    : format_(state.version), clients_(&state.clients) {
  clients_->begin_snapshot();
  Bytes* output = &head_;
  const Overloaded encode_field{[&](const ClientTable& clients) {
                                  wire::append_encoded(head_,
                                                       static_cast<uint32_t>(clients.size()));
                                  output = &tail_;
                                },
                                [&](const auto& field) {
                                  wire::append_encoded(*output, wire::InFormat{format_, field});
                                }};
  std::apply([&](const auto&... fields) { (encode_field(fields), ...); }, state.tie_fields());
  migration::append_checkpoint_extension(state, tail_);
}

[[gnu::flatten]] bool CheckpointEncoder::append_part(Bytes& output) {
  if (!head_.empty()) {
    output.reserve(output.size() + head_.size() + clients_->size() * sizeof(ClientState) +
                   tail_.size());
    append_bytes(output, std::exchange(head_, {}));
  }
  for (size_t count = 0; count < kClientsPerPart; ++count) {
    const ClientState* client = clients_->take_snapshot_state();
    if (client == nullptr) {
      append_bytes(output, tail_);
      return false;
    }
    wire::append_encoded(output, wire::InFormat{format_, *client});
  }
  return true;
}

}  // namespace fenceline::session
