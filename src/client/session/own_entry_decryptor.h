// Decrypts a client's own entries from any of its sessions, also those under a replaced key or an
// earlier stream key.
// Thread: the core's.
#pragma once

#include <map>

#include "client/client_context.h"
#include "client/session/order_encoding.h"

namespace fenceline::client {

class OwnEntryDecryptor {
 public:
  explicit OwnEntryDecryptor(const ClientContext& context) : context_(context) {}

  // Returns the orders, valid until the next call, or nullptr if `record` is void. Fails if the
  // process has no key that could decrypt `record`.
  [[nodiscard]] Result<const OrderDecryptor*> decrypt_entry(const session::EntryRecord& record);

 private:
  [[nodiscard]] std::optional<crypto::Secret> find_stream_secret(
      const session::EntryRecord& record);

  const ClientContext& context_;
  // By client key and stream key number. Only keys that a quorum has attested get here.
  std::map<std::pair<crypto::PublicKey, uint32_t>, std::optional<crypto::Secret>> stream_secrets_;
  OrderDecryptor decryptor_;
};

}  // namespace fenceline::client
