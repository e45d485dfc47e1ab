// Closes the leased sessions of one poller one after another, and prints the count of closed
// sessions, the count of expired ones and the duration. Usage: close_sessions CLUSTER_DIRECTORY
// CLIENT_COUNT IS_OLDEST_FIRST
#include <cstdio>
#include <cstdlib>
#include <deque>

#include "fenceline/client.h"

using namespace fenceline;
using namespace std::chrono;

int main(int /*argument_count*/, char** arguments) {
  const size_t client_count = std::atoi(arguments[2]);
  const bool is_oldest_first = std::atoi(arguments[3]) != 0;
  auto cluster = Cluster::load(arguments[1]).value();
  auto poller = Poller::create().value();
  std::deque<Client> clients;
  std::deque<uint32_t> open_ids;
  size_t closed_count = 0, expired_count = 0;
  bool is_closing = false;
  steady_clock::time_point start_time;
  const auto get_elapsed_seconds = [&] {
    return duration<double>(steady_clock::now() - start_time).count();
  };
  const auto close_next_session = [&] {
    is_closing = open_ids.size() > 1 && expired_count == 0 && get_elapsed_seconds() < 16;
    if (is_closing) {
      clients[is_oldest_first ? open_ids.front() : open_ids.back()].close_session();
      is_oldest_first ? open_ids.pop_front() : open_ids.pop_back();
    }
  };
  for (uint32_t id = 0; id < client_count; ++id) {
    clients.push_back(Client::connect(poller, cluster, id,
                                      {.on_ready = [&, id](uint64_t) { open_ids.push_back(id); },
                                       .on_closed =
                                           [&](const Error& error) {
                                             ++(error.code == ErrorCode::kTimeout ? expired_count
                                                                                  : closed_count);
                                             if (is_closing) {
                                               close_next_session();
                                             }
                                           },
                                       .has_standby_connections = false,
                                       .has_lease = true,
                                       .should_share_links = true})
                          .value());
    if (!poller.poll_until([&] { return open_ids.size() + 100 > id; }, seconds(30))) {
      return 2;
    }
  }
  if (!poller.poll_until([&] { return open_ids.size() == client_count; }, seconds(30))) {
    return 2;
  }
  if (poller.poll_until([&] { return closed_count + expired_count > 0; }, seconds(5))) {
    return 2;
  }
  start_time = steady_clock::now();
  close_next_session();
  if (!poller.poll_until([&] { return !is_closing; }, seconds(40))) {
    return 2;
  }
  const double closing_seconds = get_elapsed_seconds();
  std::ignore = poller.poll_until([] { return false; }, seconds(5));
  std::printf("%zu %zu %.1f\n", closed_count, expired_count, closing_seconds);
}
