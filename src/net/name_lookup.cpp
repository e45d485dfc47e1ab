#include "net/name_lookup.h"

#include <ares.h>

#include <algorithm>
#include <span>
#include <utility>

#include "base/error.h"
#include "net/socket_address.h"

namespace fenceline::net {
namespace {

// The timeout doubles with each try, so a server has 7 s to answer.
constexpr int kFirstTimeoutMilliseconds = 1000;
constexpr int kTryCount = 3;

// The names to query for `host`, in the order of resolv.conf(5).
std::vector<std::string> expand_search_list(const std::string& host, const ares_options& options) {
  if (host.ends_with('.')) {
    return {host};
  }
  std::vector<std::string> names;
  const auto add_name = [&](const std::string& name) {
    if (std::ranges::count(names, name) == 0) {
      names.push_back(name);
    }
  };
  if (std::ranges::count(host, '.') >= options.ndots) {
    add_name(host);
  }
  for (std::string_view domain : std::span(options.domains, options.ndomains)) {
    domain.remove_prefix(domain.starts_with('.') ? 1 : 0);
    add_name(domain.empty() ? host : fmt::format("{}.{}", host, domain));
  }
  add_name(host);
  return names;
}

}  // namespace

NameLookup::NameLookup(EventLoop& loop, std::string host, std::string name_servers,
                       Callback callback)
    : loop_(loop),
      host_(std::move(host)),
      name_servers_(std::move(name_servers)),
      callback_(std::move(callback)),
      failure_status_(ARES_ENOTFOUND),
      timeout_timer_(loop, [this] { process_events(ARES_SOCKET_BAD, ARES_SOCKET_BAD); }),
      continuation_task_(loop, [this] { continue_lookup(); }) {
  if (const int status = plan_queries(); status != ARES_SUCCESS) {
    failure_status_ = status;
  }
  continuation_task_.schedule();
}

NameLookup::~NameLookup() { ::ares_destroy(channel_); }

int NameLookup::plan_queries() {
  if (const int status = ::ares_init(&channel_); status != ARES_SUCCESS) {
    return status;
  }
  ares_options options{};
  int option_mask = 0;
  const int status = ::ares_save_options(channel_, &options, &option_mask);
  for (const char letter : std::string_view(status == ARES_SUCCESS ? options.lookups : "")) {
    const Source source{letter};
    for (std::string& name :
         source == Source::kDns ? expand_search_list(host_, options) : std::vector{host_}) {
      queries_.push_back({source, std::move(name)});
    }
  }
  ::ares_destroy_options(&options);
  return status;
}

void NameLookup::continue_lookup() {
  if (addresses_.empty() && !queries_.empty()) {
    start_query();
  } else {
    report_result();
  }
}

void NameLookup::start_query() {
  ::ares_destroy(std::exchange(channel_, nullptr));
  // record_answer can remove the query before ares_getaddrinfo returns.
  const Query query = queries_.front();
  if (const int status = open_channel(query.source); status != ARES_SUCCESS) {
    record_answer(status, nullptr);
    return;
  }
  const ares_addrinfo_hints hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_STREAM};
  const auto handle_answer = [](void* lookup, int status, int /*timeout_count*/,
                                ares_addrinfo* answer) {
    if (status != ARES_EDESTRUCTION) {
      static_cast<NameLookup*>(lookup)->record_answer(status, answer);
    }
    ::ares_freeaddrinfo(answer);
  };
  ::ares_getaddrinfo(channel_, query.name.c_str(), nullptr, &hints, handle_answer, this);
  schedule_timeout();
}

// The channel uses only `source`, and has an empty search list.
int NameLookup::open_channel(Source source) {
  std::string lookups(1, static_cast<char>(source));
  ares_options options{
      .timeout = kFirstTimeoutMilliseconds, .tries = kTryCount, .lookups = lookups.data()};
  options.sock_state_cb = [](void* lookup, int socket, int should_read, int should_write) {
    static_cast<NameLookup*>(lookup)->watch_socket(
        socket,
        (should_read != 0 ? uint32_t{EPOLLIN} : 0) | (should_write != 0 ? uint32_t{EPOLLOUT} : 0));
  };
  options.sock_state_cb_data = this;
  const int status =
      ::ares_init_options(&channel_, &options,
                          ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_SOCK_STATE_CB |
                              ARES_OPT_LOOKUPS | ARES_OPT_DOMAINS);
  return status != ARES_SUCCESS || name_servers_.empty()
             ? status
             : ::ares_set_servers_ports_csv(channel_, name_servers_.c_str());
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
  if (channel_ == nullptr) {
    return;
  }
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
  const Source source = queries_.front().source;
  queries_.pop_front();
  if (status == ARES_SUCCESS && answer->nodes != nullptr) {
    for (const SocketAddress& address : list_addresses(*answer->nodes)) {
      addresses_.push_back(address.format_host());
    }
  } else if (source == Source::kDns && status != ARES_ENOTFOUND) {
    failure_status_ = status == ARES_SUCCESS ? ARES_ENODATA : status;
  }
  // As in glibc, a timeout ends the search, so silent servers cost one timeout for all domains.
  if (status == ARES_ETIMEOUT) {
    std::erase_if(queries_, [](const Query& query) { return query.source == Source::kDns; });
  }
  continuation_task_.schedule();
}

void NameLookup::report_result() {
  const Callback callback = std::move(callback_);
  Result<std::vector<std::string>> result = std::move(addresses_);
  if (result->empty()) {
    result = make_resolution_error(host_, ::ares_strerror(failure_status_));
  }
  callback(result);
}

}  // namespace fenceline::net
