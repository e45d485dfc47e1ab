// Order entry for one account, through a Client with a lease. Subscribers see the session close
// when the connection or the gateway ends, so an engine can cancel the member's orders.
//
// Invariant: a login supersedes a session only if its member was connected after that session had
// opened. An abandoned login therefore cannot end its successor, even if its FIN is lost.
// Thread: that of its Worker.
#pragma once

#include "fenceline/client.h"
#include "gateway/indexed_session.h"

namespace fenceline::gateway {

class OrderSession : public IndexedSession {
 public:
  using IndexedSession::IndexedSession;

  void update_state() override;
  bool receive_message(std::string_view payload) override;
  bool has_pending_orders() const override { return client_ && client_->get_pending_count() > 0; }
  void begin_close() override;
  bool is_closed() const override { return !client_ || !client_->is_ready(); }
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
  // Probes the member if it returns false.
  [[nodiscard]] bool can_supersede_session(uint64_t session_number);
  void handle_outcome(const OrderOutcome& outcome);

  // The session that was open before the latest probe.
  uint64_t probed_session_number_ = 0;
  // `client_` has given up, and the next one connects once the member acknowledges the probe.
  bool is_probing_ = false;
};

}  // namespace fenceline::gateway
