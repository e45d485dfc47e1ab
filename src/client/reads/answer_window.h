// Bounds the bytes of the large answers that all clients of one Poller await. They share a downlink
// with the acknowledgments, which would otherwise queue behind them until the clients time out and
// ask for further copies. See journal/bug-shared-downlink-collapse.md.
//
// A query that can have a large answer needs a *grant* before it is sent. Each replica has its own
// queue and window, so one that hangs blocks no other. The window is what that replica has
// delivered within the lowest latency plus a twelfth of the ingress timeout, or up to a fifth on a
// distant link. While the answers are small, no query waits.
// Limit: a QueryChannel has one waiting ticket at a time, so the clients take turns.
// Thread: the poller's.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/time.h"
#include "session/queries.h"

namespace fenceline::client {

class AnswerWindow {
 public:
  // The position of a query in a queue. Those of sessions precede all reads.
  using Rank = std::pair<bool, uint64_t>;

  // A position in the queue of one replica, and then a grant. It must not outlive the window.
  class Ticket {
   public:
    // `request_poll` runs when try_grant may succeed. It must not call the window.
    Ticket(AnswerWindow& window, ReplicaId replica, Rank rank, TimePoint now,
           const std::function<void()>& request_poll);
    ~Ticket();
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;

    [[nodiscard]] bool is_for(ReplicaId replica) const { return replica == replica_; }
    // Requires that it has not yet succeeded.
    [[nodiscard]] bool try_grant(TimePoint now);
    // When try_grant may succeed without a call of `request_poll`.
    [[nodiscard]] TimePoint get_retry_time() const;
    // Since when this ticket has waited without an answer from its replica.
    [[nodiscard]] TimePoint get_stall_start_time() const;

   private:
    friend class AnswerWindow;

    AnswerWindow& window_;
    ReplicaId replica_;
    Rank rank_;
    TimePoint creation_time_;
    // The key in Lane::grants.
    std::optional<std::pair<TimePoint, Rank>> grant_;
  };

  explicit AnswerWindow(Duration ingress_timeout) : ingress_timeout_(ingress_timeout) {}

  [[nodiscard]] static bool can_be_large(const session::Query& query) {
    return std::holds_alternative<session::SlotQuery>(query) ||
           std::holds_alternative<session::SeriesQuery>(query);
  }
  // Whether such a query needs a ticket.
  [[nodiscard]] bool is_limiting() const { return expected_bytes_ >= kMinLimitedBytes; }
  [[nodiscard]] Rank allocate_rank(session::QueryClass query_class) {
    return {query_class != session::QueryClass::kSession, rank_count_++};
  }
  // `sender` has answered such a query. `ticket` can be null.
  void record_answer(ReplicaId sender, size_t size_bytes, const Ticket* ticket, TimePoint now);

 private:
  static constexpr size_t kMinLimitedBytes = kKiB;

  struct Lane {
    std::map<Rank, const std::function<void()>*> waiters;
    // The expected size of each answer, by the time and the rank of its grant.
    std::map<std::pair<TimePoint, Rank>, size_t> grants;
    size_t granted_bytes = 0;
    // The time and the size of the recent answers that had a grant.
    std::deque<std::pair<TimePoint, size_t>> answers;
    size_t answered_bytes = 0;
    TimePoint last_answer_time;

    void remove_grant(const std::pair<TimePoint, Rank>& key);
    void wake_first_waiter() const;
  };

  // After it, an answer probably waits for the replica, and not for the link.
  [[nodiscard]] Duration get_grant_lifetime() const {
    return min_latency_.value_or(Duration{}) + ingress_timeout_ / 2;
  }
  [[nodiscard]] Duration get_queueing_time() const;
  [[nodiscard]] size_t get_min_bytes() const;
  void remove_expired(Lane& lane, TimePoint now) const;

  Duration ingress_timeout_;
  std::array<Lane, kMaxNodeCount> lanes_;
  uint64_t rank_count_ = 0;
  // A moving average, which starts at the first answer.
  size_t expected_bytes_ = session::kMaxEntryPayloadBytes;
  bool has_answer_ = false;
  // From a grant to its answer.
  std::optional<Duration> min_latency_;
};

}  // namespace fenceline::client
