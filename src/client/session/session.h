// A client's session: it opens it, moves it to each new ingress, turns queued orders into entries,
// and reports the orders that a quorum has attested. docs/sessions.md describes the protocol.
//
// Invariants: entries are confirmed in sequence, each by a quorum that attests the client's own
// digest. An order is encrypted again only after a *fence*, an acknowledged move or the end of the
// session, and only with proof that it was not delivered before the fence. Session n + 1 is
// authorized only with proof that number n is used, so no opening that stays in flight can
// supersede the session of a later process.
// Limit: kMaxPendingEntries and kMaxPendingBytes; beyond them, orders wait unsealed.
// Thread: the core's.
#pragma once

#include "client/reads/query_channel.h"
#include "client/session/lease.h"
#include "client/session/log_time_proof.h"
#include "client/session/order_queue.h"
#include "client/session/session_log.h"
#include "client/session/start_time.h"
#include "session/move_tokens.h"

namespace fenceline::client {

class SessionObserver {
 public:
  virtual ~SessionObserver() = default;

  virtual void on_session_opened() = 0;
  // Every sealed order that remains is unknown for good.
  virtual void on_session_ended(const Error& cause) = 0;
};

[[nodiscard]] Error make_session_closed_error();

class Session {
 public:
  // One AttestationQuery covers them all.
  static constexpr size_t kMaxPendingEntries = session::kMaxAttestationCount;
  // An ingress queues this much, and one more entry, for each client.
  static constexpr size_t kMaxPendingBytes = 256 * kKiB;

  // Starts to open the session.
  Session(ClientContext& context, const ReplicaSet& replicas, ReplicaLinks& links,
          IngressSelector& selector, QueryChannel& queries, OrderQueue& orders,
          SessionObserver& observer, session::Numbering numbering, LeaseBinding lease_binding,
          std::optional<TimePoint> start_time, std::optional<TimePoint> max_start_time);

  void on_acknowledgment(ReplicaId sender, const session::Acknowledgment& acknowledgment);
  void on_end_hint(ReplicaId sender, const session::SessionEndHint& hint);
  // Issues a move to the current ingress.
  void move_session();
  void request_retransmission() { retransmission_timer_.force_expiry(); }
  // Closes the session once no order is pending. `uncertain_order_number` is only a bound, which
  // the close entry must not state as the last delivered order.
  void request_close(std::optional<uint64_t> uncertain_order_number);
  // The session will get no further poll. If it is open, another member of its lease closes it.
  void release_lease() { lease_.reset(); }
  // Null unless the session has a lease, and may be open.
  [[nodiscard]] LeaseMember* get_lease() const { return lease_.get(); }
  TimePoint poll();

  // When the oldest pending order, move or close began, or kNoDeadline.
  [[nodiscard]] TimePoint get_oldest_request_time() const {
    return std::min({orders_.get_acceptance_time(0), move_start_time_, close_time_});
  }
  [[nodiscard]] bool is_awaiting_acknowledgment() const {
    return !end_cause_ && (move_ ? !move_->attestation : has_pending_entries());
  }
  // When the unacknowledged move was sent, or kNoDeadline.
  [[nodiscard]] TimePoint get_move_time() const {
    return move_ && !move_->attestation ? move_->send_time : kNoDeadline;
  }
  // Names the latest confirmed entry or move. Requires on_session_opened.
  [[nodiscard]] session::EntryQuery make_last_entry_query() const {
    return {number_, last_confirmed_sequence_};
  }

 private:
  struct Move {
    uint32_t number = 0;
    Bytes encoded_entry;
    crypto::Digest digest{};
    TimePoint send_time;
    std::optional<session::Attestation> attestation;
  };

  void query_status();
  void handle_status(const session::ClientStatus& status);
  // Whether the latest session is of a later process, whose orders this one could repeat.
  [[nodiscard]] bool should_yield_to(const session::ClientStatus& status) const;
  // Another process has opened a session above `number_`. Opens the next one only if this client's
  // unacknowledged opening did not commit.
  void resolve_opening(const session::ClientStatus& status);
  void open_session(uint64_t number);
  void end_session(const Error& cause);
  // A quorum has confirmed that the session is not open.
  void leave_lease();

  [[nodiscard]] bool verify_acknowledgment(ReplicaId sender,
                                           const session::Acknowledgment& acknowledgment,
                                           const crypto::Digest& digest);
  void handle_late_acknowledgment(const session::Acknowledgment& acknowledgment);
  void commit_confirmed_entries();
  // Determines the outcome of the pending entries, none of which can be applied at or above
  // `fence_sequence`.
  void resolve_entries(uint64_t fence_sequence);
  void handle_attestations(const Result<session::Attestations>& attestations);
  void finish_resolution();

  // Returns the time of the next attempt.
  TimePoint append_entries(SessionLog& log, TimePoint now);
  void send_entries(uint32_t move_number, uint64_t first_sequence, ByteView entries);
  void retransmit_entries(const Ingress& ingress);
  [[nodiscard]] session::Submission make_submission(const Ingress& ingress, uint32_t move_number,
                                                    uint64_t first_sequence,
                                                    ByteView entries) const;
  [[nodiscard]] bool has_pending_entries() const { return log_ && log_->get_entry_count() > 0; }

  ClientContext& context_;
  const ReplicaSet& replicas_;
  ReplicaLinks& links_;
  IngressSelector& selector_;
  QueryChannel& queries_;
  OrderQueue& orders_;
  SessionObserver& observer_;

  bool is_open_ = false;
  bool is_querying_status_ = false;
  bool is_resolving_ = false;
  // The replicas that have reported the end of session `number_`.
  session::ReplicaMask end_hint_senders_ = 0;
  // Their first hints that no status query has both followed and answered.
  uint32_t unchecked_hint_count_ = 0;
  // The move that `log_` follows.
  uint32_t log_move_number_ = 0;
  // Earlier moves were superseded before the last acknowledgment of a move. A liar could release
  // their acknowledgments in an outage.
  uint32_t first_fresh_move_number_ = 0;
  std::optional<SessionLog> log_;
  uint64_t last_confirmed_sequence_ = 0;
  LogTimeProof time_proof_;
  ClockBound clock_bound_;
  // The present limit on pending bytes. Congestion resets it, and prompt acknowledgments raise it.
  size_t window_bytes_ = kMaxPendingBytes;
  RetransmissionTimer retransmission_timer_;
  // Of the last acknowledged entry or move.
  Duration latency_{};
  Duration submission_interval_{};
  TimePoint last_submission_time_;
  // Since when the session has been unable to take entries, and since when its close is due.
  TimePoint move_start_time_;
  TimePoint close_time_ = kNoDeadline;
  bool is_close_requested_ = false;
  // The latest move, until it is acknowledged and the entries before it are resolved.
  std::optional<Move> move_;
  // Set once a quorum has stated that the session has ended.
  std::optional<Error> end_cause_;

  std::optional<uint64_t> uncertain_order_number_;
  session::Numbering numbering_;
  StartTime start_time_;
  LocalStart local_start_;
  uint64_t number_ = 0;
  session::Nonce nonce_{};
  // Empty until the session has its number.
  std::optional<session::MoveIssuer> issuer_;
  LeaseBinding lease_binding_;
  std::unique_ptr<LeaseMember> lease_;
};

}  // namespace fenceline::client
