#include "config/replaced_keys.h"

#include "base/error.h"
#include "base/files.h"
#include "crypto/text_encoding.h"

namespace fenceline::config {

ReplacedKeys::ReplacedKeys(const std::filesystem::path& cluster_directory,
                           const ClusterId& cluster_id)
    : directory_(cluster_directory / "replaced-keys" / crypto::encode_hex(cluster_id)) {}

bool ReplacedKeys::contains_key(ReplicaId replica, uint64_t key_version) const {
  return key_version < min_key_versions_[replica.value] || has_file(replica, key_version);
}

Result<> ReplacedKeys::add_keys_below(ReplicaId replica, uint64_t key_version) {
  std::atomic<uint64_t>& min_version = min_key_versions_[replica.value];
  uint64_t version = min_version;
  while (version < key_version && !min_version.compare_exchange_weak(version, key_version)) {
  }
  version = std::max(version, key_version - key_version % kKeyVersionsPerMembership);
  for (; version < key_version; ++version) {
    if (!has_file(replica, version)) {
      FENCELINE_RETURN_IF_ERROR(write_file(get_path(replica, version), "", FileAccess::kPublic));
    }
  }
  return {};
}

std::filesystem::path ReplacedKeys::get_path(ReplicaId replica, uint64_t key_version) const {
  return directory_ / fmt::format("{}-version-{}", to_string(to_principal(replica)), key_version);
}

bool ReplacedKeys::has_file(ReplicaId replica, uint64_t key_version) const {
  std::error_code error;
  return std::filesystem::exists(get_path(replica, key_version), error);
}

}  // namespace fenceline::config
