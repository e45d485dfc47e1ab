// Accepts connections at one address and completes their TLS handshakes on its own thread, so that
// a reconnect storm delays neither established links nor the handshakes at another port.
//
// Thread: the loop's.
#pragma once

#include <map>

#include "net/framing.h"
#include "net/handshake.h"
#include "net/loop_thread.h"

namespace fenceline::net {

class Acceptor : Immovable {
 public:
  // `callback` runs on `loop` for each completed or failed attempt. The socket `listener` must
  // outlive the acceptor, and several acceptors may share it.
  Acceptor(EventLoop& loop, std::unique_ptr<EventLoop> thread_loop, int listener,
           LinkClass link_class, std::shared_ptr<TlsIdentity> identity,
           Handshake::Callback callback);
  ~Acceptor();

  // Sends Admission::kRefused and closes `stream`.
  void refuse_stream(std::unique_ptr<TlsStream> stream, Admission refusal);
  [[nodiscard]] CallQueue& get_cleanup_queue() { return thread_.get_calls(); }

 private:
  // These run on the acceptor's thread.
  void resume_accepting();
  void pause_accepting(const Error& error);
  void accept_connections();
  void report_result(Result<AuthenticatedStream> result);

  Handshake::Callback callback_;
  CallQueue results_;
  LoopThread thread_;
  int listener_;
  LinkClass link_class_;
  std::shared_ptr<TlsIdentity> identity_;
  DescriptorWatch watch_;
  Timer resume_timer_;
  // In order of arrival. At the limit the oldest is dropped, so silent peers lock nobody out.
  std::map<uint64_t, Handshake> handshakes_;
  uint64_t next_handshake_id_ = 0;
};

}  // namespace fenceline::net
