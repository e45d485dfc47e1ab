// A subscriber's decryption keys: one per client, for the session and the move that it saw last.
// Only a client's first session under its key and a stream key costs a key agreement.
//
// Limit: config::kMaxClientCount keys. Thread: that of its owner.
#pragma once

#include <optional>
#include <vector>

#include "config/stream_key_ring.h"
#include "crypto/aead.h"
#include "crypto/agreement_key.h"
#include "session/state_machine.h"

namespace fenceline::client {

// The result of a key agreement between a client and a stream key.
struct StreamSecret {
  ClientId client;
  crypto::PublicKey client_key{};
  // It outlasts a rotation. Empty if `client_key` is not a valid public key.
  std::optional<crypto::AgreementKey> agreement_key;
  uint32_t stream_key_number = 0;
  // Empty without `agreement_key`, or if the stream key is unavailable.
  std::optional<crypto::Secret> value;
};

class SessionKeyCache {
 public:
  // `config` must outlive the cache.
  SessionKeyCache(const config::ClusterConfig& config, config::StreamKeyRing stream_keys);

  // The key of `record`, which `state` has applied, or nullptr if there is no StreamSecret::value.
  // The result of a key agreement is also appended to `new_secrets`, unless that is null.
  [[nodiscard]] const crypto::AeadKey* load_key(const session::StateMachine& state,
                                                const session::EntryRecord& record,
                                                std::vector<StreamSecret>* new_secrets = nullptr);
  [[nodiscard]] bool has_stream_key(const session::StateMachine& state, uint32_t number) {
    return find_stream_key(state, number) != nullptr;
  }
  // For each entry in turn, a few entries before its load_key.
  void prefetch_key(ClientId client);

  // `secret` is from a cache for the same history.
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

  [[nodiscard]] CachedKey derive_key(const session::StateMachine& state,
                                     const session::EntryRecord& record,
                                     std::vector<StreamSecret>* new_secrets);

  [[nodiscard]] const crypto::PrivateKey* find_stream_key(const session::StateMachine& state,
                                                          uint32_t number);

  const config::ClusterConfig& config_;
  config::StreamKeyRing stream_keys_;
  // The last stream key that could not be unlocked. An attempt tries every grant.
  std::optional<uint32_t> missing_key_number_;
  // Holds the expanded keys.
  std::unique_ptr<std::pmr::memory_resource> key_memory_;
  // The arguments of the last calls of prefetch_key, oldest first.
  std::array<ClientId, 2> prefetched_clients_{};
  // Indexed by client identifier.
  std::vector<CachedKey> keys_;
  std::vector<std::optional<StreamSecret>> secrets_;
};

}  // namespace fenceline::client
