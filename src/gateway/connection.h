// The SoupBinTCP life cycle of one TCP connection: login, heartbeats, timeouts and closing.
//
// Nothing precedes Login Accepted or Login Rejected, and End of Session is never sent: the log has
// no end. Thread: that of the gateway's Poller.
#pragma once

#include <memory>

#include "config/cluster_config.h"
#include "gateway/pending_logins.h"
#include "gateway/session.h"

namespace fenceline::gateway {

// What the connections of one port share.
struct Service {
  Poller& poller;
  Cluster cluster;
  config::ClusterId cluster_id;
  LoginTable logins;
  std::unique_ptr<Session> (*create_session)(const SessionContext&);
  // Present on a port that allows one session per account.
  std::optional<PendingLogins> pending_logins;
};

class Connection {
 public:
  Connection(Service& service, FileDescriptor socket);

  // Handles what the last poll brought. Returns false once the connection can be destroyed.
  [[nodiscard]] bool process_events(TimePoint now);

 private:
  enum class State {
    kAwaitingLogin,
    // Authenticated; the session waits for a newer login, or is finding its first sequence number.
    kOpening,
    kOpen,
    // Takes no more messages, and answers those that it took.
    kDraining,
    // Sends its last output and waits for the peer to close, so that the output is not reset.
    kClosing,
  };

  void receive_login();
  void continue_opening();
  void accept_login();
  void receive_messages();
  void continue_draining();
  void reject_login(std::string_view reason_code, std::string_view cause);
  void begin_closing();
  void discard_input();
  // Returns false once closing is complete.
  [[nodiscard]] bool continue_closing(TimePoint now);
  [[nodiscard]] bool has_timed_out(TimePoint now) const;

  Service& service_;
  PacketSocket socket_;
  std::optional<SessionContext> session_context_;
  std::optional<PendingLogins::Entry> pending_login_;
  std::unique_ptr<Session> session_;
  State state_ = State::kAwaitingLogin;
  // Ends kAwaitingLogin and kClosing.
  TimePoint deadline_;
};

}  // namespace fenceline::gateway
