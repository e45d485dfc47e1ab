// The key files of the mirrors. One identifier can have a file in the operator's directory and in
// that of each site, and the nodes accept every key that was ever signed until it is locked out.
#pragma once

#include "cli/operator_client.h"

namespace fenceline::cli {

// Returns the key of mirror `id`, whose file is then in `server_directory`. That is the listed key
// if any file holds it. Otherwise the listed key is locked out, and the mirror gets a new one.
[[nodiscard]] Result<crypto::PublicKey> provide_mirror_key(
    const OperatorClient& client, MirrorId id, const std::filesystem::path& server_directory);
// Locks out the listed key of `id` and those in its files, and then deletes the files.
[[nodiscard]] Result<> lock_out_mirror(const OperatorClient& client, MirrorId id);
// The config::MirrorGrant::number for the keys that this command signs.
[[nodiscard]] uint64_t choose_grant_number(const OperatorClient& client);

}  // namespace fenceline::cli
