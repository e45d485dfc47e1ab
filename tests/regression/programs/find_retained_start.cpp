// Subscribes at slot 1, and after each kOutOfRetention at get_first_retained_slot.
// Usage: find_retained_start CLUSTER_DIRECTORY. Exits with 0 at a valid start, 1 without one, and 2
// after a timeout.
#include <cstdio>

#include "fenceline/subscriber.h"

using namespace fenceline;

int main(int /*argument_count*/, char** arguments) {
  auto cluster = Cluster::load(arguments[1]).value();
  auto poller = Poller::create().value();
  uint64_t from_slot = 1;
  for (int attempt = 0; attempt < 4; ++attempt) {
    bool has_failed = false, is_caught_up = false;
    auto subscriber = Subscriber::connect(poller, cluster,
                                          {.from_slot = from_slot,
                                           .on_session_event = [](const SessionEvent&) {},
                                           .on_error =
                                               [&](const Error& error) {
                                                 has_failed =
                                                     error.code == ErrorCode::kOutOfRetention;
                                               }})
                          .value();
    subscriber.catch_up([&](uint64_t) { is_caught_up = true; });
    if (!poller.poll_until([&] { return has_failed || is_caught_up; }, std::chrono::seconds(10))) {
      return 2;
    }
    std::printf("from_slot %lu: %s; ", from_slot, has_failed ? "kOutOfRetention" : "valid");
    if (!has_failed) {
      return 0;
    }
    from_slot = subscriber.get_first_retained_slot();
  }
  return 1;
}
