// The leader's input: bundles and clock statements, from which it builds batches. Every replica has
// one, because a submission can arrive before the term that it is meant for.
//
// Each pair of a sender and an ingress has a FIFO queue, and batches take from the queues round
// robin. A sender may have one window of its own bundles undecided, and one bundle of each peer.
// Limit: a queue holds the largest window, and some slack. It drops further bundles.
// Thread: the core thread.
#pragma once

#include <deque>
#include <map>

#include "sequencer/peer_protocol.h"
#include "sequencer/replica_context.h"

namespace fenceline::sequencer {

struct Proposal {
  // Valid until the next call of build_batch.
  ByteView batch;
  wire::CausalPath path;
};

class ProposalQueue {
 public:
  explicit ProposalQueue(const ReplicaContext& context);

  // Returns false if the bundle is malformed, or unsigned and not the sender's own.
  [[nodiscard]] bool add_bundle(ReplicaId sender, const BundleSubmission& submission);
  // `statement.replica` is the sender. The signature is checked when a batch takes the statement.
  void add_clock(const ClockStatement& statement);

  // What each sender may have undecided of its own bundles.
  [[nodiscard]] size_t compute_window_cost() const;
  // The time from which the next batch may follow.
  [[nodiscard]] TimePoint get_ready_time() const {
    return undecided_batches_.empty() ? TimePoint::min() : next_batch_time_;
  }
  // Returns nullopt if there is nothing to propose. The caller must propose the result.
  [[nodiscard]] std::optional<Proposal> build_batch(uint64_t decided_batch_count,
                                                    bool can_append_bundles);
  // The oldest undecided result of build_batch is decided. Returns the time that it took, unless
  // sessions are opening: their handshakes and signatures say nothing about the capacity for
  // orders.
  std::optional<Duration> on_batch_decided();
  void on_leadership_lost();

 private:
  struct QueuedBundle {
    Bytes encoded;
    ReplicaId ingress;
    bool is_signed = false;
    BundleCounts counts;
    size_t cost = 0;
    uint64_t applied_batch_count = 0;
  };

  struct BundleQueue {
    std::deque<QueuedBundle> bundles;
    size_t queued_cost = 0;
    size_t undecided_cost = 0;
    // Whether the sender is not the ingress.
    bool is_forwarded = false;
  };

  struct UndecidedBundle {
    BundleQueue* queue;
    size_t cost;
  };

  struct UndecidedBatch {
    size_t bundle_count = 0;
    TimePoint proposal_time;
  };

  struct ReplicaInput {
    std::optional<ClockStatement> clock;
    TimePoint next_clock_time = TimePoint::min();
    // The last signed bundle of this ingress that was proposed, and the batches decided before.
    Bytes signed_bundle;
    uint64_t preceding_batch_count = 0;
  };

  void collect_clocks(std::vector<ClockStatement>& clocks);
  // Returns false if the batch is full.
  bool append_bundles(uint64_t decided_batch_count);
  [[nodiscard]] bool is_redundant_copy(const QueuedBundle& bundle) const;
  [[nodiscard]] bool has_room(const QueuedBundle& bundle) const;

  const ReplicaContext& context_;
  // Indexed by sender * replica count + ingress.
  std::vector<BundleQueue> queues_;
  size_t next_queue_index_ = 0;
  std::vector<ReplicaInput> replicas_;
  // Authentic and not yet proposed, until StateMachine::has_clock_quorum.
  std::map<ReplicaId, ClockStatement> first_clocks_;

  std::deque<UndecidedBundle> undecided_bundles_;
  std::deque<UndecidedBatch> undecided_batches_;
  TimePoint next_batch_time_;
  TimePoint last_signed_entry_time_ = TimePoint::min();

  Bytes batch_;
  BundleCounts batch_counts_;
  // The join of the paths that have arrived since the last batch that emptied the queues.
  wire::CausalPath path_;
};

}  // namespace fenceline::sequencer
