#include "client/subscriber/session_key_cache.h"

#include "base/huge_page_resource.h"
#include "base/prefetch.h"
#include "session/session_crypto.h"

namespace fenceline::client {

SessionKeyCache::SessionKeyCache(const config::ClusterConfig& config,
                                 config::StreamKeyRing stream_keys)
    : config_(config),
      stream_keys_(std::move(stream_keys)),
      // A chunk of this many keys fills a huge page.
      key_memory_(std::make_unique<std::pmr::unsynchronized_pool_resource>(
          std::pmr::pool_options{.max_blocks_per_chunk = 2040}, get_huge_page_resource())) {}

const crypto::AeadKey* SessionKeyCache::load_key(const session::StateMachine& state,
                                                 const session::EntryRecord& record,
                                                 std::vector<StreamSecret>* new_secrets) {
  if (record.client.value >= keys_.size()) {
    keys_.resize(record.client.value + 1);
  }
  CachedKey& cached = keys_[record.client.value];
  if (cached.session != record.entry.session || cached.move_number != record.binding.move_number) {
    cached = derive_key(state, record, new_secrets);
  }
  return cached.key ? &*cached.key : nullptr;
}

SessionKeyCache::CachedKey SessionKeyCache::derive_key(const session::StateMachine& state,
                                                       const session::EntryRecord& record,
                                                       std::vector<StreamSecret>* new_secrets) {
  secrets_.resize(std::max<size_t>(secrets_.size(), record.client.value + 1));
  std::optional<StreamSecret>& secret = secrets_[record.client.value];
  const uint32_t number = record.binding.stream_key_number;
  const bool is_new_client_key = !secret || secret->client_key != record.client_key;
  if (is_new_client_key) {
    secret = {record.client, record.client_key,
              crypto::convert_to_agreement_key(record.client_key)};
  }
  if (is_new_client_key || secret->stream_key_number != number) {
    const crypto::PrivateKey* stream_key = find_stream_key(state, number);
    secret->stream_key_number = number;
    secret->value = stream_key != nullptr && secret->agreement_key
                        ? crypto::compute_shared_secret(*stream_key, *secret->agreement_key)
                        : std::nullopt;
    if (new_secrets != nullptr) {
      new_secrets->push_back(*secret);
    }
  }
  CachedKey cached{record.entry.session, record.binding.move_number};
  if (secret->value) {
    const crypto::Secret session_secret = session::derive_session_secret(
        *secret->value, config_.id, record.client, cached.session, record.binding.session_nonce);
    cached.key.emplace(session::derive_order_secret(session_secret, cached.move_number),
                       key_memory_.get());
  }
  return cached;
}

const crypto::PrivateKey* SessionKeyCache::find_stream_key(const session::StateMachine& state,
                                                           uint32_t number) {
  const crypto::PrivateKey* key =
      number == missing_key_number_ ? nullptr
                                    : stream_keys_.unlock_key(config_, state.get_access(), number);
  if (key == nullptr) {
    missing_key_number_ = number;
  }
  return key;
}

// The address of an expanded key is known only once its CachedKey has arrived.
void SessionKeyCache::prefetch_key(ClientId client) {
  if (client.value < keys_.size()) {
    prefetch_object(keys_[client.value]);
  }
  const ClientId earlier =
      std::exchange(prefetched_clients_[0], std::exchange(prefetched_clients_[1], client));
  if (earlier.value < keys_.size() && keys_[earlier.value].key) {
    keys_[earlier.value].key->prefetch_schedule();
  }
}

void SessionKeyCache::add_secret(const StreamSecret& secret) {
  secrets_.resize(std::max<size_t>(secrets_.size(), secret.client.value + 1));
  secrets_[secret.client.value] = secret;
}

SessionKeyCache SessionKeyCache::copy_secrets() const {
  SessionKeyCache copy(config_, stream_keys_);
  copy.secrets_ = secrets_;
  return copy;
}

}  // namespace fenceline::client
