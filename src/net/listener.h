// One listening port of a host: its acceptors and the I/O threads that serve its links.
//
// Thread: the host's. It must outlive its links.
#pragma once

#include "net/acceptor.h"
#include "net/io_thread.h"

namespace fenceline::net {

struct ListenOptions {
  wire::Address address;
  LinkClass link_class = LinkClass::kNode;
  // Threads that do the TLS and framing of the accepted links; without any, the host's does.
  IoThreadOptions io_threads;
  size_t handshake_thread_count = 1;
};

class Listener : Immovable {
 public:
  Listener(EventLoop& loop, LinkObserver& observer, ListenOptions options);

  // Binds the address, starts the threads and returns the port. `callback` gets each incoming
  // attempt, and passes an authenticated stream to accept_stream or refuse_stream.
  [[nodiscard]] Result<uint16_t> start(const std::shared_ptr<TlsIdentity>& identity,
                                       const Handshake::Callback& callback);

  [[nodiscard]] ConnectionSetup accept_stream(wire::LinkId id, std::unique_ptr<TlsStream> stream);
  void refuse_stream(std::unique_ptr<TlsStream> stream, Admission refusal);
  // The I/O thread with the fewest links, or null if the listener has none. A host that serves only
  // a share of the clients uses at most half of them: few busy threads, which poll, answer
  // sooner than many that sleep between packets.
  [[nodiscard]] IoThread* choose_io_thread(bool serves_all_clients);
  // Hands the I/O threads all that was done with their links since the last call.
  void publish_commands();
  [[nodiscard]] const IoThreads& get_io_threads() const { return io_threads_; }
  [[nodiscard]] LinkClass get_link_class() const { return options_.link_class; }

 private:
  EventLoop& loop_;
  LinkObserver& observer_;
  ListenOptions options_;
  FileDescriptor socket_;
  std::vector<std::unique_ptr<Acceptor>> acceptors_;
  IoThreads io_threads_;
};

}  // namespace fenceline::net
