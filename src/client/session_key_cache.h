// A subscriber's decryption keys: one per client, for the session that it saw last.
//
// Limit: config::kMaxClientCount keys. Thread: that of its owner.
#pragma once

#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "crypto/aead.h"
#include "session/entry.h"

namespace fenceline::client {

class SessionKeyCache {
 public:
  SessionKeyCache(const config::ClusterId& cluster_id, const crypto::PrivateKey& stream_key)
      : cluster_id_(cluster_id), stream_key_(stream_key) {}

  // The key of the session of `record`, or nullptr if `client_key` is not a valid public key.
  [[nodiscard]] const crypto::AeadKey* load_key(const sequencer::EntryRecord& record,
                                                const crypto::PublicKey& client_key);

  void prefetch_key(ClientId client) const;

 private:
  struct CachedKey {
    // A client never reuses a session number, even under a new key. No session has the number 0.
    uint64_t session = 0;
    std::optional<crypto::AeadKey> key;
  };

  config::ClusterId cluster_id_;
  crypto::PrivateKey stream_key_;
  // Indexed by client identifier.
  std::vector<CachedKey> keys_;
};

}  // namespace fenceline::client
