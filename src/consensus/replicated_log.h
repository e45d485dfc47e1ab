// A replica's whole part in consensus: learner, echo writer, witness, elector and, in its own
// terms, leader. It keeps nothing that it needs after a restart. Thread: the core thread.
#pragma once

#include "consensus/echo_writer.h"
#include "consensus/election.h"
#include "consensus/leader.h"
#include "consensus/report_pacer.h"
#include "consensus/round_trip_probe.h"
#include "consensus/witness.h"
#include "learner/learner.h"

namespace fenceline::consensus {

class ReplicatedLog final : private learner::WriterListener {
 public:
  // Dials every memory node and every other replica. `config`, `key` and `listener` must outlive
  // this object. The constructor makes no callback.
  ReplicatedLog(wire::Host& host, const config::ClusterConfig& config, ReplicaId self,
                const crypto::PrivateKey& key, learner::ReplicaListener& listener);

  // Identifies nodes, subscribers and the operator, taking replaced keys into account.
  [[nodiscard]] std::optional<Principal> identify_peer(const crypto::PublicKey& key) const;
  // The owner forwards the events of every link that is not a client's.
  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing);
  void on_link_down(wire::LinkId link);
  // Returns false, and does nothing, if the frame's type is wire::kFirstSequencerType or above.
  bool on_frame(wire::LinkId link, ByteView frame);
  // Makes all of the listener's callbacks. The owner calls it first in its own poll and proposes
  // afterwards; the returned deadline also covers those proposals.
  TimePoint poll();

  // Whether this process leads an open epoch and its window has room for another batch.
  [[nodiscard]] bool can_propose() const { return leader_.can_propose(); }
  // Requires can_propose() and at most Tuning::max_batch_bytes. `path` is the join of the paths
  // that the submissions carried; the write's own message delay is added here.
  void propose(ByteView payload, wire::CausalPath path) { leader_.propose(payload, path); }
  [[nodiscard]] uint64_t get_batches_in_flight() const { return leader_.get_batches_in_flight(); }
  // Whether full disks leave no memory majority that takes writes.
  [[nodiscard]] bool is_storage_full() const { return context_.remote.is_storage_full(); }

  // The replica requests the next term while it has any suspicion. A new term clears them all.
  void set_suspicion(Suspicion cause, bool is_suspected);
  // For a clean shutdown: tells the other replicas to skip this one's terms, the current included.
  void resign();

  [[nodiscard]] Epoch get_epoch() const { return context_.remote.get_epoch(); }
  [[nodiscard]] const memory::LogPrefix& get_decided_prefix() const {
    return context_.get_decided().prefix;
  }
  [[nodiscard]] uint64_t get_decided_batch_count() const {
    return context_.get_decided().batch_count;
  }
  [[nodiscard]] uint64_t get_delivered_batch_count() const {
    return learner_.get_delivered_count();
  }
  [[nodiscard]] ReplicaId get_leader() const {
    return context_.config.get_leader(get_epoch().term);
  }
  // True between on_leadership_gained and on_leadership_lost.
  [[nodiscard]] bool is_leading() const { return leader_.is_leading(); }
  // Whether the delivered history is absent or well behind the decided one.
  [[nodiscard]] bool is_catching_up() const;
  // Whether the current term has decided a batch within the leader timeout.
  [[nodiscard]] bool is_term_deciding() const {
    return get_decided_prefix().epoch.term == get_epoch().term &&
           election_.has_decided_within(context_.timeouts.get_leader_timeout());
  }
  [[nodiscard]] RoundTripProbe& get_round_trip_probe() { return round_trip_probe_; }
  [[nodiscard]] ReportPacer& get_report_pacer() { return report_pacer_; }
  [[nodiscard]] bool is_spare_follower() const { return report_pacer_.is_spare(); }
  // See Learner.
  uint64_t start_barrier() { return learner_.start_barrier(); }
  [[nodiscard]] bool has_passed_barrier(uint64_t barrier) const {
    return learner_.has_passed_barrier(barrier);
  }
  // For further Learners that replay history.
  [[nodiscard]] learner::MemoryClient& get_memory_client() { return context_.memory; }
  void collect_metrics(Metrics& metrics) const;

 private:
  void on_write_refusal(MemoryNodeId node, const memory::WriteRefusal& refusal) override;
  void on_state_request(MemoryNodeId node, const memory::StateRequest& request) override;
  [[nodiscard]] memory::Incarnation get_incarnation() const override {
    return context_.incarnation;
  }
  [[nodiscard]] std::optional<ByteView> find_written_register(
      const memory::LogPrefix& prefix) const override {
    return leader_.find_written_register(prefix);
  }
  // Returns false if `peer` may not send `message`.
  bool apply_message(wire::LinkId link, Principal peer, const PeerMessage& message);

  ReplicaContext context_;
  learner::ReplicaListener& listener_;
  learner::Checkpointer checkpointer_;
  learner::Learner learner_;
  EchoWriter echo_writer_;
  RoundTripProbe round_trip_probe_;
  ReportPacer report_pacer_;
  Witness witness_;
  Election election_;
  Leader leader_;
  uint64_t rejected_frame_count_ = 0;
};

}  // namespace fenceline::consensus
