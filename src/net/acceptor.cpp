#include "net/acceptor.h"

#include <sys/socket.h>

#include <cerrno>

#include "net/framing.h"
#include "net/system_limits.h"

namespace fenceline::net {
namespace {

constexpr size_t kMaxHandshakes = 512;
// Low, so that a storm waits in the listen queue while the started handshakes finish.
constexpr size_t kMaxAcceptsPerRound = 8;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

}  // namespace

Acceptor::Acceptor(EventLoop& loop, std::unique_ptr<EventLoop> thread_loop, int listener,
                   LinkClass link_class, std::shared_ptr<TlsIdentity> identity,
                   Handshake::Callback callback)
    : callback_(std::move(callback)),
      results_(loop),
      thread_(std::move(thread_loop)),
      listener_(listener),
      link_class_(link_class),
      identity_(std::move(identity)),
      watch_(thread_.get_loop(), listener_, [this](uint32_t /*events*/) { accept_connections(); }),
      resume_timer_(thread_.get_loop(), [this] { resume_accepting(); }) {
  resume_accepting();
  thread_.start("acceptor", ThreadPriority::kBackground);
}

Acceptor::~Acceptor() { thread_.stop(); }

void Acceptor::refuse_stream(std::unique_ptr<TlsStream> stream, Admission refusal) {
  thread_.get_calls().post(
      [stream = std::move(stream), refusal] { stream->send(wire::encode(refusal)); });
}

void Acceptor::resume_accepting() {
  if (const Result<> result = watch_.set_events(EPOLLIN); !result) {
    pause_accepting(result.error());
  }
}

void Acceptor::pause_accepting(const Error& error) {
  watch_.clear_events();
  resume_timer_.set_deadline(thread_.get_loop().get_time() + kAcceptRetryDelay);
  report_result(tl::make_unexpected(error));
}

void Acceptor::accept_connections() {
  for (size_t count = 0; count < kMaxAcceptsPerRound; ++count) {
    FileDescriptor socket(::accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) {
      // After these errors the connection stays queued and the listener stays readable.
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
        pause_accepting(make_descriptor_error("accept").value());
      }
      return;
    }
    if (handshakes_.size() == kMaxHandshakes) {
      handshakes_.erase(handshakes_.begin());
      report_result(make_error(ErrorCode::kBackPressure,
                               "{} TLS handshakes are incomplete; the oldest was dropped",
                               kMaxHandshakes));
    }
    const uint64_t id = next_handshake_id_++;
    handshakes_.try_emplace(id, thread_.get_loop(), std::move(socket), link_class_, identity_,
                            std::nullopt, [this, id](Result<AuthenticatedStream> result) {
                              handshakes_.erase(id);
                              report_result(std::move(result));
                            });
  }
}

void Acceptor::report_result(Result<AuthenticatedStream> result) {
  results_.post([this, result = std::move(result)]() mutable { callback_(std::move(result)); });
}

}  // namespace fenceline::net
