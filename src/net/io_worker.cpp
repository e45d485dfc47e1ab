#include "net/io_worker.h"

namespace fenceline::net {
namespace {

constexpr size_t kMinSendsPerRound = 6;
constexpr size_t kSendQueueDivisor = 4;

}  // namespace

IoWorker::IoWorker(EventLoop& loop, BatchChannel& events,
                   std::unique_ptr<DatagramPort> datagram_port)
    : loop_(loop),
      events_(events),
      datagram_port_(std::move(datagram_port)),
      flush_task_(loop,
                  [this] {
                    if (shard_) {
                      shard_timer_.set_deadline(shard_->poll());
                    }
                    publish_events();
                    flush_links();
                  }),
      shard_timer_(loop, [this] { schedule_flush(); }) {}

void IoWorker::enqueue_shard(std::unique_ptr<wire::Shard> shard) {
  const std::lock_guard lock(argument_mutex_);
  enqueued_shard_ = std::move(shard);
}

void IoWorker::enqueue_setup(ConnectionSetup setup) {
  const std::lock_guard lock(argument_mutex_);
  setups_.push_back(std::move(setup));
}

void IoWorker::enqueue_shared_bytes(const wire::SharedBytes& bytes) {
  const std::lock_guard lock(argument_mutex_);
  shared_bytes_.push_back(bytes);
}

template <typename T>
T IoWorker::dequeue_argument(std::deque<T>& queue) {
  const std::lock_guard lock(argument_mutex_);
  T argument = std::move(queue.front());
  queue.pop_front();
  return argument;
}

void IoWorker::handle_commands(ByteView batch) {
  visit_io_records<IoCommand>(batch, std::bind_front(&IoWorker::handle_command, this));
  schedule_flush();
}

// A link's first command is kOpen and its last is kClose, also after it has failed.
void IoWorker::handle_command(IoCommand command, wire::LinkId id, ByteView body) {
  switch (command) {
    case IoCommand::kOpen: {
      LinkObserver& observer = *this;
      ConnectionSetup setup = dequeue_argument(setups_);
      DatagramPort* port = setup.link_class == LinkClass::kClient ? datagram_port_.get() : nullptr;
      links_[id].format = setup.format;
      links_[id].connection = std::make_unique<Connection>(loop_, observer, std::move(setup), port);
      break;
    }
    case IoCommand::kSendFrame:
      wire::Writer(prepare_to_send(id)->allocate_frame(body.size())).write_raw(body);
      break;
    case IoCommand::kSendUnreliableFrame:
      wire::Writer(prepare_to_send(id)->allocate_unreliable_frame(body.size())).write_raw(body);
      break;
    case IoCommand::kSendSharedFrame: {
      const wire::SharedBytes tail = dequeue_argument(shared_bytes_);
      wire::Writer writer(prepare_to_send(id)->allocate_frame(body.size() + tail.bytes.size()));
      writer.write_raw(body);
      writer.write_raw(tail.bytes);
      break;
    }
    case IoCommand::kStopReading:
    case IoCommand::kResumeReading:
      links_.at(id).is_reading = command == IoCommand::kResumeReading;
      links_.at(id).apply_reading();
      break;
    case IoCommand::kClose:
      links_.at(id).connection->flush();
      links_.erase(id);
      break;
    case IoCommand::kStartShard: {
      const std::lock_guard lock(argument_mutex_);
      shard_ = std::move(enqueued_shard_);
      break;
    }
    case IoCommand::kShardFrame:
      shard_->on_core_frame(body);
      break;
    case IoCommand::kBarrier:
      std::ignore = append_event(IoEvent::kBarrier, id, 0);
      break;
  }
}

Connection* IoWorker::prepare_to_send(wire::LinkId id) {
  const auto found = links_.find(id);
  if (found == links_.end()) {
    return nullptr;
  }
  LinkState& link = found->second;
  if (!std::exchange(link.is_unflushed, true)) {
    loop_.record_traffic();
    // A write to a memory node holds up a whole batch, an acknowledgment only one client.
    const bool is_urgent = link.connection->get_link_class() == LinkClass::kNode;
    unflushed_links_.insert(is_urgent ? unflushed_links_.begin() : unflushed_links_.end(), id);
  }
  return link.connection.get();
}

MutableByteView IoWorker::allocate_frame(wire::LinkId link, size_t size) {
  return allocate_shard_output(link, size, /*is_reliable=*/true);
}

MutableByteView IoWorker::allocate_unreliable_frame(wire::LinkId link, size_t size) {
  return allocate_shard_output(link, size, /*is_reliable=*/false);
}

MutableByteView IoWorker::allocate_shard_output(wire::LinkId id, size_t size, bool is_reliable) {
  const size_t unflushed_count = unflushed_links_.size();
  Connection* connection = prepare_to_send(id);
  if (connection == nullptr) {
    discarded_frame_.resize(size);
    return discarded_frame_;
  }
  // Only this thread writes the counters, so they need no atomic addition.
  sent_bytes_.store(sent_bytes_ + size, std::memory_order_relaxed);
  send_count_.store(send_count_ + unflushed_links_.size() - unflushed_count,
                    std::memory_order_relaxed);
  return is_reliable ? connection->allocate_frame(size)
                     : connection->allocate_unreliable_frame(size);
}

FormatLevel IoWorker::get_link_format(wire::LinkId link) const {
  // Only a release that speaks two formats pays for the lookup.
  const auto found = wire::kCurrentFormat == wire::kBaseFormat ? links_.end() : links_.find(link);
  return found == links_.end() ? wire::kBaseFormat : found->second.format;
}

// Every call into the shard is followed by the flush task, or is part of it.
MutableByteView IoWorker::allocate_core_frame(size_t size) {
  return append_io_record(events_.get_pending_batch(), IoEvent::kShardFrame, {}, size);
}

void IoWorker::on_frame(wire::LinkId link, ByteView frame) {
  loop_.record_traffic();
  if (shard_ && shard_->on_frame(link, frame)) {
    schedule_flush();
    return;
  }
  append_event(IoEvent::kFrame, link, frame.size()).write_raw(frame);
  if (events_.get_pending_batch().size() > kMaxPendingBatchBytes) {
    LinkState& state = links_.at(link);
    if (!std::exchange(state.is_throttled, true)) {
      throttled_links_.push_back(link);
      state.apply_reading();
    }
  }
}

void IoWorker::on_backlog_changed(wire::LinkId link, size_t backlog_bytes) {
  append_event(IoEvent::kBacklogChanged, link, sizeof(backlog_bytes)).write(backlog_bytes);
}

void IoWorker::on_link_failed(wire::LinkId link, CloseCause cause) {
  append_event(IoEvent::kFailed, link, sizeof(cause)).write(cause);
}

wire::Writer IoWorker::append_event(IoEvent event, wire::LinkId link, size_t body_size) {
  schedule_flush();
  return wire::Writer(append_io_record(events_.get_pending_batch(), event, link, body_size));
}

void IoWorker::publish_events() {
  const bool is_published = events_.publish();
  if (datagram_port_) {
    datagram_port_->set_reading(events_.get_pending_batch().size() <= kMaxPendingBatchBytes);
  }
  if (is_published) {
    for (const wire::LinkId id : std::exchange(throttled_links_, {})) {
      if (const auto link = links_.find(id); link != links_.end()) {
        link->second.is_throttled = false;
        link->second.apply_reading();
      }
    }
  }
}

void IoWorker::flush_links() {
  // Acknowledgments come in bursts. Sending few per round keeps new orders from waiting behind
  // them.
  const size_t end_size = unflushed_links_.size() -
                          std::min(unflushed_links_.size(),
                                   kMinSendsPerRound + unflushed_links_.size() / kSendQueueDivisor);
  for (; unflushed_links_.size() > end_size; unflushed_links_.pop_front()) {
    if (const auto link = links_.find(unflushed_links_.front()); link != links_.end()) {
      link->second.is_unflushed = false;
      link->second.connection->flush();
    }
  }
  if (datagram_port_) {
    datagram_port_->flush_datagrams();
  }
  if (!unflushed_links_.empty()) {
    schedule_flush();
  }
}

}  // namespace fenceline::net
