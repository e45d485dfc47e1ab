#include "migration/log_checkpoints.h"

#include "migration/log_format_1.h"

namespace fenceline::migration {

std::optional<session::LogState> decode_earlier_checkpoint(const config::ClusterConfig& config,
                                                           ByteView checkpoint) {
  if (log_format_1::has_version(checkpoint)) {
    return log_format_1::decode_checkpoint(config, checkpoint);
  }
  wire::Reader reader(checkpoint, checkpoint.front());
  session::LogState state;
  if (!is_earlier_batch_format(checkpoint.front()) || !reader.read(state)) {
    return std::nullopt;
  }
  const bool has_valid_extension =
      reader.is_at_end() || (reader.read(state.retired_keys) &&
                             !state.retired_keys.prefixes.empty() && reader.is_at_end());
  return has_valid_extension ? std::optional(std::move(state)) : std::nullopt;
}

void append_checkpoint_extension(const session::LogState& state, Bytes& checkpoint) {
  if (state.version < wire::kBaseFormat && !state.retired_keys.prefixes.empty()) {
    wire::append_encoded(checkpoint, state.retired_keys);
  }
}

}  // namespace fenceline::migration
