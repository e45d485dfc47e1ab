#include "session/move_tokens.h"

#include <algorithm>

namespace fenceline::session {
namespace {

constexpr std::string_view kChainDomain = "fenceline move tokens v2";
constexpr std::string_view kAuthorizationDomain = "fenceline session authorization v2";

uint32_t get_block_index(uint32_t move_number) { return (move_number - 1) / kMovesPerBlock; }

// From 1 to kMovesPerBlock. The anchor has index 0.
uint32_t get_chain_index(uint32_t move_number) { return (move_number - 1) % kMovesPerBlock + 1; }

MoveToken truncate_to_token(const crypto::Digest& bytes) {
  MoveToken token;
  std::copy_n(bytes.begin(), token.size(), token.begin());
  return token;
}

// The token at `target_index` of the chain that has `token` at `index`.
MoveToken hash_token(MoveToken token, uint32_t index, uint32_t target_index) {
  for (; index > target_index; --index) {
    std::array<uint8_t, sizeof(index) + sizeof(token)> input;
    wire::Writer(input).write(index, token);
    token = truncate_to_token(crypto::compute_digest(input));
  }
  return token;
}

crypto::Digest hash_anchors(uint32_t move_number, const std::vector<MoveToken>& anchors) {
  return crypto::compute_digest(wire::encode(get_block_index(move_number), anchors));
}

Bytes encode_authorization(const config::ClusterId& cluster, ClientId client, uint64_t session,
                           const SessionAuthorization& authorization,
                           const crypto::Digest& token_root, uint64_t generation) {
  Bytes encoded =
      wire::encode(cluster, client, session, authorization.nonce, authorization.numbering,
                   authorization.lease_key, token_root, generation);
  // The signatures in earlier formats cover no such field.
  if (authorization.resumption_time != WallTime{}) {
    wire::append_encoded(encoded, authorization.resumption_time);
  }
  return encoded;
}

}  // namespace

MoveIssuer::MoveIssuer(const config::ClusterConfig& config, const crypto::PrivateKey& client_key,
                       ClientId client, uint64_t session, const Nonce& nonce, Numbering numbering,
                       const crypto::Secret& seed,
                       const std::optional<crypto::PublicKey>& lease_key, uint64_t generation,
                       WallTime resumption_time)
    : config_(config),
      client_key_(client_key),
      client_(client),
      session_(session),
      nonce_(nonce),
      numbering_(numbering),
      seed_(seed),
      lease_key_(lease_key),
      generation_(generation),
      resumption_time_(resumption_time) {}

SessionMove MoveIssuer::issue_move(ReplicaId ingress, uint32_t stream_key_number) {
  const uint32_t chain_index = get_chain_index(++move_number_);
  if (chain_index == 1) {
    authorize_block();
  }
  SessionMove move{session_, move_number_, anchors_, authorization_, stream_key_number};
  move.tokens.at(ingress.value) = derive_token(ingress, chain_index);
  return move;
}

MoveToken MoveIssuer::derive_token(ReplicaId replica, uint32_t chain_index) const {
  const crypto::Secret last_token = crypto::derive_secret(
      seed_, kChainDomain, wire::encode(get_block_index(move_number_), replica));
  return hash_token(truncate_to_token(last_token), kMovesPerBlock, chain_index);
}

void MoveIssuer::authorize_block() {
  anchors_.clear();
  for (uint32_t index = 0; index < config_.get_replica_count(); ++index) {
    anchors_.push_back(derive_token(ReplicaId{index}, 0));
  }
  SessionAuthorization authorization{.nonce = nonce_,
                                     .numbering = numbering_,
                                     .lease_key = lease_key_,
                                     .resumption_time = resumption_time_};
  authorization.signature =
      client_key_.sign(kAuthorizationDomain,
                       encode_authorization(config_.id, client_, session_, authorization,
                                            hash_anchors(move_number_, anchors_), generation_));
  authorization_ = authorization;
}

crypto::Digest compute_token_root(const SessionMove& move, ReplicaId ingress) {
  std::vector<MoveToken> anchors = move.tokens;
  MoveToken& anchor = anchors.at(ingress.value);
  anchor = hash_token(anchor, get_chain_index(move.number), 0);
  return hash_anchors(move.number, anchors);
}

bool verify_authorization(const crypto::PublicKey& client_key, const config::ClusterId& cluster,
                          ClientId client, const SessionMove& move,
                          const crypto::Digest& token_root, uint64_t generation) {
  return move.authorization &&
         crypto::verify_signature(client_key, kAuthorizationDomain,
                                  encode_authorization(cluster, client, move.session,
                                                       *move.authorization, token_root, generation),
                                  move.authorization->signature);
}

}  // namespace fenceline::session
