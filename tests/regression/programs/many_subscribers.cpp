// Runs many subscribers on one thread. Prints their lowest next slot and error count each 200 ms.
// Usage: many_subscribers CLUSTER COUNT MIRROR_COUNT
// They prefer the mirrors in turn. With MIRROR_COUNT 0, they follow the memory nodes.
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

#include "fenceline/subscriber.h"

using namespace fenceline;

int main(int /*argument_count*/, char** arguments) {
  const Cluster cluster = Cluster::load(arguments[1]).value();
  Poller poller = Poller::create().value();
  const int subscriber_count = atoi(arguments[2]), mirror_count = atoi(arguments[3]);
  std::vector<Subscriber> subscribers;
  int error_count = 0;
  std::string last_error;
  for (int index = 0; index < subscriber_count; ++index) {
    SubscriberOptions options;
    options.from_slot = 1;
    options.on_order = [](const DeliveredOrder&) {};
    options.on_error = [&](const Error& error) {
      ++error_count;
      last_error = error.message;
    };
    if (mirror_count > 0) {
      options.source = SubscriberSource::kMirrors;
      options.preferred_mirror_id = index % mirror_count;
    }
    subscribers.push_back(Subscriber::connect(poller, cluster, options).value());
  }
  while (true) {
    std::ignore = poller.poll_until([] { return false; }, std::chrono::milliseconds(200));
    uint64_t lowest_slot = UINT64_MAX;
    for (const Subscriber& subscriber : subscribers) {
      lowest_slot = std::min(lowest_slot, subscriber.get_next_slot());
    }
    printf("%lu %d %s\n", lowest_slot, error_count, last_error.substr(0, 150).c_str());
    fflush(stdout);
  }
}
