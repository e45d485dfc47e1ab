// Everything that a replica holds only while it leads: it turns submissions, forwarded escalations
// and registry changes into batches.
//
// Invariant: every batch decided during its lifetime, other than heartbeats, is one that it built,
// in order.
// Thread: the core thread.
#pragma once

#include "sequencer/forwarded_queue.h"
#include "sequencer/proposal_window.h"
#include "sequencer/submission_scheduler.h"

namespace fenceline::sequencer {

struct Proposal {
  ByteView batch;
  wire::CausalPath path;
};

class Admission {
 public:
  Admission(const ReplicaContext& context, ClientTable& clients, uint64_t term);
  // Call before discarding this object when leadership ends.
  void resume_clients() { scheduler_.resume_clients(); }

  // `entries` is the result of decode_session_run for `run`, which arrived on their client's
  // `link`.
  void on_submission(wire::LinkId link, ByteView run, const std::vector<Entry>& entries,
                     wire::CausalPath path);
  void on_forwarded_entries(ReplicaId follower, const ForwardedEntries& message,
                            const std::vector<Entry>& entries);
  // Discards the request if too many are queued.
  void on_read_barrier_request(ClientId client, const Nonce& nonce);
  // Each follower has a rate limit, and space that neither clients nor other followers can take.
  void on_forwarded_read_barrier(ReplicaId follower, const ForwardedReadBarrier& barrier);
  // `change` is authentic and has the next number. Repeated calls propose it once.
  void offer_registry_change(const config::SignedRegistryChange& change);
  // Call for each decided batch that is not a heartbeat.
  void on_batch_decided();

  // Builds the next batch, which the caller must propose. It is valid until the next call.
  [[nodiscard]] std::optional<Proposal> build_batch();
  // The time from which build_batch has work, unless it waits for a decision.
  [[nodiscard]] TimePoint get_ready_time() const;

  [[nodiscard]] bool has_batches_in_flight() const { return !window_.is_empty(); }
  [[nodiscard]] size_t get_queued_bytes() const { return scheduler_.get_queued_bytes(); }

 private:
  // `source` is the follower that forwarded the request, or this replica.
  void queue_read_barrier(ReplicaId source, ClientId client, const Nonce& nonce);
  void fill_batch();

  const ReplicaContext& context_;
  BatchBuilder builder_;
  ForwardedQueue forwarded_;
  SubmissionScheduler scheduler_;
  std::optional<config::SignedRegistryChange> registry_change_;
  EntryQueue read_barriers_;
  // By source: the barriers queued since read_barriers_ was last empty.
  std::array<size_t, kMaxNodeCount> read_barrier_counts_{};
  // Indexed by follower.
  std::vector<TokenBucket> read_barrier_budgets_;
  ProposalWindow window_;

  // The log's time once all proposals are decided.
  WallTime log_time_;
  size_t catch_up_batch_count_ = 0;
  TimePoint next_timestamp_time_;
  // Set by a batch that emptied the queues; see Tuning::min_batch_interval.
  TimePoint next_batch_time_;
};

}  // namespace fenceline::sequencer
