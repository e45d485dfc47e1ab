// The leader's input: bundles and clock statements, from which it builds batches. Every replica has
// one, because its input arrives before it has opened an epoch.
//
// Each pair of a sender and an ingress has a FIFO queue. Batches take from the queues by fair
// queueing, so a small bundle does not wait for large ones. A sender may have one window of its own
// bundles undecided, and one bundle of each peer.
// Limit: a queue holds the largest window, and some slack. It drops further bundles.
// Thread: the core thread.
#pragma once

#include <deque>
#include <map>

#include "sequencer/bundle_limits.h"
#include "sequencer/peer_protocol.h"
#include "sequencer/proposed_bundles.h"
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
  void add_clock(const session::ClockStatement& statement);

  void set_term(uint64_t term) { term_ = term; }
  void set_own_window_demand(size_t cost) { own_window_demand_ = cost; }
  // What each sender may have undecided of its own bundles.
  [[nodiscard]] size_t compute_window_cost() const;
  // The leader's own window also holds what the log decides in kMinTurnaround at its current rate,
  // so its queue delays no follower's bundle by more than that.
  [[nodiscard]] size_t compute_own_window_cost() const;
  // The time from which the next batch may follow.
  [[nodiscard]] TimePoint get_ready_time() const {
    return undecided_batches_.empty() ? TimePoint::min() : next_batch_time_;
  }
  // Returns nullopt if there is nothing to propose. The caller must propose the result. No bundle
  // takes it beyond `budget_bytes`.
  [[nodiscard]] std::optional<Proposal> build_batch(uint64_t decided_batch_count,
                                                    size_t budget_bytes);
  // The oldest undecided result of build_batch is decided. Returns the time that it took, unless
  // sessions are opening: their handshakes and signatures say nothing about the capacity for
  // orders.
  std::optional<Duration> on_batch_decided();
  void on_leadership_lost();
  // Drops the queued bundles, whose senders may have stopped by this replica's next term. A running
  // sender resends its bundles in every epoch.
  void on_term_change();
  // The size of the oldest `batch_count` batches for which on_batch_decided is still due.
  [[nodiscard]] size_t get_oldest_batch_bytes(size_t batch_count) const;

 private:
  struct QueuedBundle {
    Bytes encoded;
    ReplicaId ingress;
    uint64_t number = 0;
    bool has_signing_term = false;
    session::BundleCounts counts;
    size_t cost = 0;
    uint64_t applied_batch_count = 0;

    // What the bundle takes of its queue's share. An ingress with many small ones pays no more.
    [[nodiscard]] size_t get_share_cost() const {
      return encoded.size() + counts.signature_count * kSignatureCost;
    }
  };

  struct BundleQueue {
    std::deque<QueuedBundle> bundles;
    size_t queued_cost = 0;
    size_t undecided_cost = 0;
    // The virtual time from which the first bundle is due.
    uint64_t start_tag = 0;
    // The ProposedBundle::position at which the sender sees its previous bundle decided.
    uint64_t previous_position = 0;
    // Whether the sender is not the ingress.
    bool is_forwarded = false;
  };

  struct UndecidedBundle {
    BundleQueue* queue;
    size_t cost;
  };

  struct UndecidedBatch {
    size_t size_bytes = 0;
    size_t bundle_count = 0;
    TimePoint proposal_time;
  };

  struct ReplicaInput {
    std::optional<session::ClockStatement> clock;
    // A follower holds `clock` until it leads, when the sender may long have stopped.
    TimePoint clock_expiry;
    TimePoint next_clock_time = TimePoint::min();
    ProposedBundles proposed;
    // Whether a bundle of this term may have made learners skip the unsigned ones.
    bool has_signing_term = false;
  };

  void collect_clocks(std::vector<session::ClockStatement>& clocks);
  // Returns false if the batch is full.
  bool append_bundles(size_t max_bytes);
  // Returns the queue whose first bundle would finish first if all were served at equal rates.
  [[nodiscard]] BundleQueue* select_queue(size_t window_cost);
  // Returns a copy of the first bundle of `queue` that its sender will see decided, or nullptr.
  [[nodiscard]] const ProposedBundle* find_proposed_copy(const BundleQueue& queue) const;
  [[nodiscard]] bool has_room(const QueuedBundle& bundle, size_t max_bytes) const;

  const ReplicaContext& context_;
  // Indexed by sender * replica count + ingress.
  std::vector<BundleQueue> queues_;
  // The highest start tag of a proposed bundle. It counts cost.
  uint64_t virtual_time_ = kMaxBundleCost;
  size_t own_window_demand_ = 0;
  // The cost of the decided bundles up to `last_decision_time_`, with exponential decay.
  double recent_cost_ = 0;
  TimePoint last_decision_time_;
  uint64_t term_ = 0;
  uint64_t proposed_bundle_count_ = 0;
  // At least this many batches precede the next proposal.
  uint64_t preceding_batch_count_ = 0;
  std::vector<ReplicaInput> replicas_;
  TimePoint last_bundle_time_ = TimePoint::min();
  TimePoint last_clock_time_ = TimePoint::min();
  // Authentic and not yet proposed, until StateMachine::has_clock_quorum.
  std::map<ReplicaId, session::ClockStatement> first_clocks_;

  std::deque<UndecidedBundle> undecided_bundles_;
  std::deque<UndecidedBatch> undecided_batches_;
  TimePoint next_batch_time_;
  TimePoint last_signed_entry_time_ = TimePoint::min();

  Bytes batch_;
  session::BundleCounts batch_counts_;
  // The join of the paths that have arrived since the last batch that emptied the queues.
  wire::CausalPath path_;
};

}  // namespace fenceline::sequencer
