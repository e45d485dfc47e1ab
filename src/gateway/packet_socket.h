// A non-blocking TCP socket that carries SoupBinTCP packets, in plaintext or in TLS.
//
// Both buffers are bounded: the socket stops reading while its input is full, and producers stop
// while is_output_full(). Thread: that of its Poller.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "fenceline/poller.h"
#include "gateway/soupbintcp.h"
#include "gateway/tls_codec.h"

namespace fenceline::gateway {

// A socket between two Pollers, with the input that was read and not consumed.
struct DetachedSocket {
  FileDescriptor descriptor;
  std::string input;
  // Null for plaintext.
  std::unique_ptr<TlsCodec> tls;
};

// What a member has sent between its Login Request and Login Accepted.
enum class EarlyInput {
  // Nothing but heartbeats and Debug packets, up to any packet that ends the connection.
  kNoOrder,
  kOrder,
  // The rest of a packet must arrive, or be read, first.
  kIncomplete,
};

class PacketSocket {
 public:
  // `on_event` runs in each poll that finds the socket readable or writable.
  PacketSocket(Poller& poller, DetachedSocket socket, std::function<void()> on_event);
  PacketSocket(const PacketSocket&) = delete;
  PacketSocket& operator=(const PacketSocket&) = delete;
  ~PacketSocket();

  // Only the destructor may follow.
  [[nodiscard]] DetachedSocket detach_socket();

  // The oldest unconsumed packet; valid until the next poll.
  [[nodiscard]] std::optional<Packet> peek_packet() const;
  // All unconsumed input, which can end inside a packet.
  [[nodiscard]] std::string_view get_input() const {
    return std::string_view(input_).substr(input_offset_);
  }
  void consume_packet(const Packet& packet) { input_offset_ += packet.encoded_size; }
  void discard_input();
  // Reads from the kernel first, and consumes the heartbeats and Debug packets.
  [[nodiscard]] EarlyInput read_early_input();

  void queue_packet(PacketType type, std::string_view header = {}, std::string_view body = {}) {
    append_packet(output_, type, header, body);
  }
  void queue_packets(std::string_view packets) { output_.append(packets); }
  // Login Rejected, then a Debug packet with `cause`.
  void queue_rejection(std::string_view reason_code, std::string_view cause);
  // Sends what the kernel accepts, and updates the Poller's interest in both directions.
  void flush_output(TimePoint now);
  // Sends the last output and waits for the peer to close, because closing first can reset data in
  // transit. Returns false once that is done or has timed out; the descriptor is then closed.
  [[nodiscard]] bool continue_closing(TimePoint now);
  // Sends Login Accepted, and starts the peer's heartbeat timeout.
  void send_acceptance(std::string_view payload);
  // Reads pending input first, since this process may have been the one that paused.
  [[nodiscard]] bool is_silent_since(TimePoint time);
  // Whether output is being retransmitted, and the peer's TCP has acknowledged nothing for
  // `duration`.
  [[nodiscard]] bool is_unreachable_for(Duration duration) const;
  // The bytes that the kernel has received since the construction, read or not.
  [[nodiscard]] uint64_t count_received_bytes() const;
  // The bytes that the kernel or this object holds.
  [[nodiscard]] size_t count_unconsumed_bytes() const {
    return count_received_bytes() - read_byte_count_ + get_input_size();
  }

  [[nodiscard]] bool has_output() const {
    return !output_.empty() || (tls_ && !tls_->get_output().empty());
  }
  // Both buffers are empty and the connection is intact, so flush_output would do nothing.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool is_output_full() const;
  [[nodiscard]] bool is_input_full() const;
  // The peer has ended its stream. Unconsumed packets may remain.
  [[nodiscard]] bool has_input_ended() const { return has_input_ended_; }
  // Like has_input_ended, but it asks the kernel, so it also sees past data that is not yet read.
  [[nodiscard]] bool has_peer_closed() const;
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // Set if TLS is why the socket has failed.
  [[nodiscard]] std::optional<std::string> get_tls_error() const {
    return tls_ ? tls_->get_error() : std::nullopt;
  }
  // Whether the poll that runs `on_event` has read data.
  [[nodiscard]] bool has_new_input() const { return has_new_input_; }
  // When the kernel got the last data that was read, or when this side resumed reading if that is
  // later. The socket needs SO_TIMESTAMPNS.
  [[nodiscard]] WallTime get_arrival_time() const {
    return std::max(arrival_time_, read_start_time_);
  }
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  [[nodiscard]] TimePoint get_last_send_time() const { return last_send_time_; }

 private:
  // Returns false if the kernel may hold more.
  bool receive_input();
  // The same outside a poll, which would have reported a reset.
  bool receive_unreported_input();
  void copy_tls_state();
  // Returns whether the kernel accepted anything.
  bool send_output();
  [[nodiscard]] size_t get_input_size() const { return input_.size() - input_offset_; }

  Poller& poller_;
  FileDescriptor socket_;
  std::unique_ptr<TlsCodec> tls_;
  // Both are plaintext.
  std::string input_;
  std::string output_;
  size_t input_offset_ = 0;
  uint64_t read_byte_count_ = 0;
  DescriptorEvents interest_{.is_readable = true};
  TimePoint close_deadline_ = kNoDeadline;
  bool is_tls_closed_ = false;
  bool is_output_shut_down_ = false;
  bool has_new_input_ = false;
  bool has_input_ended_ = false;
  bool has_failed_ = false;
  WallTime arrival_time_;
  WallTime read_start_time_;
  TimePoint last_receive_time_ = std::chrono::steady_clock::now();
  TimePoint last_send_time_ = last_receive_time_;
};

}  // namespace fenceline::gateway
