#include "simulation/process.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/core.h>

#include "base/check.h"

#include "simulation/release.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRoundSpacing = 5us;
constexpr Duration kMaxRoundSpacing = 50us;
constexpr Duration kMaxHandshakeTime = 2ms;
constexpr WallTime kStartWallTime{1'800'000'000s};
// A core that queued this much in one round may be waiting for the backlog to shrink.
constexpr size_t kMinBulkBytes = 4 * kKiB;
constexpr size_t kMaxDatagramFrameBytes = 1400;

}  // namespace

Process::Process(Network& network, ProcessIdentity identity)
    : network_(network), identity_(std::move(identity)) {
  network_.add_process(*this, !identity_.listen_addresses.empty());
}

void Process::start() {
  if (is_running()) {
    return;
  }
  write_trace("start");
  endpoint_ = create_endpoint();
  request_round();
}

void Process::crash() {
  if (is_running()) {
    write_trace("crash");
    stop(Duration::zero());
  }
}

void Process::cut_power() {
  write_trace("power cut");
  if (is_running()) {
    stop(network_.get_options().dead_link_timeout);
  }
  on_power_cut();
}

void Process::restart() {
  crash();
  start();
}

void Process::pause() {
  if (is_running() && !is_paused_) {
    write_trace("pause");
    is_paused_ = true;
    next_round_time_ = kNoDeadline;
  }
}

void Process::resume() {
  if (is_paused_) {
    write_trace("resume");
    is_paused_ = false;
    request_round();
  }
}

Metrics Process::get_metrics() const {
  Metrics metrics;
  if (is_running()) {
    endpoint_->collect_metrics(metrics);
  }
  return metrics;
}

uint64_t Process::get_metric(std::string_view name, std::string_view label_value) const {
  const Metrics metrics = get_metrics();
  if (is_running() && !metrics.contains(name)) {
    throw std::invalid_argument(fmt::format("{} exports no metric named {}", get_name(), name));
  }
  return metrics.get_value(name, label_value);
}

void Process::request_round(TimePoint time) {
  time = std::max({time, busy_until_, get_time()});
  if (!is_running() || is_paused_ || time >= next_round_time_) {
    return;
  }
  next_round_time_ = time;
  network_.get_scheduler().schedule_after(time - get_time(), [this] {
    if (next_round_time_ == get_time()) {
      run_round();
    }
  });
}

TimePoint Process::get_time() const { return network_.get_scheduler().get_time(); }

WallTime Process::get_wall_time() const {
  return kStartWallTime + network_.get_scheduler().get_elapsed_time() + clock_skew_;
}

void Process::fill_random(MutableByteView output) { network_.get_random().fill_bytes(output); }

void Process::write_log(wire::LogLevel /*level*/, std::string_view message) {
  write_trace(message);
}

void Process::connect(Principal peer, const wire::Address& address, const crypto::PublicKey& key) {
  const auto target = dial_targets_.find(peer);
  if (target != dial_targets_.end() && target->second.address == address &&
      target->second.key == key) {
    return;
  }
  disconnect(peer);
  const TimePoint attempt_time = draw_dial_time(kMaxHandshakeTime);
  dial_targets_[peer] = {address, key, attempt_time};
  request_round(attempt_time);
}

void Process::disconnect(Principal peer) {
  if (const auto target = dial_targets_.extract(peer)) {
    close_link(target.mapped().link);
  }
}

void Process::close_link(wire::LinkId link) {
  if (Socket* socket = find_socket(link)) {
    socket->is_closed = true;
    activate_socket(*socket);
  }
}

MutableByteView Process::allocate_frame(wire::LinkId link, size_t size) {
  Socket* socket = find_socket(link);
  if (socket == nullptr || socket->is_closed) {
    discarded_frame_.resize(size);
    return discarded_frame_;
  }
  if (!is_in_round_) {
    request_round();
  }
  active_sockets_.try_emplace(link, socket);
  socket->unsent_bytes += size;
  return socket->unsent_frames.emplace_back(size);
}

MutableByteView Process::allocate_unreliable_frame(wire::LinkId link, size_t size) {
  const MutableByteView frame = allocate_frame(link, size);
  if (Socket* socket = find_socket(link);
      network_.get_options().datagrams && size <= kMaxDatagramFrameBytes && socket != nullptr &&
      !socket->is_closed && (socket->is_outgoing || socket->was_last_input_datagram)) {
    socket->unsent_datagrams.push_back(std::move(socket->unsent_frames.back()));
    socket->unsent_frames.pop_back();
  }
  return frame;
}

size_t Process::get_backlog_bytes(wire::LinkId link) const {
  const Socket* socket = find_socket(link);
  return socket == nullptr ? 0 : socket->unsent_bytes + network_.get_backlog_bytes(*socket);
}

const Release& Process::get_release() const {
  return release_ != nullptr ? *release_ : get_linked_release();
}

FormatLevel Process::get_newest_link_format() const { return get_release().newest_format; }

FormatLevel Process::get_link_format(wire::LinkId link) const {
  const Socket* socket = find_socket(link);
  return socket != nullptr ? socket->format : wire::kCurrentFormat;
}

void Process::set_reading(wire::LinkId link, bool is_enabled) {
  if (Socket* socket = find_socket(link)) {
    socket->is_reading = is_enabled;
    request_round(socket->get_ready_time());
  }
}

bool Process::is_listening(const wire::Address& address) const {
  const std::vector<wire::Address>& addresses = identity_.listen_addresses;
  return is_running() && std::find(addresses.begin(), addresses.end(), address) != addresses.end();
}

wire::Endpoint& Process::get_endpoint() const {
  FENCELINE_CHECK(is_running());
  return *endpoint_;
}

void Process::add_socket(std::shared_ptr<Socket> socket) {
  ++last_link_.value;
  if (socket->is_outgoing) {
    DialTarget& target = dial_targets_.at(socket->peer);
    target.link = last_link_;
    target.next_attempt_time = kNoDeadline;
  }
  socket->link = last_link_;
  activate_socket(*socket);
  sockets_.emplace(last_link_, std::move(socket));
}

void Process::activate_socket(Socket& socket) {
  active_sockets_.try_emplace(socket.link, &socket);
  request_round(get_service_time(socket));
}

void Process::write_trace(std::string_view message) const {
  network_.get_scheduler().write_trace(get_name(), message);
}

void Process::stop(Duration detection_delay) {
  FENCELINE_CHECK(!is_in_round_);
  endpoint_ = nullptr;
  destroy_endpoint();
  for (const auto& [link, socket] : sockets_) {
    network_.send_end_of_stream(*socket, detection_delay, /*is_lossy=*/true);
  }
  active_sockets_.clear();
  sockets_.clear();
  machine_.discard_queued_work();
  dial_targets_.clear();
  is_paused_ = false;
  next_round_time_ = kNoDeadline;
}

void Process::run_round() {
  Random& random = network_.get_random();
  next_round_time_ = kNoDeadline;
  if (machine_.get_core_idle_time() > get_time()) {
    request_round(machine_.get_core_idle_time());
    return;
  }
  is_in_round_ = true;
  busy_until_ = get_time() + random.draw_duration(kMinRoundSpacing, kMaxRoundSpacing);
  dial_peers();
  std::vector<wire::LinkId> ready_links;
  for (const auto& [link, socket] : active_sockets_) {
    if (get_service_time(*socket) <= get_time()) {
      ready_links.push_back(link);
    }
  }
  for (const wire::LinkId link : random.draw_sample(std::move(ready_links), sockets_.size())) {
    // An earlier link of this round can have saturated the client thread.
    if (Socket& socket = *sockets_.at(link); get_service_time(socket) <= get_time()) {
      deliver_events(link, socket);
    }
  }
  const TimePoint deadline = endpoint_->poll();
  for (const auto& [link, socket] : active_sockets_) {
    flush_frames(*socket);
  }
  std::erase_if(active_sockets_, [](const auto& entry) {
    return entry.second->packets.empty() && entry.second->get_ready_time() == kNoDeadline;
  });
  on_round_end();
  is_in_round_ = false;
  request_round(std::min(deadline, get_next_event_time()));
}

void Process::dial_peers() {
  // on_connect_failed can change dial_targets_, so each attempt searches again.
  const auto is_due = [this](const auto& target) {
    return target.second.next_attempt_time <= get_time();
  };
  while (true) {
    const auto due = std::find_if(dial_targets_.begin(), dial_targets_.end(), is_due);
    if (due == dial_targets_.end()) {
      return;
    }
    const Principal peer = due->first;
    DialTarget& target = due->second;
    target.next_attempt_time = draw_dial_time(network_.get_options().redial_interval);
    if (const auto failure =
            network_.open_link(*this, peer, target.address, target.key, target.admission)) {
      endpoint_->on_connect_failed(peer, failure->error);
      if (failure->unexpected_key) {
        endpoint_->on_unexpected_key(peer, *failure->unexpected_key);
      }
    } else if (target.admission) {
      target.next_attempt_time = get_time() + kMaxHandshakeTime;
    }
  }
}

Duration Process::get_receive_delay() const {
  const bool has_queue = machine_.get_client_read_time() > get_time();
  return has_queue ? std::max(receive_delay_, Duration::zero()) : Duration::zero();
}

void Process::deliver_events(wire::LinkId link, Socket& socket) {
  if (!socket.is_announced) {
    socket.is_announced = true;
    machine_.charge_handshake(get_time(), socket.peer.role);
    endpoint_->on_link_up(link, socket.peer, socket.is_outgoing);
  }
  if (socket.queued_bytes > network_.get_options().socket_buffer_bytes) {
    socket.remote_process->request_round();  // Its backlog shrinks.
  }
  if (socket.peer.role == Role::kClient && !socket.packets.empty()) {
    const TimePoint ready_time = socket.get_ready_time();
    receive_delay_ = ready_time == TimePoint::min() ? Duration::zero() : get_time() - ready_time;
  }
  size_t frame_count = 0;
  size_t byte_count = 0;
  while (!socket.is_closed && socket.get_ready_time() <= get_time()) {
    const std::optional<Bytes> frame = std::move(socket.packets.front().frame);
    socket.was_last_input_datagram = socket.packets.front().is_datagram;
    socket.packets.pop_front();
    if (frame) {
      socket.queued_bytes -= frame->size();
      socket.window_bytes -= frame->size();
      ++frame_count;
      byte_count += frame->size();
      on_frame_received(socket.peer, *frame);
      endpoint_->on_frame(link, *frame);
    } else {
      socket.is_closed = true;
    }
  }
  if (frame_count > 0) {
    machine_.charge_read(get_time(), socket.peer.role, frame_count, byte_count);
    network_.transmit_packets(socket);
  }
  if (socket.is_closed) {
    remove_socket(link, socket);
  }
}

void Process::remove_socket(wire::LinkId link, Socket& socket) {
  flush_frames(socket);
  network_.send_end_of_stream(socket, Duration::zero(), /*is_lossy=*/false);
  const auto target = dial_targets_.find(socket.peer);
  if (target != dial_targets_.end() && target->second.link == link) {
    target->second.next_attempt_time = draw_dial_time(kMaxHandshakeTime);
  }
  active_sockets_.erase(link);
  sockets_.erase(link);
  endpoint_->on_link_down(link);
}

void Process::flush_frames(Socket& socket) {
  if (socket.unsent_frames.empty() && socket.unsent_datagrams.empty()) {
    return;
  }
  if (socket.unsent_bytes >= kMinBulkBytes) {
    request_round();  // The backlog shrinks.
  }
  const TimePoint departure_time =
      machine_.charge_write(get_time(), socket.peer.role, socket.unsent_bytes);
  for (Bytes& frame : socket.unsent_frames) {
    on_frame_sent(frame);
    network_.send_frame(socket, std::move(frame), departure_time);
  }
  for (const Bytes& frame : std::exchange(socket.unsent_datagrams, {})) {
    on_frame_sent(frame);
    network_.send_datagram(socket, frame, departure_time);
  }
  socket.unsent_frames.clear();
  socket.unsent_bytes = 0;
  peak_backlog_bytes_ = std::max(peak_backlog_bytes_, network_.get_backlog_bytes(socket));
}

TimePoint Process::get_service_time(const Socket& socket) const {
  const TimePoint ready_time = socket.get_ready_time();
  return socket.peer.role == Role::kClient ? std::max(ready_time, machine_.get_client_read_time())
                                           : ready_time;
}

TimePoint Process::get_next_event_time() const {
  TimePoint time = kNoDeadline;
  for (const auto& [link, socket] : active_sockets_) {
    time = std::min(time, get_service_time(*socket));
  }
  for (const auto& [peer, target] : dial_targets_) {
    time = std::min(time, target.next_attempt_time);
  }
  return time;
}

TimePoint Process::draw_dial_time(Duration max_delay) const {
  return get_time() + network_.get_random().draw_duration(max_delay / 4, max_delay);
}

Socket* Process::find_socket(wire::LinkId link) const {
  const auto socket = sockets_.find(link);
  return socket == sockets_.end() ? nullptr : socket->second.get();
}

}  // namespace fenceline::simulation
