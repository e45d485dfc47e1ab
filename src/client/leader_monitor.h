// A client's failure detector for the leader: how long it waits before it escalates, whose MACs the
// leader must not relay, and when it complains. It outlives sessions, and affects only progress.
//
// Thread: the core's.
#pragma once

#include "client/replica_set.h"

namespace fenceline::client {

class LeaderMonitor {
 public:
  // A leader cannot raise the escalation timeout above this, unless it is configured higher.
  static constexpr Duration kMaxEscalationTimeout = std::chrono::milliseconds(500);
  // The timeout doubles with each escalation, and halves after this long without one.
  static constexpr Duration kTimeoutDecayInterval = std::chrono::seconds(10);
  // A direct attestation can overtake the relayed one, but not by this much.
  static constexpr Duration kWithholdingTimeout = std::chrono::milliseconds(1500);

  LeaderMonitor(ClientContext& context, ReplicaSet& replicas);

  // Repeats a complaint about the current term.
  void on_link_up(wire::LinkId link);
  // `invalid_replicas` are those whose MAC in the acknowledgment failed.
  void record_acknowledgment(const sequencer::EntryReference& entry,
                             sequencer::ReplicaMask invalid_replicas);
  // `is_relayed` if the leader acknowledged the entry too, with MACs that failed.
  void record_direct_confirmation(const sequencer::Attestation& attestation, bool is_relayed);
  // Call before handling any message from `sender`.
  void record_message(ReplicaId sender);
  void record_escalation();
  void record_leader_change();
  // Complains of a leader that decided an entry and then sent nothing for kWithholdingTimeout. A
  // second direct confirmation could take seconds, if all clients have lost the leader.
  TimePoint poll();
  // Does nothing if `term` is over or was the subject of an equally strong complaint.
  void send_complaint(uint64_t term, bool is_timeout = false);

  [[nodiscard]] Duration get_escalation_timeout() const { return escalation_timeout_; }
  [[nodiscard]] sequencer::ReplicaMask get_excluded_replicas() const { return excluded_replicas_; }
  // Whether entries commit while the leader relays no acknowledgment.
  [[nodiscard]] bool is_leader_withholding() const { return is_leader_withholding_; }

 private:
  struct AwaitedReply {
    uint64_t term = 0;
    TimePoint deadline;
  };

  ClientContext& context_;
  ReplicaSet& replicas_;
  Duration escalation_timeout_;
  TimePoint decay_time_ = kNoDeadline;
  // The first direct confirmation of an entry of this leader since its last acknowledgment.
  std::optional<TimePoint> first_unrelayed_time_;
  bool is_leader_withholding_ = false;
  // The replicas that have sent any message since the last escalation.
  sequencer::ReplicaMask replying_replicas_ = 0;
  std::optional<AwaitedReply> awaited_reply_;
  sequencer::ReplicaMask excluded_replicas_ = 0;
  // The entry at which the MACs of a quorum had failed. If it proves intact, the current leader
  // corrupted MACs; if not, the fault may be an earlier leader's.
  std::optional<sequencer::EntryReference> disputed_entry_;
  std::optional<sequencer::Complaint> last_complaint_;
};

}  // namespace fenceline::client
