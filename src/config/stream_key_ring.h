// A reader's own key, and the private stream keys that it holds or has unwrapped.
//
// Stream keys are found by their public halves, because a restore can give a number to another key.
// Limit: those of its key file, and kMaxRotationCount for each history. Thread: that of its owner.
#pragma once

#include <map>

#include "config/access_registry.h"

namespace fenceline::config {

class StreamKeyRing {
 public:
  // The shared key, keys/subscriber.key, is both an own key and stream key 0.
  // NOLINTNEXTLINE(google-explicit-constructor)
  StreamKeyRing(const crypto::PrivateKey& own_key) : own_key_(own_key) { add_key(own_key); }

  // It authenticates links, and rotations are wrapped for it.
  [[nodiscard]] const crypto::PrivateKey& get_own_key() const { return own_key_; }
  void add_key(const crypto::PrivateKey& key) { keys_.emplace(key.get_public_key(), key); }
  // Adds the private half of `key`, if one of `grants` holds it for the own key.
  void add_granted_key(const crypto::PublicKey& key, std::span<const crypto::WrappedKey> grants);

  // Stream key `number` of `registry`. If the ring lacks it, it tries the grants of the last
  // rotation, and the predecessors of all later keys. Returns nullptr if that fails.
  [[nodiscard]] const crypto::PrivateKey* unlock_key(const ClusterConfig& config,
                                                     const AccessRegistry& registry,
                                                     uint32_t number);

 private:
  [[nodiscard]] const crypto::PrivateKey* find_key(const crypto::PublicKey& key) const;

  crypto::PrivateKey own_key_;
  std::map<crypto::PublicKey, crypto::PrivateKey> keys_;
};

// The rotation from `current_key` to `next_key`, for the subscribers of `list` and the operator.
[[nodiscard]] Result<Rotation> make_rotation(const ClusterConfig& config, const AccessList& list,
                                             const crypto::PrivateKey& current_key,
                                             const crypto::PrivateKey& next_key);

}  // namespace fenceline::config
