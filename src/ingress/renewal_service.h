// An ingress's side of leases: it proves the lease time to their holders, and bundles their
// renewals ahead of all orders. It verifies no renewal: learners do.
//
// Limit: kMaxLinksPerClient proofs and as many prioritized renewals per client, in each
// kRenewalInterval of lease time. A further renewal waits in the client's queue of the scheduler.
// Of one client's waiting renewals for one lease, only the latest stays.
// Thread: the core thread.
#pragma once

#include <deque>
#include <map>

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

  [[nodiscard]] bool has_queued_entries() const { return !queue_.empty(); }
  // How long the first queued renewal has waited for a bundle.
  [[nodiscard]] Duration get_queue_delay() const {
    return queue_.empty() ? Duration::zero() : context_.host.get_time() - queue_.front().start_time;
  }

 private:
  struct ClientUsage {
    // The lease time, divided by kRenewalInterval.
    int64_t interval_index = 0;
    size_t proof_count = 0;
    size_t renewal_count = 0;
  };

  // The client is part of it, because nobody has verified the renewal yet.
  using RenewalKey = std::pair<ClientId, crypto::PublicKey>;

  struct QueuedRenewal {
    RenewalKey key;
    TimePoint start_time;
  };

  // Of the current interval.
  [[nodiscard]] ClientUsage& get_usage(ClientId client);

  const sequencer::ReplicaContext& context_;
  SubmissionScheduler& scheduler_;
  // Each replica's statement with the highest lease time, in descending lease time.
  std::vector<session::ClockStatement> clocks_;
  std::vector<ClientUsage> usages_;
  // Both have the same keys.
  std::deque<QueuedRenewal> queue_;
  std::map<RenewalKey, session::TimedRenewal> renewals_;
};

}  // namespace fenceline::ingress
