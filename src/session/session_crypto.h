// The cryptographic constructions that clients, replicas and subscribers must compute alike:
// session digests, order keys, entry signatures and acknowledgment MACs. Pure functions, for any
// thread.
#pragma once

#include <optional>

#include "config/cluster_config.h"
#include "crypto/mac.h"
#include "session/entry.h"

namespace fenceline::sequencer {

// The session digest before the opening entry.
[[nodiscard]] crypto::Digest compute_initial_digest(const config::ClusterId& cluster,
                                                    ClientId client, uint64_t session);
// The session digest after `entry`. It covers the kind, the order count and the payload, and never
// the signature; `previous` implies the client, the session and the sequence number.
[[nodiscard]] crypto::Digest extend_session_digest(const crypto::Digest& previous,
                                                   const Entry& entry);
// The same for two entries, in little more than the time of one.
[[nodiscard]] std::array<crypto::Digest, 2> extend_session_digests(
    const crypto::Digest& first_previous, const Entry& first, const crypto::Digest& second_previous,
    const Entry& second);

// The secret for a session's crypto::AeadKey. `stream_secret` is the shared secret of the client's
// key and the stream key. The AEAD nonce is the entry's sequence number.
[[nodiscard]] crypto::Secret derive_session_secret(const crypto::Secret& stream_secret,
                                                   const config::ClusterId& cluster,
                                                   ClientId client, uint64_t session,
                                                   const Nonce& session_nonce);

using AssociatedData = std::array<uint8_t, sizeof(crypto::Digest) + sizeof(uint16_t)>;
// The AEAD associated data of a kOrders entry that follows `previous_digest`.
[[nodiscard]] AssociatedData make_associated_data(const crypto::Digest& previous_digest,
                                                  uint16_t order_count);

// The value for Entry::signature.
[[nodiscard]] crypto::Signature sign_entry(const crypto::PrivateKey& client_key,
                                           const config::ClusterId& cluster, const Entry& entry);
[[nodiscard]] bool verify_entry_signature(const crypto::PublicKey& client_key,
                                          const config::ClusterId& cluster, const Entry& entry);

// One signature over a run of encoded entries, for Escalation::signature.
[[nodiscard]] crypto::Signature sign_escalation(const crypto::PrivateKey& client_key,
                                                const config::ClusterId& cluster, ByteView entries);
[[nodiscard]] bool verify_escalation(const crypto::PublicKey& client_key,
                                     const config::ClusterId& cluster, ByteView entries,
                                     const crypto::Signature& signature);

// The acknowledgment key of one client and one replica; either passes its own key and the other's.
// It costs a key agreement. Returns nullopt if `peer_key` is not a valid key.
[[nodiscard]] std::optional<crypto::MacKey> derive_mac_key(const crypto::PrivateKey& own_key,
                                                           const crypto::PublicKey& peer_key,
                                                           const config::ClusterId& cluster);

using MacInput = std::array<uint8_t, sizeof(Attestation)>;
// The message that an acknowledgment MAC covers.
[[nodiscard]] MacInput make_mac_input(const Attestation& attestation);

}  // namespace fenceline::sequencer
