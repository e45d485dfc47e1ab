// One non-blocking resolution of a host name, by c-ares. Each lookup reads /etc/hosts and
// /etc/resolv.conf again and nothing is cached, so a redial sees a changed address.
//
// It walks the sources and the search list itself, because c-ares 1.18 stops at the first domain
// that fails, unlike glibc (journal/bug-search-domain-blocks-dialing.md).
//
// Thread: the loop's.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "net/event_loop.h"

struct ares_addrinfo;
struct ares_channeldata;

namespace fenceline::net {

class NameLookup : Immovable {
 public:
  // Gets at least one numeric address, with IPv4 first. It runs once, never from the constructor,
  // and may destroy the lookup.
  using Callback = std::function<void(const Result<std::vector<std::string>>&)>;

  // `name_servers` is "<address>:<port>,...", or empty for those of /etc/resolv.conf.
  NameLookup(EventLoop& loop, std::string host, std::string name_servers, Callback callback);
  // Cancels the lookup.
  ~NameLookup();

 private:
  // The values are the letters of ARES_OPT_LOOKUPS.
  enum class Source : char { kHostsFile = 'f', kDns = 'b' };
  struct Query {
    Source source;
    std::string name;
  };

  [[nodiscard]] int plan_queries();
  void continue_lookup();
  void start_query();
  [[nodiscard]] int open_channel(Source source);
  void watch_socket(int socket, uint32_t events);
  void process_events(int readable_socket, int writable_socket);
  void schedule_timeout();
  void record_answer(int status, const ares_addrinfo* answer);
  void report_result();

  EventLoop& loop_;
  std::string host_;
  std::string name_servers_;
  Callback callback_;
  // The first one is in progress.
  std::deque<Query> queries_;
  ares_channeldata* channel_ = nullptr;
  std::map<int, DescriptorWatch> watches_;
  std::vector<std::string> addresses_;
  // The c-ares status to report if no query finds an address.
  int failure_status_;
  Timer timeout_timer_;
  // c-ares forbids the destruction of a channel from its own callback.
  Task continuation_task_;
};

}  // namespace fenceline::net
