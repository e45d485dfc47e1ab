#include "gateway/authenticator.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/error.h"
#include "net/socket.h"
#include "net/system_limits.h"

namespace fenceline::gateway {
namespace {

constexpr std::chrono::seconds kAcceptRetryInterval(1);
constexpr std::chrono::seconds kMinReportedDelay(2);

}  // namespace

Result<> Authenticator::open_port(PortKind port, const wire::Address& address) {
  Result<FileDescriptor> listener = net::open_listener(address, net::LinkClass::kClient);
  FENCELINE_RETURN_IF_ERROR(listener);
  // SoupBinTCP's heartbeats detect dead peers. TCP's timeout would also drop a slow reader.
  const int no_timeout = 0;
  if (::setsockopt(listener->get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &no_timeout,
                   sizeof(no_timeout)) != 0) {
    return make_system_error("cannot clear TCP_USER_TIMEOUT");
  }
  const int is_enabled = 1;
  if (::setsockopt(listener->get(), SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled)) !=
      0) {
    return make_system_error("cannot set SO_TIMESTAMPNS");
  }
  listeners_[port] = std::move(*listener);
  return poller_.watch_descriptor(listeners_[port].get(), {.is_readable = true},
                                  [this, port](DescriptorEvents) { accept_connection(port); });
}

void Authenticator::close_ports() {
  for (const auto& [port, listener] : std::exchange(listeners_, {})) {
    poller_.unwatch_descriptor(listener.get());
  }
  connections_ = {};
}

void Authenticator::accept_connection(PortKind port) {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  FileDescriptor socket(
      ::accept4(listeners_[port].get(), address, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.is_open()) {
    std::array<char, NI_MAXHOST> host{};
    ::getnameinfo(address, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
    connections_.add_connection([&](ConnectionId id) {
      return std::make_unique<NewConnection>(*this, id, port, std::move(socket), host.data());
    });
  } else if (errno == EMFILE || errno == ENFILE) {
    write_log_(LogLevel::kError, net::make_descriptor_error("accept a connection").value().message);
    set_accepting(false);
    resume_time_ = std::chrono::steady_clock::now() + kAcceptRetryInterval;
  }
}

void Authenticator::set_accepting(bool is_accepting) {
  for (const auto& [port, listener] : listeners_) {
    poller_.set_interest(listener.get(), {.is_readable = is_accepting});
  }
}

void Authenticator::update_connections(TimePoint now) {
  guess_limiter_.run_checks(now);
  connections_.update_connections(now);
  if (now >= resume_time_) {
    resume_time_ = kNoDeadline;
    set_accepting(true);
  }
}

Authenticator::NewConnection::NewConnection(Authenticator& owner, ConnectionId id, PortKind port,
                                            FileDescriptor socket, std::string peer_address)
    : owner_(owner),
      id_(id),
      port_(port),
      socket_(
          owner.poller_,
          {.descriptor = std::move(socket),
           .tls = owner.tls_context_ ? std::make_unique<TlsCodec>(owner.tls_context_) : nullptr},
          [&owner, id] { owner.connections_.schedule_update(id); }),
      peer_address_(std::move(peer_address)) {}

bool Authenticator::NewConnection::process_events(TimePoint now) {
  if (const std::optional<std::string> error = socket_.get_tls_error()) {
    if (state_ != State::kRejected) {
      record_rejection({}, *error);
    }
    return false;
  }
  if (state_ == State::kAwaitingRequest) {
    state_ = read_request(now);
  }
  if (state_ == State::kDelayed && now >= check_time_) {
    request_check();
    // The LoginThrottle must know the result before the next request is read.
    owner_.guess_limiter_.run_checks(now);
  }
  if (state_ == State::kPassedOn) {
    return false;
  }
  if (state_ == State::kRejected) {
    return socket_.continue_closing(now);
  }
  // Stops the reads at a full input.
  socket_.flush_output(now);
  return !socket_.has_input_ended() && !socket_.has_failed() &&
         (state_ != State::kAwaitingRequest || now < deadline_);
}

Authenticator::NewConnection::State Authenticator::NewConnection::read_request(TimePoint now) {
  while (const std::optional<Packet> packet = socket_.peek_packet()) {
    socket_.consume_packet(*packet);
    if (is_ignorable(packet->type)) {
      continue;
    }
    const Result<LoginRequest> request =
        packet->type == PacketType::kLoginRequest
            ? parse_login_request(packet->payload)
            : make_error(ErrorCode::kInvalidArgument, "the first packet must be a Login Request");
    if (!request) {
      reject_login({}, request.error().message);
      return State::kRejected;
    }
    request_ = *request;
    if (owner_.throttle_.is_throttled(make_throttle_key(), now)) {
      check_time_ = now + LoginThrottle::kAnswerDelay;
    }
    return State::kDelayed;
  }
  if (can_precede_login(socket_.get_input())) {
    return State::kAwaitingRequest;
  }
  reject_login({}, is_tls_handshake(socket_.get_input())
                       ? "the peer speaks TLS, and this gateway has no --tls-cert"
                       : "the peer does not speak SoupBinTCP");
  return State::kRejected;
}

void Authenticator::NewConnection::request_check() {
  state_ = State::kAwaitingCheck;
  const auto run_check = [this, start_time = std::chrono::steady_clock::now()](TimePoint now) {
    state_ = check_password(now);
    if (state_ == State::kPassedOn && now - start_time >= kMinReportedDelay) {
      owner_.write_log_(
          LogLevel::kWarning,
          fmt::format("{} from {}: the login waited {} s behind wrong passwords for its username; "
                      "block their source, at the proxy if it shares this address",
                      request_.username, peer_address_,
                      (now - start_time) / std::chrono::seconds(1)));
    }
    owner_.connections_.schedule_update(id_);
    return state_ == State::kPassedOn;
  };
  check_request_.emplace(owner_.guess_limiter_,
                         GuessLimiter::Attempt{absl::AsciiStrToUpper(request_.username),
                                               request_.password, peer_address_, run_check});
}

Authenticator::NewConnection::State Authenticator::NewConnection::check_password(TimePoint now) {
  const Login* login = find_login(owner_.logins_, port_, request_.username);
  if (login != nullptr && login->has_password(request_.password)) {
    owner_.on_authenticated_({socket_.detach_socket(), peer_address_, port_, request_, *login});
    return State::kPassedOn;
  }
  owner_.throttle_.record_failure(make_throttle_key(), now);
  constexpr std::string_view kCause = "wrong username or password for this port";
  if (check_time_) {
    // Only counted, so that a retry loop does not fill the log.
    ++owner_.counters_.throttled_logins;
    socket_.queue_rejection(kNotAuthorized, kCause);
  } else {
    reject_login(request_.username, kCause);
  }
  return State::kRejected;
}

LoginThrottle::Key Authenticator::NewConnection::make_throttle_key() const {
  return {peer_address_, absl::AsciiStrToUpper(request_.username)};
}

void Authenticator::NewConnection::reject_login(std::string_view username, std::string_view cause) {
  record_rejection(username, cause);
  socket_.queue_rejection(kNotAuthorized, cause);
}

void Authenticator::NewConnection::record_rejection(std::string_view username,
                                                    std::string_view cause) {
  ++owner_.counters_.invalid_logins;
  owner_.write_log_(LogLevel::kWarning,
                    fmt::format("\"{}\" from {}: login rejected: {}",
                                absl::CHexEscape(std::string(username)), peer_address_, cause));
}

}  // namespace fenceline::gateway
