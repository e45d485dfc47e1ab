// An ingress's side of leases: it proves the lease time to their holders, and bundles their
// renewals ahead of all orders. It verifies no renewal: learners do.
//
// Limit: kMaxLinksPerClient proofs and as many prioritized renewals per client, in each
// kRenewalInterval of lease time. A further renewal waits in the client's queue of the scheduler.
// Thread: the core thread.
#pragma once

#include "ingress/submission_scheduler.h"
#include "sequencer/replica_context.h"
#include "session/client_protocol.h"

namespace fenceline::ingress {

class RenewalService {
 public:
  RenewalService(const sequencer::ReplicaContext& context, SubmissionScheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

  // `statement` is authentic, and in the log.
  void record_clock(const session::ClockStatement& statement);
  [[nodiscard]] session::LeaseTimeReply answer_request(ClientId client,
                                                       const session::LeaseTimeRequest& request);
  // Returns false if `renewal` is malformed.
  [[nodiscard]] bool enqueue_renewal(ClientId client, const session::TimedRenewal& renewal);
  void fill_bundle(sequencer::BundleBuilder& builder);

  [[nodiscard]] bool has_queued_entries() const { return !entries_.is_empty(); }

 private:
  struct ClientUsage {
    // The lease time, divided by kRenewalInterval.
    int64_t interval_index = 0;
    size_t proof_count = 0;
    size_t renewal_count = 0;
  };

  // Of the current interval.
  [[nodiscard]] ClientUsage& get_usage(ClientId client);

  const sequencer::ReplicaContext& context_;
  SubmissionScheduler& scheduler_;
  // Each replica's statement with the highest lease time, in descending lease time.
  std::vector<session::ClockStatement> clocks_;
  std::vector<ClientUsage> usages_;
  EntryQueue entries_;
};

}  // namespace fenceline::ingress
