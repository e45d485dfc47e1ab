#include "gateway/packet_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <span>

#include "base/bytes.h"

namespace fenceline::gateway {
namespace {

// Larger than the longest packet, so a full input always holds a complete one.
constexpr size_t kBufferLimitBytes = 256 * kKiB;
constexpr std::chrono::seconds kCloseTimeout(30);

// Errors and hang-ups are reported without being in `events`.
int poll_socket(int socket, short events) {
  pollfd request{.fd = socket, .events = events};
  ::poll(&request, 1, /*timeout=*/0);
  return request.revents;
}

// Like recv. If it returns data, it sets `arrival_time`, by default to the present.
ssize_t receive_with_timestamp(int socket, std::span<char> buffer, WallTime& arrival_time) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket, &message, 0);
  const cmsghdr* header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS) {
    timespec time{};
    std::memcpy(&time, CMSG_DATA(header), sizeof(time));
    arrival_time = WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  } else if (size > 0) {
    arrival_time = std::chrono::system_clock::now();
  }
  return size;
}

}  // namespace

PacketSocket::PacketSocket(Poller& poller, DetachedSocket socket, std::function<void()> on_event)
    : poller_(poller),
      socket_(std::move(socket.descriptor)),
      tls_(std::move(socket.tls)),
      input_(std::move(socket.input)) {
  has_failed_ = !poller_.watch_descriptor(
      socket_.get(), interest_, [this, on_event = std::move(on_event)](DescriptorEvents events) {
        has_failed_ |= events.has_error;
        if (events.is_readable) {
          receive_input();
        }
        on_event();
        has_new_input_ = false;
      });
  copy_tls_state();
}

PacketSocket::~PacketSocket() { poller_.unwatch_descriptor(socket_.get()); }

DetachedSocket PacketSocket::detach_socket() {
  poller_.unwatch_descriptor(socket_.get());
  return {std::move(socket_), input_.substr(input_offset_), std::move(tls_)};
}

void PacketSocket::discard_input() {
  while (const std::optional<Packet> packet = peek_packet()) {
    consume_packet(*packet);
  }
}

EarlyInput PacketSocket::read_early_input() {
  const bool has_read_all = !is_input_full() && receive_unreported_input();
  while (const std::optional<Packet> packet = peek_packet()) {
    if (!is_ignorable(packet->type)) {
      return packet->type == PacketType::kUnsequencedData ? EarlyInput::kOrder
                                                          : EarlyInput::kNoOrder;
    }
    consume_packet(*packet);
  }
  const bool has_partial_packet = get_input_size() > 0 || (tls_ && tls_->has_partial_record());
  return has_read_all && !has_partial_packet ? EarlyInput::kNoOrder : EarlyInput::kIncomplete;
}

void PacketSocket::queue_rejection(std::string_view reason_code, std::string_view cause) {
  queue_packet(PacketType::kLoginRejected, reason_code);
  queue_packet(PacketType::kDebug, cause);
}

void PacketSocket::send_acceptance(std::string_view payload) {
  queue_packet(PacketType::kLoginAccepted, payload);
  // A client sends no heartbeat before Login Accepted.
  last_receive_time_ = std::chrono::steady_clock::now();
  flush_output(last_receive_time_);
}

bool PacketSocket::is_silent_since(TimePoint time) {
  if (last_receive_time_ <= time && interest_.is_readable) {
    receive_unreported_input();
  }
  return last_receive_time_ <= time;
}

bool PacketSocket::is_unreachable_for(Duration duration) const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_retransmits > 0 && info.tcpi_last_ack_recv > info.tcpi_last_data_sent &&
         std::chrono::milliseconds(info.tcpi_last_ack_recv) >= duration;
}

uint64_t PacketSocket::count_received_bytes() const {
  int unread_byte_count = 0;
  ::ioctl(socket_.get(), FIONREAD, &unread_byte_count);
  return read_byte_count_ + unread_byte_count;
}

std::optional<Packet> PacketSocket::peek_packet() const { return parse_packet(get_input()); }

bool PacketSocket::is_output_full() const { return output_.size() >= kBufferLimitBytes; }

bool PacketSocket::is_input_full() const { return get_input_size() >= kBufferLimitBytes; }

bool PacketSocket::has_peer_closed() const {
  return has_input_ended_ || has_failed_ || poll_socket(socket_.get(), POLLRDHUP) != 0;
}

bool PacketSocket::receive_input() {
  std::array<char, 64 * kKiB> buffer;
  const ssize_t size = receive_with_timestamp(socket_.get(), buffer, arrival_time_);
  if (size > 0) {
    has_new_input_ = true;
    read_byte_count_ += size;
    input_.erase(0, std::exchange(input_offset_, 0));
    if (tls_) {
      tls_->decrypt_input(std::string_view(buffer.data(), size), input_);
      copy_tls_state();
    } else {
      input_.append(buffer.data(), size);
    }
    last_receive_time_ = std::chrono::steady_clock::now();
  } else if (size == 0) {
    has_input_ended_ = true;
  } else if (errno != EAGAIN) {
    has_failed_ = true;
  }
  return size < std::ssize(buffer);
}

void PacketSocket::copy_tls_state() {
  if (!tls_) {
    return;
  }
  has_input_ended_ |= tls_->has_input_ended();
  if (tls_->get_error() && !std::exchange(has_failed_, true)) {
    // The alert tells the peer the cause.
    send_output();
  }
}

bool PacketSocket::send_output() {
  if (tls_ && tls_->get_output().empty()) {
    tls_->encrypt_output(output_);
    output_.clear();
    has_failed_ |= tls_->get_error().has_value();
  }
  std::string& bytes = tls_ ? tls_->get_output() : output_;
  const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) {
    bytes.erase(0, size);
  } else if (errno != EAGAIN) {
    has_failed_ = true;
  }
  return size >= 0;
}

bool PacketSocket::receive_unreported_input() {
  const bool has_read_all = receive_input();
  // Linux returns the data that preceded a reset before it returns the error.
  has_failed_ |= (poll_socket(socket_.get(), 0) & POLLERR) != 0;
  has_new_input_ = false;
  return has_read_all;
}

bool PacketSocket::is_idle() const {
  return get_input_size() == 0 && !has_output() && !has_input_ended_ && !has_failed_ &&
         interest_.is_readable && !interest_.is_writable;
}

void PacketSocket::flush_output(TimePoint now) {
  if (has_failed_) {
    poller_.unwatch_descriptor(socket_.get());
    return;
  }
  // A producer that stopped at a full buffer needs another round, even if all of it is sent now.
  const bool was_output_full = is_output_full();
  if (has_output() && send_output()) {
    last_send_time_ = now;
  }
  if (is_input_full() && (!has_output() || last_send_time_ == now)) {
    // The peer's heartbeats are waiting behind data that this side declines to read, so it counts
    // as live while it takes output. BacklogTimer limits that.
    last_receive_time_ = now;
  }
  const DescriptorEvents interest{.is_readable = !has_input_ended_ && !is_input_full(),
                                  .is_writable = has_output() || was_output_full};
  if (interest.is_readable != interest_.is_readable ||
      interest.is_writable != interest_.is_writable) {
    if (!interest_.is_readable) {
      read_start_time_ = std::chrono::system_clock::now();
    }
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
  if (tls_ && !has_output() && !std::exchange(is_tls_closed_, true)) {
    tls_->close_output();
    flush_output(now);
  }
  if (!has_output() && !std::exchange(is_output_shut_down_, true)) {
    ::shutdown(socket_.get(), SHUT_WR);
  }
  if (has_failed_ || (!has_output() && has_input_ended_) || now >= close_deadline_) {
    std::ignore = detach_socket();
  }
  return socket_.is_open();
}

}  // namespace fenceline::gateway
