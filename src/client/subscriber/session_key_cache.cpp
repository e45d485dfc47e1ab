#include "client/subscriber/session_key_cache.h"

#include "session/session_crypto.h"

namespace fenceline::client {

const crypto::AeadKey* SessionKeyCache::load_key(const session::EntryRecord& record) {
  if (record.client.value >= keys_.size()) {
    keys_.resize(record.client.value + 1);
  }
  CachedKey& cached = keys_[record.client.value];
  if (cached.session != record.entry.session) {
    cached = {record.entry.session};
    if (const auto stream_secret = stream_key_.compute_shared_secret(record.client_key)) {
      cached.session_secret = session::derive_session_secret(
          *stream_secret, cluster_id_, record.client, cached.session, record.binding.session_nonce);
    }
  }
  if ((!cached.key || cached.move_number != record.binding.move_number) && cached.session_secret) {
    cached.move_number = record.binding.move_number;
    cached.key.emplace(session::derive_order_secret(*cached.session_secret, cached.move_number));
  }
  return cached.key ? &*cached.key : nullptr;
}

void SessionKeyCache::prefetch_key(ClientId client) const {
  if (client.value < keys_.size() && keys_[client.value].key) {
    keys_[client.value].key->prefetch_schedule();
  }
}

}  // namespace fenceline::client
