#include "net/listener.h"

#include <algorithm>

#include "base/error.h"
#include "net/socket.h"

namespace fenceline::net {

Listener::Listener(EventLoop& loop, LinkObserver& observer, ListenOptions options)
    : loop_(loop), observer_(observer), options_(std::move(options)) {}

Result<uint16_t> Listener::start(const std::shared_ptr<TlsIdentity>& identity,
                                 const Handshake::Callback& callback) {
  Result<FileDescriptor> socket = open_listener(options_.address, options_.link_class);
  FENCELINE_RETURN_IF_ERROR(socket);
  socket_ = std::move(*socket);
  auto datagram_sockets = open_datagram_sockets(
      socket_.get(),
      options_.link_class == LinkClass::kClient ? options_.io_threads.thread_count : 0);
  FENCELINE_RETURN_IF_ERROR(datagram_sockets);
  Result<IoThreads> io_threads =
      start_io_threads(loop_, observer_, options_.io_threads, std::move(*datagram_sockets));
  FENCELINE_RETURN_IF_ERROR(io_threads);
  io_threads_ = std::move(*io_threads);
  while (acceptors_.size() < options_.handshake_thread_count) {
    Result<std::unique_ptr<EventLoop>> acceptor_loop =
        EventLoop::create({.should_avoid_polled_cores = true});
    FENCELINE_RETURN_IF_ERROR(acceptor_loop);
    acceptors_.push_back(std::make_unique<Acceptor>(loop_, std::move(*acceptor_loop), socket_.get(),
                                                    options_.link_class, identity, callback));
  }
  return get_local_port(socket_.get());
}

ConnectionSetup Listener::accept_stream(wire::LinkId id, std::unique_ptr<TlsStream> stream) {
  return {.id = id,
          .link_class = options_.link_class,
          .should_send_admission = true,
          .stream = std::move(stream),
          .cleanup_queue = &acceptors_.front()->get_cleanup_queue()};
}

IoThread* Listener::choose_io_thread(bool serves_all_clients) {
  if (io_threads_.empty()) {
    return nullptr;
  }
  const size_t count = count_needed_threads(io_threads_, serves_all_clients);
  return std::min_element(io_threads_.begin(), io_threads_.begin() + count,
                          [](const auto& left, const auto& right) {
                            return left->get_link_count() < right->get_link_count();
                          })
      ->get();
}

void Listener::refuse_stream(std::unique_ptr<TlsStream> stream, Admission refusal) {
  acceptors_.front()->refuse_stream(std::move(stream), refusal);
}

void Listener::publish_commands() {
  for (const std::unique_ptr<IoThread>& thread : io_threads_) {
    thread->publish_commands();
  }
}

}  // namespace fenceline::net
