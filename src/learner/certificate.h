// The certificate in register 0 of an epoch's log: a witness quorum's signatures on the history
// that the epoch continues. Its size is constant, and it contains no other certificate.
// Thread: any; these are values and pure functions.
#pragma once

#include <optional>
#include <vector>

#include "config/operator_statements.h"
#include "memory/protocol/registers.h"
#include "migration/version_1_grant.h"

namespace fenceline::learner {

// Indexed by replica.
using ReplicaKeys = std::vector<crypto::PublicKey>;

// The history of `epoch` is the history at `anchor`, then the batches of log[epoch], of which the
// first `tail_length` are copies from an earlier epoch. Register i holds batch
// `anchor_batch_count` + i.
struct Opening {
  // First, where memory::decode_anchor expects it.
  memory::LogPrefix anchor;
  Epoch epoch;
  uint64_t anchor_batch_count = 0;
  uint64_t tail_length = 0;
  // crypto::extend_digest over the tail, starting from 32 zero bytes.
  crypto::Digest tail_digest{};
  FENCELINE_FIELDS(anchor, epoch, anchor_batch_count, tail_length, tail_digest)

  friend bool operator==(const Opening&, const Opening&) = default;

  // The length of the shortest open prefix.
  [[nodiscard]] uint64_t get_open_length() const { return 1 + tail_length; }
  // The batches in the history at the non-empty prefix of `length` registers.
  [[nodiscard]] uint64_t get_batch_count(uint64_t length) const {
    return anchor_batch_count + length - 1;
  }
  // The inverse of get_batch_count.
  [[nodiscard]] uint64_t get_length(uint64_t batch_count) const {
    return batch_count - anchor_batch_count + 1;
  }
  [[nodiscard]] uint64_t get_base_batch_count() const { return anchor_batch_count + tail_length; }
};

struct OpeningSignature {
  ReplicaId replica;
  crypto::Signature signature{};
  FENCELINE_FIELDS(replica, signature)
};

struct Certificate {
  static constexpr uint8_t kVersion = 1;

  Opening opening;
  uint8_t version = kVersion;
  // Exactly a witness quorum, by ascending replica.
  std::vector<OpeningSignature> signatures;
  // Present only in logs that release 0.1.0 stored, whose leader then signed alone.
  migration::Version1Grant version_1_grant;
  FENCELINE_FIELDS(opening, version, signatures, version_1_grant)
};

[[nodiscard]] crypto::Signature sign_opening(const Opening& opening,
                                             const config::ClusterId& cluster_id,
                                             const crypto::PrivateKey& key);
[[nodiscard]] bool verify_opening(const Opening& opening, const config::ClusterId& cluster_id,
                                  const crypto::PublicKey& key, const crypto::Signature& signature);

// Whether `certificate` opens `epoch`.
[[nodiscard]] bool verify_certificate(const Certificate& certificate, Epoch epoch,
                                      const config::ClusterConfig& config, const ReplicaKeys& keys);

}  // namespace fenceline::learner
