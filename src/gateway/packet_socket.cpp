#include "gateway/packet_socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "base/bytes.h"

namespace fenceline::gateway {
namespace {

// Larger than the longest packet, so a full input always holds a complete one.
constexpr size_t kBufferLimitBytes = 256 * kKiB;
// Several times what a peer's closed socket holds with Linux's default send buffer limit.
constexpr size_t kLoginInputLimitBytes = 16 * kMiB;
constexpr std::chrono::seconds kCloseTimeout(30);
// The resolution of the times in tcp_info, with CONFIG_HZ=100.
constexpr std::chrono::milliseconds kMaxKernelTick(10);
// The default of net.ipv4.tcp_synack_retries.
constexpr uint32_t kMaxSynAckRetransmissions = 5;
// Linux accepts a SYN cookie for up to this long.
constexpr std::chrono::seconds kMaxSynCookieAge(120);

// Errors and hang-ups are reported without being in `events`.
int poll_socket(int socket, short events) {
  pollfd request{.fd = socket, .events = events};
  ::poll(&request, 1, /*timeout=*/0);
  return request.revents;
}

struct ReceiveResult {
  // The result of recvmsg.
  ssize_t size = 0;
  // When the last of these bytes arrived. Without a timestamp it is the present.
  TimePoint arrival_time;
};

ReceiveResult receive_with_time(int socket, std::span<char> buffer, int flags) {
  iovec data{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  ReceiveResult result{::recvmsg(socket, &message, flags), std::chrono::steady_clock::now()};
  const cmsghdr* header = result.size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS) {
    timespec time{};
    std::memcpy(&time, CMSG_DATA(header), sizeof(time));
    const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                         std::chrono::seconds(time.tv_sec) - std::chrono::nanoseconds(time.tv_nsec);
    result.arrival_time -= std::max(age, Duration::zero());
  }
  return result;
}

// An upper bound on the time from the peer's SYN to the end of the handshake. The peer can send
// data during most of that time. `info` must precede any output.
Duration get_max_handshake_duration(const tcp_info& info) {
  if (info.tcpi_total_retrans == 0) {
    // A SYN cookie without TCP timestamps gives no round-trip sample, so tcpi_rttvar keeps its
    // initial value. A sample of 0 us sets both fields to 0.
    if (info.tcpi_rtt == 0 && info.tcpi_rttvar > 0) {
      return kMaxSynCookieAge;
    }
    return std::chrono::microseconds(info.tcpi_rtt);
  }
  // The timeout of a SYN-ACK starts at 1 s and doubles, and the last one has not expired. The sum
  // of the timeouts is extended by an eighth, which is the granularity of the kernel's timers.
  const uint32_t timeout_count = std::min(info.tcpi_total_retrans, kMaxSynAckRetransmissions) + 1;
  return std::chrono::milliseconds(1125) * ((1 << timeout_count) - 1);
}

}  // namespace

PacketSocket::PacketSocket(Poller& poller, DetachedSocket socket, std::function<void()> on_event)
    : poller_(poller), socket_(std::move(socket.descriptor)), input_(std::move(socket.input)) {
  has_failed_ = !poller_.watch_descriptor(
      socket_.get(), interest_, [this, on_event = std::move(on_event)](DescriptorEvents events) {
        if (events.is_readable) {
          receive_input();
        }
        on_event();
      });
}

PacketSocket::~PacketSocket() { poller_.unwatch_descriptor(socket_.get()); }

DetachedSocket PacketSocket::detach_socket() {
  poller_.unwatch_descriptor(socket_.get());
  return {std::move(socket_), input_.substr(input_offset_)};
}

void PacketSocket::discard_input() {
  while (const std::optional<Packet> packet = peek_packet()) {
    consume_packet(*packet);
  }
}

void PacketSocket::queue_rejection(std::string_view reason_code, std::string_view cause) {
  queue_packet(PacketType::kLoginRejected, reason_code);
  queue_packet(PacketType::kDebug, cause);
}

void PacketSocket::send_acceptance(std::string_view payload) {
  unconfirmed_offset_ = sent_bytes_ + output_.size();
  queue_packet(PacketType::kLoginAccepted, payload);
  is_accepted_ = true;
  // A client sends no heartbeat before Login Accepted.
  last_receive_time_ = std::chrono::steady_clock::now();
  flush_output(last_receive_time_);
}

bool PacketSocket::is_peer_confirmed() {
  int unacknowledged_bytes = 0;
  if (unconfirmed_offset_ && ::ioctl(socket_.get(), SIOCOUTQ, &unacknowledged_bytes) == 0 &&
      *unconfirmed_offset_ + unacknowledged_bytes < sent_bytes_) {
    unconfirmed_offset_.reset();
  }
  return !unconfirmed_offset_;
}

TimePoint PacketSocket::get_connect_time() const {
  std::array<char, 1> byte{};
  const TimePoint input_time = receive_with_time(socket_.get(), byte, MSG_PEEK).arrival_time;
  const TimePoint now = std::chrono::steady_clock::now();
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return now;
  }
  const TimePoint handshake_time = now - std::chrono::milliseconds(info.tcpi_last_data_sent);
  return std::clamp(input_time, handshake_time - kMaxKernelTick, handshake_time + kMaxKernelTick) -
         get_max_handshake_duration(info);
}

bool PacketSocket::is_silent_since(TimePoint time) {
  if (last_receive_time_ <= time && interest_.is_readable) {
    receive_input();
  }
  return last_receive_time_ <= time;
}

std::optional<Packet> PacketSocket::peek_packet() const {
  return parse_packet(std::string_view(input_).substr(input_offset_));
}

bool PacketSocket::is_output_full() const { return output_.size() >= kBufferLimitBytes; }

bool PacketSocket::is_input_full() const {
  return get_input_size() >= (is_accepted_ ? kBufferLimitBytes : kLoginInputLimitBytes);
}

bool PacketSocket::has_peer_closed() const { return poll_socket(socket_.get(), POLLRDHUP) != 0; }

void PacketSocket::receive_input() {
  std::array<char, 64 * kKiB> buffer;
  const auto [size, arrival_time] = receive_with_time(socket_.get(), buffer, 0);
  if (size > 0) {
    last_arrival_time_ = arrival_time;
    input_.erase(0, std::exchange(input_offset_, 0)).append(buffer.data(), size);
    last_receive_time_ = std::chrono::steady_clock::now();
    // Linux returns the data that preceded a reset before it returns the error.
    has_failed_ |= (poll_socket(socket_.get(), 0) & POLLERR) != 0;
  } else if (size == 0) {
    has_input_ended_ = true;
  } else if (errno != EAGAIN) {
    has_failed_ = true;
  }
}

void PacketSocket::flush_output(TimePoint now) {
  if (has_failed_) {
    poller_.unwatch_descriptor(socket_.get());
    return;
  }
  // A producer that stopped at a full buffer needs another round, even if all of it is sent now.
  const bool was_output_full = is_output_full();
  if (has_output()) {
    const ssize_t size = ::send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      output_.erase(0, size);
      sent_bytes_ += size;
      last_send_time_ = now;
    } else if (errno != EAGAIN) {
      has_failed_ = true;
    }
  }
  if (is_input_full() && (!has_output() || last_send_time_ == now)) {
    // The peer's heartbeats are waiting behind data that this side declines to read, so it counts
    // as live while it takes output.
    last_receive_time_ = now;
  }
  const DescriptorEvents interest{.is_readable = !has_input_ended_ && !is_input_full(),
                                  .is_writable = has_output() || was_output_full};
  if (interest.is_readable != interest_.is_readable ||
      interest.is_writable != interest_.is_writable) {
    interest_ = interest;
    poller_.set_interest(socket_.get(), interest);
  }
}

bool PacketSocket::continue_closing(TimePoint now) {
  if (!socket_.is_open()) {
    return false;
  }
  close_deadline_ = std::min(close_deadline_, now + kCloseTimeout);
  discard_input();
  flush_output(now);
  if (!has_output() && !std::exchange(is_output_shut_down_, true)) {
    ::shutdown(socket_.get(), SHUT_WR);
  }
  if (has_failed_ || (!has_output() && has_input_ended_) || now >= close_deadline_) {
    std::ignore = detach_socket();
  }
  return socket_.is_open();
}

}  // namespace fenceline::gateway
