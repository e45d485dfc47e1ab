#include "client/session/own_entry_decryptor.h"

#include "base/error.h"
#include "session/session_crypto.h"

namespace fenceline::client {

Result<const OrderDecryptor*> OwnEntryDecryptor::decrypt_entry(const session::EntryRecord& record) {
  const std::optional<crypto::Secret> stream_secret = find_stream_secret(record);
  if (!stream_secret) {
    return make_error(ErrorCode::kUnauthorized,
                      "slot {0} was encrypted with a replaced key of client {1}; put that key at "
                      "retired/keys/client-{1}.key in the cluster directory",
                      record.get_last_slot(), context_.id.value);
  }
  const crypto::AeadKey key(session::derive_order_secret(
      session::derive_session_secret(*stream_secret, context_.config->id, context_.id,
                                     record.entry.session, record.binding.session_nonce),
      record.binding.move_number));
  return decryptor_.decrypt_entry(key, record) ? &decryptor_ : nullptr;
}

std::optional<crypto::Secret> OwnEntryDecryptor::find_stream_secret(
    const session::EntryRecord& record) {
  const bool is_own_key = record.client_key == context_.key.get_public_key();
  const uint32_t number = record.binding.stream_key_number;
  if (is_own_key && number == context_.stream_key_number) {
    return context_.stream_secret;
  }
  const crypto::PublicKey stream_key = record.stream_key.value_or(context_.config->stream_key);
  std::optional<crypto::Secret>& secret = stream_secrets_[{record.client_key, number}];
  if (!secret && is_own_key) {
    secret = context_.key.compute_shared_secret(stream_key);
  } else if (!secret && context_.load_stream_secret) {
    secret = context_.load_stream_secret(record.client_key, stream_key);
  }
  return secret;
}

}  // namespace fenceline::client
