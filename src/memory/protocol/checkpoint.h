// Checkpoints as memory nodes know them: a decided log prefix and the digest of an opaque state.
//
// The history is the sequence of decided batches, numbered from 0 across epochs. Certificates are
// not part of it; heartbeats are. A copied tail gives a batch a second log index but never a second
// number, so everything below a checkpoint is addressed by batch number.
// Thread: any; these are values and pure functions.
#pragma once

#include <optional>
#include <vector>

#include "config/operator_statements.h"
#include "memory/protocol/registers.h"
#include "migration/version_1_grant.h"

namespace fenceline::memory {

// It holds a session::LogState with every table at its limit.
inline constexpr size_t kMaxCheckpointStateBytes = 17 * kMiB;

// Every field is a function of `prefix`, so correct replicas sign identical values.
struct Checkpoint {
  // Decided and open: it includes the certificate and the whole tail.
  LogPrefix prefix;
  // Register 0 of the prefix.
  Bytes certificate;
  // The batches in the history at `prefix`.
  uint64_t batch_count = 0;
  // crypto::extend_digest over those batches, starting from 32 zero bytes.
  crypto::Digest history_digest{};
  // crypto::compute_digest of the state.
  crypto::Digest state_digest{};
  // Never falls along the history. Readers seek by it; the sequencer stores its last slot here.
  uint64_t seek_key = 0;
  // For retention by age.
  WallTime timestamp;
  FENCELINE_FIELDS(prefix, certificate, batch_count, history_digest, state_digest, seek_key,
                   timestamp)

  friend bool operator==(const Checkpoint&, const Checkpoint&) = default;
};

struct CheckpointSignature {
  ReplicaId replica;
  crypto::Signature signature{};
  FENCELINE_FIELDS(replica, signature)
};

// Signed by w replicas.
struct CertifiedCheckpoint {
  Checkpoint checkpoint;
  std::vector<CheckpointSignature> signatures;
  migration::Version1Grant version_1_grant;
  FENCELINE_FIELDS(checkpoint, signatures, version_1_grant)
};

[[nodiscard]] crypto::Signature sign_checkpoint(const Checkpoint& checkpoint,
                                                const config::ClusterId& cluster_id,
                                                const crypto::PrivateKey& key);
[[nodiscard]] bool verify_checkpoint(const Checkpoint& checkpoint,
                                     const config::ClusterId& cluster_id,
                                     const crypto::PublicKey& key,
                                     const crypto::Signature& signature);

}  // namespace fenceline::memory
