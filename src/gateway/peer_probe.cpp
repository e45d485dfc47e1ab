#include "gateway/peer_probe.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace fenceline::gateway {
namespace {

// No member gives up on a login and completes another in less.
constexpr std::chrono::milliseconds kMaxSilence(250);
// The kernel sends a probe after each second of silence. An earlier answer counts only then, since
// a login with a shorter silence would otherwise be overtaken on another gateway.
constexpr Duration kMinProbeDuration = std::chrono::seconds(1) - kMaxSilence;
constexpr std::chrono::seconds kProbeTimeout(5);

// The time since the peer's last segment, or zero if the connection has ended.
Duration get_silence(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  const bool is_established = ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
                              info.tcpi_state == TCP_ESTABLISHED;
  return std::chrono::milliseconds(
      is_established ? std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv) : 0);
}

void set_keepalive_idle_time(int socket, int seconds) {
  ::setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, sizeof(seconds));
}

}  // namespace

PeerProbe::PeerProbe(int socket, TimePoint now) : socket_(socket), start_time_(now) {
  if (get_silence(socket_) > kMaxSilence) {
    state_ = State::kPending;
    socklen_t size = sizeof(idle_seconds_);
    ::getsockopt(socket_, IPPROTO_TCP, TCP_KEEPIDLE, &idle_seconds_, &size);
    set_keepalive_idle_time(socket_, 1);
  }
}

PeerProbe::State PeerProbe::poll_state(TimePoint now) {
  if (state_ != State::kPending || now < start_time_ + kMinProbeDuration) {
    return state_;
  }
  // Without an answer, the silence exceeds the probe's age by at least kMaxSilence.
  if (get_silence(socket_) < now - start_time_ + kMaxSilence / 2) {
    state_ = State::kAnswered;
    set_keepalive_idle_time(socket_, idle_seconds_);
  } else if (now >= start_time_ + kProbeTimeout) {
    state_ = State::kTimedOut;
  }
  return state_;
}

}  // namespace fenceline::gateway
