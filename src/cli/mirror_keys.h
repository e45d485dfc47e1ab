// The key files of the mirrors. One identifier can have a file in the operator's directory and in
// that of each site, and the nodes accept every key that was ever signed until it is locked out.
#pragma once

#include "cli/operator_client.h"

namespace fenceline::cli {

// Returns the key of mirror `id` on `host`. That is the listed key, whose file it copies to
// `server_directory` if one exists. Only a mirror that moves without such a file gets a new key,
// after the listed one is locked out.
[[nodiscard]] Result<crypto::PublicKey> provide_mirror_key(
    const OperatorClient& client, MirrorId id, const std::string& host,
    const std::filesystem::path& server_directory);
// Locks out the listed key of `id` and those in its files, and then deletes the files.
[[nodiscard]] Result<> lock_out_mirror(const OperatorClient& client, MirrorId id);
// The config::MirrorGrant::number for the keys that this command signs. It is recorded in the
// operator's log, because `remove-standby` erases the keys that hold the highest one.
[[nodiscard]] Result<uint64_t> allocate_grant_number(const OperatorClient& client);

}  // namespace fenceline::cli
