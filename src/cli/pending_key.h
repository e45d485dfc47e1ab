// A new key waits in DIR/pending until its command has finished. A failed command therefore leaves
// the old key in place, and its repetition uses the same new key.
#pragma once

#include "base/error.h"
#include "config/cluster_directory.h"

namespace fenceline::cli {

class PendingKey {
 public:
  PendingKey(const std::filesystem::path& directory, Principal principal)
      : directory_(directory), pending_directory_(directory / "pending"), principal_(principal) {}

  [[nodiscard]] Result<crypto::PrivateKey> load_or_generate() const {
    return config::load_or_generate_key(pending_directory_, principal_);
  }

  [[nodiscard]] std::filesystem::path get_key_path() const {
    return config::get_key_path(pending_directory_, principal_);
  }
  // The file for a key of which the operator has only the public half.
  [[nodiscard]] std::filesystem::path get_public_key_path() const {
    return get_key_path().replace_extension(".pub");
  }

  [[nodiscard]] Result<> install_key(const crypto::PrivateKey& key) const {
    return config::save_key(directory_, principal_, key).and_then([this] { return discard_key(); });
  }

  // A command that was interrupted after it wrote the key to `directory` may have put the key in
  // use, so it cannot be the new key of a replacement.
  [[nodiscard]] Result<> discard_if_saved_in(const std::filesystem::path& directory) const {
    const Result<crypto::PrivateKey> key = config::load_key(pending_directory_, principal_);
    const Result<crypto::PrivateKey> saved_key = config::load_key(directory, principal_);
    return key && saved_key && key->get_public_key() == saved_key->get_public_key() ? discard_key()
                                                                                    : Result<>();
  }

  [[nodiscard]] Result<> discard_key() const {
    for (const std::filesystem::path& path : {get_public_key_path(), get_key_path()}) {
      if (std::error_code error;
          std::filesystem::exists(path, error) && !std::filesystem::remove(path, error)) {
        return make_error(ErrorCode::kSystem, "cannot remove {}: {}", path.string(),
                          error.message());
      }
    }
    return {};
  }

 private:
  std::filesystem::path directory_;
  std::filesystem::path pending_directory_;
  Principal principal_;
};

}  // namespace fenceline::cli
