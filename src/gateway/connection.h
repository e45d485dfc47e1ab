// The SoupBinTCP life cycle of an authenticated connection: the login's answer, heartbeats,
// timeouts and closing.
//
// Invariants: no order that arrived before Login Accepted is submitted, so a stale login can repeat
// none. A session is opened only while the member is connected. End of Session is never sent,
// because the log has no end.
// Thread: that of its Worker.
#pragma once

#include <memory>

#include "gateway/account_metrics.h"
#include "gateway/backlog_timer.h"
#include "gateway/counters.h"
#include "gateway/handover_window.h"
#include "gateway/log.h"
#include "gateway/pending_logins.h"
#include "gateway/session.h"
#include "gateway/session_name.h"

namespace fenceline::gateway {

class IndexSet;

// What all threads share. It is immutable.
struct Service {
  Cluster cluster;
  StreamSource source;
  config::ClusterId cluster_id;
  MessageRule message_rule;
  LogWriter write_log;
  // Null in a gateway without the stream key.
  const IndexSet* indexes = nullptr;
  SharedFeed* feed = nullptr;
};

// What the connections of one thread share.
struct WorkerContext {
  const Service& service;
  Poller& poller;
  LatencyMonitor latency_monitor{service.write_log};
  PendingLogins pending_logins;
  HandoverWindow handover_window;
  // The sum of Connection::compute_opening_weight.
  size_t opening_weight = 0;
  Counters counters;
};

// A connection on its way from the Authenticator to a Worker.
struct AuthenticatedSocket {
  DetachedSocket socket;
  std::string peer_address;
  PortKind port;
  LoginRequest request;
  Login login;
  // Set by the Gateway for PortKind::kOrder.
  std::shared_ptr<AccountCounters> account_counters;
  // Set by the Worker for PortKind::kOrder.
  std::optional<PendingLogins::Entry> pending_login;
  // The login has waited, and the member's TCP has not answered a PeerProbe since.
  bool is_peer_unconfirmed = false;
};

class Connection {
 public:
  // The functions are those of SessionContext.
  Connection(WorkerContext& worker, AuthenticatedSocket socket,
             const std::function<void()>& schedule_update, std::function<void()> post_update);

  // Handles what the last poll brought. Returns false once the connection can be destroyed.
  [[nodiscard]] bool process_events(TimePoint now);
  // Like a logout, but the member can continue its session on any gateway; see
  // SessionCloseCause::kGatewayShutdown.
  void shut_down();
  // Ends the connection unless `logins` still has its login, unchanged.
  void validate_login(const Logins& logins);

 private:
  enum class State {
    // The session waits for a newer login, or is finding its first sequence number.
    kOpening,
    kOpen,
    // Takes no more messages, and answers those that it took.
    kDraining,
    // Waits for the socket to close, and for the session to close in the log.
    kClosing,
  };

  // Only kHandingOver counts in the HandoverWindow, because a drain costs no signature check.
  enum class ShutdownState { kNone, kQueued, kDraining, kHandingOver, kDone };

  void continue_shutdown(TimePoint now);
  // Returns false if the session's close is a handover, and the HandoverWindow is full.
  [[nodiscard]] bool try_start_close(TimePoint now);
  // Runs inside the poll, so that the orders leave at its end, ahead of the round's answers.
  void handle_socket_event();
  void continue_opening(TimePoint now);
  // This login's share of its worker's limit of openings.
  [[nodiscard]] size_t compute_opening_weight(TimePoint now) const;
  void update_opening_weight(TimePoint now);
  [[nodiscard]] std::unique_ptr<Session> create_session() const;
  void answer_login();
  void receive_messages();
  // In these four, subscribers get `cause` and the member gets `text`.
  void stop_taking_orders(SessionCloseCause cause, std::string_view text);
  void begin_draining(SessionCloseCause cause, std::string_view text);
  void reject_login(SessionCloseCause cause, std::string_view text,
                    std::string_view reason_code = kSessionNotAvailable);
  void begin_closing(SessionCloseCause cause, std::string_view text);
  void continue_draining(TimePoint now);
  void discard_input();
  void check_peer(TimePoint now);
  // For a member whose waiting orders keep the gateway from reading.
  void check_backlog(TimePoint now, std::chrono::milliseconds timeout);
  [[nodiscard]] bool is_cluster_committing(TimePoint now);
  void close_silent_member(std::string_view text);
  void record_close_cause(SessionCloseCause cause);
  void write_log(LogLevel level, std::string_view message) const;

  WorkerContext& worker_;
  PacketSocket socket_;
  std::string peer_address_;
  PortKind port_;
  LoginRequest request_;
  SessionNames session_names_;
  SessionContext context_;
  std::optional<PendingLogins::Entry> pending_login_;
  // Null on the feed port.
  std::shared_ptr<AccountCounters> account_counters_;
  std::unique_ptr<Session> session_;
  BacklogTimer read_ahead_timer_;
  BacklogTimer backlog_timer_;
  // When is_cluster_committing last saw that count of the session's orders rise.
  uint64_t committed_count_ = 0;
  TimePoint commit_time_;
  State state_ = State::kOpening;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  size_t opening_weight_ = 0;
  ShutdownState shutdown_state_ = ShutdownState::kNone;
  // Ends kOpening, and the time in which kDraining still sends orders.
  TimePoint deadline_;
  // At `deadline_` of kDraining. Otherwise the session stays open until they have committed.
  bool should_drop_unsent_orders_ = false;
  // Ends a replay from the replicas after shut_down.
  TimePoint shutdown_deadline_ = kNoDeadline;
  std::optional<SessionCloseCause> close_cause_;
  // For the member. Empty if the member or the session has ended the connection.
  std::string drain_text_;
};

}  // namespace fenceline::gateway
