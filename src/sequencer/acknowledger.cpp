#include "sequencer/acknowledger.h"

#include "sequencer/per_client.h"
#include "session/session_crypto.h"

namespace fenceline::sequencer {

void Acknowledger::prepare_key(ClientId client) {
  if (const ClientState* state = context_.state.find_client(client)) {
    get_key(client, state->key_number);
  }
}

void Acknowledger::begin_batch(const MacRoute& route) {
  route_ = route;
  first_entry_number_ = context_.state.get_entry_count() + 1;
  macs_.clear();
}

void Acknowledger::on_entry(const EntryRecord& record) {
  if (!route_.is_own_term && (!route_.leader_link || route_.witness_quorum == 1)) {
    return;
  }
  const std::optional<crypto::MacKey>& key = get_key(record.client, record.key_number);
  const crypto::Mac mac =
      key ? key->compute_mac(make_mac_input(record.attestation)) : crypto::Mac{};
  if (route_.is_own_term) {
    relay_.add_decided_entry(record, mac, route_.witness_quorum, route_.path);
  } else {
    append_bytes(macs_, mac);
  }
}

void Acknowledger::end_batch() {
  if (!macs_.empty() && route_.leader_link) {
    context_.host.send(*route_.leader_link,
                       MacRun{route_.path.add_message(), first_entry_number_, macs_});
  }
}

const std::optional<crypto::MacKey>& Acknowledger::get_key(ClientId client, uint64_t key_number) {
  CachedKey& cached = get_or_create(keys_, client);
  if (cached.key_number != key_number) {
    const crypto::PublicKey& client_key = context_.state.get_clients()[client.value].key;
    cached = {key_number, derive_mac_key(context_.key, client_key, context_.config.id)};
  }
  return cached.mac_key;
}

}  // namespace fenceline::sequencer
