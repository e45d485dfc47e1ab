#include "config/stream_key_ring.h"

#include "base/error.h"
#include "crypto/text_encoding.h"

namespace fenceline::config {

const crypto::PrivateKey* StreamKeyRing::find_key(const crypto::PublicKey& key) const {
  const auto found = keys_.find(key);
  return found != keys_.end() ? &found->second : nullptr;
}

void StreamKeyRing::add_granted_key(const crypto::PublicKey& key,
                                    std::span<const crypto::WrappedKey> grants) {
  for (auto grant = grants.begin(); grant != grants.end() && !keys_.contains(key); ++grant) {
    if (const std::optional<crypto::PrivateKey> unwrapped = unwrap_key(*grant, key, own_key_)) {
      add_key(*unwrapped);
    }
  }
}

const crypto::PrivateKey* StreamKeyRing::unlock_key(const ClusterConfig& config,
                                                    const AccessRegistry& registry,
                                                    uint32_t number) {
  const auto get_public_key = [&](uint32_t index) -> const crypto::PublicKey& {
    return registry.get_stream_key(config, index);
  };
  if (const crypto::PrivateKey* key = find_key(get_public_key(number))) {
    return key;
  }
  add_granted_key(get_public_key(registry.get_key_number()), registry.grants);
  for (uint32_t later = registry.get_key_number(); later > number; --later) {
    const crypto::PrivateKey* later_key = find_key(get_public_key(later));
    if (later_key == nullptr || keys_.contains(get_public_key(later - 1))) {
      continue;
    }
    if (const std::optional<crypto::PrivateKey> key = unwrap_key(
            registry.rotated_keys[later - 1].predecessor, get_public_key(later - 1), *later_key)) {
      add_key(*key);
    }
  }
  return find_key(get_public_key(number));
}

Result<Rotation> make_rotation(const ClusterConfig& config, const AccessList& list,
                               const crypto::PrivateKey& current_key,
                               const crypto::PrivateKey& next_key) {
  Rotation rotation{
      {next_key.get_public_key(),
       wrap_key(current_key, next_key.get_public_key()).value_or(crypto::WrappedKey{})}};
  std::vector<crypto::PublicKey> recipients;
  std::ranges::transform(list.subscribers, std::back_inserter(recipients), &NamedSubscriber::key);
  recipients.push_back(config.operator_key);
  for (const crypto::PublicKey& recipient : recipients) {
    const std::optional<crypto::WrappedKey> grant = wrap_key(next_key, recipient);
    if (!grant) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not a valid Ed25519 public key; revoke its subscriber",
                        crypto::encode_hex(recipient));
    }
    rotation.grants.push_back(*grant);
  }
  return rotation;
}

}  // namespace fenceline::config
