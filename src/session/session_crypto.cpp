#include "session/session_crypto.h"

namespace fenceline::session {
namespace {

constexpr std::string_view kMoveDigestDomain = "fenceline move digest v2";
constexpr std::string_view kSessionSecretDomain = "fenceline order key v1";
constexpr std::string_view kOrderSecretDomain = "fenceline order key v2";
constexpr std::string_view kOrderNumberDomain = "fenceline order number v2";
constexpr std::string_view kCloseDomain = "fenceline close v7";
constexpr std::string_view kTimedRenewalDomain = "fenceline lease renewal v3";
constexpr std::string_view kMacKeyDomain = "fenceline acknowledgment key v1";

Bytes encode_order_number(EntryKind kind, const OrderNumberStatement& statement) {
  return wire::encode(kind, statement.previous_digest, statement.order_number);
}

Bytes encode_timed_renewal(const config::ClusterId& cluster, uint64_t generation,
                           const TimedRenewal& renewal) {
  return wire::encode(cluster, generation, renewal.lease_time, renewal.released_sessions);
}

}  // namespace

crypto::Digest compute_move_digest(const config::ClusterId& cluster, ClientId client,
                                   uint64_t session, const Nonce& session_nonce,
                                   uint32_t move_number, uint32_t stream_key_number) {
  Bytes input = wire::encode(to_byte_view(kMoveDigestDomain), cluster, client, session,
                             session_nonce, move_number);
  // Earlier formats have only key 0.
  if (stream_key_number > 0) {
    wire::append_encoded(input, stream_key_number);
  }
  return crypto::compute_digest(input);
}

[[gnu::flatten]] crypto::Digest extend_session_digest(const crypto::Digest& previous,
                                                      const Entry& entry) {
  std::array<uint8_t, sizeof(AssociatedData) + sizeof(EntryKind)> prefix;
  wire::Writer(prefix).write(previous, entry.order_count, entry.kind);
  return crypto::compute_digest(prefix, entry.payload);
}

crypto::Secret derive_session_secret(const crypto::Secret& stream_secret,
                                     const config::ClusterId& cluster, ClientId client,
                                     uint64_t session, const Nonce& session_nonce) {
  return crypto::derive_secret(stream_secret, kSessionSecretDomain,
                               wire::encode(cluster, client, session, session_nonce));
}

crypto::Secret derive_order_secret(const crypto::Secret& session_secret, uint32_t move_number) {
  const bool is_version1 = move_number == 0;
  return is_version1
             ? session_secret
             : crypto::derive_secret(session_secret, kOrderSecretDomain, wire::encode(move_number));
}

[[gnu::flatten]] AssociatedData make_associated_data(const crypto::Digest& previous_digest,
                                                     uint16_t order_count) {
  AssociatedData data;
  wire::Writer(data).write(previous_digest, order_count);
  return data;
}

OrderNumberStatement sign_order_number(const crypto::PrivateKey& client_key, EntryKind kind,
                                       const crypto::Digest& previous_digest,
                                       std::optional<uint64_t> order_number) {
  OrderNumberStatement statement{previous_digest, order_number};
  statement.signature = client_key.sign(kOrderNumberDomain, encode_order_number(kind, statement));
  return statement;
}

bool verify_order_number(const crypto::PublicKey& client_key, EntryKind kind,
                         const OrderNumberStatement& statement) {
  return crypto::verify_signature(client_key, kOrderNumberDomain,
                                  encode_order_number(kind, statement), statement.signature);
}

CloseStatement sign_close(const crypto::PrivateKey& client_key,
                          const crypto::Digest& previous_digest,
                          std::optional<uint64_t> order_number, SessionCloseCause cause) {
  const Bytes message = wire::encode(previous_digest, order_number, cause);
  return {order_number, cause, client_key.sign(kCloseDomain, message)};
}

bool verify_close(const crypto::PublicKey& client_key, const crypto::Digest& previous_digest,
                  const CloseStatement& statement) {
  return crypto::verify_signature(
      client_key, kCloseDomain,
      wire::encode(previous_digest, statement.order_number, statement.cause), statement.signature);
}

crypto::Signature sign_timed_renewal(const crypto::PrivateKey& lease_key,
                                     const config::ClusterId& cluster, uint64_t generation,
                                     const TimedRenewal& renewal) {
  return lease_key.sign(kTimedRenewalDomain, encode_timed_renewal(cluster, generation, renewal));
}

bool verify_timed_renewal(const config::ClusterId& cluster, uint64_t generation,
                          const TimedRenewal& renewal) {
  return crypto::verify_signature(renewal.lease_key, kTimedRenewalDomain,
                                  encode_timed_renewal(cluster, generation, renewal),
                                  renewal.signature);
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

[[gnu::flatten]] MacInput make_mac_input(const Attestation& attestation, WallTime timestamp) {
  static_assert(std::has_unique_object_representations_v<Attestation>);
  MacInput input;
  wire::Writer(input).write(attestation, timestamp);
  return input;
}

// No encoded query is a prefix of another, so the concatenation is unambiguous.
crypto::Digest compute_answer_digest(ClientId client, ByteView encoded_query,
                                     ByteView encoded_answer, uint64_t generation) {
  static_assert(sizeof(crypto::Digest) != sizeof(MacInput));
  return crypto::Hasher()
      .update(wire::encode(client, generation))
      .update(encoded_query)
      .update(encoded_answer)
      .finish();
}

}  // namespace fenceline::session
