#include "soup_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <iomanip>

#include <fmt/format.h>

#include "address.h"

namespace fenceline::black_box {
namespace {

constexpr size_t kLengthBytes = 2;
constexpr size_t kSessionNameBytes = 10;
constexpr std::chrono::seconds kHeartbeatInterval(1);
// A gateway sends a heartbeat every second, and answers a login within 5 s.
constexpr std::chrono::seconds kSilenceTimeout(3);
constexpr std::chrono::seconds kLoginTimeout(7);

}  // namespace

// Reads the layout that `fenceline init` writes, in which a password follows its username.
Passwords load_passwords(const std::string& cluster_directory) {
  Passwords passwords;
  std::ifstream input(cluster_directory + "/gateway.toml");
  for (std::string word, username; input >> word;) {
    if (word == "username") {
      input >> word >> std::quoted(username);
    } else if (word == "password") {
      input >> word >> std::quoted(passwords[username]);
    }
  }
  return passwords;
}

int64_t read_integer(std::string_view message, size_t offset, size_t size) {
  uint64_t value = 0;
  for (const char byte : message.substr(std::min(offset, message.size()), size)) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return static_cast<int64_t>(value);
}

void SoupConnection::log_in(const std::string& address) {
  reset_connection();
  const sockaddr peer = get_value_or_exit(resolve_address(address));
  descriptor_ = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  const int is_enabled = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  const linger abortive_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor_, SOL_SOCKET, SO_LINGER, &abortive_close, sizeof(abortive_close));
  receive_time_ = heartbeat_time_ = Clock::now();
  if ((connect(descriptor_, &peer, sizeof(peer)) != 0 && errno != EINPROGRESS) ||
      !poller_.watch_descriptor(descriptor_, {.is_readable = true},
                                [this](DescriptorEvents events) { handle_events(events); })) {
    return report_loss();
  }
  send_packet('L', fmt::format("{:6}{:10}{:>10}{:20}", login_.username, login_.password,
                               login_.session_name, login_.sequence_number));
}

void SoupConnection::reset_connection() {
  if (is_open()) {
    poller_.unwatch_descriptor(descriptor_);
    close(std::exchange(descriptor_, -1));
  }
  is_accepted_ = false;
  input_offset_ = input_.size();
  output_.clear();
  debug_text_.clear();
}

void SoupConnection::send_packet(char type, std::string_view payload) {
  if (output_.empty()) {
    poller_.set_interest(descriptor_, {.is_readable = true, .is_writable = true});
  }
  const size_t length = payload.size() + 1;
  output_.append({static_cast<char>(length >> 8), static_cast<char>(length), type}).append(payload);
}

void SoupConnection::update_timers() {
  const auto now = Clock::now();
  if (is_open() && now > receive_time_ + (is_accepted_ ? kSilenceTimeout : kLoginTimeout)) {
    report_loss();
  } else if (is_accepted_ && now > heartbeat_time_ + kHeartbeatInterval) {
    heartbeat_time_ = now;
    send_packet('R');
  }
}

void SoupConnection::handle_events(DescriptorEvents events) {
  if (events.is_writable) {
    // The next read reports an error, after any data that preceded it.
    const ssize_t size = send(descriptor_, output_.data(), output_.size(), MSG_NOSIGNAL);
    output_.erase(0, std::max<ssize_t>(size, 0));
    if (output_.empty()) {
      poller_.set_interest(descriptor_, {.is_readable = true});
    }
  }
  if (!events.is_readable) {
    return;
  }
  std::array<char, 65536> buffer;
  const ssize_t size = recv(descriptor_, buffer.data(), buffer.size(), 0);
  if (size <= 0) {
    return size < 0 && errno == EAGAIN ? void() : report_loss();
  }
  receive_time_ = Clock::now();
  input_.erase(0, std::exchange(input_offset_, 0)).append(buffer.data(), size);
  for (;;) {
    const std::string_view rest = std::string_view(input_).substr(input_offset_);
    const size_t length = read_integer(rest, 0, kLengthBytes);
    if (length == 0 || rest.size() < kLengthBytes + length) {
      return;
    }
    input_offset_ += kLengthBytes + length;
    handle_packet(rest[kLengthBytes], rest.substr(kLengthBytes + 1, length - 1));
  }
}

void SoupConnection::handle_packet(char type, std::string_view payload) {
  if (type == 'S') {
    callbacks_.on_message(login_.sequence_number++, payload);
  } else if (type == '+') {
    debug_text_ = payload;
  } else if (type == 'A') {
    is_accepted_ = true;
    login_.session_name = payload.substr(0, kSessionNameBytes);
    login_.sequence_number = std::stoll(std::string(payload.substr(kSessionNameBytes)));
    callbacks_.on_accepted();
  }
}

void SoupConnection::report_loss() {
  const std::string cause = std::move(debug_text_);
  reset_connection();
  callbacks_.on_lost(cause);
}

}  // namespace fenceline::black_box
