#include "simulation/machine.h"

#include <algorithm>

namespace fenceline::simulation {
namespace {

// The client thread reads sockets for this long before it hands their frames to the core thread.
constexpr Duration kClientReadBatchTime = std::chrono::microseconds(200);

// Returns when work of `cost` that arrives at `time` is complete.
TimePoint enqueue_work(TimePoint& idle_time, TimePoint time, Duration cost) {
  idle_time = std::max(idle_time, time) + cost;
  return idle_time;
}

}  // namespace

TimePoint Machine::get_client_read_time() const {
  return client_thread_idle_time_ - kClientReadBatchTime;
}

void Machine::charge_handshake(TimePoint time, Role peer_role) {
  charge_link_thread(time, peer_role, costs_.handshake_time);
}

void Machine::charge_read(TimePoint time, Role peer_role, size_t frame_count, size_t byte_count) {
  charge_socket_call(time, peer_role, byte_count);
  enqueue_work(core_idle_time_, time, costs_.frame_time * static_cast<int64_t>(frame_count));
}

TimePoint Machine::charge_write(TimePoint time, Role peer_role, size_t byte_count) {
  const Duration transmit_time = costs_.transmit_byte_time * static_cast<int64_t>(byte_count);
  // Both start at `time`, so that a busy client thread does not block the interface for node links.
  return std::max(charge_socket_call(time, peer_role, byte_count),
                  enqueue_work(interface_idle_time_, time, transmit_time));
}

TimePoint Machine::charge_link_thread(TimePoint time, Role peer_role, Duration cost) {
  return enqueue_work(peer_role == Role::kClient ? client_thread_idle_time_ : core_idle_time_, time,
                      cost);
}

TimePoint Machine::charge_socket_call(TimePoint time, Role peer_role, size_t byte_count) {
  return charge_link_thread(
      time, peer_role,
      costs_.socket_call_time + costs_.byte_time * static_cast<int64_t>(byte_count));
}

}  // namespace fenceline::simulation
