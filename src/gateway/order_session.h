// Order entry for one account, through a Client with a lease. Subscribers see the session close
// when the connection or the gateway ends, so an engine can cancel the member's orders.
//
// Invariant: with StreamKind::kAnswers, Login Accepted counts only delivered orders, unless the
// member has stated that count itself.
// Limit: kMaxWaitingOrders and kMaxUnsubmittedBytes, whatever the Client admits, so that the
// packets behind waiting orders are read. Beyond them, orders wait in the socket until the member
// closes it. Thread: that of its Worker.
#pragma once

#include "base/fifo_buffer.h"
#include "fenceline/client.h"
#include "gateway/indexed_session.h"

namespace fenceline::gateway {

class OrderSession : public IndexedSession {
 public:
  using IndexedSession::IndexedSession;

  void update_state() override;
  bool receive_message(std::string_view payload) override;
  void produce_messages() override;
  bool has_pending_orders() const override {
    return client_ && (client_->get_pending_count() > 0 || unsubmitted_count_ > 0);
  }
  uint64_t get_committed_count() const override { return committed_count_; }
  bool extend_read_ahead(size_t byte_count) override;
  void begin_close(SessionCloseCause cause) override;
  bool is_closed() const override { return !client_ || !client_->is_ready(); }
  bool is_connecting() const override { return client_ && !client_->is_ready(); }
  bool is_key_refused() const override;
  void fail_opening() override;

 protected:
  // Ends the account's previous connection, so it follows every check that can reject the login.
  void open_session();
  // Replaces `client_`.
  void connect_client(ClientOptions options);
  // No order of an earlier connection can commit any more.
  virtual void on_ready(uint64_t last_order_number) = 0;
  virtual void on_committed(const OrderOutcome& outcome) = 0;

  std::optional<Client> client_;

 private:
  void handle_ready(uint64_t last_order_number);
  // Continues after `order_number_bound_` if the member cannot be misled by that, or else fails.
  void handle_unknown_order_count();
  [[nodiscard]] bool has_member_stated_bound() const;
  void handle_outcome(const OrderOutcome& outcome);
  void handle_close(const Error& error);
  // Fails the session unless the error is kBackPressure.
  [[nodiscard]] Result<> submit_order(std::string_view payload);
  void drop_unsubmitted_orders();

  struct TimedOrder {
    uint64_t number = 0;
    WallTime arrival_time;
    bool is_committed = false;
  };

  // The first order after the acknowledgment of the previous timed one.
  std::optional<TimedOrder> timed_order_;
  // The packets of the orders that the Client's back-pressure has refused so far.
  FifoBuffer<char> unsubmitted_packets_;
  size_t unsubmitted_count_ = 0;
  // Unless it is 0, `unsubmitted_packets_` may grow to this size.
  size_t extended_limit_bytes_ = 0;
  uint64_t committed_count_ = 0;
  bool is_close_requested_ = false;
  // If the last order is unreadable: the highest number that it can have, and a reader that gets
  // the exact one from the index.
  uint64_t order_number_bound_ = 0;
  std::shared_ptr<StreamReader> count_reader_;
};

}  // namespace fenceline::gateway
