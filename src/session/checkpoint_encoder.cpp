#include "session/checkpoint_encoder.h"

#include "base/overloaded.h"
#include "migration/log_checkpoints.h"

namespace fenceline::session {
namespace {

// About 15 microseconds.
constexpr size_t kClientsPerPart = 128;

}  // namespace

CheckpointEncoder::CheckpointEncoder(const LogState& state)
    : format_(state.version), clients_(state.clients) {
  Bytes* output = &head_;
  const Overloaded encode_field{[&](const std::vector<ClientState>& clients) {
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

bool CheckpointEncoder::append_part(Bytes& output) {
  if (encoded_count_ == 0) {
    output.reserve(output.size() + head_.size() + std::span(clients_).size_bytes() + tail_.size());
    append_bytes(output, head_);
  }
  const size_t end_count = std::min(encoded_count_ + kClientsPerPart, clients_.size());
  for (; encoded_count_ < end_count; ++encoded_count_) {
    wire::append_encoded(output, wire::InFormat{format_, clients_[encoded_count_]});
  }
  if (encoded_count_ < clients_.size()) {
    return true;
  }
  append_bytes(output, tail_);
  return false;
}

}  // namespace fenceline::session
