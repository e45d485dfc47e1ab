// The capacity of a simulated process's machine. As in the product, the core thread also serves the
// node links, and a separate thread serves the links from clients. Each thread and the network
// interface do their work in order of arrival. With the default costs all work takes no time.
//
// Thread: the simulation's.
#pragma once

#include "base/ids.h"
#include "base/time.h"

namespace fenceline::simulation {

struct MachineCosts {
  // Per read or write of a socket, on the link's thread. Frames of one round share a write.
  Duration socket_call_time{};
  // Per byte read or written, on the link's thread.
  Duration byte_time{};
  // Per new link, on the link's thread.
  Duration handshake_time{};
  // Per received frame, on the core thread.
  Duration frame_time{};
  // Per byte sent, on the network interface: 8 ns is 1 Gbit/s.
  Duration transmit_byte_time{};
};

// About 110,000 socket calls a second per thread, and 1 Gbit/s.
inline constexpr MachineCosts kSmallMachineCosts{.socket_call_time = std::chrono::microseconds(9),
                                                 .byte_time = std::chrono::nanoseconds(2),
                                                 .handshake_time = std::chrono::microseconds(300),
                                                 .frame_time = std::chrono::microseconds(1),
                                                 .transmit_byte_time = std::chrono::nanoseconds(8)};

class Machine {
 public:
  explicit Machine(const MachineCosts& costs = {}) : costs_(costs) {}

  [[nodiscard]] TimePoint get_core_idle_time() const { return core_idle_time_; }
  // The earliest time at which the client thread reads another socket.
  [[nodiscard]] TimePoint get_client_read_time() const;

  // Each queues work at `time` for a link whose peer has `peer_role`.
  void charge_handshake(TimePoint time, Role peer_role);
  void charge_read(TimePoint time, Role peer_role, size_t frame_count, size_t byte_count);
  // Returns when the last byte leaves the machine.
  [[nodiscard]] TimePoint charge_write(TimePoint time, Role peer_role, size_t byte_count);
  void discard_queued_work() { *this = Machine(costs_); }

 private:
  TimePoint charge_link_thread(TimePoint time, Role peer_role, Duration cost);
  TimePoint charge_socket_call(TimePoint time, Role peer_role, size_t byte_count);

  MachineCosts costs_;
  TimePoint core_idle_time_;
  TimePoint client_thread_idle_time_;
  TimePoint interface_idle_time_;
};

}  // namespace fenceline::simulation
