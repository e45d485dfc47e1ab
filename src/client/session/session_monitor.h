// Reads a client's status from the replicas, and decides which session number it opens and when its
// session has ended. See journal/account-ownership.md.
//
// Invariants: the log's order decides which process owns the identifier. Number n + 1 is opened
// only with proof that n is used, so no opening that stays in flight can supersede the session of a
// later process. A clock can refuse an opening, and never grants one. A client that holds
// unnumbered orders signs no further opening once one has lost its number. A client opens no
// session after a suspension that it knows to be within its lifetime, and sends no order that may
// be older than the resumption. Thread: the core's.
#pragma once

#include "client/reads/query_channel.h"
#include "client/session/log_time_proof.h"
#include "client/session/order_queue.h"
#include "client/session/session_state.h"
#include "client/session/start_time.h"

namespace fenceline::client {

class SessionMonitor {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual void open_session(uint64_t number, const session::Nonce& nonce) = 0;
    // A quorum has stated that the session is not open, and the client opens no other.
    virtual void end_session(const Error& cause) = 0;
    // A quorum has stated that the client's limit has changed to `limit`.
    virtual void set_limit(const config::RateLimit& limit) = 0;
    // A promotion has closed the session. Call continue_session once its entries are resolved.
    virtual void resolve_closed_session() = 0;
    // ClientContext has a later stream key than the session's moves.
    virtual void on_stream_key_change() = 0;
  };

  // Starts the first query.
  SessionMonitor(ClientContext& context, const ClientOptions& options,
                 const IngressSelector& selector, QueryChannel& queries, OrderQueue& orders,
                 const SessionState& state, Listener& listener);

  void backdate_start(Duration duration) { start_time_.backdate_start(duration); }

  void on_end_hint(ReplicaId sender, const session::SessionEndHint& hint);
  void on_limit_hint(ReplicaId sender, const session::LimitHint& hint);
  void on_key_hint(ReplicaId sender, const session::StreamKeyHint& hint);

  // The standby was promoted. The client sends nothing until a status of the new site has led to an
  // opening there.
  void leave_site();
  [[nodiscard]] bool is_changing_site() const { return is_changing_site_; }
  [[nodiscard]] bool can_continue_session() const { return closed_status_.has_value(); }
  // Opens the next number. If another process takes that, the session has ended.
  void continue_session();

  // Whether a replica has reported the end of the session or a rotation, and no status has
  // refuted that yet.
  [[nodiscard]] bool has_unchecked_hint() const { return unchecked_hint_count_ > 0; }
  // That of the first status, to which every opening of this client is bound.
  [[nodiscard]] WallTime get_resumption_time() const {
    return resumption_time_.value_or(WallTime{});
  }
  [[nodiscard]] const ClockBound& get_clock_bound() const { return clock_bound_; }

 private:
  // `earlier_senders` have sent such a hint before.
  void check_hint(ReplicaId sender, session::ReplicaMask& earlier_senders);
  void query_status();
  // Returns whether `status` has a later stream key than the client.
  bool adopt_stream_key(const session::ClientStatus& status);
  void handle_status(const session::ClientStatus& status);
  // The latest session is above this client's, whose opening is not acknowledged. Finds out whether
  // that opening lost its number, or committed and was superseded.
  void query_own_opening(const session::ClientStatus& status);
  // The latest session is not this client's, and no opening of this client has committed.
  void decide_opening(const session::ClientStatus& status);
  // Refuses the orders that may be older than the resumption in `status`. Returns the error that
  // must close the client, if any.
  [[nodiscard]] std::optional<Error> refuse_stale_orders(const session::ClientStatus& status);
  void open_next_session(const session::ClientStatus& status);
  [[nodiscard]] bool has_orders() const {
    return options_.has_waiting_orders || orders_.get_pending_count() > 0;
  }
  // Whether the client submits its orders whatever another process has delivered.
  [[nodiscard]] bool can_duplicate_orders() const {
    return !options_.first_order_number && (!options_.should_resume || options_.has_waiting_orders);
  }

  // Every order reads this member, which therefore follows the owner's other such members.
  // It counts the replicas' first hints that no status query has both followed and answered.
  uint32_t unchecked_hint_count_ = 0;
  ClientContext& context_;
  const ClientOptions& options_;
  const IngressSelector& selector_;
  QueryChannel& queries_;
  OrderQueue& orders_;
  const SessionState& state_;
  Listener& listener_;
  bool is_querying_ = false;
  // The replicas that have reported the end of the current session number.
  session::ReplicaMask end_hint_senders_ = 0;
  // The ClientLimit::number that a quorum has stated.
  uint64_t limit_number_ = 0;
  // The highest of the hints since the last query began.
  uint64_t hinted_limit_number_ = 0;
  // The replicas that have hinted at a limit after `limit_number_`.
  session::ReplicaMask limit_hint_senders_ = 0;
  bool is_changing_site_ = false;
  // The opening continues a session that a promotion has closed.
  bool is_continuing_ = false;
  // Shows that nothing but the promotion has closed the session.
  std::optional<session::ClientStatus> closed_status_;
  // Those that have reported a rotation since the last one that a status has confirmed.
  session::ReplicaMask key_hint_senders_ = 0;
  std::optional<WallTime> resumption_time_;
  ClockBound clock_bound_;
  StartTime start_time_;
};

}  // namespace fenceline::client
