// Sends a client's queries through its ingress, repeats them, and verifies the answers.
//
// Invariant: a callback gets only what a witness quorum has stated in answer to that query.
// Limit: sequencer::kMaxPendingQueries are active and the rest wait; the callers bound their
// number. Thread: the core's. A callback may start another query.
#pragma once

#include <deque>
#include <map>

#include "client/ingress_selector.h"
#include "client/retransmission_timer.h"

namespace fenceline::client {

class QueryChannel {
 public:
  // Views in the answer are valid during the call.
  template <typename Answer>
  using Callback = std::function<void(const Result<Answer>&)>;

  QueryChannel(ClientContext& context, const ReplicaSet& replicas, IngressSelector& selector)
      : context_(context), replicas_(replicas), selector_(selector) {}

  // `Answer` is the type that answers `query`. The query fails at `deadline`, or with
  // kOutOfRetention. ClientStatus::last_slot is not stale, but a liar can have overstated it.
  template <typename Answer>
  void start_query(const sequencer::Query& query, TimePoint deadline, Callback<Answer> callback) {
    add_request({query, deadline, wrap_callback(std::move(callback))});
  }
  // Reports a ClientStatus whose `last_slot` is neither stale nor overstated.
  void start_latest_slot_query(Callback<sequencer::ClientStatus> callback);
  [[nodiscard]] sequencer::StatusQuery make_status_query() const {
    return {context_.host.generate_random<sequencer::Nonce>()};
  }
  void fail_queries(const Error& error);

  void on_reply(ReplicaId sender, const sequencer::QueryReply& reply);
  // The next poll sends all active queries again.
  void restart_queries();
  TimePoint poll() { return is_idle() ? kNoDeadline : poll_requests(); }

  // The history generation of the first verified status. Answers from any other are invalid.
  [[nodiscard]] std::optional<uint64_t> get_generation() const { return generation_; }
  // Set once a quorum has stated another generation.
  [[nodiscard]] const std::optional<Error>& get_generation_error() const {
    return generation_error_;
  }
  // `sender` claims to be in `generation`. Each replica can cause one query that checks this.
  void on_generation_hint(ReplicaId sender, uint64_t generation);

  // A quorum has attested that `slot` is assigned.
  void record_assigned_slot(uint64_t slot) { assigned_slot_ = std::max(assigned_slot_, slot); }
  [[nodiscard]] uint64_t get_assigned_slot() const { return assigned_slot_; }
  // When the oldest active query became active, or kNoDeadline.
  [[nodiscard]] TimePoint get_oldest_request_time() const {
    return active_requests_.empty() ? kNoDeadline : active_requests_.begin()->second.start_time;
  }
  [[nodiscard]] bool has_older_request(uint64_t request_id) const {
    return !active_requests_.empty() && active_requests_.begin()->first < request_id;
  }

 private:
  struct Request {
    sequencer::Query query;
    TimePoint deadline;
    Callback<sequencer::Answer> callback;
    bool needs_assigned_slot = false;
    bool is_sent = false;
    TimePoint start_time;
    RetransmissionTimer timer;
    // For a StatusQuery: each replica's latest statement.
    std::map<ReplicaId, sequencer::ClientStatus> statements;
    // The result of a StatusQuery, while a SlotQuery confirms that its last slot exists.
    std::optional<sequencer::ClientStatus> unconfirmed_status;

    [[nodiscard]] sequencer::Query get_current_query() const {
      return unconfirmed_status ? sequencer::SlotQuery{unconfirmed_status->last_slot} : query;
    }
  };
  // By request identifier.
  using Requests = std::map<uint64_t, Request>;

  template <typename Answer>
  [[nodiscard]] static Callback<sequencer::Answer> wrap_callback(Callback<Answer> callback) {
    return [callback = std::move(callback)](const Result<sequencer::Answer>& result) {
      if (const Answer* answer = result ? std::get_if<Answer>(&*result) : nullptr) {
        callback(*answer);
      } else {
        callback(tl::make_unexpected(result ? make_retention_error() : result.error()));
      }
    };
  }
  [[nodiscard]] static Error make_retention_error();

  [[nodiscard]] bool is_idle() const { return active_requests_.empty(); }
  void add_request(Request request);
  void activate_requests();
  TimePoint poll_requests();
  void handle_statements(Requests::iterator position);
  void finish_request(Requests::iterator position, const Result<sequencer::Answer>& result);

  ClientContext& context_;
  const ReplicaSet& replicas_;
  IngressSelector& selector_;
  uint64_t assigned_slot_ = 0;
  std::optional<uint64_t> generation_;
  std::optional<Error> generation_error_;
  bool is_checking_generation_ = false;
  sequencer::ReplicaMask generation_hint_senders_ = 0;
  Requests active_requests_;
  std::deque<Request> waiting_requests_;
  uint64_t next_request_id_ = kProbeRequestId + 1;
  // Of the last answered query.
  Duration latency_{};
};

}  // namespace fenceline::client
