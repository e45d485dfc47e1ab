// The simulated network. It has the semantics of TLS over TCP: a link delivers a prefix of the
// frames sent on it, in order, after arbitrary delays. A cut stalls frames without a signal, and
// breaks the link only if it outlasts the dead-link timeout. With DatagramOptions, small unreliable
// frames travel outside that order, and a cut loses them.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "simulation/random.h"
#include "simulation/scheduler.h"
#include "wire/endpoint.h"

namespace fenceline::simulation {

class Process;
using ProcessGroup = std::vector<Process*>;

struct DatagramOptions {
  uint32_t loss_percent = 0;
  uint32_t duplication_percent = 0;
  // Each copy takes up to this much longer than a frame of the stream.
  Duration max_extra_delay{};
};

struct NetworkOptions {
  Duration min_delay = std::chrono::microseconds(20);
  Duration max_delay = std::chrono::microseconds(200);
  // One frame in `delay_spike_period` takes up to `max_delay_spike` longer; 0 disables spikes.
  uint32_t delay_spike_period = 0;
  Duration max_delay_spike = std::chrono::milliseconds(200);
  // One transmission in `loss_period` is lost; 0 disables loss. The frame, and all behind it, wait
  // for `retransmission_timeout`, which doubles with each further loss of that frame.
  uint32_t loss_period = 0;
  Duration retransmission_timeout = std::chrono::milliseconds(200);
  Duration dead_link_timeout = std::chrono::seconds(3);
  Duration redial_interval = std::chrono::milliseconds(100);
  // Undelivered bytes beyond this count as the sender's backlog.
  size_t socket_buffer_bytes = 64 * kKiB;
  // While this much is in flight or unread, further frames wait at the sender.
  size_t receive_window_bytes = 6 * kMiB;
  // A link with a larger backlog is reset.
  size_t max_backlog_bytes = 64 * kMiB;
  // If unset, the stream carries unreliable frames too, as where UDP is blocked.
  std::optional<DatagramOptions> datagrams;
};

// One end of a link, with the frames that travel towards it.
struct Socket {
  struct Packet {
    TimePoint arrival_time;
    // nullopt is the end of the stream.
    std::optional<Bytes> frame;
    bool is_datagram = false;
  };

  Process* owner = nullptr;
  Process* remote_process = nullptr;
  std::weak_ptr<Socket> remote_socket;
  Principal peer;
  // The owner's identifier of the link.
  wire::LinkId link;
  bool is_outgoing = false;
  FormatLevel format = 0;

  // Those within the receive window, and their size.
  std::deque<Packet> packets;
  size_t window_bytes = 0;
  // Those that wait for the window. `arrival_time` does not include the network's delay yet.
  std::list<Packet> blocked_packets;
  // Of both queues.
  size_t queued_bytes = 0;
  // What the owner has queued in the other direction during its current round.
  std::vector<Bytes> unsent_frames;
  std::vector<Bytes> unsent_datagrams;
  size_t unsent_bytes = 0;
  // Like net::DatagramPort, the accepting end sends datagrams only while this holds.
  bool was_last_input_datagram = false;
  // The endpoint has seen on_link_up.
  bool is_announced = false;
  bool is_reading = true;
  bool is_held = false;
  // The endpoint sees on_link_down in its next round, and no more frames.
  bool is_closed = false;
  std::optional<TimePoint> cut_time;

  // When the owner has the next event to handle on this socket.
  [[nodiscard]] TimePoint get_ready_time() const;
};

enum class FrameAction {
  kDeliver,
  // Delays this frame, and all later ones in its direction of its link, until release_frames().
  kHold,
};

// Sees each frame as it is sent. It may cut links; other faults go through the scheduler.
using FrameFilter = std::function<FrameAction(Process& sender, Process& receiver, ByteView frame)>;

struct DialFailure {
  Error error;
  std::optional<wire::CertifiedKey> unexpected_key;
};

// The wait of one dial for a registry barrier of its listener, as in wire::AdmissionQueue.
struct PendingAdmission {
  uint64_t barrier = 0;
  TimePoint deadline;
};

class Network {
 public:
  Network(Scheduler& scheduler, Random& random, const NetworkOptions& options)
      : scheduler_(scheduler), random_(random), options_(options) {}

  [[nodiscard]] Scheduler& get_scheduler() const { return scheduler_; }
  [[nodiscard]] Random& get_random() const { return random_; }
  [[nodiscard]] NetworkOptions& get_options() { return options_; }
  [[nodiscard]] const ProcessGroup& get_processes() const { return processes_; }
  // A hash of the time, size and content of every frame so far. Equal seeds give equal hashes.
  [[nodiscard]] uint64_t get_traffic_hash() const { return traffic_hash_; }

  // Faults. They add up until heal().

  void cut_one_way(const ProcessGroup& senders, const ProcessGroup& receivers);
  void cut_both_ways(const ProcessGroup& left, const ProcessGroup& right);
  // Cuts `group` off from all other processes that exist now.
  void isolate_group(const ProcessGroup& group);
  // Removes the cuts between the groups, in both directions.
  void restore_routes(const ProcessGroup& left, const ProcessGroup& right);
  void set_extra_delay(const ProcessGroup& senders, const ProcessGroup& receivers, Duration delay);
  // Holds frames on the existing links, as a proxy would: the links never time out, the frames
  // outlive their sender, and new links are not affected.
  void hold_frames(const ProcessGroup& senders, const ProcessGroup& receivers);
  void release_frames(const ProcessGroup& senders, const ProcessGroup& receivers);
  // Breaks the existing links between the groups and discards the frames in flight.
  void reset_links(const ProcessGroup& left, const ProcessGroup& right);
  // A cut that both sides notice at once.
  void disconnect_groups(const ProcessGroup& left, const ProcessGroup& right);
  // Replaces the filter; nullptr removes it.
  void set_frame_filter(FrameFilter filter) { frame_filter_ = std::move(filter); }
  // Removes all cuts, extra delays, holds and the frame filter.
  void heal();

  // The interface of Process.

  void add_process(Process& process, bool is_listener);
  // Links `dialer` to the process at `address`, or returns why that failed. While the dial must
  // wait, it does neither, leaves `admission` set and must be called again.
  [[nodiscard]] std::optional<DialFailure> open_link(Process& dialer, Principal peer,
                                                     const wire::Address& address,
                                                     const crypto::PublicKey& key,
                                                     std::optional<PendingAdmission>& admission);
  void send_frame(Socket& source, Bytes frame, TimePoint departure_time);
  void send_datagram(Socket& source, const Bytes& frame, TimePoint departure_time);
  // Ends the stream from `source`. If `is_lossy`, a random suffix of the frames in flight is lost.
  void send_end_of_stream(Socket& source, Duration extra_delay, bool is_lossy);
  // Transmits the blocked packets for which the receive window has room.
  void transmit_packets(Socket& destination);
  [[nodiscard]] size_t get_backlog_bytes(const Socket& source) const;

 private:
  // Sender and receiver. Containers of routes are never iterated, since their order varies.
  using Route = std::pair<const Process*, const Process*>;

  [[nodiscard]] Process* find_listener(const wire::Address& address);
  // Updates the traffic hash and applies the frame filter.
  void observe_frame(const Socket& source, Socket& destination, ByteView frame);
  [[nodiscard]] Duration draw_delay(const Socket& destination);
  void enqueue_packet(Socket& destination, std::optional<Bytes> frame, Duration extra_delay);
  void start_dead_link_timer(const std::shared_ptr<Socket>& socket);
  void trace_fault(std::string_view fault, const ProcessGroup& senders,
                   const ProcessGroup& receivers) const;

  Scheduler& scheduler_;
  Random& random_;
  NetworkOptions options_;
  ProcessGroup processes_;
  ProcessGroup listeners_;
  std::set<Route> cut_routes_;
  std::map<Route, Duration> extra_delays_;
  FrameFilter frame_filter_;
  uint64_t traffic_hash_ = 0;
};

// The members of `group` that are not in `excluded`.
[[nodiscard]] ProcessGroup subtract_group(ProcessGroup group, const ProcessGroup& excluded);

}  // namespace fenceline::simulation
