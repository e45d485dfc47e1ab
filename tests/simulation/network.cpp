#include "simulation/network.h"

#include <algorithm>

#include "base/error.h"
#include "simulation/process.h"
#include "simulation/release.h"
#include "wire/admission_queue.h"
#include "wire/key_refusal.h"

namespace fenceline::simulation {
namespace {

bool contains_process(const ProcessGroup& group, const Process* process) {
  return std::find(group.begin(), group.end(), process) != group.end();
}

// The sockets on which `receivers` get frames from `senders`.
std::vector<std::shared_ptr<Socket>> find_sockets(const ProcessGroup& senders,
                                                  const ProcessGroup& receivers) {
  std::vector<std::shared_ptr<Socket>> sockets;
  for (const Process* receiver : receivers) {
    for (const auto& [link, socket] : receiver->get_sockets()) {
      if (contains_process(senders, socket->remote_process)) {
        sockets.push_back(socket);
      }
    }
  }
  return sockets;
}

void reset_link(Socket& socket) {
  for (Socket* end : {&socket, socket.remote_socket.lock().get()}) {
    if (end != nullptr) {
      end->is_closed = true;
      end->owner->activate_socket(*end);
    }
  }
}

// Inserts `frame` before the packets that are still in flight.
void receive_datagram(Socket& socket, TimePoint now, const Bytes& frame) {
  if (socket.is_closed || socket.is_held || socket.cut_time || !socket.is_reading) {
    return;
  }
  const auto is_in_flight = [&](const Socket::Packet& packet) { return packet.arrival_time > now; };
  socket.packets.insert(std::ranges::find_if(socket.packets, is_in_flight),
                        {now, frame, /*is_datagram=*/true});
  socket.queued_bytes += frame.size();
  socket.window_bytes += frame.size();
  socket.owner->activate_socket(socket);
}

std::string join_names(const ProcessGroup& group) {
  std::string names;
  for (const Process* process : group) {
    names += (names.empty() ? "" : " ") + process->get_name();
  }
  return names;
}

}  // namespace

TimePoint Socket::get_ready_time() const {
  if (is_closed || !is_announced) {
    return TimePoint::min();
  }
  const bool is_blocked = packets.empty() || is_held || cut_time || !is_reading;
  return is_blocked ? kNoDeadline : packets.front().arrival_time;
}

ProcessGroup subtract_group(ProcessGroup group, const ProcessGroup& excluded) {
  std::erase_if(group, [&](const Process* process) { return contains_process(excluded, process); });
  return group;
}

void Network::cut_one_way(const ProcessGroup& senders, const ProcessGroup& receivers) {
  trace_fault("cut", senders, receivers);
  for (const Process* sender : senders) {
    for (const Process* receiver : receivers) {
      cut_routes_.emplace(sender, receiver);
    }
  }
  for (const auto& socket : find_sockets(senders, receivers)) {
    if (!socket->cut_time) {
      start_dead_link_timer(socket);
    }
  }
}

void Network::cut_both_ways(const ProcessGroup& left, const ProcessGroup& right) {
  cut_one_way(left, right);
  cut_one_way(right, left);
}

void Network::isolate_group(const ProcessGroup& group) {
  cut_both_ways(group, subtract_group(processes_, group));
}

void Network::restore_routes(const ProcessGroup& left, const ProcessGroup& right) {
  trace_fault("restore both ways", left, right);
  for (const auto& [senders, receivers] : {std::tie(left, right), std::tie(right, left)}) {
    for (const Process* sender : senders) {
      for (const Process* receiver : receivers) {
        cut_routes_.erase({sender, receiver});
      }
    }
    for (const auto& socket : find_sockets(senders, receivers)) {
      socket->cut_time.reset();
      socket->owner->request_round(scheduler_.get_time() + draw_delay(*socket));
    }
  }
}

void Network::set_extra_delay(const ProcessGroup& senders, const ProcessGroup& receivers,
                              Duration delay) {
  trace_fault(fmt::format("delay by {} us", delay / std::chrono::microseconds(1)), senders,
              receivers);
  for (const Process* sender : senders) {
    for (const Process* receiver : receivers) {
      extra_delays_[{sender, receiver}] = delay;
    }
  }
}

void Network::hold_frames(const ProcessGroup& senders, const ProcessGroup& receivers) {
  trace_fault("hold", senders, receivers);
  for (const auto& socket : find_sockets(senders, receivers)) {
    socket->is_held = true;
  }
}

void Network::release_frames(const ProcessGroup& senders, const ProcessGroup& receivers) {
  trace_fault("release", senders, receivers);
  for (const auto& socket : find_sockets(senders, receivers)) {
    socket->is_held = false;
    socket->owner->request_round(scheduler_.get_time() + draw_delay(*socket));
  }
}

void Network::reset_links(const ProcessGroup& left, const ProcessGroup& right) {
  trace_fault("reset both ways", left, right);
  for (const auto& sockets : {find_sockets(left, right), find_sockets(right, left)}) {
    for (const auto& socket : sockets) {
      reset_link(*socket);
    }
  }
}

void Network::disconnect_groups(const ProcessGroup& left, const ProcessGroup& right) {
  cut_both_ways(left, right);
  reset_links(left, right);
}

void Network::heal() {
  extra_delays_.clear();
  frame_filter_ = nullptr;
  restore_routes(processes_, processes_);
  release_frames(processes_, processes_);
}

void Network::add_process(Process& process, bool is_listener) {
  processes_.push_back(&process);
  if (is_listener) {
    listeners_.push_back(&process);
  }
}

std::optional<DialFailure> Network::open_link(Process& dialer, Principal peer,
                                              const wire::Address& address,
                                              const crypto::PublicKey& key,
                                              std::optional<PendingAdmission>& admission) {
  const std::optional<PendingAdmission> pending = std::exchange(admission, std::nullopt);
  Process* listener = find_listener(address);
  if (listener == nullptr) {
    return DialFailure{{ErrorCode::kUnavailable, "connection refused"}};
  }
  if (listener->is_paused() || cut_routes_.contains({&dialer, listener}) ||
      cut_routes_.contains({listener, &dialer})) {
    return DialFailure{{ErrorCode::kTimeout, "the handshake timed out"}};
  }
  if (listener->get_key().get_public_key() != key) {
    return DialFailure{{ErrorCode::kUnauthorized, "the peer's key differs"},
                       listener->get_certified_key()};
  }
  wire::Endpoint& endpoint = listener->get_endpoint();
  std::optional<Principal> identity = endpoint.identify_peer(dialer.get_key().get_public_key());
  if (const auto& certified_key = dialer.get_certified_key(); !identity && certified_key) {
    identity = endpoint.identify_certified_peer(*certified_key);
  }
  if (!identity) {
    if (dialer.get_principal().role != Role::kClient ||
        (pending && endpoint.has_passed_registry_barrier(pending->barrier))) {
      const bool is_revoked = endpoint.is_key_revoked(dialer.get_key().get_public_key());
      return DialFailure{{ErrorCode::kUnauthorized,
                          is_revoked ? wire::kKeyRevocationMessage : wire::kKeyRefusalMessage}};
    }
    if (pending && scheduler_.get_time() >= pending->deadline) {
      return DialFailure{{ErrorCode::kUnavailable, "the peer closed the connection"}};
    }
    admission = pending ? *pending
                        : PendingAdmission{endpoint.start_registry_barrier(),
                                           scheduler_.get_time() + wire::kAdmissionTimeout};
    listener->request_round();
    return std::nullopt;
  }
  const auto outgoing = std::make_shared<Socket>(
      Socket{.owner = &dialer, .remote_process = listener, .peer = peer, .is_outgoing = true});
  const auto incoming = std::make_shared<Socket>(Socket{
      .owner = listener, .remote_process = &dialer, .remote_socket = outgoing, .peer = *identity});
  outgoing->remote_socket = incoming;
  outgoing->format = incoming->format =
      std::min(dialer.get_newest_link_format(), listener->get_newest_link_format());
  dialer.add_socket(outgoing);
  listener->add_socket(incoming);
  return std::nullopt;
}

void Network::send_frame(Socket& source, Bytes frame, TimePoint departure_time) {
  const std::shared_ptr<Socket> destination = source.remote_socket.lock();
  if (!destination) {
    return;
  }
  observe_frame(source, *destination, frame);
  const bool is_from_client = destination->peer.role == Role::kClient;
  if (frame.size() > (is_from_client ? wire::kMaxClientFrameBytes : wire::kMaxFrameBytes) ||
      get_backlog_bytes(source) > options_.max_backlog_bytes) {
    trace_fault("frame or backlog over the limit", {source.owner}, {destination->owner});
    reset_link(source);
    return;
  }
  destination->queued_bytes += frame.size();
  enqueue_packet(*destination, std::move(frame), departure_time - scheduler_.get_time());
}

void Network::send_datagram(Socket& source, const Bytes& frame, TimePoint departure_time) {
  const std::shared_ptr<Socket> destination = source.remote_socket.lock();
  if (!destination) {
    return;
  }
  observe_frame(source, *destination, frame);
  const DatagramOptions options = options_.datagrams.value_or(DatagramOptions{});
  if (random_.draw_chance(options.loss_percent)) {
    return;
  }
  const int copy_count = random_.draw_chance(options.duplication_percent) ? 2 : 1;
  for (int index = 0; index < copy_count; ++index) {
    const TimePoint earliest_time = departure_time + draw_delay(*destination);
    const TimePoint arrival_time =
        earliest_time + random_.draw_duration({}, options.max_extra_delay);
    scheduler_.schedule_after(arrival_time - scheduler_.get_time(),
                              [weak_socket = source.remote_socket, arrival_time, frame] {
                                if (const std::shared_ptr<Socket> socket = weak_socket.lock()) {
                                  receive_datagram(*socket, arrival_time, frame);
                                }
                              });
  }
}

void Network::send_end_of_stream(Socket& source, Duration extra_delay, bool is_lossy) {
  const std::shared_ptr<Socket> destination = source.remote_socket.lock();
  if (!destination) {
    return;
  }
  if (is_lossy && !destination->is_held) {
    destination->packets.resize(random_.draw_between(0, destination->packets.size()));
    destination->blocked_packets.clear();
  }
  enqueue_packet(*destination, std::nullopt, extra_delay);
}

void Network::transmit_packets(Socket& destination) {
  std::list<Socket::Packet>& blocked = destination.blocked_packets;
  while (!blocked.empty() &&
         (!blocked.front().frame || destination.window_bytes < options_.receive_window_bytes)) {
    Socket::Packet& packet = destination.packets.emplace_back(std::move(blocked.front()));
    blocked.pop_front();
    packet.arrival_time =
        std::max(packet.arrival_time, scheduler_.get_time()) + draw_delay(destination);
    destination.window_bytes += packet.frame ? packet.frame->size() : 0;
  }
}

size_t Network::get_backlog_bytes(const Socket& source) const {
  const std::shared_ptr<Socket> destination = source.remote_socket.lock();
  const size_t queued_bytes = destination ? destination->queued_bytes : 0;
  return queued_bytes - std::min(queued_bytes, options_.socket_buffer_bytes);
}

Process* Network::find_listener(const wire::Address& address) {
  ProcessGroup listeners;
  std::copy_if(listeners_.begin(), listeners_.end(), std::back_inserter(listeners),
               [&](const Process* process) { return process->is_listening(address); });
  return listeners.empty() ? nullptr : random_.draw_element(listeners);
}

void Network::observe_frame(const Socket& source, Socket& destination, ByteView frame) {
  traffic_hash_ = traffic_hash_ * 31 + scheduler_.get_elapsed_time().count() +
                  std::hash<std::string_view>()(to_string_view(frame));
  if (frame_filter_ &&
      frame_filter_(*source.owner, *destination.owner, frame) == FrameAction::kHold) {
    destination.is_held = true;
  }
}

Duration Network::draw_delay(const Socket& destination) {
  Duration delay = random_.draw_duration(options_.min_delay, options_.max_delay);
  if (options_.delay_spike_period != 0 && random_.draw_below(options_.delay_spike_period) == 0) {
    delay += random_.draw_log_duration(options_.max_delay, options_.max_delay_spike);
  }
  for (Duration timeout = options_.retransmission_timeout;
       options_.loss_period != 0 && timeout < options_.dead_link_timeout &&
       random_.draw_below(options_.loss_period) == 0;
       timeout *= 2) {
    delay += timeout;
  }
  const auto extra_delay = extra_delays_.find({destination.remote_process, destination.owner});
  return extra_delay == extra_delays_.end() ? delay : delay + extra_delay->second;
}

void Network::enqueue_packet(Socket& destination, std::optional<Bytes> frame,
                             Duration extra_delay) {
  destination.blocked_packets.push_back({scheduler_.get_time() + extra_delay, std::move(frame)});
  transmit_packets(destination);
  destination.owner->activate_socket(destination);
}

void Network::start_dead_link_timer(const std::shared_ptr<Socket>& socket) {
  socket->cut_time = scheduler_.get_time();
  scheduler_.schedule_after(options_.dead_link_timeout,
                            [weak_socket = std::weak_ptr(socket), cut_time = socket->cut_time] {
                              const std::shared_ptr<Socket> cut_socket = weak_socket.lock();
                              if (cut_socket && cut_socket->cut_time == cut_time) {
                                reset_link(*cut_socket);
                              }
                            });
}

void Network::trace_fault(std::string_view fault, const ProcessGroup& senders,
                          const ProcessGroup& receivers) const {
  const auto describe_group = [this](const ProcessGroup& group) {
    const ProcessGroup others = subtract_group(processes_, group);
    if (others.empty()) {
      return std::string("all");
    }
    return others.size() < group.size() ? "all but " + join_names(others) : join_names(group);
  };
  scheduler_.write_trace("network", fmt::format("{}: [{}] -> [{}]", fault, describe_group(senders),
                                                describe_group(receivers)));
}

}  // namespace fenceline::simulation
