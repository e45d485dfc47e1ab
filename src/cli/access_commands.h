// The `fenceline admin` commands that change who reads the log, and for which key it is encrypted.
// Each is safe to repeat after a failure. See docs/guides/subscribers.md.
#pragma once

#include "cli/operator_client.h"
#include "config/stream_key_ring.h"

namespace fenceline::cli {

[[nodiscard]] Result<> add_subscriber(const OperatorClient& client, const std::string& name);
[[nodiscard]] Result<> revoke_subscriber(const OperatorClient& client, const std::string& name);
// With `should_wait`, it returns once no client encrypts a new order for the previous key.
[[nodiscard]] Result<> rotate_stream_key(OperatorClient& client, bool should_wait);
[[nodiscard]] Result<> list_subscribers(const OperatorClient& client, bool is_json);
[[nodiscard]] Result<> revoke_mirror_keys(const OperatorClient& client,
                                          const std::vector<crypto::PublicKey>& keys);

// Succeeds if the file does not exist.
[[nodiscard]] Result<> remove_file(const std::filesystem::path& path);

// The operator's key, with the shared key if `directory` has it, and the stream keys of the logged
// rotations. Those can precede a rotation that a restore has lost.
[[nodiscard]] Result<config::StreamKeyRing> load_operator_key_ring(
    const std::filesystem::path& directory, const config::ClusterConfig& config);

}  // namespace fenceline::cli
