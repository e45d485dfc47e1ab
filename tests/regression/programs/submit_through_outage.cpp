// Arguments: cluster_directory first_client client_count rate load_seconds should_share_links
// Submits for load_seconds, awaits every final outcome, and prints the CLOCK_MONOTONIC time,
// committed count and pending count.
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <utility>
#include <vector>
#include "fenceline/client.h"

using namespace fenceline;
using namespace std::chrono;

static double get_time() {
  return duration<double>(steady_clock::now().time_since_epoch()).count();
}

int main(int /*argument_count*/, char** arguments) {
  const int first_client = atoi(arguments[2]), client_count = atoi(arguments[3]);
  const double rate = atof(arguments[4]), load_seconds = atof(arguments[5]);
  Poller poller = Poller::create().value();
  const Cluster cluster = Cluster::load(arguments[1]).value();
  std::vector<Client> clients;
  int64_t ready_count = 0, committed_count = 0, pending_count = 0;
  for (int index = 0; index < client_count; ++index) {
    ClientOptions options;
    options.timeout = seconds(3600);  // No order expires, so the log gets no gap entries.
    options.should_share_links = atoi(arguments[6]);
    options.on_ready = [&](uint64_t) { ++ready_count; };
    options.on_outcome = [&](const OrderOutcome& outcome) {
      committed_count += outcome.status == OrderStatus::kCommitted;
      --pending_count;
    };
    clients.push_back(
        Client::connect(poller, cluster, first_client + index, std::move(options)).value());
    if (!poller.poll_until([&] { return ready_count + 500 > index; }, seconds(30))) {
      return 2;
    }
  }
  if (!poller.poll_until([&] { return ready_count == client_count; }, seconds(30))) {
    return 2;
  }
  std::ignore = poller.poll_until([] { return false; }, seconds(3));  // Standby links connect.
  puts("ready");
  fflush(stdout);
  const double start_time = get_time();
  for (int64_t offered_count = 0; get_time() < start_time + load_seconds;) {
    const double now = get_time();
    for (; offered_count < (now - start_time) * rate; ++offered_count) {
      pending_count += clients[offered_count % client_count].submit("BUY 100 23647").has_value();
    }
    do {
      std::ignore = poller.poll(milliseconds(1));
    } while (get_time() < now + 0.002);
  }
  std::ignore = poller.poll_until([&] { return pending_count == 0; }, seconds(30));
  printf("%f %" PRId64 " %" PRId64 "\n", get_time(), committed_count, pending_count);
  fflush(stdout);
  _Exit(0);
}
