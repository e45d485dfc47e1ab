#include "client/subscriber/session_key_cache.h"

#include "session/session_crypto.h"

namespace fenceline::client {

const crypto::AeadKey* SessionKeyCache::load_key(const session::EntryRecord& record,
                                                 std::vector<StreamSecret>* new_secrets) {
  if (record.client.value >= keys_.size()) {
    keys_.resize(record.client.value + 1);
  }
  CachedKey& cached = keys_[record.client.value];
  if (cached.session != record.entry.session || cached.move_number != record.binding.move_number) {
    cached = derive_key(record, new_secrets);
  }
  return cached.key ? &*cached.key : nullptr;
}

SessionKeyCache::CachedKey SessionKeyCache::derive_key(const session::EntryRecord& record,
                                                       std::vector<StreamSecret>* new_secrets) {
  secrets_.resize(std::max<size_t>(secrets_.size(), record.client.value + 1));
  std::optional<StreamSecret>& secret = secrets_[record.client.value];
  if (!secret || secret->client_key != record.client_key) {
    secret = {record.client, record.client_key,
              stream_key_.compute_shared_secret(record.client_key)};
    if (new_secrets != nullptr) {
      new_secrets->push_back(*secret);
    }
  }
  CachedKey cached{record.entry.session, record.binding.move_number};
  if (secret->value) {
    const crypto::Secret session_secret = session::derive_session_secret(
        *secret->value, cluster_id_, record.client, cached.session, record.binding.session_nonce);
    cached.key.emplace(session::derive_order_secret(session_secret, cached.move_number));
  }
  return cached;
}

void SessionKeyCache::prefetch_key(ClientId client) const {
  if (client.value < keys_.size() && keys_[client.value].key) {
    keys_[client.value].key->prefetch_schedule();
  }
}

void SessionKeyCache::add_secret(const StreamSecret& secret) {
  secrets_.resize(std::max<size_t>(secrets_.size(), secret.client.value + 1));
  secrets_[secret.client.value] = secret;
}

SessionKeyCache SessionKeyCache::copy_secrets() const {
  SessionKeyCache copy(cluster_id_, stream_key_);
  copy.secrets_ = secrets_;
  return copy;
}

}  // namespace fenceline::client
