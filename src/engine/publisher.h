// Publishes an EngineState's messages, from whichever copy has the session of the engines' client.
//
// A copy opens a session once it has caught up and the stream shows that none is open, or that the
// TakeoverTimer has expired. The opening fences the previous publisher, and the client then learns
// the order number of the last delivered message. So a wrong suspicion costs only time.
//
// Invariant: a session submits consecutive messages, starting after the last one that precedes its
// opening, and only those derived from its own history generation. Thread: the core's.
#pragma once

#include "engine/engine_host.h"
#include "engine/engine_state.h"
#include "engine/takeover_timer.h"

namespace fenceline::engine {

class Publisher {
 public:
  // `options` has a client. All arguments must outlive the publisher, and `subscriber` must get no
  // poll afterwards.
  Publisher(EngineHost& host, const EngineOptions& options, const EngineState& state,
            SubscriberPort& subscriber);

  void record_session_event(const SessionEvent& event);
  // Runs after each round of the subscriber and the client. Fails if the client can never publish.
  [[nodiscard]] Result<> poll();
  // Closes the session after the submitted messages, and opens no other.
  void close_session();

  // This copy has dropped its own session, so the next opening awaits no timeout.
  void request_opening() { is_opening_requested_ = true; }

  [[nodiscard]] bool is_opening_requested() const { return is_opening_requested_; }
  [[nodiscard]] bool is_publishing() const { return phase_ == Phase::kPublishing; }
  [[nodiscard]] bool has_client() const { return client_ != nullptr; }

 private:
  enum class Phase {
    kStandby,
    // Before an opening, since a stale stream is no evidence against the publisher.
    kCatchingUp,
    kOpening,
    // Until the stream shows the order number that on_ready has reported, or passes the opening.
    // After retention, that number is only an upper bound.
    kReadingOpening,
    kPublishing,
  };

  [[nodiscard]] bool needs_publisher() const;
  void start_catch_up(Phase phase);
  [[nodiscard]] Result<> check_client();
  [[nodiscard]] Result<> open_session();
  // Starts to publish once the stream holds every message of the earlier sessions.
  void resume_publishing(bool has_passed_opening);
  void submit_messages();
  void enter_standby(std::string_view cause);

  EngineHost& host_;
  const EngineOptions& options_;
  const EngineState& state_;
  SubscriberPort& subscriber_;
  TakeoverTimer timer_;
  Phase phase_ = Phase::kStandby;
  uint64_t pending_catch_up_count_ = 0;
  TimePoint next_opening_time_ = TimePoint::min();
  // When an unfinished opening is logged; kNoDeadline afterwards.
  TimePoint opening_log_time_ = kNoDeadline;
  bool is_opening_requested_ = false;
  bool is_closing_ = false;
  // In kPublishing: the index in the outbox of the next message to submit.
  uint64_t next_index_ = 0;
  // What the client's callbacks have reported.
  std::optional<uint64_t> resumed_order_number_;
  std::optional<Error> close_error_;
  // Set from kOpening on.
  std::unique_ptr<ClientPort> client_;
};

}  // namespace fenceline::engine
