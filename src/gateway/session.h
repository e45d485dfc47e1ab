// What a logged-in connection does: order entry or the feed.
//
// Thread: that of the gateway's Poller.
#pragma once

#include <optional>

#include "fenceline/cluster.h"
#include "gateway/logins.h"
#include "gateway/packet_socket.h"

namespace fenceline::gateway {

// Everything here outlives the session.
struct SessionContext {
  Poller& poller;
  const Cluster& cluster;
  PacketSocket& socket;
  const Login& login;
  // From the Login Request.
  uint64_t requested_sequence_number;
  // Absent for a blank session name.
  std::optional<uint64_t> requested_generation;
};

class Session {
 public:
  virtual ~Session() = default;

  // Runs after every poll, before the other methods.
  virtual void update_state() {}
  // Takes the payload of an Unsequenced Data packet. Returns false to get it again after a poll.
  [[nodiscard]] virtual bool receive_message(std::string_view payload) = 0;
  // Queues sequenced messages while the socket has room. Called only after Login Accepted.
  virtual void produce_messages() = 0;
  // True if every received message has its answer queued.
  [[nodiscard]] virtual bool is_drained() const = 0;
  // Ends the session. It queues no more packets, and can be destroyed once is_closed().
  virtual void begin_close() = 0;
  [[nodiscard]] virtual bool is_closed() const = 0;

  // The sequence number for Login Accepted, once it is known.
  [[nodiscard]] std::optional<uint64_t> get_first_sequence_number() const {
    return first_sequence_number_;
  }
  // The history generation for Login Accepted. It is known with the sequence number.
  [[nodiscard]] uint64_t get_generation() const { return generation_; }
  // Why the session cannot continue.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 protected:
  std::optional<uint64_t> first_sequence_number_;
  uint64_t generation_ = 0;
  std::optional<Error> error_;
};

}  // namespace fenceline::gateway
