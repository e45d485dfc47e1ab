#include "net/connection.h"

#include "net/framing.h"
#include "net/send_progress.h"

namespace fenceline::net {

Connection::Connection(EventLoop& loop, LinkObserver& observer, ConnectionSetup setup,
                       DatagramPort* datagram_port)
    : loop_(loop),
      observer_(observer),
      setup_(std::move(setup)),
      watch_(loop, setup_.stream->get_descriptor(),
             [this](uint32_t events) { handle_events(events); }),
      // Frames that arrived together with the Admission byte are already in the stream.
      start_task_(loop, [this] { handle_events(EPOLLIN); }),
      heartbeat_timer_(loop, [this, &loop] { check_heartbeats(loop.get_time()); }),
      channel_timer_(loop, [this] {
        setup_.node_channel->channel.poll(*this, loop_.get_time());
        update_state();
      }) {
  if (setup_.node_channel && setup_.node_channel->socket.get_descriptor() >= 0) {
    datagram_watch_ = std::make_unique<DescriptorWatch>(
        loop, setup_.node_channel->socket.get_descriptor(),
        [this](uint32_t /*events*/) { receive_node_datagrams(); });
  }
  Bytes admission;
  if (datagram_port != nullptr) {
    datagram_path_ = datagram_port->create_path(setup_.id, *setup_.stream, *this);
    admission = wire::encode(Admission::kRouteFollows, datagram_port->get_route(setup_.id));
  } else if (setup_.datagram_route && !setup_.node_channel) {
    // A node channel has the same key, so both together would repeat nonces.
    DatagramObserver& datagram_observer = *this;
    datagram_path_ = std::make_unique<DialedDatagramPath>(
        loop, *setup_.stream, *setup_.datagram_route, datagram_observer);
  }
  if (setup_.should_send_admission) {
    wire::append_encoded(admission, Admission::kAccepted);
    setup_.stream->send(admission);
  }
  start_task_.schedule();
  heartbeat_timer_.set_deadline(setup_.heartbeats->get_check_time());
}

Connection::~Connection() {
  // The peer may see the end of the stream before the last datagram.
  if (setup_.node_channel) {
    setup_.node_channel->channel.return_to_stream(*this);
  }
  watch_.clear_events();
  datagram_watch_.reset();
  FileDescriptor socket = datagram_path_ ? datagram_path_->release_socket() : FileDescriptor();
  datagram_path_.reset();
  setup_.cleanup_queue->post(
      [stream = std::move(setup_.stream), socket = std::move(socket)]() mutable {
        stream.reset();
        socket = {};
      });
}

MutableByteView Connection::allocate_frame(size_t size) {
  // The peer would take an empty frame for a heartbeat, which has no offset in an OrderedChannel.
  return size > 0 ? append_frame(output_, size) : MutableByteView();
}

MutableByteView Connection::allocate_unreliable_frame(size_t size) {
  const size_t framed_size = sizeof(uint32_t) + size;
  // Behind other frames of this round, the stream costs no further system call. A session's move is
  // such a frame, and must still start the path, so that it is ready for the first order.
  if (!datagram_path_ || framed_size > kMaxDatagramPayloadBytes ||
      !datagram_path_->poll_usability() || !output_.empty()) {
    return allocate_frame(size);
  }
  if (datagram_output_.size() + framed_size > kMaxDatagramPayloadBytes) {
    send_datagram();
  }
  return append_frame(datagram_output_, size);
}

void Connection::send_datagram() {
  if (!datagram_output_.empty() && !has_failed_) {
    datagram_path_->send_datagram(datagram_output_.get_bytes());
  }
  datagram_output_.recycle(SIZE_MAX);
}

// Datagrams prove nothing about the stream, so they do not count for its heartbeats.
void Connection::on_datagram(ByteView frames) {
  std::ignore = split_frames(frames, frames.size(), [&](ByteView frame) {
    if (!frame.empty()) {
      deliver_frame(frame);
    }
  });
}

void Connection::flush() {
  send_datagram();
  if (!output_.empty() && !has_failed_) {
    if (setup_.node_channel) {
      setup_.node_channel->channel.send_frames(*this, output_.get_bytes(), loop_.get_time());
    } else {
      write_stream(output_.get_bytes());
    }
    update_state();
  }
  output_.recycle(get_link_limits(setup_.link_class).max_retained_bytes);
}

void Connection::write_stream(ByteView bytes) {
  setup_.stream->send(bytes);
  setup_.heartbeats->record_output();
}

bool Connection::has_stream_backlog() const { return setup_.stream->get_backlog_bytes() > 0; }

void Connection::write_datagram(const ChannelHeader& header, ByteView frames) {
  setup_.node_channel->socket.send_datagram(header, frames);
}

void Connection::deliver_frame(ByteView frame) {
  if (!has_failed_) {
    observer_.on_frame(setup_.id, frame);
  }
}

void Connection::receive_node_datagrams() {
  setup_.node_channel->socket.receive_datagrams([this](ByteView payload) {
    setup_.node_channel->channel.receive_datagram(*this, payload, loop_.get_time());
  });
  update_state();
}

size_t Connection::get_backlog_bytes() const { return output_.size() + reported_backlog_bytes_; }

wire::SendProgress Connection::get_send_progress() const {
  return read_send_progress(setup_.stream->get_descriptor());
}

void Connection::set_reading(bool is_enabled) {
  is_reading_ = is_enabled;
  update_state();
}

void Connection::handle_events(uint32_t events) {
  if ((events & EPOLLOUT) != 0) {
    setup_.stream->send_backlog();
  }
  if ((events & EPOLLIN) != 0) {
    read_stream();
  } else if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    fail(CloseCause::kPeer);
  }
  update_state();
}

bool Connection::read_stream() {
  if (has_failed_) {
    return false;
  }
  const LinkLimits limits = get_link_limits(setup_.link_class);
  bool has_heartbeat = false;
  const auto handle_frame = [&](ByteView frame) {
    if (frame.empty()) {
      has_heartbeat = true;
    } else if (setup_.node_channel) {
      setup_.node_channel->channel.receive_stream_frame(*this, frame);
    } else {
      if (datagram_path_) {
        datagram_path_->record_stream_frame();
      }
      deliver_frame(frame);
    }
  };
  const auto handle_rewind = [this](uint64_t offset) {
    return setup_.node_channel && setup_.node_channel->channel.rewind_input(offset);
  };
  const bool has_input = setup_.stream->receive([&](ByteView input) {
    const std::optional<size_t> consumed_size =
        split_frames(input, limits.max_frame_bytes, handle_frame, handle_rewind);
    if (!consumed_size) {
      fail(CloseCause::kOversizedFrame);
    }
    return consumed_size.value_or(input.size());
  });
  setup_.stream->trim_input(limits.max_retained_bytes);
  if (has_input) {
    setup_.heartbeats->record_input();
  }
  if (has_heartbeat && setup_.heartbeats->should_answer()) {
    send_heartbeat();
    setup_.heartbeats->record_output();
  }
  return has_input;
}

void Connection::check_heartbeats(TimePoint now) {
  HeartbeatMonitor& heartbeats = *setup_.heartbeats;
  // An overloaded loop can leave a readable socket unserved for several rounds.
  if (is_reading_ && heartbeats.is_expiring()) {
    read_stream();
  }
  const HeartbeatMonitor::Action action = heartbeats.finish_interval(now, is_reading_);
  if (action == HeartbeatMonitor::Action::kCloseLink) {
    fail(CloseCause::kTimeout);
    return;
  }
  if (action == HeartbeatMonitor::Action::kSendHeartbeat) {
    send_heartbeat();
  }
  heartbeat_timer_.set_deadline(heartbeats.get_check_time());
  update_state();
}

void Connection::send_heartbeat() const {
  constexpr std::array<uint8_t, sizeof(uint32_t)> kEmptyFrame{};
  // A backlog reaches the peer first, and proves as much.
  if (!has_failed_ && setup_.stream->get_backlog_bytes() == 0) {
    setup_.stream->send(kEmptyFrame);
  }
}

void Connection::update_state() {
  const size_t backlog_bytes = setup_.stream->get_backlog_bytes();
  if (const std::optional<CloseCause> failure = setup_.stream->get_failure()) {
    fail(*failure);
  } else if (backlog_bytes > get_link_limits(setup_.link_class).max_backlog_bytes) {
    fail(CloseCause::kBacklogLimit);
  }
  if (has_failed_) {
    return;
  }
  if (std::exchange(reported_backlog_bytes_, backlog_bytes) != backlog_bytes) {
    observer_.on_backlog_changed(setup_.id, backlog_bytes);
  }
  const uint32_t read_events = is_reading_ ? EPOLLIN : EPOLLRDHUP;
  if (!watch_.set_events(backlog_bytes > 0 ? read_events | EPOLLOUT : read_events)) {
    fail(CloseCause::kSystemError);
  } else if (datagram_watch_) {
    // Unread datagrams count as lost, which returns the peer to the stream.
    std::ignore = datagram_watch_->set_events(is_reading_ ? uint32_t{EPOLLIN} : 0);
    NodeChannel& node = *setup_.node_channel;
    channel_timer_.set_deadline(node.channel.get_deadline());
    node.is_sending_datagrams.store(node.channel.is_sending_datagrams(), std::memory_order_relaxed);
  }
}

void Connection::fail(CloseCause cause) {
  if (!std::exchange(has_failed_, true)) {
    watch_.clear_events();
    if (datagram_watch_) {
      datagram_watch_->clear_events();
    }
    observer_.on_link_failed(setup_.id, cause);
  }
}

}  // namespace fenceline::net
