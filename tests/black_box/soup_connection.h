// The client side of one SoupBinTCP connection, written from docs/reference/gateway.md alone.
//
// Thread: that of its Poller.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "fenceline/poller.h"
#include "recording.h"

namespace fenceline::black_box {

// By username.
using Passwords = std::map<std::string, std::string>;

Passwords load_passwords(const std::string& cluster_directory);
// Returns the big-endian integer of `size` bytes at `offset`, or of as many as `message` has.
int64_t read_integer(std::string_view message, size_t offset, size_t size);

struct SoupLogin {
  std::string username;
  std::string password;
  // Login Accepted overwrites both, and each message increments the number.
  std::string session_name;
  int64_t sequence_number = 0;
};

class SoupConnection {
 public:
  struct Callbacks {
    std::function<void()> on_accepted;
    std::function<void(int64_t sequence_number, std::string_view message)> on_message;
    // The gateway has closed the connection or is silent. `cause` is its Debug text, if any.
    std::function<void(const std::string& cause)> on_lost;
  };

  // A callback may call any method.
  SoupConnection(Poller& poller, SoupLogin& login, Callbacks callbacks)
      : poller_(poller), login_(login), callbacks_(std::move(callbacks)) {}
  SoupConnection(const SoupConnection&) = delete;
  SoupConnection& operator=(const SoupConnection&) = delete;
  ~SoupConnection() { reset_connection(); }

  // Replaces any previous connection.
  void log_in(const std::string& address);
  void reset_connection();
  void send_packet(char type, std::string_view payload = {});
  // Sends heartbeats and detects silence.
  void update_timers();

  bool is_open() const { return descriptor_ >= 0; }

 private:
  void handle_events(DescriptorEvents events);
  void handle_packet(char type, std::string_view payload);
  void report_loss();

  Poller& poller_;
  SoupLogin& login_;
  Callbacks callbacks_;
  int descriptor_ = -1;
  bool is_accepted_ = false;
  std::string input_;
  size_t input_offset_ = 0;
  std::string output_;
  std::string debug_text_;
  Clock::time_point receive_time_;
  Clock::time_point heartbeat_time_;
};

}  // namespace fenceline::black_box
