// A replica's side of config/key_attestation.h. A *round* passes all waiting requests on to the
// memory nodes. Rounds overlap, so a request does not wait for two round trips on a slow link.
//
// Limits: a client link may make two requests, and one more for each half of
// config::kMinKeyAttestationInterval since its first. Beyond RootSignatureRequest::kMaxRootCount
// rounds, requests wait. Thread: the core thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "config/key_attestation.h"
#include "learner/remote_memory.h"

namespace fenceline::replica {

class KeyAttestationRelay {
 public:
  explicit KeyAttestationRelay(learner::RemoteMemory& memory) : memory_(memory) {}

  // Returns false unless `frame` is a request within the limit of `link`.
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
  // Each request of a link advances its time by one interval, and must not precede it.
  absl::flat_hash_map<wire::LinkId, TimePoint> next_request_times_;
  std::map<wire::LinkId, crypto::Digest> waiting_nonces_;
  std::vector<Round> rounds_;
  TimePoint last_round_time_;
};

}  // namespace fenceline::replica
