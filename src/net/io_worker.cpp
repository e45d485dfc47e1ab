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
      flush_task_(loop, [this] {
        publish_events();
        flush_links();
      }) {}

void IoWorker::enqueue_setup(ConnectionSetup setup) {
  const std::lock_guard lock(setup_mutex_);
  setups_.push_back(std::move(setup));
}

ConnectionSetup IoWorker::dequeue_setup() {
  const std::lock_guard lock(setup_mutex_);
  ConnectionSetup setup = std::move(setups_.front());
  setups_.pop_front();
  return setup;
}

void IoWorker::handle_commands(ByteView batch) {
  visit_io_records<IoCommand>(batch, [this](IoCommand command, wire::LinkId id, ByteView body) {
    if (command == IoCommand::kBarrier) {
      std::ignore = append_event(IoEvent::kBarrier, id, 0);
    } else {
      handle_command(command, id, body);
    }
  });
  schedule_flush();
}

void IoWorker::handle_command(IoCommand command, wire::LinkId id, ByteView body) {
  // A link's first command is kOpen and its last is kClose, also after it has failed.
  LinkState& link = links_[id];
  switch (command) {
    case IoCommand::kOpen: {
      LinkObserver& observer = *this;
      ConnectionSetup setup = dequeue_setup();
      DatagramPort* port = setup.link_class == LinkClass::kClient ? datagram_port_.get() : nullptr;
      link.connection = std::make_unique<Connection>(loop_, observer, std::move(setup), port);
      break;
    }
    case IoCommand::kSendFrame:
    case IoCommand::kSendUnreliableFrame:
      loop_.record_traffic();
      wire::Writer(command == IoCommand::kSendFrame
                       ? link.connection->allocate_frame(body.size())
                       : link.connection->allocate_unreliable_frame(body.size()))
          .write_raw(body);
      if (!std::exchange(link.is_unflushed, true)) {
        // A write to a memory node holds up a whole batch, an acknowledgment only one client.
        const bool is_urgent = link.connection->get_link_class() == LinkClass::kNode;
        unflushed_links_.insert(is_urgent ? unflushed_links_.begin() : unflushed_links_.end(), id);
      }
      break;
    case IoCommand::kStopReading:
    case IoCommand::kResumeReading:
      link.is_reading = command == IoCommand::kResumeReading;
      link.apply_reading();
      break;
    case IoCommand::kClose:
      link.connection->flush();
      links_.erase(id);
      break;
    case IoCommand::kBarrier:
      break;
  }
}

void IoWorker::on_frame(wire::LinkId link, ByteView frame) {
  loop_.record_traffic();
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
