#include "net/tls_host.h"

#include <bit>
#include <ctime>
#include <set>

#include "base/error.h"
#include "base/overloaded.h"
#include "base/version.h"
#include "net/process_metrics.h"

namespace fenceline::net {
namespace {

// These bound the work that peers can cause on the host's thread and in its log.
constexpr Duration kMinStatusInterval = std::chrono::milliseconds(5);
constexpr Duration kMinRefusalLogInterval = std::chrono::seconds(1);

PollEagerness select_poll_eagerness(wire::LatencyRole role) {
  if (role == wire::LatencyRole::kOffCommitPath) {
    return PollEagerness::kNever;
  }
  return role == wire::LatencyRole::kOnCommitPath ? PollEagerness::kLow : PollEagerness::kHigh;
}

}  // namespace

TlsHost::TlsHost(EventLoop& loop, Dialer& dialer, const crypto::PrivateKey& key,
                 HostOptions options)
    : loop_(loop),
      poll_task_(loop, [this] { poll_endpoint(); }),
      poll_timer_(loop, [this] { request_poll(); }),
      status_timer_(loop, [this] { answer_status_requests(); }),
      dialer_(dialer),
      options_(std::move(options)),
      identity_(std::make_shared<TlsIdentity>(key, options_.cluster_id, options_.link_formats,
                                              options_.certified_key, options_.durability)) {}

TlsHost::~TlsHost() = default;

void TlsHost::start(wire::Endpoint& endpoint) {
  endpoint_ = &endpoint;
  request_poll();
}

Result<uint16_t> TlsHost::listen(const ListenOptions& options) {
  LinkObserver& observer = *this;
  auto listener = std::make_unique<Listener>(loop_, observer, options);
  Result<uint16_t> port = listener->start(
      identity_, [this, source = listener.get()](Result<AuthenticatedStream> result) {
        handle_accept_result(*source, std::move(result));
      });
  FENCELINE_RETURN_IF_ERROR(port);
  if (listener->get_io_threads().size() > 1) {
    offloader_ = std::make_unique<LinkOffloader>(loop_, listener->get_io_threads());
  }
  listeners_.push_back(std::move(listener));
  return port;
}

void TlsHost::request_poll() { poll_task_.schedule(); }

void TlsHost::close_all_links() {
  for (const auto& [id, record] : links_) {
    close_link(id);
  }
}

Metrics TlsHost::collect_metrics() const {
  Metrics metrics;
  endpoint_->collect_metrics(metrics);
  const size_t datagram_link_count = std::ranges::count_if(links_, [](const auto& entry) {
    return entry.second.peer.role != Role::kClient &&
           entry.second.link->is_node_sending_datagrams();
  });
  metrics.add_gauge("newest_format", options_.link_formats.newest);
  metrics.add_gauge("open_links", links_.size());
  metrics.add_gauge("node_links_offloaded", offloader_ && offloader_->is_offloading());
  metrics.add_gauge("node_links_on_datagrams", datagram_link_count);
  uint64_t sent_bytes = sent_bytes_;
  uint64_t send_count = send_count_;
  for (const IoThread* thread : shard_threads_) {
    sent_bytes += thread->get_shard_sent_bytes();
    send_count += thread->get_shard_send_count();
  }
  metrics.add_counter("sent_bytes_total", sent_bytes);
  metrics.add_counter("sends_total", send_count);
  metrics.add_counter("refused_connections_total", refusal_count_);
  for (size_t index = 0; index < close_counts_.size(); ++index) {
    metrics.add_counter("closed_links_total", close_counts_[index],
                        {"cause", std::string(to_string(static_cast<CloseCause>(index)))});
  }
  collect_process_metrics(metrics);
  return metrics;
}

TimePoint TlsHost::get_time() const { return loop_.get_time(); }

WallTime TlsHost::get_wall_time() const { return std::chrono::system_clock::now(); }

Duration TlsHost::get_uptime() const {
  timespec time{};
  FENCELINE_CHECK(::clock_gettime(CLOCK_BOOTTIME, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void TlsHost::fill_random(MutableByteView output) { crypto::fill_random(output); }

Duration TlsHost::get_receive_delay() const {
  Duration delay{};
  for (const std::unique_ptr<Listener>& listener : listeners_) {
    for (const std::unique_ptr<IoThread>& thread : listener->get_io_threads()) {
      delay = std::max(delay, thread->get_receive_delay());
    }
  }
  return delay;
}

void TlsHost::write_log(wire::LogLevel level, std::string_view message) {
  if (options_.write_log) {
    options_.write_log(level, message);
  }
}

void TlsHost::connect(Principal peer, const wire::Address& address, const crypto::PublicKey& key) {
  if (const auto existing = outgoing_peers_.find(peer); existing != outgoing_peers_.end()) {
    const DialRequest& request = existing->second.redialer->get_request();
    if (request.address == address && request.pinned_key == key) {
      return;
    }
    disconnect(peer);
  }
  outgoing_peers_[peer].redialer = std::make_unique<Redialer>(
      loop_, dialer_, DialRequest{address, key, options_.outgoing_link_class, identity_},
      [this, peer](Result<AuthenticatedStream> result) {
        handle_dial_result(peer, std::move(result));
      });
}

void TlsHost::disconnect(Principal peer) {
  if (const auto removed = outgoing_peers_.extract(peer)) {
    close_link(removed.mapped().link);
  }
}

void TlsHost::close_link(wire::LinkId link) { on_link_failed(link, CloseCause::kLocal); }

MutableByteView TlsHost::allocate_frame(wire::LinkId link, size_t size) {
  return queue_frame(link, size, &Link::allocate_frame);
}

MutableByteView TlsHost::allocate_unreliable_frame(wire::LinkId link, size_t size) {
  return queue_frame(link, size, &Link::allocate_unreliable_frame);
}

MutableByteView TlsHost::queue_frame(wire::LinkId link, size_t size,
                                     MutableByteView (Link::*allocate)(size_t)) {
  LinkRecord* record = find_open_link(link);
  if (record == nullptr) {
    discarded_frame_.resize(size);
    return discarded_frame_;
  }
  record_output(link, *record, size);
  return std::invoke(allocate, record->link, size);
}

void TlsHost::send_shared_frame(wire::LinkId link, ByteView head, const wire::SharedBytes& tail) {
  if (LinkRecord* record = find_open_link(link);
      record != nullptr && record->link->try_send_shared_frame(head, tail)) {
    record_output(link, *record, head.size() + tail.bytes.size());
  } else {
    Host::send_shared_frame(link, head, tail);
  }
}

void TlsHost::record_output(wire::LinkId link, LinkRecord& record, size_t size) {
  if (!std::exchange(record.is_unflushed, true)) {
    unflushed_links_.push_back(link);
  }
  if (offloader_ && record.peer.role == Role::kMemoryNode) {
    offloader_->record_memory_frame(size);
  }
  sent_bytes_ += size;
}

size_t TlsHost::get_backlog_bytes(wire::LinkId link) const {
  const auto record = links_.find(link);
  return record == links_.end() ? 0 : record->second.link->get_backlog_bytes();
}

wire::SendProgress TlsHost::get_send_progress(wire::LinkId link) const {
  const auto record = links_.find(link);
  if (record == links_.end()) {
    return {};
  }
  const wire::SendProgress progress = record->second.link->get_send_progress();
  const auto peer = outgoing_peers_.find(record->second.peer);
  if (peer == outgoing_peers_.end()) {
    return progress;
  }
  return record->second.send_progress.aggregate_sample(
      peer->second.redialer->get_request().pinned_key, progress, get_time());
}

void TlsHost::set_reading(wire::LinkId link, bool is_enabled) {
  if (LinkRecord* record = find_open_link(link)) {
    record->link->set_reading(is_enabled);
  }
}

uint64_t TlsHost::get_received_byte_count(wire::LinkId link) const {
  const auto record = links_.find(link);
  return record == links_.end() ? 0 : record->second.link->get_received_byte_count();
}

FormatLevel TlsHost::get_link_format(wire::LinkId link) const {
  const wire::LinkFormats formats = options_.link_formats;
  const auto record = formats.oldest == formats.newest ? links_.end() : links_.find(link);
  return record == links_.end() ? formats.oldest : record->second.format;
}

size_t TlsHost::start_shards(const wire::ShardFactory& create_shard) {
  for (const std::unique_ptr<Listener>& listener : listeners_) {
    for (const std::unique_ptr<IoThread>& thread : listener->get_io_threads()) {
      thread->start_shard(
          create_shard, std::bind_front(&TlsHost::handle_shard_frame, this, shard_threads_.size()));
      shard_threads_.push_back(thread.get());
    }
  }
  return shard_threads_.size();
}

wire::ShardRoute TlsHost::get_shard_route(wire::LinkId link) const {
  const auto record = links_.find(link);
  if (record == links_.end()) {
    return {.link = link};
  }
  const auto thread = std::ranges::find(shard_threads_, record->second.fixed_thread);
  FENCELINE_CHECK(thread != shard_threads_.end());
  return {static_cast<uint32_t>(thread - shard_threads_.begin()), link};
}

MutableByteView TlsHost::allocate_shard_frame(uint32_t shard_index, size_t size) {
  return shard_threads_[shard_index]->append_command(IoCommand::kShardFrame, {}, size);
}

void TlsHost::handle_shard_frame(uint32_t shard_index, ByteView frame) {
  loop_.record_traffic();
  if (offloader_ && latency_role_ == wire::LatencyRole::kOrderDestination) {
    offloader_->record_client_frame(frame.size());
  }
  endpoint_->on_shard_frame(shard_index, frame);
  request_poll();
}

void TlsHost::on_frame(wire::LinkId link, ByteView frame) {
  const LinkRecord* record = find_open_link(link);
  if (record == nullptr) {
    return;
  }
  loop_.record_traffic();
  if (offloader_ && latency_role_ == wire::LatencyRole::kOrderDestination &&
      record->peer.role == Role::kClient) {
    offloader_->record_client_frame(frame.size());
  } else if (offloader_ && record->peer.role == Role::kMemoryNode) {
    offloader_->record_memory_frame(frame.size());
  }
  if (listeners_.empty() || frame.empty() || frame[0] > ReaderListRequest::kType ||
      !handle_host_frame(link, record->peer.role, frame)) {
    endpoint_->on_frame(link, frame);
    request_poll();
  }
}

bool TlsHost::handle_host_frame(wire::LinkId link, Role sender, ByteView frame) {
  using HostMessage = std::variant<wire::StatusRequest, ReaderAnnouncement, ReaderListRequest>;
  const Overloaded handle{[&](wire::StatusRequest /*request*/) {
                            if (std::ranges::count(status_requesters_, link) == 0) {
                              status_requesters_.push_back(link);
                              status_timer_.set_deadline(next_status_time_);
                            }
                            return true;
                          },
                          [&](const ReaderAnnouncement& reader) {
                            return sender == Role::kSubscriber &&
                                   readers_.emplace(link, reader).second;
                          },
                          [&](ReaderListRequest /*request*/) {
                            if (sender == Role::kOperator) {
                              std::set<ReaderAnnouncement> distinct;
                              for (const auto& [reader_link, reader] : readers_) {
                                distinct.insert(reader);
                              }
                              send(link, ReaderListReply{{distinct.begin(), distinct.end()}});
                              request_poll();
                            }
                            return sender == Role::kOperator;
                          }};
  const std::optional<HostMessage> message =
      frame.size() <= ReaderAnnouncement::kMaxFrameBytes
          ? wire::decode_message<HostMessage>(frame, get_link_format(link))
          : std::nullopt;
  return message && std::visit(handle, *message);
}

void TlsHost::on_backlog_changed(wire::LinkId /*link*/, size_t /*backlog_bytes*/) {
  request_poll();
}

void TlsHost::on_link_failed(wire::LinkId link, CloseCause cause) {
  if (LinkRecord* record = find_open_link(link)) {
    record->close_cause = cause;
    ++close_counts_[static_cast<size_t>(cause)];
    closing_links_.push_back(link);
    request_poll();
  }
}

TlsHost::LinkRecord* TlsHost::find_open_link(wire::LinkId link) {
  const auto record = links_.find(link);
  return record == links_.end() || record->second.close_cause ? nullptr : &record->second;
}

void TlsHost::handle_dial_result(Principal peer, Result<AuthenticatedStream> result) {
  if (!result) {
    report_dial_failure(peer, result.error());
    return;
  }
  if (!result->stream) {
    report_dial_failure(peer, {ErrorCode::kUnauthorized,
                               "the peer's key differs from the key in cluster.toml; if the node "
                               "was replaced, copy the current cluster.toml"});
    if (result->certified_key) {
      endpoint_->on_unexpected_key(peer, *result->certified_key);
    }
    return;
  }
  const wire::LinkId id{++last_link_id_};
  outgoing_peers_.at(peer).link = id;
  add_link({.id = id,
            .link_class = options_.outgoing_link_class,
            .stream = std::move(result->stream),
            .datagram_route = result->datagram_route,
            .cleanup_queue = &dialer_.get_cleanup_queue()},
           nullptr, peer, /*is_outgoing=*/true, result->format);
}

void TlsHost::report_dial_failure(Principal peer, const Error& cause) {
  const Redialer& redialer = *outgoing_peers_.at(peer).redialer;
  const Error error{cause.code,
                    fmt::format("cannot connect to {} at {}: {}", to_string(peer),
                                to_string(redialer.get_request().address), cause.message)};
  // Nodes that start together miss each other a few times, which is not worth a warning.
  constexpr uint64_t kLoggedFailureNumber = 8;
  if (redialer.get_failure_count() == kLoggedFailureNumber) {
    write_log(wire::LogLevel::kWarning, error.message);
  }
  endpoint_->on_connect_failed(peer, error);
  request_poll();
}

void TlsHost::handle_accept_result(Listener& listener, Result<AuthenticatedStream> result) {
  if (!result) {
    record_refusal(result.error().message);
    return;
  }
  IncomingStream incoming{&listener, std::move(*result)};
  const bool is_client_port = listener.get_link_class() == LinkClass::kClient;
  if (is_client_port && !admissions_.is_full() &&
      !endpoint_->identify_peer(incoming.handshake.peer_key)) {
    admissions_.add_attempt(*endpoint_, get_time(), std::move(incoming));
    request_poll();
  } else {
    finish_admission(std::move(incoming), /*can_refuse_key=*/!is_client_port);
  }
}

void TlsHost::finish_admission(IncomingStream incoming, bool can_refuse_key) {
  Listener& listener = *incoming.listener;
  std::optional<Principal> peer = endpoint_->identify_peer(incoming.handshake.peer_key);
  if (const auto& key = incoming.handshake.certified_key;
      !peer && key && key->key == incoming.handshake.peer_key) {
    peer = endpoint_->identify_certified_peer(*key);
  }
  if (!peer && !can_refuse_key) {
    // At a standby site this recurs for every waiting client, until the promotion.
    if (std::has_single_bit(refusal_count_ + 1)) {
      record_refusal(
          "the peer's key is unknown, and this replica has not read the current registry");
    } else {
      ++refusal_count_;
    }
    return;
  }
  // A client at the node port would get a node's frame and backlog limits.
  if (!peer || (peer->role == Role::kClient && listener.get_link_class() != LinkClass::kClient)) {
    listener.refuse_stream(std::move(incoming.handshake.stream),
                           endpoint_->is_key_revoked(incoming.handshake.peer_key)
                               ? Admission::kRevoked
                               : Admission::kRefused);
    record_refusal(peer ? "a client dialled the node port"
                        : "the peer's key is unknown or revoked");
    return;
  }
  const wire::LinkId id{++last_link_id_};
  add_link(listener.accept_stream(id, std::move(incoming.handshake.stream)),
           listener.choose_io_thread(latency_role_ == wire::LatencyRole::kOrderDestination), *peer,
           /*is_outgoing=*/false, incoming.handshake.format);
}

void TlsHost::record_refusal(std::string_view reason) {
  ++refusal_count_;
  if (get_time() >= next_refusal_log_time_) {
    next_refusal_log_time_ = get_time() + kMinRefusalLogInterval;
    write_log(wire::LogLevel::kWarning, fmt::format("an incoming connection failed: {}", reason));
  }
}

void TlsHost::add_link(ConnectionSetup setup, IoThread* io_thread, Principal peer, bool is_outgoing,
                       FormatLevel format) {
  const wire::LinkId id = setup.id;
  setup.format = format;
  const Duration interval = get_link_limits(setup.link_class).heartbeat_interval;
  // Thousands of client links open in one round, and their heartbeats must not share one too.
  const Duration phase = setup.link_class == LinkClass::kClient
                             ? Duration(generate_random<uint64_t>() % interval.count())
                             : Duration::zero();
  setup.heartbeats = std::make_shared<HeartbeatMonitor>(is_outgoing, interval, get_time() - phase);
  if (setup.link_class == LinkClass::kNode) {
    setup.node_channel = std::make_shared<NodeChannel>(
        *setup.stream, is_outgoing ? TlsRole::kClient : TlsRole::kServer);
  }
  LinkOffloader* offloader =
      setup.link_class == LinkClass::kNode && io_thread == nullptr ? offloader_.get() : nullptr;
  LinkObserver& observer = *this;
  auto link = std::make_shared<MovableLink>(
      loop_, observer, std::move(setup),
      offloader != nullptr ? offloader->choose_thread(peer) : io_thread);
  if (offloader != nullptr) {
    offloader->add_link(peer, link);
  }
  links_.emplace(id, LinkRecord{std::move(link), peer, io_thread, format});
  if (options_.is_log_reader) {
    send(id, ReaderAnnouncement{get_process_name(), get_version(), options_.link_formats.newest});
  }
  endpoint_->on_link_up(id, peer, is_outgoing);
  request_poll();
}

void TlsHost::poll_endpoint() {
  remove_closing_links();
  const TimePoint endpoint_time = endpoint_->poll();
  const TimePoint admission_time =
      admissions_.poll(*endpoint_, get_time(), std::bind_front(&TlsHost::finish_admission, this));
  poll_timer_.set_deadline(std::min(endpoint_time, admission_time));
  latency_role_ = endpoint_->get_latency_role();
  loop_.set_poll_eagerness(select_poll_eagerness(latency_role_));
  flush_links();
}

void TlsHost::remove_closing_links() {
  // on_link_down can append to closing_links_, which invalidates iterators.
  for (size_t index = 0; index < closing_links_.size(); ++index) {
    const wire::LinkId id = closing_links_[index];
    const LinkRecord record = std::move(links_.extract(id).mapped());
    record.link->flush();
    const auto outgoing = outgoing_peers_.find(record.peer);
    if (outgoing != outgoing_peers_.end() && outgoing->second.link == id) {
      outgoing->second.redialer->schedule_redial();
      write_log(wire::LogLevel::kInfo,
                fmt::format("the link to {} closed (cause: {})", to_string(record.peer),
                            to_string(*record.close_cause)));
    }
    readers_.erase(id);
    endpoint_->on_link_down(id);
  }
  closing_links_.clear();
}

void TlsHost::answer_status_requests() {
  const wire::StatusReply reply{collect_metrics()};
  for (const wire::LinkId link : std::exchange(status_requesters_, {})) {
    send(link, reply);
  }
  next_status_time_ = get_time() + kMinStatusInterval;
  request_poll();
}

void TlsHost::flush_links() {
  if (offloader_) {
    offloader_->offload_if_loaded();
  }
  // The I/O threads go first, so that their system calls overlap with this thread's.
  for (const std::unique_ptr<Listener>& listener : listeners_) {
    listener->publish_commands();
  }
  for (const wire::LinkId id : unflushed_links_) {
    if (const auto record = links_.find(id); record != links_.end()) {
      record->second.is_unflushed = false;
      record->second.link->flush();
      loop_.record_traffic();
    }
  }
  send_count_ += unflushed_links_.size();
  unflushed_links_.clear();
}

}  // namespace fenceline::net
