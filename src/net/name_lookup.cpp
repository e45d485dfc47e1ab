#include "net/name_lookup.h"

#include <ares.h>

#include "base/error.h"
#include "net/socket_address.h"

namespace fenceline::net {
namespace {

// The timeout doubles with each try, so a server has 7 s to answer.
constexpr int kFirstTimeoutMilliseconds = 1000;
constexpr int kTryCount = 3;

}  // namespace

NameLookup::NameLookup(EventLoop& loop, std::string host, const std::string& name_servers,
                       Callback callback)
    : loop_(loop),
      host_(std::move(host)),
      callback_(std::move(callback)),
      timeout_timer_(loop, [this] { process_events(ARES_SOCKET_BAD, ARES_SOCKET_BAD); }),
      report_task_(loop, [this] { report_result(); }) {
  if (const int status = open_channel(name_servers); status != ARES_SUCCESS) {
    record_answer(status, nullptr);
    return;
  }
  const ares_addrinfo_hints hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_STREAM};
  const auto handle_answer = [](void* lookup, int status, int /*timeout_count*/,
                                ares_addrinfo* answer) {
    static_cast<NameLookup*>(lookup)->record_answer(status, answer);
    ::ares_freeaddrinfo(answer);
  };
  ::ares_getaddrinfo(channel_, host_.c_str(), nullptr, &hints, handle_answer, this);
  schedule_timeout();
}

NameLookup::~NameLookup() { ::ares_destroy(channel_); }

int NameLookup::open_channel(const std::string& name_servers) {
  ares_options options{.timeout = kFirstTimeoutMilliseconds, .tries = kTryCount};
  options.sock_state_cb = [](void* lookup, int socket, int should_read, int should_write) {
    static_cast<NameLookup*>(lookup)->watch_socket(
        socket,
        (should_read != 0 ? uint32_t{EPOLLIN} : 0) | (should_write != 0 ? uint32_t{EPOLLOUT} : 0));
  };
  options.sock_state_cb_data = this;
  const int status = ::ares_init_options(
      &channel_, &options, ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_SOCK_STATE_CB);
  return status != ARES_SUCCESS || name_servers.empty()
             ? status
             : ::ares_set_servers_ports_csv(channel_, name_servers.c_str());
}

void NameLookup::watch_socket(int socket, uint32_t events) {
  if (events == 0) {
    watches_.erase(socket);
    return;
  }
  const auto handle_events = [this, socket](uint32_t ready_events) {
    process_events(ready_events != EPOLLOUT ? socket : ARES_SOCKET_BAD,
                   (ready_events & EPOLLOUT) != 0 ? socket : ARES_SOCKET_BAD);
  };
  // If the socket cannot be watched, its query times out.
  std::ignore =
      watches_.try_emplace(socket, loop_, socket, handle_events).first->second.set_events(events);
}

void NameLookup::process_events(int readable_socket, int writable_socket) {
  ::ares_process_fd(channel_, readable_socket, writable_socket);
  schedule_timeout();
}

void NameLookup::schedule_timeout() {
  timeval buffer{};
  if (const timeval* timeout = ::ares_timeout(channel_, nullptr, &buffer)) {
    timeout_timer_.set_deadline(loop_.get_time() + std::chrono::seconds(timeout->tv_sec) +
                                std::chrono::microseconds(timeout->tv_usec));
  }
}

void NameLookup::record_answer(int status, const ares_addrinfo* answer) {
  if (status == ARES_SUCCESS && answer->nodes != nullptr) {
    for (const SocketAddress& address : list_addresses(*answer->nodes)) {
      result_->push_back(address.format_host());
    }
  } else {
    result_ = make_resolution_error(
        host_, ::ares_strerror(status == ARES_SUCCESS ? ARES_ENODATA : status));
  }
  report_task_.schedule();
}

void NameLookup::report_result() {
  const Callback callback = std::move(callback_);
  const Result<std::vector<std::string>> result = std::move(result_);
  callback(result);
}

}  // namespace fenceline::net
