// Who may read the log, and the stream keys for which clients encrypt it. See
// docs/guides/subscribers.md. Value types, usable on any thread.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "crypto/key_wrap.h"

namespace fenceline::config {

// With these limits, a rotation fits into one entry.
inline constexpr size_t kMaxSubscriberCount = 256;
inline constexpr size_t kMaxSubscriberNameBytes = 32;
inline constexpr size_t kMaxRevokedSubscriberKeys = 64;
inline constexpr size_t kMaxRevokedMirrorKeys = 128;
// They add 320 KiB to a checkpoint. A further rotation has no effect.
inline constexpr size_t kMaxRotationCount = 4096;

// Stands for the holders of the shared key in metrics. No subscriber can have this name.
inline constexpr const char* kSharedKeyName = "(shared key)";

struct NamedSubscriber {
  std::string name;
  crypto::PublicKey key{};
  FENCELINE_FIELDS(name, key)

  // Its index derives from the key, so it is the same in every list, and it is never 0.
  [[nodiscard]] Principal get_principal() const;
};

// Complete in itself: a list replaces every list with a lower version.
struct AccessList {
  static constexpr std::string_view kDomain = "fenceline access list v1";
  // The operator's clock in nanoseconds, and above the version of the previous list. Unlike a
  // registry number, it does not recur after a failed command or a restore.
  uint64_t version = 0;
  std::vector<NamedSubscriber> subscribers;
  // Whether ClusterConfig::stream_key no longer identifies a subscriber.
  bool is_shared_key_revoked = false;
  // The latest ones, oldest first. An earlier one is refused as unknown instead of revoked.
  std::vector<crypto::PublicKey> revoked_subscriber_keys;
  std::vector<crypto::PublicKey> revoked_mirror_keys;
  FENCELINE_FIELDS(version, subscribers, is_shared_key_revoked, revoked_subscriber_keys,
                   revoked_mirror_keys)

  // Does nothing if the list has no such subscriber.
  void revoke_subscriber(std::string_view name);
  // These return nullptr if the list has no such subscriber.
  [[nodiscard]] const NamedSubscriber* find_subscriber(std::string_view name) const;
  [[nodiscard]] const NamedSubscriber* find_subscriber(const crypto::PublicKey& key) const;
  [[nodiscard]] const NamedSubscriber* find_subscriber(Principal principal) const;
};

// A stream key after the initial one.
struct RotatedKey {
  crypto::PublicKey key{};
  // The previous stream key, wrapped for `key`.
  crypto::WrappedKey predecessor{};
  FENCELINE_FIELDS(key, predecessor)
};

struct Rotation {
  RotatedKey next;
  // The new stream key, wrapped for each subscriber of the accompanying list, in its order, and
  // then for the operator.
  std::vector<crypto::WrappedKey> grants;
  FENCELINE_FIELDS(next, grants)
};

}  // namespace fenceline::config
