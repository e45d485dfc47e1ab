// The total order for one feed login. Sequenced message n describes slot n. The slots come from
// the SharedFeed. While that lacks the next one, they come from an own Subscriber, which the login
// takes turns to run; see HistoryPermits.
//
// Invariant: the login is accepted only once its first slot is known to be retained.
// Limit: a share of the BacklogBudget; the Subscriber then pauses. Thread: that of its Worker.
#pragma once

#include <memory>
#include <vector>

#include "fenceline/subscriber.h"
#include "gateway/backlog_budget.h"
#include "gateway/history_permits.h"
#include "gateway/session.h"

namespace fenceline::gateway {

class FeedSession final : public Session {
 public:
  explicit FeedSession(const SessionContext& context);

  void update_state() override;
  void produce_messages() override;
  // The slots before an error of the stream are sent first.
  bool is_drained() const override { return !get_error() || backlog_.empty(); }

 private:
  enum class Source {
    // `reader_` is set.
    kSharedFeed,
    // `subscriber_` tests the requested position, once `permit_request_` is granted.
    kPositionCheck,
    // The backlog must drain, or `permit_request_` be granted.
    kNone,
    // `subscriber_` is set, and `permit_request_` is granted.
    kHistory,
  };

  // Releases the previous source, and starts the new one at `next_slot_` of `generation_`.
  void select_source(Source source);
  void connect_subscriber();
  void read_shared_feed();
  void handle_shared_start(const StreamStart& shared_start);
  void check_position();
  // A login for new slots has no position, so `subscriber_` tests only its session name.
  [[nodiscard]] bool is_checking_name() const {
    return source_ == Source::kPositionCheck && context_.requested_sequence_number == 0;
  }
  // Joins the queue of `permits` unless the login is in it.
  [[nodiscard]] bool acquire_permit(HistoryPermits& permits);
  void request_permit();
  [[nodiscard]] size_t get_max_backlog_bytes();
  void trim_backlog();
  void continue_history();
  void add_order(const DeliveredOrder& order);
  void handle_subscriber_error(const Error& error);

  Source source_ = Source::kSharedFeed;
  std::shared_ptr<StreamReader> reader_;
  std::optional<HistoryPermits::Request> permit_request_;
  std::unique_ptr<Subscriber> subscriber_;
  // The slot after the backlog.
  uint64_t next_slot_;
  uint64_t generation_ = 0;
  bool is_name_checked_ = false;
  // Packets that the socket has no room for.
  std::vector<Chunk> backlog_;
  size_t backlog_bytes_ = 0;
  // Set while the login lags, and until it has sent that backlog.
  std::optional<BacklogBudget::Share> backlog_share_;
  // These two describe `subscriber_`.
  TimePoint first_order_time_ = kNoDeadline;
  bool has_caught_up_ = false;
};

}  // namespace fenceline::gateway
