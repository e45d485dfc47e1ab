// Arguments: cluster_directory first_client client_count rate short_fraction short_timeout_ms
// load_seconds Prints per second: time, committed count, refused count, pending count, submission
// time of the oldest unanswered order.
#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <random>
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
  const double rate = atof(arguments[4]), short_fraction = atof(arguments[5]),
               load_seconds = atof(arguments[7]);
  const milliseconds short_timeout(atoi(arguments[6]));
  Poller poller = Poller::create().value();
  const Cluster cluster = Cluster::load(arguments[1]).value();
  std::vector<Client> clients;
  std::vector<std::vector<double>> submit_times(client_count);  // 0 once the outcome is final.
  std::vector<size_t> oldest_indexes(client_count);
  int64_t ready_count = 0, committed_count = 0, refused_count = 0, pending_count = 0;
  for (int index = 0; index < client_count; ++index) {
    ClientOptions options;
    options.on_ready = [&](uint64_t) { ++ready_count; };
    options.on_outcome = [&, index](const OrderOutcome& outcome) {
      if (outcome.status == OrderStatus::kUnknown) {
        return;
      }
      ++(outcome.status == OrderStatus::kCommitted ? committed_count : refused_count);
      --pending_count;
      submit_times[index][outcome.order_number - 1] = 0;
    };
    clients.push_back(
        Client::connect(poller, cluster, first_client + index, std::move(options)).value());
  }
  if (!poller.poll_until([&] { return ready_count == client_count; }, seconds(30))) {
    return 2;
  }
  std::ignore = poller.poll_until([] { return false; }, seconds(3));  // Standby links connect.
  puts("ready");
  fflush(stdout);
  std::mt19937_64 generator(first_client);
  const std::string payload(64, 'x');
  const double start_time = get_time();
  double report_time = start_time + 1;
  for (int64_t offered_count = 0; get_time() < start_time + load_seconds;) {
    const double now = get_time();
    for (; offered_count < (now - start_time) * rate; ++offered_count) {
      const size_t index = generator() % client_count;
      const bool is_short = std::uniform_real_distribution<>()(generator) < short_fraction;
      if (is_short ? clients[index].submit(payload, short_timeout)
                   : clients[index].submit(payload)) {
        submit_times[index].push_back(now);
        ++pending_count;
      }
    }
    do {
      std::ignore = poller.poll(microseconds(500));
    } while (get_time() < now + 0.001);
    if (now >= report_time) {
      report_time = now + 1;
      double oldest_time = now;
      for (int index = 0; index < client_count; ++index) {
        size_t& oldest = oldest_indexes[index];
        while (oldest < submit_times[index].size() && submit_times[index][oldest] == 0) {
          ++oldest;
        }
        if (oldest < submit_times[index].size()) {
          oldest_time = std::min(oldest_time, submit_times[index][oldest]);
        }
      }
      printf("%f %" PRId64 " %" PRId64 " %" PRId64 " %f\n", now, std::exchange(committed_count, 0),
             std::exchange(refused_count, 0), pending_count, oldest_time);
    }
  }
  fflush(stdout);
  _Exit(0);
}
