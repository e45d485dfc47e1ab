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
  // Returns whether it has read more of a tail that is still incomplete.
  [[nodiscard]] bool poll();

 private:
  struct Job {
    wire::LinkId link;
    CertifyRequest request;
    learner::FreshRead read;
    std::unique_ptr<OpeningSigner> signer;

    [[nodiscard]] uint64_t get_unread_count() const {
      return signer ? signer->get_unread_count() : 0;
    }
  };

  void report_reachability();
  // Returns true once the reply is sent.
  [[nodiscard]] bool poll_job(Job& job);

  ReplicaContext& context_;
  // By requester.
  std::map<ReplicaId, Job> jobs_;
  // The last report, and the link that carried it.
  std::pair<ReachabilityReport, wire::LinkId> last_report_;
};

}  // namespace fenceline::consensus
