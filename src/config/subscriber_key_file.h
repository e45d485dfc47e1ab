// The file keys/subscriber-<name>.key. Each line is a private key in hexadecimal: the subscriber's
// own, and then the stream keys that existed when it was added. It unwraps later ones from the log.
//
// Thread: any. The functions block.
#pragma once

#include <filesystem>

#include "config/stream_key_ring.h"

namespace fenceline::config {

// A valid name is safe in a file name, a log line and a metric's label.
[[nodiscard]] Result<> validate_subscriber_name(std::string_view name);

// An empty `name` selects the shared key, keys/subscriber.key.
[[nodiscard]] std::filesystem::path get_subscriber_key_path(const std::filesystem::path& directory,
                                                            std::string_view name);
[[nodiscard]] Result<StreamKeyRing> load_subscriber_keys(const std::filesystem::path& directory,
                                                         std::string_view name);
[[nodiscard]] Result<> save_subscriber_keys(const std::filesystem::path& directory,
                                            std::string_view name,
                                            const crypto::PrivateKey& own_key,
                                            std::span<const crypto::PrivateKey> stream_keys);
// The names of the subscribers that have a key file in `directory`, in ascending order.
[[nodiscard]] std::vector<std::string> list_subscriber_key_files(
    const std::filesystem::path& directory);

}  // namespace fenceline::config
