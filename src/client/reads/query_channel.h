// Sends a client's queries of one class through an ingress, repeats them, and verifies the answers.
//
// Invariant: a callback gets only what a witness quorum has stated in answer to that query.
// Limit: get_max_pending_queries are active and the rest wait; the callers bound their
// number. Thread: the core's. A callback may start another query.
#pragma once

#include <deque>
#include <map>

#include "client/reads/answer_window.h"
#include "client/routing/ingress_selector.h"
#include "client/routing/retransmission_timer.h"

namespace fenceline::client {

// The QueryRequest::request_id of every query of a session is lower.
inline constexpr uint64_t kFirstReadRequestId = uint64_t{1} << 63;

class QueryChannel {
 public:
  // Views in the answer are valid during the call.
  template <typename Answer>
  using Callback = std::function<void(const Result<Answer>&)>;

  // `route` chooses the ingress, and `selector` describes timeouts.
  QueryChannel(ClientContext& context, const ReplicaSet& replicas, const IngressSelector& selector,
               QueryRoute& route, session::QueryClass query_class)
      : context_(context),
        replicas_(replicas),
        selector_(selector),
        route_(route),
        query_class_(query_class),
        next_request_id_(query_class == session::QueryClass::kRead ? kFirstReadRequestId
                                                                   : kProbeRequestId + 1) {}

  // `window` must outlive the channel. `request_poll` schedules a call of poll.
  void share_window(AnswerWindow& window, std::function<void()> request_poll) {
    window_ = &window;
    request_poll_ = std::move(request_poll);
  }

  // `Answer` is the type that answers `query`. The query fails at `deadline`, or with
  // kOutOfRetention. ClientStatus::last_slot is not stale, but a liar can have overstated it.
  template <typename Answer>
  void start_query(const session::Query& query, TimePoint deadline, Callback<Answer> callback) {
    add_request({query, deadline, wrap_callback(std::move(callback))});
  }
  // Like start_query, and reports an EntryRecord or a ForeignSlot.
  void start_slot_query(uint64_t slot, TimePoint deadline, Callback<session::Answer> callback) {
    add_request({session::SlotQuery{slot}, deadline,
                 [callback = std::move(callback)](const Result<session::Answer>& result) {
                   if (!result || std::holds_alternative<session::EntryRecord>(*result) ||
                       std::holds_alternative<session::ForeignSlot>(*result)) {
                     callback(result);
                   } else {
                     callback(tl::make_unexpected(make_retention_error()));
                   }
                 }});
  }
  // Reports a ClientStatus whose `last_slot` is neither stale nor overstated.
  void start_latest_slot_query(Callback<session::ClientStatus> callback);
  [[nodiscard]] session::StatusQuery make_status_query() const {
    return {context_.host.generate_random<session::Nonce>()};
  }
  // The lowest and the highest ClientStatus::wall_time in the last quorum of statements.
  [[nodiscard]] std::pair<WallTime, WallTime> get_stated_times() const { return stated_times_; }
  // The highest age that those statements gave for the session and the resumption they agreed on.
  [[nodiscard]] Duration get_max_session_age() const { return max_session_age_; }
  [[nodiscard]] Duration get_max_resumption_age() const { return max_resumption_age_; }
  void fail_queries(const Error& error);

  void on_reply(ReplicaId sender, wire::LinkId link, const session::QueryReply& reply);
  // The next repetition of the request gets a new identifier, so that `sender` answers it again.
  void record_dropped_reply(ReplicaId sender, uint64_t request_id);
  // Sends the active queries again. Answers from earlier ingresses still count, and can be filling
  // the client's link, so only the oldest read is repeated until the ingress has completed one.
  void restart_queries();
  // Sends the active queries on `link` too. Unlike an order, a query needs no move for that.
  void hedge_queries(wire::LinkId link);
  TimePoint poll() { return is_idle() ? kNoDeadline : poll_requests(); }

  // `sender` claims to be in `generation`. Each replica can cause one query that checks this.
  void on_generation_hint(ReplicaId sender, uint64_t generation);

  // Discards what the replicas of a replaced site have stated. The queries continue at the new one.
  void leave_site();

  [[nodiscard]] bool is_idle() const { return active_requests_.empty(); }
  // Since when an active query has waited for the ingress, or kNoDeadline. The wait for a grant
  // counts only if the ingress has answered no client for its timeout.
  [[nodiscard]] TimePoint get_oldest_request_time() const {
    return is_idle() ? kNoDeadline : find_oldest_request_time();
  }
  [[nodiscard]] bool has_older_request(uint64_t request_id) const {
    return !active_requests_.empty() &&
           active_requests_.begin()->first < (request_id & ~kRejectionCountMask);
  }

 private:
  // What one ingress has relayed for a StatusQuery.
  struct StatusReplies {
    // Each replica's latest statement.
    std::map<ReplicaId, session::ClientStatus> statements;
    // The result, while a SlotQuery to that ingress confirms that its last slot exists.
    std::optional<session::ClientStatus> unconfirmed_status;
  };

  struct ReceiveCounts {
    uint64_t byte_count = 0;
    uint64_t answer_count = 0;
  };

  // A replica sends a large answer once per link and QueryRequest::request_id. So these bits of the
  // identifier count that replica's answers to the request that the client has rejected or dropped.
  static constexpr int kRejectionCountShift = 48;
  static constexpr uint64_t kRejectionCountMask =
      kFirstReadRequestId - (uint64_t{1} << kRejectionCountShift);

  struct Request {
    session::Query query;
    TimePoint deadline;
    Callback<session::Answer> callback;
    bool needs_assigned_slot = false;
    bool is_sent = false;
    // Whether restart_queries has reset `is_sent`.
    bool is_restarted = false;
    // Whether an earlier query has been answered since `timer` started.
    bool is_queue_advancing = false;
    // When `timer` last started or expired.
    ReceiveCounts receive_counts;
    TimePoint start_time;
    RetransmissionTimer timer;
    // By ingress, because a liar's statements could block a correct ingress's answer.
    std::map<ReplicaId, StatusReplies> replies;
    std::array<uint16_t, kMaxNodeCount> rejection_counts{};
    // Whether it must not be sent before the AnswerWindow grants `ticket`.
    bool needs_grant = false;
    std::unique_ptr<AnswerWindow::Ticket> ticket;
    // It stays the same at each ingress.
    std::optional<AnswerWindow::Rank> rank;

    // Returns null unless a SlotQuery to `ingress` has replaced `query`.
    [[nodiscard]] const session::ClientStatus* find_unconfirmed_status(ReplicaId ingress) const;
    [[nodiscard]] session::Query get_current_query(ReplicaId ingress) const;
    [[nodiscard]] uint64_t get_wire_id(uint64_t request_id, ReplicaId ingress) const;
  };
  // By request identifier.
  using Requests = std::map<uint64_t, Request>;

  template <typename Answer>
  [[nodiscard]] static Callback<session::Answer> wrap_callback(Callback<Answer> callback) {
    return [callback = std::move(callback)](const Result<session::Answer>& result) {
      if (const Answer* answer = result ? std::get_if<Answer>(&*result) : nullptr) {
        callback(*answer);
      } else {
        callback(tl::make_unexpected(result ? make_retention_error() : result.error()));
      }
    };
  }
  [[nodiscard]] static Error make_retention_error();

  // Holds all queries until a status has shown the generation.
  void check_generation();
  void add_request(Request request);
  void activate_requests();
  [[nodiscard]] bool needs_grant(const Request& request) const;
  [[nodiscard]] TimePoint find_oldest_request_time() const;
  TimePoint poll_requests();
  // Returns the time of the next attempt, if it fails.
  [[nodiscard]] std::optional<TimePoint> acquire_grant(const Ingress& ingress, Request& request);
  // Whether a large answer may be arriving on `link`. A repetition would be answered in full again.
  [[nodiscard]] bool take_receive_progress(wire::LinkId link, Request& request) const;
  // Returns the time of the next attempt.
  TimePoint send_request(const Ingress& ingress, uint64_t request_id, Request& request);
  void handle_statements(ReplicaId sender, wire::LinkId link, Requests::iterator position);
  void finish_request(Requests::iterator position, const Result<session::Answer>& result);

  ClientContext& context_;
  const ReplicaSet& replicas_;
  const IngressSelector& selector_;
  QueryRoute& route_;
  session::QueryClass query_class_;
  bool is_probing_ingress_ = false;
  bool is_checking_generation_ = false;
  session::ReplicaMask generation_hint_senders_ = 0;
  // The replicas whose last hint was an earlier generation than the client's.
  session::ReplicaMask earlier_generation_senders_ = 0;
  // Null unless the channel shares one.
  AnswerWindow* window_ = nullptr;
  std::function<void()> request_poll_;
  Requests active_requests_;
  std::deque<Request> waiting_requests_;
  uint64_t next_request_id_;
  // Of the last answered query.
  Duration latency_{};
  std::pair<WallTime, WallTime> stated_times_;
  Duration max_session_age_{};
  Duration max_resumption_age_{};
};

}  // namespace fenceline::client
