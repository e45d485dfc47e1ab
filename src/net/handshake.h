// Turns a new socket into an authenticated stream. The dialling side connects, completes the TLS
// handshake, checks the pinned key and waits for the peer's Admission. The accepting side stops
// after the TLS handshake, since only its endpoint knows which keys to admit.
//
// Thread: the loop's.
#pragma once

#include "net/datagram_cipher.h"
#include "net/event_loop.h"
#include "net/tls_stream.h"

namespace fenceline::net {

struct AuthenticatedStream {
  // Null if the peer proved another key than the pinned one.
  std::unique_ptr<TlsStream> stream;
  crypto::PublicKey peer_key{};
  // The peer's unverified claim that the operator has signed its key. It is set if `stream` is
  // null, and on the accepting side of a node link.
  std::optional<wire::CertifiedKey> certified_key;
  // Set on the dialling side if the peer takes datagrams.
  std::optional<DatagramRoute> datagram_route;
  FormatLevel format = 0;
};

class Handshake : Immovable {
 public:
  // Runs once, never from the constructor, and may destroy the handshake.
  using Callback = std::function<void(Result<AuthenticatedStream>)>;

  // `pinned_key` is set on the dialling side only.
  Handshake(EventLoop& loop, FileDescriptor socket, LinkClass link_class,
            std::shared_ptr<TlsIdentity> identity, std::optional<crypto::PublicKey> pinned_key,
            Callback callback);

 private:
  enum class State { kConnecting, kNegotiating, kAwaitingAdmission, kComplete };

  void handle_events();
  void handle_timeout();
  [[nodiscard]] Result<> advance_state();
  [[nodiscard]] Result<> negotiate_tls();
  [[nodiscard]] Result<> read_admission();
  void send_ticket();
  [[nodiscard]] AuthenticatedStream take_stream();
  void finish(const Result<>& result);

  EventLoop& loop_;
  LinkClass link_class_;
  std::shared_ptr<TlsIdentity> identity_;
  std::optional<crypto::PublicKey> pinned_key_;
  Callback callback_;
  State state_ = State::kConnecting;
  std::unique_ptr<TlsStream> stream_;
  crypto::PublicKey peer_key_{};
  std::optional<DatagramRoute> datagram_route_;
  DescriptorWatch watch_;
  Timer timeout_timer_;
};

}  // namespace fenceline::net
