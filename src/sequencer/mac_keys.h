// This replica's MAC keys, one per client. Each costs a key agreement at its first use.
// Thread: the core thread.
#pragma once

#include "sequencer/per_client.h"
#include "sequencer/replica_context.h"
#include "session/session_crypto.h"

namespace fenceline::sequencer {

class MacKeys {
 public:
  // The arguments must outlive this object.
  MacKeys(const config::ClusterConfig& config, const crypto::PrivateKey& key,
          const session::StateMachine& state)
      : config_(config), key_(key), state_(state) {}
  explicit MacKeys(const ReplicaContext& context)
      : MacKeys(context.config, context.key, context.state) {}

  // Under the key that the registry has, or last had, for the known `client`.
  [[nodiscard]] crypto::Mac compute_mac(ClientId client, ByteView message) {
    const std::optional<crypto::MacKey>& mac_key = get_cached_key(client);
    return mac_key ? mac_key->compute_mac(message) : crypto::Mac{};
  }
  [[nodiscard]] bool verify_mac(ClientId client, ByteView message, const crypto::Mac& mac) {
    const std::optional<crypto::MacKey>& mac_key = get_cached_key(client);
    return mac_key && mac_key->verify_mac(message, mac);
  }

  // Under any key. Each call costs a key agreement, so that a liar cannot evict cached keys.
  [[nodiscard]] crypto::Mac compute_uncached_mac(const crypto::PublicKey& client_key,
                                                 ByteView message) {
    const std::optional<crypto::MacKey> mac_key = derive_key(client_key);
    return mac_key ? mac_key->compute_mac(message) : crypto::Mac{};
  }

  // Empty if the registered public key is invalid.
  const std::optional<crypto::MacKey>& get_cached_key(ClientId client) {
    const session::ClientState& state = state_.get_clients()[client.value];
    CachedKey& cached = get_or_create(keys_, client);
    if (cached.key_number != state.key_number) {
      cached = {state.key_number, derive_key(state.key)};
    }
    return cached.mac_key;
  }

  void prefetch_key(ClientId client) const { prefetch_element(keys_, client); }

  [[nodiscard]] uint64_t get_key_agreement_count() const { return key_agreement_count_; }

 private:
  struct CachedKey {
    std::optional<uint64_t> key_number;
    std::optional<crypto::MacKey> mac_key;
  };

  std::optional<crypto::MacKey> derive_key(const crypto::PublicKey& client_key) {
    ++key_agreement_count_;
    return session::derive_mac_key(key_, client_key, config_.id);
  }

  const config::ClusterConfig& config_;
  const crypto::PrivateKey& key_;
  const session::StateMachine& state_;
  std::vector<CachedKey> keys_;
  uint64_t key_agreement_count_ = 0;
};

}  // namespace fenceline::sequencer
