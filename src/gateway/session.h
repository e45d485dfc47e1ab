// What a logged-in connection does: order entry, a client's messages, or the feed.
//
// Thread: that of its Worker.
#pragma once

#include <optional>

#include "fenceline/cluster.h"
#include "fenceline/subscriber_types.h"
#include "gateway/latency_monitor.h"
#include "gateway/logins.h"
#include "gateway/packet_socket.h"
#include "gateway/stream_reader.h"
#include "gateway/stream_source.h"

namespace fenceline::gateway {

class SharedFeed;
class StreamIndex;

// It outlives the session.
struct SessionContext {
  Poller& poller;
  const Cluster& cluster;
  StreamSource source;
  // Null in a gateway without the stream key.
  StreamIndex* index;
  SharedFeed& feed;
  LatencyMonitor& latency_monitor;
  PacketSocket& socket;
  Login login;
  // From the Login Request.
  uint64_t requested_sequence_number;
  // For a blank session name it is absent, or kUnknownGeneration if the member resumes a stream.
  std::optional<uint64_t> requested_generation;
  // Makes the connection call the session after the current poll.
  std::function<void()> schedule_update;
  // The same, for any thread. A copy stays valid after the connection has ended.
  std::function<void()> post_update;
};

struct SessionError {
  // For the log. It can name local files and addresses.
  Error cause;
  std::string member_message;
};

class Session {
 public:
  explicit Session(const SessionContext& context) : context_(context) {}
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  virtual ~Session() = default;

  // Runs before the other methods in each update.
  virtual void update_state() {}
  // Takes the payload of an Unsequenced Data packet. Returns false to get it again after a poll.
  [[nodiscard]] virtual bool receive_message(std::string_view payload);
  // Queues sequenced messages while the socket has room. Called only after Login Accepted.
  virtual void produce_messages() = 0;
  // True if the replay and the answer to every received message are queued, or cannot be.
  [[nodiscard]] virtual bool is_drained() const { return !has_pending_orders(); }
  [[nodiscard]] virtual bool has_pending_orders() const { return false; }
  [[nodiscard]] virtual uint64_t get_committed_count() const { return 0; }
  // Takes `byte_count` more bytes of waiting orders, unless it has done so for this backlog.
  [[nodiscard]] virtual bool extend_read_ahead(size_t /*byte_count*/) { return false; }
  // The member has lost its login, so is_drained need not wait for a replay of messages.
  virtual void abandon_replay() {}
  // The connection is about to end, so a replay must not wait for an index that lags.
  virtual void expedite_replay() {}
  // True while a replay waits for the replicas.
  [[nodiscard]] virtual bool is_reading_history() const { return false; }
  // Refuses the orders that are not in flight, and ends the session in the log with the first
  // `cause`. The session can be destroyed once is_closed().
  virtual void begin_close(SessionCloseCause /*cause*/) {}
  [[nodiscard]] virtual bool is_closed() const { return true; }
  // During the login: whether the session waits for the replicas.
  [[nodiscard]] virtual bool is_connecting() const { return false; }
  // During the login: whether a quorum of replicas has refused the account's key.
  [[nodiscard]] virtual bool is_key_refused() const { return false; }
  // Sets the error of a session that has not found its start in time.
  virtual void fail_opening();

  // For Login Accepted, once it is known.
  [[nodiscard]] const std::optional<StreamStart>& get_start() const { return start_; }
  // The first reason why the session cannot continue.
  [[nodiscard]] const std::optional<SessionError>& get_error() const { return error_; }

 protected:
  void set_start(StreamStart start);
  // Fails if the member has named another generation.
  [[nodiscard]] bool validate_generation(uint64_t generation);
  // set_start after validate_generation.
  bool set_start_in_requested_session(StreamStart start);
  // The member reads `error.message`.
  void set_public_error(const Error& error);
  // The member reads only a description of `error.code`.
  void set_error(const Error& error);

  const SessionContext& context_;

 private:
  void record_error(const Error& cause, std::string_view member_message);

  std::optional<StreamStart> start_;
  std::optional<SessionError> error_;
};

}  // namespace fenceline::gateway
