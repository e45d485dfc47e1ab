// Order entry with StreamKind::kAnswers. New answers come from the Client's acknowledgments.
// Earlier ones come from the index or, much more slowly, from the replicas; orders flow during that
// replay.
//
// Limit: kMaxUnansweredRanges; beyond it, orders wait in the socket. Thread: that of its Worker.
#pragma once

#include <deque>

#include "gateway/order_session.h"

namespace fenceline::gateway {

class AnswerSession final : public OrderSession {
 public:
  explicit AnswerSession(const SessionContext& context);

  bool receive_message(std::string_view payload) override;
  void produce_messages() override;
  bool is_drained() const override;
  void expedite_replay() override { is_replay_urgent_ = true; }
  bool is_reading_history() const override;

 private:
  void on_ready(uint64_t last_order_number) override;
  void on_committed(const OrderOutcome& outcome) override;
  size_t count_sendable_bytes(std::string_view packets) const override;
  void on_packets_queued(std::string_view packets, uint64_t end_number) override;
  void on_stream_error(const Error& /*error*/) override { read_history(); }
  void read_index();
  // Moves a replay that has got nothing from the index to the replicas, if it is short or urgent,
  // or if the index has stalled.
  void leave_lagging_index();
  void read_history();
  void prepend_history(const Result<std::vector<OrderRange>>& ranges);

  enum class ReplayState { kReading, kComplete, kFailed };

  ReplayState replay_state_ = ReplayState::kComplete;
  // The index has not yet failed or started to serve the replay.
  bool can_read_index_ = false;
  bool has_read_history_ = false;
  bool is_replay_urgent_ = false;
  // The number of this connection's first order.
  uint64_t replay_end_number_ = 0;
  uint64_t next_sequence_number_ = 0;
  TimePoint index_request_time_;
  // Committed orders. A replay can have answered some of them already.
  std::deque<OrderRange> unanswered_ranges_;
};

}  // namespace fenceline::gateway
