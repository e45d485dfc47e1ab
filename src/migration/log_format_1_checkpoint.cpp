#include "migration/log_format_1.h"

namespace fenceline::migration::log_format_1 {
namespace {

using namespace session;

struct StoredClient {
  EntryReference last_entry;
  EntryReference previous_session_end;
  crypto::Digest digest{};
  Nonce session_nonce{};
  std::optional<uint64_t> signed_through_term;
  OrderNumberBound order_number_bound;
  bool is_session_open = false;
  bool is_registered = false;
  uint64_t key_number = 0;
  crypto::PublicKey key{};
  FENCELINE_FIELDS(last_entry, previous_session_end, digest, session_nonce, signed_through_term,
                   order_number_bound, is_session_open, is_registered, key_number, key)
};

struct StoredState {
  uint8_t version = 1;
  uint64_t last_slot = 0;
  uint64_t entry_count = 0;
  WallTime timestamp;
  uint64_t registry_number = 0;
  crypto::Signature last_change_signature{};
  std::optional<uint64_t> invalid_signature_term;
  std::vector<config::SignedRegistryChange> node_replacements;
  std::vector<StoredClient> clients;
  FENCELINE_FIELDS(version, last_slot, entry_count, timestamp, registry_number,
                   last_change_signature, invalid_signature_term, node_replacements, clients)
};

ClientState convert_client(const StoredClient& client) {
  return {.last_entry = client.last_entry,
          .digest = client.digest,
          .series = {client.last_entry.position, client.order_number_bound},
          .binding = {.session_nonce = client.session_nonce,
                      .last_entry_before_move = client.previous_session_end.position},
          .key = client.key,
          .key_number = client.key_number,
          .is_session_open = client.is_session_open,
          .is_registered = client.is_registered,
          .previous_session_end = client.previous_session_end,
          .signed_through_term = client.signed_through_term};
}

}  // namespace

std::optional<LogState> decode_checkpoint(const config::ClusterConfig& config,
                                          ByteView checkpoint) {
  std::optional<StoredState> stored = wire::decode<StoredState>(checkpoint, 1);
  if (!stored) {
    return std::nullopt;
  }
  LogState state{.last_entry = {stored->entry_count, stored->last_slot},
                 .clock = {.time = stored->timestamp},
                 .registry_number = stored->registry_number,
                 .last_change_signature = stored->last_change_signature,
                 .node_replacements = std::move(stored->node_replacements),
                 .invalid_signature_term = stored->invalid_signature_term};
  state.signing_terms.resize(config.get_membership(0).replica_keys.size());
  for (const config::SignedRegistryChange& change : state.node_replacements) {
    if (const auto* action = std::get_if<config::ReplaceNode>(&change.statement.action)) {
      state.record_node_key(action->node, action->replacement.get_certified_key());
    }
  }
  for (const StoredClient& client : stored->clients) {
    state.clients.push_back(convert_client(client));
  }
  return state;
}

}  // namespace fenceline::migration::log_format_1
