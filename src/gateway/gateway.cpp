#include "gateway/gateway.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/error.h"
#include "config/cluster_directory.h"
#include "gateway/feed_session.h"
#include "gateway/order_session.h"
#include "net/socket.h"
#include "net/system_limits.h"

namespace fenceline::gateway {
namespace {

// The resolution of heartbeats and timeouts.
constexpr std::chrono::milliseconds kPollTimeout(50);
constexpr size_t kMinDescriptorCount = 64;

template <typename SessionType>
std::unique_ptr<Session> create_session(const SessionContext& context) {
  return std::make_unique<SessionType>(context);
}

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::create(const GatewayOptions& options) {
  FENCELINE_RETURN_IF_ERROR(net::raise_descriptor_limit(kMinDescriptorCount));
  const Result<config::ClusterConfig> config = config::load_config(options.directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const Result<Cluster> cluster = Cluster::load(options.directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  const Result<Logins> logins = load_logins(options.directory);
  FENCELINE_RETURN_IF_ERROR(logins);
  Result<Poller> poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(poller);

  std::unique_ptr<Gateway> gateway(new Gateway(std::move(*poller)));
  FENCELINE_RETURN_IF_ERROR(
      gateway->open_port(options.listen_host, options.order_port,
                         {gateway->poller_, *cluster, config->id, logins->accounts,
                          create_session<OrderSession>, PendingLogins()}));
  FENCELINE_RETURN_IF_ERROR(gateway->open_port(
      options.listen_host, options.feed_port,
      {gateway->poller_, *cluster, config->id, logins->feeds, create_session<FeedSession>}));
  return gateway;
}

Result<> Gateway::open_port(const std::string& host, uint16_t port_number, Service service) {
  Result<FileDescriptor> listener =
      net::open_listener({host, port_number}, net::LinkClass::kClient);
  FENCELINE_RETURN_IF_ERROR(listener);
  // SoupBinTCP's heartbeats detect dead peers. TCP's timeout would also drop a slow reader.
  const int no_timeout = 0;
  if (::setsockopt(listener->get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &no_timeout,
                   sizeof(no_timeout)) != 0) {
    return make_system_error("cannot clear TCP_USER_TIMEOUT");
  }
  Port& port = ports_.emplace_back(Port{std::move(*listener), std::move(service)});
  return poller_.watch_descriptor(port.listener.get(), {.is_readable = true},
                                  [this, &port](DescriptorEvents) { accept_connection(port); });
}

void Gateway::accept_connection(Port& port) {
  FileDescriptor socket(
      ::accept4(port.listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.is_open()) {
    connections_.emplace_back(port.service, std::move(socket));
  } else if (errno == EMFILE) {
    // New connections wait in the listen queue until an old one closes.
    set_accepting(false);
  }
}

void Gateway::set_accepting(bool is_accepting) {
  for (const Port& port : ports_) {
    poller_.set_interest(port.listener.get(), {.is_readable = is_accepting});
  }
}

void Gateway::poll() {
  poller_.poll(kPollTimeout);
  const TimePoint now = std::chrono::steady_clock::now();
  if (connections_.remove_if(
          [now](Connection& connection) { return !connection.process_events(now); }) > 0) {
    set_accepting(true);
  }
}

}  // namespace fenceline::gateway
