// A simulated process: the wire::Host of one production core. The object outlives crashes; each
// start creates a new core, so nothing but a memory node's disk survives.
//
// A round delivers the events that have arrived, polls the core and sends its frames. Rounds are
// spaced apart, so events accumulate into batches as on a real machine. With MachineCosts, a
// round's work also delays its output and the next round, and unread frames stay in their sockets,
// where those beyond the socket buffer count as the sender's backlog.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulation/machine.h"
#include "simulation/network.h"

namespace fenceline::simulation {

struct Release;

struct ProcessIdentity {
  // Unique in a simulation, unlike `principal`.
  std::string name;
  Principal principal;
  crypto::PrivateKey key;
  std::vector<wire::Address> listen_addresses;
};

class Process : public wire::Host {
 public:
  Process(Network& network, ProcessIdentity identity);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  // None of these may be called from inside a round, as from a FrameFilter. Each does nothing in a
  // state to which it does not apply.

  void start();
  // SIGKILL: peers see the links close.
  void crash();
  // Peers get no signal until the dead-link timeout. A memory node loses its unsynced writes and
  // its runtime directory, also if its process has already crashed.
  void cut_power();
  void restart();
  // SIGSTOP: the links stay open.
  void pause();
  void resume();

  void set_machine_costs(const MachineCosts& costs) { machine_ = Machine(costs); }
  // Offsets get_wall_time().
  void set_clock_skew(Duration skew) { clock_skew_ = skew; }
  // Gives a stopped process another key, as when a node is replaced.
  void set_key(const crypto::PrivateKey& key, const wire::CertifiedKey& certified_key) {
    identity_.key = key;
    certified_key_ = certified_key;
  }

  // For the next start of a replica, a memory node or a subscriber.
  void set_release(const Release& release) { release_ = &release; }
  [[nodiscard]] const Release& get_release() const;
  [[nodiscard]] virtual FormatLevel get_newest_link_format() const;

  // True also while paused.
  [[nodiscard]] bool is_running() const { return endpoint_ != nullptr; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] const std::string& get_name() const { return identity_.name; }
  [[nodiscard]] Principal get_principal() const { return identity_.principal; }
  [[nodiscard]] uint32_t get_index() const { return identity_.principal.index; }
  [[nodiscard]] const crypto::PrivateKey& get_key() const { return identity_.key; }
  // The metrics of the running core; empty if the process is stopped.
  [[nodiscard]] Metrics get_metrics() const;
  // Metrics::get_value, or 0 if the process is stopped. A running core must export `name`.
  [[nodiscard]] uint64_t get_metric(std::string_view name, std::string_view label_value = {}) const;
  // The largest backlog that any link of this process has had.
  [[nodiscard]] size_t get_peak_backlog_bytes() const { return peak_backlog_bytes_; }

  // Runs a round no later than `time`. Call it after calling into the core from outside a round.
  void request_round(TimePoint time = TimePoint::min());
  void write_trace(std::string_view message) const;

  // wire::Host.
  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  [[nodiscard]] Duration get_receive_delay() const override;
  void fill_random(MutableByteView output) override;
  void write_log(wire::LogLevel level, std::string_view message) override;
  void connect(Principal peer, const wire::Address& address, const crypto::PublicKey& key) override;
  void disconnect(Principal peer) override;
  void close_link(wire::LinkId link) override;
  [[nodiscard]] MutableByteView allocate_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] MutableByteView allocate_unreliable_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] size_t get_backlog_bytes(wire::LinkId link) const override;
  void set_reading(wire::LinkId link, bool is_enabled) override;
  [[nodiscard]] FormatLevel get_link_format(wire::LinkId link) const override;

  // The interface of Network.
  using SocketMap = std::map<wire::LinkId, std::shared_ptr<Socket>>;
  [[nodiscard]] const SocketMap& get_sockets() const { return sockets_; }
  [[nodiscard]] bool is_listening(const wire::Address& address) const;
  [[nodiscard]] wire::Endpoint& get_endpoint() const;
  [[nodiscard]] const std::optional<wire::CertifiedKey>& get_certified_key() const {
    return certified_key_;
  }
  void add_socket(std::shared_ptr<Socket> socket);
  // Schedules the round that handles the next event of `socket`.
  void activate_socket(Socket& socket);

 protected:
  // Creates the core, which the subclass owns. Returns nullptr if it refuses to start.
  [[nodiscard]] virtual wire::Endpoint* create_endpoint() = 0;
  virtual void destroy_endpoint() = 0;
  virtual void on_power_cut() {}
  virtual void on_frame_received(Principal /*peer*/, ByteView /*frame*/) {}
  virtual void on_frame_sent(ByteView /*frame*/) {}
  virtual void on_round_end() {}

  [[nodiscard]] Network& get_network() const { return network_; }

 private:
  struct DialTarget {
    wire::Address address;
    crypto::PublicKey key{};
    // kNoDeadline while the link exists.
    TimePoint next_attempt_time;
    wire::LinkId link;
    std::optional<PendingAdmission> admission;
  };

  void stop(Duration detection_delay);
  void run_round();
  void dial_peers();
  void deliver_events(wire::LinkId link, Socket& socket);
  void remove_socket(wire::LinkId link, Socket& socket);
  void flush_frames(Socket& socket);
  [[nodiscard]] TimePoint get_service_time(const Socket& socket) const;
  [[nodiscard]] TimePoint get_next_event_time() const;
  [[nodiscard]] TimePoint draw_dial_time(Duration max_delay) const;
  [[nodiscard]] Socket* find_socket(wire::LinkId link) const;

  Network& network_;
  ProcessIdentity identity_;
  // Null for get_linked_release.
  const Release* release_ = nullptr;
  // Set once the key is replaced.
  std::optional<wire::CertifiedKey> certified_key_;
  wire::Endpoint* endpoint_ = nullptr;
  bool is_paused_ = false;
  bool is_in_round_ = false;
  Duration clock_skew_{};
  // Scheduled rounds with another time are obsolete.
  TimePoint next_round_time_ = kNoDeadline;
  TimePoint busy_until_;
  wire::LinkId last_link_;
  SocketMap sockets_;
  // The links with an event or a frame pending in either direction. A round visits only these.
  std::map<wire::LinkId, Socket*> active_sockets_;
  Machine machine_;
  // Of the last read from a client.
  Duration receive_delay_{};
  std::map<Principal, DialTarget> dial_targets_;
  Bytes discarded_frame_;
  size_t peak_backlog_bytes_ = 0;
};

}  // namespace fenceline::simulation
