// Accepts connections on both ports, runs their TLS handshakes and checks their Login Requests, so
// that no handshake and no unauthenticated peer reaches a thread that serves members.
//
// Limit: the descriptor limit; further connections wait in the listen queue.
// Thread: that of its Poller.
#pragma once

#include "gateway/connection.h"
#include "gateway/connection_set.h"
#include "gateway/guess_limiter.h"
#include "gateway/login_throttle.h"

namespace fenceline::gateway {

class Authenticator {
 public:
  // `logins` outlives the object, and can change between polls.
  Authenticator(Poller& poller, const Logins& logins, LogWriter write_log,
                std::function<void(AuthenticatedSocket)> on_authenticated)
      : poller_(poller),
        logins_(logins),
        write_log_(std::move(write_log)),
        on_authenticated_(std::move(on_authenticated)) {}
  Authenticator(const Authenticator&) = delete;
  Authenticator& operator=(const Authenticator&) = delete;
  ~Authenticator() { close_ports(); }

  // `address` is numeric.
  [[nodiscard]] Result<> open_port(PortKind port, const wire::Address& address);
  // For the connections that it accepts from now on. Null selects plaintext.
  void set_tls_context(TlsContext context) { tls_context_ = std::move(context); }
  // Also drops the connections that are not yet authenticated.
  void close_ports();
  // Runs after every poll.
  void update_connections(TimePoint now);

  [[nodiscard]] const Counters& get_counters() const { return counters_; }

 private:
  class NewConnection {
   public:
    NewConnection(Authenticator& owner, ConnectionId id, PortKind port, FileDescriptor socket,
                  std::string peer_address);
    [[nodiscard]] bool process_events(TimePoint now);

   private:
    enum class State { kAwaitingRequest, kDelayed, kAwaitingCheck, kRejected, kPassedOn };

    [[nodiscard]] State read_request(TimePoint now);
    void request_check();
    [[nodiscard]] State check_password(TimePoint now);
    [[nodiscard]] LoginThrottle::Key make_throttle_key() const;
    void reject_login(std::string_view username, std::string_view cause);
    void record_rejection(std::string_view username, std::string_view cause);

    Authenticator& owner_;
    ConnectionId id_;
    PortKind port_;
    PacketSocket socket_;
    std::string peer_address_;
    TimePoint deadline_ = std::chrono::steady_clock::now() + kDefaultHeartbeatTimeout;
    State state_ = State::kAwaitingRequest;
    LoginRequest request_;
    // Set if the LoginThrottle delays the check of the password.
    std::optional<TimePoint> check_time_;
    std::optional<GuessLimiter::Request> check_request_;
  };

  void accept_connection(PortKind port);
  void set_accepting(bool is_accepting);

  Poller& poller_;
  const Logins& logins_;
  LogWriter write_log_;
  std::function<void(AuthenticatedSocket)> on_authenticated_;
  TlsContext tls_context_;
  std::map<PortKind, FileDescriptor> listeners_;
  // When to accept again after the descriptors ran out.
  TimePoint resume_time_ = kNoDeadline;
  LoginThrottle throttle_;
  GuessLimiter guess_limiter_;
  Counters counters_;
  ConnectionSet<NewConnection> connections_;
};

}  // namespace fenceline::gateway
