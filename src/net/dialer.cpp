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
    finish_lookup(destination, std::vector{address.host});
  } else if (!destination.lookup) {
    ++lookup_count_;
    lookup_end_time_ = kNoDeadline;
    destination.lookup.emplace(
        thread_.get_loop(), address.host, name_servers_,
        std::bind_front(&Dialer::finish_lookup, this, std::ref(destination)));
  }
}

void Dialer::finish_lookup(Destination& destination,
                           const Result<std::vector<std::string>>& numeric_hosts) {
  if (destination.lookup && --lookup_count_ == 0) {
    lookup_end_time_ = thread_.get_loop().get_time();
    results_.post([] {});
  }
  destination.lookup.reset();
  destination.numeric_hosts = numeric_hosts.value_or(destination.numeric_hosts);
  for (DialRequest& request : std::exchange(destination.unresolved_requests, {})) {
    if (numeric_hosts) {
      destination.waiting_requests.push_back(std::move(request));
    } else {
      complete_request(request, tl::make_unexpected(numeric_hosts.error()));
    }
  }
  start_waiting_requests(destination);
}

void Dialer::start_waiting_requests(Destination& destination) {
  while (!destination.waiting_requests.empty() &&
         destination.handshakes.size() < kMaxHandshakesPerAddress) {
    if (!destination.waiting_requests.front().receiver.expired()) {
      std::stable_partition(
          destination.numeric_hosts.begin(), destination.numeric_hosts.end(),
          [&](const std::string& host) { return host == destination.preferred_host; });
      start_handshake(destination, destination.waiting_requests.front(), destination.numeric_hosts,
                      std::nullopt);
    }
    destination.waiting_requests.pop_front();
  }
}

void Dialer::start_handshake(Destination& destination, const DialRequest& request,
                             std::vector<std::string> numeric_hosts,
                             const std::optional<Error>& first_error) {
  if (numeric_hosts.empty()) {
    return complete_request(request, tl::make_unexpected(*first_error));
  }
  const std::string host = std::move(numeric_hosts.front());
  numeric_hosts.erase(numeric_hosts.begin());
  Result<FileDescriptor> socket = start_connect({host, request.address.port}, request.link_class);
  if (!socket) {
    return start_handshake(destination, request, numeric_hosts,
                           first_error.value_or(socket.error()));
  }
  const uint64_t id = next_handshake_id_++;
  destination.handshakes.try_emplace(id, thread_.get_loop(), std::move(*socket), request.link_class,
                                     request.identity, request.pinned_key,
                                     [=, this, &destination](Result<AuthenticatedStream> result) {
                                       destination.handshakes.erase(id);
                                       if (result) {
                                         destination.preferred_host = host;
                                         complete_request(request, std::move(result));
                                       } else {
                                         start_handshake(destination, request, numeric_hosts,
                                                         first_error.value_or(result.error()));
                                       }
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
