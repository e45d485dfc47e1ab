// Certifies the current leader's openings. It takes only the set of memory nodes from the leader,
// and repeats the recovery read on those nodes itself.
//
// It keeps each replica's last request, since a request can arrive before its term does, and works
// on one at a time.
// Thread: the core thread.
#pragma once

#include "consensus/opening_signer.h"
#include "learner/fresh_read.h"

namespace fenceline::consensus {

class Witness {
 public:
  explicit Witness(ReplicaContext& context) : context_(context) {}

  // Returns false if `sender` does not lead the requested epoch.
  [[nodiscard]] bool on_request(ReplicaId sender, wire::LinkId link, const CertifyRequest& request);
  void poll();

 private:
  struct Job {
    wire::LinkId link;
    CertifyRequest request;
    FreshRead read;
    std::unique_ptr<OpeningSigner> signer;
  };

  // Returns true once the reply is sent.
  [[nodiscard]] bool poll_job(Job& job);

  ReplicaContext& context_;
  // By requester.
  std::map<ReplicaId, Job> jobs_;
};

}  // namespace fenceline::consensus
