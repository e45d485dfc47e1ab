// A subscriber's decryption keys: one per client, for the session and the move that it saw last.
// Only a client's first session under a key costs a key agreement.
//
// Limit: config::kMaxClientCount keys. Thread: that of its owner.
#pragma once

#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "crypto/aead.h"
#include "session/entry_record.h"

namespace fenceline::client {

// The result of a key agreement between a client and the stream key.
struct StreamSecret {
  ClientId client;
  crypto::PublicKey client_key{};
  // Empty if `client_key` is not a valid public key.
  std::optional<crypto::Secret> value;
};

class SessionKeyCache {
 public:
  SessionKeyCache(const config::ClusterId& cluster_id, const crypto::PrivateKey& stream_key);

  // The key of `record`, or nullptr if `record.client_key` is not a valid public key. The result of
  // a key agreement is also appended to `new_secrets`, unless that is null.
  [[nodiscard]] const crypto::AeadKey* load_key(const session::EntryRecord& record,
                                                std::vector<StreamSecret>* new_secrets = nullptr);
  // For each entry in turn, a few entries before its load_key.
  void prefetch_key(ClientId client);

  // `secret` is from a cache with the same stream key.
  void add_secret(const StreamSecret& secret);
  // A cache that has the results of this one's key agreements, and no keys.
  [[nodiscard]] SessionKeyCache copy_secrets() const;

 private:
  struct CachedKey {
    // A client never reuses a session number, even under a new key. No session has the number 0.
    uint64_t session = 0;
    uint32_t move_number = 0;
    std::optional<crypto::AeadKey> key;
  };

  [[nodiscard]] CachedKey derive_key(const session::EntryRecord& record,
                                     std::vector<StreamSecret>* new_secrets);

  config::ClusterId cluster_id_;
  crypto::PrivateKey stream_key_;
  // Holds the expanded keys.
  std::unique_ptr<std::pmr::memory_resource> key_memory_;
  // The arguments of the last calls of prefetch_key, oldest first.
  std::array<ClientId, 2> prefetched_clients_{};
  // Indexed by client identifier.
  std::vector<CachedKey> keys_;
  std::vector<std::optional<StreamSecret>> secrets_;
};

}  // namespace fenceline::client
