// Replicas' signatures in the log, on clock statements and bundles. Thread: that of the owner.
#pragma once

#include "config/cluster_config.h"
#include "session/batch.h"

namespace fenceline::session {

class ReplicaSigner {
 public:
  // `config` holds the certificate of `key`. Both must outlive the signer.
  ReplicaSigner(const config::ClusterConfig& config, ReplicaId self, const crypto::PrivateKey& key)
      : config_(config), self_(self), key_(key) {}

  [[nodiscard]] ClockStatement sign_clock(uint64_t batch_count, WallTime time,
                                          Duration lease_time = {}, uint64_t generation = 0) const;
  // The value for `bundle.signature`.
  [[nodiscard]] BundleSignature sign_bundle(const Bundle& bundle,
                                            std::optional<uint64_t> signing_term) const;

 private:
  [[nodiscard]] ReplicaSignature sign_message(std::string_view domain, ByteView message) const;

  const config::ClusterConfig& config_;
  ReplicaId self_;
  const crypto::PrivateKey& key_;
};

// The newest key of each replica that the log has shown.
//
// Invariant: a verdict depends on the log and the operator's key, and never on the node keys in
// cluster.toml, which differ between learners after a replacement.
class ReplicaKeys {
 public:
  // A signature is valid under the recorded key, or a newer one that the operator has certified for
  // the membership of the generation.
  [[nodiscard]] bool verify_clock(const config::ClusterConfig& config,
                                  const ClockStatement& statement,
                                  FormatLevel format_version = wire::kBaseFormat) const;
  [[nodiscard]] bool verify_bundle(const config::ClusterConfig& config, const Bundle& bundle,
                                   uint64_t generation) const;
  // Records the authentic `key`. Returns whether it is newer than the recorded one.
  bool record_key(ReplicaId replica, const wire::CertifiedKey& key);

 private:
  [[nodiscard]] const wire::CertifiedKey* find_key(ReplicaId replica) const;
  [[nodiscard]] bool is_newer_key(ReplicaId replica, const wire::CertifiedKey& key) const;
  [[nodiscard]] bool verify_message(const config::ClusterConfig& config, uint64_t generation,
                                    ReplicaId replica, std::string_view domain, ByteView message,
                                    const ReplicaSignature& signature) const;

  // Indexed by replica.
  std::vector<std::optional<wire::CertifiedKey>> keys_;

 public:
  FENCELINE_FIELDS(keys_)
};

}  // namespace fenceline::session
