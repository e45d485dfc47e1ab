// The leader role. In this replica's terms it opens epochs, writes proposals and heartbeats, and
// carries undecided proposals from one round into the next.
//
// Invariant: while is_leading(), a proposal keeps its batch number in every round of the term.
// Thread: the core thread.
#pragma once

#include <variant>

#include "consensus/epoch_opener.h"
#include "consensus/log_writer.h"
#include "consensus/path_selector.h"
#include "learner/learner.h"

namespace fenceline::consensus {

class Leader {
 public:
  Leader(ReplicaContext& context, const learner::Learner& learner,
         learner::ReplicaListener& listener)
      : context_(context), learner_(learner), listener_(listener), path_selector_(context) {}

  void on_term_change(uint64_t term);
  void on_certify_reply(ReplicaId sender, const CertifyReply& reply);
  void on_reachability_report(ReplicaId sender, const ReachabilityReport& report);
  void on_write_refusal(MemoryNodeId node, const memory::WriteRefusal& refusal);
  TimePoint poll();

  [[nodiscard]] bool is_leading() const { return is_leading_; }
  [[nodiscard]] bool can_propose() const;
  void propose(ByteView payload, wire::CausalPath path);
  [[nodiscard]] uint64_t get_batches_in_flight() const;
  // See LogWriter::find_register.
  [[nodiscard]] std::optional<ByteView> find_written_register(
      const memory::LogPrefix& prefix) const;
  void collect_metrics(Metrics& metrics) const;

 private:
  // Another replica, or another process of this one, has the term.
  struct Following {};
  // The term is this replica's, but too few nodes have reported which rounds are taken.
  struct Elected {};

  void start_round(std::optional<RoundCause> cause);
  void start_writing(CertifiedOpening opened);
  void carry_proposals(Epoch base_epoch, LogWriter& writer);
  TimePoint poll_writer(LogWriter& writer);
  [[nodiscard]] bool is_superseded() const;
  void step_down();
  void set_leading(bool is_leading);

  ReplicaContext& context_;
  const learner::Learner& learner_;
  learner::ReplicaListener& listener_;
  PathSelector path_selector_;

  std::variant<Following, Elected, EpochOpener, LogWriter> state_;
  // The epoch of the EpochOpener or LogWriter.
  Epoch epoch_;
  bool is_leading_ = false;
  // While a round opens: the writer of the last one, which holds the undecided proposals.
  std::optional<LogWriter> previous_writer_;
  // The epochs that this process wrote, from the decided one on.
  std::vector<Epoch> written_epochs_;
  TimePoint last_write_time_;
  Duration heartbeat_delay_{};
  Bytes register_buffer_;

  uint64_t opening_count_ = 0;
  uint64_t copied_batch_count_ = 0;
  uint64_t carried_batch_count_ = 0;
  uint64_t superseded_count_ = 0;
};

}  // namespace fenceline::consensus
