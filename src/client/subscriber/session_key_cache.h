// A subscriber's decryption keys: one per client, for the session and the move that it saw last.
//
// Limit: config::kMaxClientCount keys. Thread: that of its owner.
#pragma once

#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "crypto/aead.h"
#include "session/entry_record.h"

namespace fenceline::client {

class SessionKeyCache {
 public:
  SessionKeyCache(const config::ClusterId& cluster_id, const crypto::PrivateKey& stream_key)
      : cluster_id_(cluster_id), stream_key_(stream_key) {}

  // The key of `record`, or nullptr if `record.client_key` is not a valid public key.
  [[nodiscard]] const crypto::AeadKey* load_key(const session::EntryRecord& record);

  void prefetch_key(ClientId client) const;

 private:
  struct CachedKey {
    // A client never reuses a session number, even under a new key. No session has the number 0.
    uint64_t session = 0;
    uint32_t move_number = 0;
    std::optional<crypto::AeadKey> key;
    // Kept so that a move costs no key agreement.
    std::optional<crypto::Secret> session_secret;
  };

  config::ClusterId cluster_id_;
  crypto::PrivateKey stream_key_;
  // Indexed by client identifier.
  std::vector<CachedKey> keys_;
};

}  // namespace fenceline::client
