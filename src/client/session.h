// One session in progress: it sends the entries to the leader, escalates them after a timeout, and
// collects the evidence that confirms them or ends the session.
//
// Invariants: entries are confirmed in sequence, each by a quorum that attests the client's own
// digest. A failure is reported only for the oldest unconfirmed entry; it then proves that neither
// that entry nor a later one can deliver an order.
// Limit: kMaxPendingEntries; beyond it, orders wait unsealed. Thread: the core's.
#pragma once

#include <map>

#include "client/entry_pacer.h"
#include "client/leader_monitor.h"
#include "client/session_log.h"
#include "client/vote_set.h"

namespace fenceline::client {

struct ConfirmedEntry {
  sequencer::EntryKind kind = sequencer::EntryKind::kOrders;
  uint16_t order_count = 0;
  Confirmation confirmation;
};

struct SessionFailure {
  uint64_t sequence = 0;
  // The term in which another entry took `sequence`. Empty if the session ended before `sequence`.
  std::optional<uint64_t> conflict_term;
};

class Session {
 public:
  // A full window makes a busy client put more orders into each entry, which lowers the cost per
  // order exactly when the cluster is slow.
  static constexpr size_t kMaxPendingEntries = 256;
  // Every learner checks a signature for each entry of a signed session.
  static constexpr size_t kMaxPendingSignedEntries = 1;

  Session(ClientContext& context, ReplicaSet& replicas, LeaderMonitor& monitor, uint64_t number,
          std::optional<uint64_t> signed_through_term);

  void on_link_up(wire::LinkId link);
  void on_message(ReplicaId sender, const sequencer::Acknowledgment& acknowledgment);
  void on_message(ReplicaId sender, const sequencer::AlreadyDecided& notice);
  void on_message(ReplicaId sender, const sequencer::DirectAttestation& message);
  void on_message(ReplicaId sender, const sequencer::SessionEnd& message);
  void on_message(ReplicaId sender, const sequencer::AttestationsExpired& message);
  void on_message(ReplicaId sender, const sequencer::EscalationRequest& request);

  // Sends the entries that the leader lacks, as far as its link has room.
  void send_entries();
  // Whether the caller may append a barrier and one other entry; they would be sent at once.
  [[nodiscard]] bool can_append_entry(bool has_full_run);
  // Before this time, can_append_entry is false.
  [[nodiscard]] TimePoint get_pacing_time(bool has_full_run);
  [[nodiscard]] size_t get_max_run_bytes() const {
    return pacer_.get_max_run_bytes(context_.host.get_time());
  }
  void append_orders(const OrderRun& run) { log_.append_orders(run, replicas_.get_term()); }
  void append_gap(uint32_t number_count) { log_.append_gap(number_count, replicas_.get_term()); }
  void append_barrier() { log_.append_barrier(replicas_.get_term()); }
  // No entry can follow.
  void append_close(uint64_t last_order_number);
  // Escalates overdue entries, and returns the time of the next check.
  TimePoint check_timeout();

  // Removes and returns the oldest entry if it is confirmed.
  [[nodiscard]] std::optional<ConfirmedEntry> take_confirmed_entry();
  // Meaningful once take_confirmed_entry has returned nullopt.
  [[nodiscard]] std::optional<SessionFailure> get_failure() const;
  // Whether retention has removed the evidence for the oldest entry, which then stays unknown.
  [[nodiscard]] bool has_lost_evidence() const {
    return log_.get_entry_count() > 0 && expired_sequence_ == log_.get_first_sequence();
  }
  [[nodiscard]] uint64_t get_number() const { return log_.get_number(); }

 private:
  [[nodiscard]] bool is_leader(ReplicaId replica) const;
  [[nodiscard]] bool can_send_to_leader() const;
  // Whether all escalated entries are confirmed, and no later one is.
  [[nodiscard]] bool depends_on_escalation() const {
    return log_.get_first_sequence() == escalated_end_;
  }
  [[nodiscard]] TimePoint get_escalation_deadline();
  void escalate_entries();
  void send_escalation(const EntryRun& run, sequencer::ReplicaMask recipients);
  // Asks all replicas to attest the entries below `end_sequence`, unless it already has.
  void require_attestations(uint64_t end_sequence);
  void request_attestations(uint64_t end_sequence);
  [[nodiscard]] sequencer::AttestationRequest make_attestation_request() const;
  void record_failure(const SessionFailure& failure);

  ClientContext& context_;
  ReplicaSet& replicas_;
  LeaderMonitor& monitor_;
  EntryPacer pacer_;
  bool has_close_entry_ = false;
  // The entries below sent_end_ went to the leader under admission_.
  std::optional<Admission> admission_;
  uint64_t sent_end_ = 0;
  // The entries below escalated_end_ were escalated at escalation_time_.
  uint64_t escalated_end_ = 0;
  TimePoint escalation_time_;
  // The replicas that may still request the escalation. Each request costs a signature.
  sequencer::ReplicaMask offer_recipients_ = 0;
  // The replicas have been asked to attest the entries below requested_end_.
  uint64_t requested_end_ = 0;
  // By sequence number, for pending entries only.
  std::map<uint64_t, VoteSet<sequencer::Attestation>> attestation_votes_;
  // The proven failure with the lowest sequence number.
  std::optional<SessionFailure> failure_;
  std::optional<uint64_t> expired_sequence_;
  SessionLog log_;
  VoteSet<uint64_t> end_sequence_votes_;
  VoteSet<uint64_t> expired_sequence_votes_;
};

}  // namespace fenceline::client
