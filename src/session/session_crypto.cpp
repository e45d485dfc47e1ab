#include "session/session_crypto.h"

#include "crypto/digest_pair.h"
#include "wire/codec.h"

namespace fenceline::sequencer {
namespace {

constexpr std::string_view kDigestDomain = "fenceline session digest v1";
constexpr std::string_view kOrderKeyDomain = "fenceline order key v1";
constexpr std::string_view kMacKeyDomain = "fenceline acknowledgment key v1";
constexpr std::string_view kEntryDomain = "fenceline entry v1";
constexpr std::string_view kEscalationDomain = "fenceline escalation v1";

auto make_digest_prefix(const crypto::Digest& previous, const Entry& entry) {
  std::array<uint8_t, sizeof(AssociatedData) + sizeof(EntryKind)> prefix;
  wire::Writer(prefix).write(previous, entry.order_count, entry.kind);
  return prefix;
}

Bytes encode_entry_statement(const config::ClusterId& cluster, const Entry& entry) {
  return wire::encode(cluster, entry.kind, entry.client, entry.session, entry.sequence,
                      entry.order_count, crypto::compute_digest(entry.payload));
}

Bytes encode_escalation_statement(const config::ClusterId& cluster, ByteView entries) {
  return wire::encode(cluster, crypto::compute_digest(entries));
}

}  // namespace

crypto::Digest compute_initial_digest(const config::ClusterId& cluster, ClientId client,
                                      uint64_t session) {
  return crypto::compute_digest(
      wire::encode(to_byte_view(kDigestDomain), cluster, client, session));
}

crypto::Digest extend_session_digest(const crypto::Digest& previous, const Entry& entry) {
  return crypto::Hasher()
      .update(make_digest_prefix(previous, entry))
      .update(entry.payload)
      .finish();
}

std::array<crypto::Digest, 2> extend_session_digests(const crypto::Digest& first_previous,
                                                     const Entry& first,
                                                     const crypto::Digest& second_previous,
                                                     const Entry& second) {
  return crypto::compute_digest_pair(
      {{{make_digest_prefix(first_previous, first), first.payload},
        {make_digest_prefix(second_previous, second), second.payload}}});
}

crypto::Secret derive_session_secret(const crypto::Secret& stream_secret,
                                     const config::ClusterId& cluster, ClientId client,
                                     uint64_t session, const Nonce& session_nonce) {
  return crypto::derive_secret(stream_secret, kOrderKeyDomain,
                               wire::encode(cluster, client, session, session_nonce));
}

AssociatedData make_associated_data(const crypto::Digest& previous_digest, uint16_t order_count) {
  AssociatedData data;
  wire::Writer(data).write(previous_digest, order_count);
  return data;
}

crypto::Signature sign_entry(const crypto::PrivateKey& client_key, const config::ClusterId& cluster,
                             const Entry& entry) {
  return client_key.sign(kEntryDomain, encode_entry_statement(cluster, entry));
}

bool verify_entry_signature(const crypto::PublicKey& client_key, const config::ClusterId& cluster,
                            const Entry& entry) {
  return entry.signature &&
         crypto::verify_signature(client_key, kEntryDomain, encode_entry_statement(cluster, entry),
                                  *entry.signature);
}

crypto::Signature sign_escalation(const crypto::PrivateKey& client_key,
                                  const config::ClusterId& cluster, ByteView entries) {
  return client_key.sign(kEscalationDomain, encode_escalation_statement(cluster, entries));
}

bool verify_escalation(const crypto::PublicKey& client_key, const config::ClusterId& cluster,
                       ByteView entries, const crypto::Signature& signature) {
  return crypto::verify_signature(client_key, kEscalationDomain,
                                  encode_escalation_statement(cluster, entries), signature);
}

std::optional<crypto::MacKey> derive_mac_key(const crypto::PrivateKey& own_key,
                                             const crypto::PublicKey& peer_key,
                                             const config::ClusterId& cluster) {
  const std::optional<crypto::Secret> shared_secret = own_key.compute_shared_secret(peer_key);
  if (!shared_secret) {
    return std::nullopt;
  }
  return crypto::MacKey(crypto::derive_secret(*shared_secret, kMacKeyDomain, cluster));
}

MacInput make_mac_input(const Attestation& attestation) {
  static_assert(std::has_unique_object_representations_v<Attestation>);
  MacInput input;
  wire::Writer(input).write(attestation);
  return input;
}

}  // namespace fenceline::sequencer
