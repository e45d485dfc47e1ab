// A replica's side of config/key_attestation.h. A *round* passes all waiting requests on to the
// memory nodes. Rounds overlap, so a request does not wait for two round trips on a slow link.
//
// Limits: one request in the life of a client link, and RootSignatureRequest::kMaxRootCount rounds,
// beyond which requests wait. Thread: the core thread.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "config/key_attestation.h"
#include "learner/remote_memory.h"

namespace fenceline::replica {

class KeyAttestationRelay {
 public:
  explicit KeyAttestationRelay(learner::RemoteMemory& memory) : memory_(memory) {}

  // Returns false unless `frame` is the first request of `link`.
  [[nodiscard]] bool handle_client_frame(wire::LinkId link, ByteView frame);
  // Returns false unless `frame` is an attestation, and `link` leads to its signer.
  [[nodiscard]] bool handle_node_frame(wire::LinkId link, ByteView frame);
  void remove_client_link(wire::LinkId link);
  TimePoint poll();

 private:
  struct Round {
    // In the order of the tree's nonces.
    std::vector<wire::LinkId> links;
    config::NonceTree tree;
    std::vector<config::KeyAttestation> attestations;
  };

  // Answers the round's clients if `attestation` completes a majority.
  void add_attestation(Round& round, const config::KeyAttestation& attestation);

  learner::RemoteMemory& memory_;
  absl::flat_hash_set<wire::LinkId> requesting_links_;
  std::map<wire::LinkId, crypto::Digest> waiting_nonces_;
  std::vector<Round> rounds_;
  TimePoint last_round_time_;
};

}  // namespace fenceline::replica
