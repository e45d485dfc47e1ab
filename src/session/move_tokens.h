// The tokens with which a client moves its session for the cost of a few hashes.
//
// For each replica and each block of kMovesPerBlock move numbers, the client derives a hash chain.
// It signs the digest of the chains' ends, the token root. A token reveals only the tokens of lower
// moves to the same replica, and those are worthless once any higher move is applied.
// Thread: any.
#pragma once

#include "config/cluster_config.h"
#include "session/entry.h"

namespace fenceline::session {

// Bounds the hashes that a move costs a learner. Each further block costs one signature.
inline constexpr uint32_t kMovesPerBlock = 32;

// The client's side: makes the moves of one session, with ascending numbers.
class MoveIssuer {
 public:
  // `config` and `client_key` must outlive the issuer. `nonce` and `seed` are random.
  MoveIssuer(const config::ClusterConfig& config, const crypto::PrivateKey& client_key,
             ClientId client, uint64_t session, const Nonce& nonce, Numbering numbering,
             const crypto::Secret& seed,
             const std::optional<crypto::PublicKey>& lease_key = std::nullopt,
             uint64_t generation = 0, WallTime resumption_time = {});

  // The next move. Its ingress can apply it at any time until a later one is applied, so the client
  // must append no further entry to the current binding.
  [[nodiscard]] SessionMove issue_move(ReplicaId ingress, uint32_t stream_key_number = 0);
  // The last issued move is acknowledged, so the others of its block need no authorization.
  void confirm_move() { authorization_.reset(); }

 private:
  [[nodiscard]] MoveToken derive_token(ReplicaId replica, uint32_t chain_index) const;
  void authorize_block();

  const config::ClusterConfig& config_;
  const crypto::PrivateKey& client_key_;
  ClientId client_;
  uint64_t session_;
  Nonce nonce_;
  Numbering numbering_;
  crypto::Secret seed_;
  std::optional<crypto::PublicKey> lease_key_;
  uint64_t generation_;
  WallTime resumption_time_;
  uint32_t move_number_ = 0;
  // Those of the block of `move_number_`.
  std::vector<MoveToken> anchors_;
  std::optional<SessionAuthorization> authorization_;
};

// The token root that `move` proves in a bundle of `ingress`, which must index `move.tokens`.
[[nodiscard]] crypto::Digest compute_token_root(const SessionMove& move, ReplicaId ingress);

// Whether `move` has the authorization of `client_key` for `token_root`, in the history generation
// `generation`.
[[nodiscard]] bool verify_authorization(const crypto::PublicKey& client_key,
                                        const config::ClusterId& cluster, ClientId client,
                                        const SessionMove& move, const crypto::Digest& token_root,
                                        uint64_t generation);

}  // namespace fenceline::session
