#include "client/session_key_cache.h"

#include "session/session_crypto.h"

namespace fenceline::client {

const crypto::AeadKey* SessionKeyCache::load_key(const sequencer::EntryRecord& record,
                                                 const crypto::PublicKey& client_key) {
  if (record.client.value >= keys_.size()) {
    keys_.resize(record.client.value + 1);
  }
  CachedKey& cached = keys_[record.client.value];
  const uint64_t session = record.attestation.entry.session;
  if (cached.session != session) {
    cached = {session};
    if (const auto stream_secret = stream_key_.compute_shared_secret(client_key)) {
      cached.key.emplace(sequencer::derive_session_secret(
          *stream_secret, cluster_id_, record.client, session, record.session_nonce));
    }
  }
  return cached.key ? &*cached.key : nullptr;
}

void SessionKeyCache::prefetch_key(ClientId client) const {
  if (client.value < keys_.size() && keys_[client.value].key) {
    keys_[client.value].key->prefetch_schedule();
  }
}

}  // namespace fenceline::client
