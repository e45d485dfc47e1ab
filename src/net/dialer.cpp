#include "net/dialer.h"

#include "base/error.h"
#include "net/socket.h"
#include "net/socket_address.h"

namespace fenceline::net {
namespace {

constexpr size_t kMaxHandshakesPerAddress = 32;

}  // namespace

Result<std::unique_ptr<Dialer>> Dialer::create(EventLoop& loop, std::string name_servers) {
  FENCELINE_RETURN_IF_ERROR(initialize_tls());
  Result<std::unique_ptr<EventLoop>> thread_loop =
      EventLoop::create({.should_avoid_polled_cores = true});
  FENCELINE_RETURN_IF_ERROR(thread_loop);
  try {
    return std::unique_ptr<Dialer>(
        new Dialer(loop, std::move(*thread_loop), std::move(name_servers)));
  } catch (const std::system_error& error) {
    return make_error(
        ErrorCode::kSystem,
        "cannot start a thread: {}; raise `ulimit -u` or TasksMax= in the systemd unit",
        error.what());
  }
}

Dialer::Dialer(EventLoop& loop, std::unique_ptr<EventLoop> thread_loop, std::string name_servers)
    : name_servers_(std::move(name_servers)), results_(loop), thread_(std::move(thread_loop)) {
  thread_.start("dialer", ThreadPriority::kBackground);
}

Dialer::~Dialer() { thread_.stop(); }

void Dialer::dial(DialRequest request) {
  thread_.get_calls().post(
      [this, request = std::move(request)]() mutable { add_request(std::move(request)); });
}

void Dialer::add_request(DialRequest request) {
  const wire::Address address = request.address;
  Destination& destination = destinations_[to_string(address)];
  // A host can replace its request any number of times during one lookup.
  std::erase_if(destination.unresolved_requests,
                [](const DialRequest& earlier) { return earlier.receiver.expired(); });
  destination.unresolved_requests.push_back(std::move(request));
  if (parse_address(address)) {
    finish_lookup(destination, address.host);
  } else if (!destination.lookup) {
    destination.lookup.emplace(
        thread_.get_loop(), address.host, name_servers_,
        std::bind_front(&Dialer::finish_lookup, this, std::ref(destination)));
  }
}

void Dialer::finish_lookup(Destination& destination, const Result<std::string>& numeric_host) {
  destination.lookup.reset();
  destination.numeric_host = numeric_host.value_or(destination.numeric_host);
  for (DialRequest& request : std::exchange(destination.unresolved_requests, {})) {
    if (numeric_host) {
      destination.waiting_requests.push_back(std::move(request));
    } else {
      complete_request(request, tl::make_unexpected(numeric_host.error()));
    }
  }
  start_waiting_requests(destination);
}

void Dialer::start_waiting_requests(Destination& destination) {
  while (!destination.waiting_requests.empty() &&
         destination.handshakes.size() < kMaxHandshakesPerAddress) {
    if (!destination.waiting_requests.front().receiver.expired()) {
      start_handshake(destination, destination.waiting_requests.front());
    }
    destination.waiting_requests.pop_front();
  }
}

void Dialer::start_handshake(Destination& destination, const DialRequest& request) {
  Result<FileDescriptor> socket =
      start_connect({destination.numeric_host, request.address.port}, request.link_class);
  if (!socket) {
    complete_request(request, tl::make_unexpected(socket.error()));
    return;
  }
  const uint64_t id = next_handshake_id_++;
  destination.handshakes.try_emplace(
      id, thread_.get_loop(), std::move(*socket), request.link_class, request.identity,
      request.pinned_key, [this, &destination, id, request](Result<AuthenticatedStream> result) {
        destination.handshakes.erase(id);
        complete_request(request, std::move(result));
        start_waiting_requests(destination);
      });
}

void Dialer::complete_request(const DialRequest& request, Result<AuthenticatedStream> result) {
  if (const std::shared_ptr<DialReceiver> receiver = request.receiver.lock()) {
    receiver->result = std::move(result);
  }
  results_.post([weak_receiver = request.receiver] {
    if (const std::shared_ptr<DialReceiver> receiver = weak_receiver.lock()) {
      receiver->callback(std::move(receiver->result));
    }
  });
}

}  // namespace fenceline::net
