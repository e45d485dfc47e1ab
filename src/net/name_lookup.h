// One non-blocking resolution of a host name, by c-ares. Each lookup reads /etc/hosts and
// /etc/resolv.conf again and nothing is cached, so a redial sees a changed address.
//
// Thread: the loop's.
#pragma once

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
  NameLookup(EventLoop& loop, std::string host, const std::string& name_servers, Callback callback);
  // Cancels the lookup.
  ~NameLookup();

 private:
  [[nodiscard]] int open_channel(const std::string& name_servers);
  void watch_socket(int socket, uint32_t events);
  void process_events(int readable_socket, int writable_socket);
  void schedule_timeout();
  void record_answer(int status, const ares_addrinfo* answer);
  void report_result();

  EventLoop& loop_;
  std::string host_;
  Callback callback_;
  ares_channeldata* channel_ = nullptr;
  std::map<int, DescriptorWatch> watches_;
  Result<std::vector<std::string>> result_;
  Timer timeout_timer_;
  // c-ares forbids the destruction of a channel from its own callback.
  Task report_task_;
};

}  // namespace fenceline::net
