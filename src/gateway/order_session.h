// Order entry for one account. Sequenced message n answers the account's order number n, and the
// log is the only record of both, so every gateway replays the same answers.
//
// Thread: that of the gateway's Poller.
#pragma once

#include <deque>

#include "fenceline/client.h"
#include "gateway/session.h"

namespace fenceline::gateway {

class OrderSession final : public Session {
 public:
  explicit OrderSession(const SessionContext& context);

  bool receive_message(std::string_view payload) override;
  void produce_messages() override;
  bool is_drained() const override;
  // Subscribers see the close, so an engine can cancel the orders of a departed client.
  void begin_close() override;
  bool is_closed() const override { return !client_ || !client_->is_ready(); }

 private:
  [[nodiscard]] bool check_generation(std::optional<uint64_t> requested_generation);
  void start_replay(uint64_t requested_sequence_number, uint64_t last_order_number);
  void record_outcome(const OrderOutcome& outcome);

  PacketSocket& socket_;
  // Committed orders whose answers are not yet queued. No order is accepted while any remain.
  std::deque<OrderRange> unanswered_ranges_;
  uint64_t next_sequence_number_ = 0;
  bool is_reading_history_ = false;
  Result<Client> client_;
};

}  // namespace fenceline::gateway
