// A gateway account with the `answers` stream. It records the events of a library client: Login
// Accepted is its on_ready, and the replay of missed answers is its order history.
//
// Thread: that of its Poller.
#pragma once

#include "load_client.h"
#include "soup_connection.h"

namespace fenceline::black_box {

class RecordedMember final : public LoadClient {
 public:
  // Without `should_fail_over`, a member that loses its connection waits until its session closes.
  RecordedMember(Recording& recording, Poller& poller, uint32_t client_id,
                 const Passwords& passwords, bool should_fail_over);

  void submit_order(std::string_view payload) override;
  // Logs in at the next gateway, while the previous one may still hold the session.
  void reconnect_links() override;
  void restart_client() override;
  void close_session() override;
  void update_state() override;

  bool is_ready() const override { return state_ == State::kTrading; }
  bool is_idle() const override;

 private:
  enum class State { kDisconnected, kLoggingIn, kTrading, kLoggingOut };

  void log_in(int64_t sequence_number);
  void handle_acceptance();
  void handle_answer(int64_t order_number, std::string_view message);
  void handle_loss(const std::string& cause);

  bool should_fail_over_;
  SoupLogin login_;
  SoupConnection connection_;
  size_t gateway_index_ = client_id_ / 10;
  State state_ = State::kDisconnected;
  bool is_replay_login_ = false;
  // The first order without an answer; 0 before the first login.
  int64_t unanswered_number_ = 0;
  // The first order of this connection, and its next one.
  int64_t first_number_ = 0;
  int64_t next_number_ = 0;
};

}  // namespace fenceline::black_box
