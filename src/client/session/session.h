// A client's session: it binds the session to each new ingress by a move, verifies the
// acknowledgments, and determines the outcome of each entry. SessionMonitor decides when it opens
// and ends, and EntrySender when entries leave. docs/internals/sessions.md describes the protocol.
//
// Invariants: entries are confirmed in sequence, each by a quorum that attests the client's own
// digest. An order is encrypted again only after a *fence*, an acknowledged move or the end of the
// session, and only with proof that it was not delivered before the fence. Thread: the core's.
#pragma once

#include "client/session/entry_sender.h"
#include "client/session/lease.h"
#include "session/move_tokens.h"

namespace fenceline::client {

class SessionObserver {
 public:
  virtual ~SessionObserver() = default;

  virtual void on_session_opened() = 0;
  // Runs once. Every sealed order that remains is unknown for good.
  virtual void on_session_ended(const Error& cause) = 0;
};

class Session final : SessionMonitor::Listener {
 public:
  // Starts to open the session.
  Session(ClientContext& context, const ClientOptions& options, const ReplicaSet& replicas,
          ReplicaLinks& links, IngressSelector& selector, QueryChannel& queries, OrderQueue& orders,
          SessionObserver& observer, LeaseBinding lease_binding);

  void on_acknowledgment(ReplicaId sender, const session::Acknowledgment& acknowledgment);
  void on_end_hint(ReplicaId sender, const session::SessionEndHint& hint) {
    monitor_.on_end_hint(sender, hint);
  }
  void on_limit_hint(ReplicaId sender, const session::LimitHint& hint) {
    monitor_.on_limit_hint(sender, hint);
  }
  void on_key_hint(ReplicaId sender, const session::StreamKeyHint& hint) {
    monitor_.on_key_hint(sender, hint);
  }
  // Issues a move to the current ingress.
  void move_session(std::string_view cause);
  // The standby was promoted, which has closed the session. If nothing was lost, a new session
  // continues this one at the new site. Call it while the links of the old site exist.
  void leave_site();
  void backdate_start(Duration duration) { monitor_.backdate_start(duration); }
  void request_retransmission() { sender_.request_retransmission(); }
  // See EntrySender::request_close.
  void request_close(SessionCloseCause cause, std::optional<uint64_t> uncertain_order_number) {
    sender_.request_close(cause, uncertain_order_number);
  }
  // The session will get no further poll. If it is open, another member of its lease closes it.
  void release_lease() { lease_.reset(); }
  // Null unless the session has a lease, and may be open.
  [[nodiscard]] LeaseMember* get_lease() const { return lease_.get(); }
  TimePoint poll();

  // When the oldest pending order, move or close began, or kNoDeadline.
  [[nodiscard]] TimePoint get_oldest_request_time() const {
    return std::min({orders_.get_request_time(0), move_start_time_, sender_.get_close_time()});
  }
  [[nodiscard]] bool is_awaiting_acknowledgment() const {
    return !state_.has_ended() && (move_ ? !move_->attestation : has_pending_entries());
  }
  // When the unacknowledged move was sent, or kNoDeadline.
  [[nodiscard]] TimePoint get_move_time() const {
    return move_ && !move_->attestation ? move_->send_time : kNoDeadline;
  }
  // Names the latest confirmed entry or move. Requires on_session_opened.
  [[nodiscard]] session::EntryQuery make_last_entry_query() const {
    return {last_confirmed_session_, last_confirmed_sequence_};
  }
  // Whether the session takes entries, and so has no move or query of its own under way.
  [[nodiscard]] bool is_taking_entries() const { return state_.get_phase() == SessionPhase::kOpen; }

  // These two are parts of their namesakes in ClientCore.
  [[gnu::always_inline]] static void prefetch_state(const std::optional<Session>& session) {
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
    prefetch_bytes(&session, offsetof(Session, monitor_) + sizeof(uint32_t));
#pragma GCC diagnostic pop
    // The optional's flag follows its value.
    __builtin_prefetch(reinterpret_cast<const char*>(&session + 1) - 1);
  }
  [[gnu::always_inline]] void prefetch_buffers() const {
    if (log_) {
      log_->prefetch_buffers();
    }
    if (log_ && orders_.has_unsealed_orders()) {
      log_->prefetch_key();
    }
  }

 private:
  struct Move {
    uint32_t number = 0;
    Bytes encoded_entry;
    crypto::Digest digest{};
    TimePoint send_time;
    std::optional<session::Attestation> attestation;
  };

  void open_session(uint64_t number, const session::Nonce& nonce) override;
  void end_session(const Error& cause) override;
  void set_limit(const config::RateLimit& limit) override;
  void resolve_closed_session() override;
  void on_stream_key_change() override;
  void enter_ending_phase(const Error& cause);
  // A quorum has confirmed that the session is not open.
  void leave_lease();

  [[nodiscard]] crypto::Digest compute_move_digest(uint32_t move_number) const;
  [[nodiscard]] bool verify_acknowledgment(ReplicaId sender,
                                           const session::Acknowledgment& acknowledgment,
                                           const crypto::Digest& digest);
  void handle_late_acknowledgment(const session::Acknowledgment& acknowledgment);
  void commit_confirmed_entries();
  // Determines the outcome of the pending entries, none of which can be applied at or above
  // `fence_sequence`.
  void resolve_entries(uint64_t fence_sequence);
  void query_attestations(const session::AttestationQuery& query);
  void handle_attestations(session::AttestationQuery query,
                           const Result<session::Attestations>& attestations);
  void finish_resolution();
  void finish_move(uint32_t move_number, session::Attestation attestation);
  void report_end();
  [[nodiscard]] bool has_pending_entries() const { return log_ && log_->get_entry_count() > 0; }

  ClientContext& context_;
  const ReplicaSet& replicas_;
  ReplicaLinks& links_;
  IngressSelector& selector_;
  QueryChannel& queries_;
  OrderQueue& orders_;
  SessionObserver& observer_;

  SessionState state_;
  // The entries after the last completed move. Always set in SessionPhase::kOpen.
  std::optional<SessionLog> log_;
  uint64_t last_confirmed_sequence_ = 0;
  // Since when the session has been unable to take entries.
  TimePoint move_start_time_;
  // The latest move, until it is acknowledged and the entries before it are resolved.
  std::unique_ptr<Move> move_;
  EntrySender sender_;
  // An order uses no member after the first of this one.
  SessionMonitor monitor_;
  // Whether an AttestationQuery is pending. A further move can begin meanwhile.
  bool is_resolving_ = false;
  // Earlier moves were superseded before the last acknowledgment of a move. A liar could release
  // their acknowledgments in an outage.
  uint32_t first_fresh_move_number_ = 0;
  // Valid from SessionPhase::kEnding on.
  Error end_cause_{};

  // 0 until the first opening is acknowledged.
  uint64_t last_confirmed_session_ = 0;
  session::Numbering numbering_;
  // Empty until the session has its number.
  std::optional<session::MoveIssuer> issuer_;
  LeaseBinding lease_binding_;
  std::unique_ptr<LeaseMember> lease_;
};

}  // namespace fenceline::client
