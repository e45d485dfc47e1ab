#include "net/handshake.h"

#include "base/error.h"
#include "net/framing.h"
#include "net/socket.h"
#include "net/system_limits.h"
#include "wire/key_refusal.h"

namespace fenceline::net {
namespace {

// A new attempt is faster than TCP's retransmission of a lost SYN, which takes 1 s. This timeout is
// also the longest supported round trip.
constexpr Duration kConnectTimeout = std::chrono::milliseconds(500);
constexpr Duration kHandshakeTimeout = std::chrono::milliseconds(3500);

OpenSslPointer<SSL> create_session(TlsIdentity& identity, LinkClass link_class,
                                   const std::optional<crypto::PublicKey>& pinned_key) {
  OpenSslPointer<SSL> session =
      identity.create_session(pinned_key ? TlsRole::kClient : TlsRole::kServer);
  if (link_class == LinkClass::kClient && pinned_key) {
    identity.get_ticket_store().offer_ticket(*session, *pinned_key);
  } else if (link_class == LinkClass::kClient) {
    identity.get_ticket_issuer().accept_tickets(*session);
  }
  return session;
}

}  // namespace

Handshake::Handshake(EventLoop& loop, FileDescriptor socket, LinkClass link_class,
                     std::shared_ptr<TlsIdentity> identity,
                     std::optional<crypto::PublicKey> pinned_key, Callback callback)
    : loop_(loop),
      link_class_(link_class),
      identity_(std::move(identity)),
      pinned_key_(pinned_key),
      callback_(std::move(callback)),
      stream_(std::make_unique<TlsStream>(link_class == LinkClass::kNode
                                              ? move_to_high_descriptor(std::move(socket))
                                              : std::move(socket),
                                          create_session(*identity_, link_class, pinned_key))),
      watch_(loop, stream_->get_descriptor(), [this](uint32_t /*events*/) { handle_events(); }),
      timeout_timer_(loop, [this] { handle_timeout(); }) {
  const bool is_watched = watch_.set_events(EPOLLOUT).has_value();
  timeout_timer_.set_deadline(loop.get_time() + (is_watched ? kConnectTimeout : Duration::zero()));
}

void Handshake::handle_events() {
  const Result<> result = advance_state().and_then([this] {
    return watch_.set_events(stream_->get_backlog_bytes() > 0 ? EPOLLIN | EPOLLOUT : EPOLLIN);
  });
  if (!result || state_ == State::kComplete) {
    finish(result);
  }
}

void Handshake::handle_timeout() {
  // The delay may be this thread's own.
  if (state_ == State::kConnecting && has_connect_result(stream_->get_descriptor())) {
    handle_events();
    return;
  }
  finish(make_error(ErrorCode::kTimeout,
                    "{} timed out; check that the peer is running and reachable",
                    state_ == State::kConnecting ? "the TCP connection" : "the TLS handshake"));
}

Result<> Handshake::advance_state() {
  if (state_ == State::kConnecting) {
    FENCELINE_RETURN_IF_ERROR(get_connect_result(stream_->get_descriptor()));
    state_ = State::kNegotiating;
    timeout_timer_.set_deadline(loop_.get_time() + kHandshakeTimeout);
  }
  stream_->send_backlog();
  return state_ == State::kNegotiating ? negotiate_tls() : read_admission();
}

Result<> Handshake::negotiate_tls() {
  if (!stream_->advance_handshake()) {
    return stream_->get_failure() ? identity_->make_handshake_error() : Result<>();
  }
  const Result<crypto::PublicKey> peer_key = identity_->authenticate_peer(stream_->get_session());
  FENCELINE_RETURN_IF_ERROR(peer_key);
  peer_key_ = *peer_key;
  state_ = pinned_key_ == peer_key_ ? State::kAwaitingAdmission : State::kComplete;
  if (!pinned_key_ && link_class_ == LinkClass::kClient &&
      !find_resumed_peer_key(stream_->get_session())) {
    send_ticket();
  }
  return {};
}

void Handshake::send_ticket() {
  Bytes message = wire::encode(Admission::kTicketFollows);
  append_bytes(message, wire::encode(identity_->get_ticket_issuer().issue_ticket(peer_key_)));
  stream_->send(message);
}

Result<> Handshake::read_admission() {
  std::optional<Admission> admission;
  stream_->receive([&](ByteView input) {
    wire::Reader reader(input);
    size_t consumed_size = 0;
    while (!admission && consumed_size < input.size()) {
      Admission value{};
      Ticket ticket;
      if (!reader.read(value)) {
        admission = Admission::kRefused;
      } else if (value == Admission::kAccepted || value == Admission::kRefused ||
                 value == Admission::kRevoked) {
        admission = value;
      } else if (value == Admission::kTicketFollows && reader.read(ticket)) {
        identity_->get_ticket_store().store_ticket(peer_key_, ticket);
      } else if (DatagramRoute route; value == Admission::kRouteFollows && reader.read(route)) {
        datagram_route_ = route;
      } else {
        break;
      }
      consumed_size = input.size() - reader.get_remaining().size();
    }
    return consumed_size;
  });
  if (admission == Admission::kRefused) {
    return make_error(ErrorCode::kUnauthorized, wire::kKeyRefusalMessage);
  }
  if (admission == Admission::kRevoked) {
    return make_error(ErrorCode::kUnauthorized, wire::kKeyRevocationMessage);
  }
  if (stream_->get_failure()) {
    return identity_->make_handshake_error();
  }
  if (admission) {
    state_ = State::kComplete;
  }
  return {};
}

AuthenticatedStream Handshake::take_stream() {
  if (pinned_key_ && *pinned_key_ != peer_key_) {
    return {nullptr, peer_key_, find_certified_key(stream_->get_session())};
  }
  const FormatLevel format = identity_->find_link_format(stream_->get_session()).value_or(0);
  const bool may_be_certified = !pinned_key_ && link_class_ == LinkClass::kNode;
  const std::optional<wire::CertifiedKey> certified_key =
      may_be_certified ? find_certified_key(stream_->get_session()) : std::nullopt;
  return {.stream = std::move(stream_),
          .peer_key = peer_key_,
          .certified_key = certified_key,
          .datagram_route = datagram_route_,
          .format = format};
}

void Handshake::finish(const Result<>& result) {
  watch_.clear_events();
  timeout_timer_.set_deadline(kNoDeadline);
  const Callback callback = std::move(callback_);
  callback(result.map([this] { return take_stream(); }));
}

}  // namespace fenceline::net
