// The cryptographic constructions that clients, replicas and subscribers must compute alike:
// session digests, order keys, clients' signatures and replicas' MACs. Pure functions, for any
// thread.
#pragma once

#include <optional>

#include "config/cluster_config.h"
#include "crypto/mac.h"
#include "session/entry_record.h"

namespace fenceline::session {

// The session digest after a move. It does not depend on earlier entries, so the client knows it
// even if a liar has altered them.
[[nodiscard]] crypto::Digest compute_move_digest(const config::ClusterId& cluster, ClientId client,
                                                 uint64_t session, const Nonce& session_nonce,
                                                 uint32_t move_number,
                                                 uint32_t stream_key_number = 0);
// The session digest after `entry`, which is not a move. It covers the kind, the order count and
// the payload; `previous` implies the client, the session, the move and the entries since.
[[nodiscard]] crypto::Digest extend_session_digest(const crypto::Digest& previous,
                                                   const Entry& entry);

// `stream_secret` is the shared secret of the client's key and the stream key.
[[nodiscard]] crypto::Secret derive_session_secret(const crypto::Secret& stream_secret,
                                                   const config::ClusterId& cluster,
                                                   ClientId client, uint64_t session,
                                                   const Nonce& session_nonce);
// The secret of the crypto::AeadKey for the entries after a move. The AEAD nonce is the entry's
// sequence number, which recurs after a move if earlier entries were not applied.
[[nodiscard]] crypto::Secret derive_order_secret(const crypto::Secret& session_secret,
                                                 uint32_t move_number);

using AssociatedData = std::array<uint8_t, sizeof(crypto::Digest) + sizeof(uint16_t)>;
// The AEAD associated data of a kOrders entry that follows `previous_digest`.
[[nodiscard]] AssociatedData make_associated_data(const crypto::Digest& previous_digest,
                                                  uint16_t order_count);

// The payload of an entry of `kind`, which is kOrderNumberGap or kCloseSession.
[[nodiscard]] OrderNumberStatement sign_order_number(const crypto::PrivateKey& client_key,
                                                     EntryKind kind,
                                                     const crypto::Digest& previous_digest,
                                                     std::optional<uint64_t> order_number);
[[nodiscard]] bool verify_order_number(const crypto::PublicKey& client_key, EntryKind kind,
                                       const OrderNumberStatement& statement);

[[nodiscard]] CloseStatement sign_close(const crypto::PrivateKey& client_key,
                                        const crypto::Digest& previous_digest,
                                        std::optional<uint64_t> order_number,
                                        SessionCloseCause cause);
[[nodiscard]] bool verify_close(const crypto::PublicKey& client_key,
                                const crypto::Digest& previous_digest,
                                const CloseStatement& statement);

// The value for `renewal.signature`.
[[nodiscard]] crypto::Signature sign_timed_renewal(const crypto::PrivateKey& lease_key,
                                                   const config::ClusterId& cluster,
                                                   uint64_t generation,
                                                   const TimedRenewal& renewal);
[[nodiscard]] bool verify_timed_renewal(const config::ClusterId& cluster, uint64_t generation,
                                        const TimedRenewal& renewal);

// The MAC key of one client and one replica; either passes its own key and the other's. It costs a
// key agreement. Returns nullopt if `peer_key` is not a valid key.
[[nodiscard]] std::optional<crypto::MacKey> derive_mac_key(const crypto::PrivateKey& own_key,
                                                           const crypto::PublicKey& peer_key,
                                                           const config::ClusterId& cluster);

using MacInput = std::array<uint8_t, sizeof(Attestation) + sizeof(WallTime)>;
// The message that the MAC of an acknowledgment covers.
[[nodiscard]] MacInput make_mac_input(const Attestation& attestation, WallTime timestamp);
// The message that the MAC of an answer covers. Its size sets it apart from a MacInput. It names
// the client, because a replica takes the client and its key from an ingress, which may pair them
// falsely.
// `generation` is the history generation, or 0 for a ClientStatus, which states it.
[[nodiscard]] crypto::Digest compute_answer_digest(ClientId client, ByteView encoded_query,
                                                   ByteView encoded_answer,
                                                   uint64_t generation = 0);

}  // namespace fenceline::session
