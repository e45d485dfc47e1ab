// One SoupBinTCP member of the gateway transport. It keeps its unanswered orders, and resends each
// that the log lacks exactly once.
//
// Thread: that of its Poller.
#pragma once

#include <deque>

#include "bench/gateway_transport.h"
#include "gateway/logins.h"
#include "gateway/packet_socket.h"

namespace fenceline::bench {

class GatewayMember {
 public:
  GatewayMember(Poller& poller, GatewayTarget& target, uint32_t client_id,
                gateway::LoginRequest request, std::function<void()> schedule_update,
                std::function<void(const OrderOutcome&)> on_outcome)
      : poller_(poller),
        target_(target),
        address_index_(client_id),
        request_(std::move(request)),
        schedule_update_(std::move(schedule_update)),
        on_outcome_(std::move(on_outcome)) {}

  void submit_order(std::string_view payload);
  void reconnect();
  // Always true: a member outlives its connections.
  [[nodiscard]] bool process_events(TimePoint now);
  [[nodiscard]] Result<> check_readiness() const;
  [[nodiscard]] uint64_t get_first_number() const { return first_number_; }

 private:
  void log_in(uint64_t sequence_number);
  void handle_packet(const gateway::Packet& packet);
  void handle_acceptance(uint64_t sequence_number);
  void handle_answer(std::string_view message);
  void fail_connection(std::string cause);

  Poller& poller_;
  GatewayTarget& target_;
  size_t address_index_;
  gateway::LoginRequest request_;
  std::function<void()> schedule_update_;
  std::function<void(const OrderOutcome&)> on_outcome_;

  std::unique_ptr<gateway::PacketSocket> socket_;
  TimePoint connect_time_;
  bool is_trading_ = false;
  bool should_replay_ = false;
  std::string failure_cause_ = "no answer";
  // The sequence number of the run's first order, or 0 before the first login.
  uint64_t first_number_ = 0;
  // The sequence numbers of the first unanswered order, of the first that the log lacked at the
  // last login, and of the connection's next message.
  uint64_t unanswered_number_ = 0;
  uint64_t resend_number_ = 0;
  uint64_t next_number_ = 0;
  std::deque<std::string> unanswered_orders_;
};

}  // namespace fenceline::bench
