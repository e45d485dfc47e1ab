// Usage: PROGRAM CLUSTER_DIRECTORY inside|outside
// After 6 idle seconds, a read's callback blocks for 1.5 s. An order with a timeout of 1 s is then
// submitted inside or outside that callback. Prints its first status and latency.
#include <iostream>
#include <thread>

#include "fenceline/client.h"
#include "fenceline/cluster.h"
#include "fenceline/poller.h"

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int /*argument_count*/, char** arguments) {
  const bool is_inside_callback = std::string_view(arguments[2]) == "inside";
  auto cluster = fenceline::Cluster::load(arguments[1]).value();
  auto poller = fenceline::Poller::create().value();
  Clock::time_point submission_time;
  bool has_outcome = false;
  const auto print_outcome = [&](const fenceline::OrderOutcome& outcome) {
    constexpr const char* kStatusNames[] = {"kCommitted", "kRefused", "kUnknown"};
    has_outcome = true;
    std::cout << kStatusNames[static_cast<int>(outcome.status)] << " after "
              << (Clock::now() - submission_time) / 1ms << " ms"
              << (outcome.error != nullptr ? ": " + outcome.error->message : "") << '\n';
  };
  auto client =
      fenceline::Client::connect(poller, cluster, 1, {.on_outcome = print_outcome}).value();
  const auto submit_order = [&] {
    submission_time = Clock::now();
    client.submit("BUY 100 23647", 1s).value();
  };
  std::ignore = poller.poll_until([] { return false; }, 6s);
  bool has_read = false;
  client.read_latest_slot([&](const fenceline::Result<uint64_t>& /*slot*/) {
    std::this_thread::sleep_for(1500ms);
    has_read = true;
    if (is_inside_callback) {
      submit_order();
    }
  });
  if (poller.poll_until([&] { return has_read; }, 20s) && !is_inside_callback) {
    submit_order();
  }
  return poller.poll_until([&] { return has_outcome; }, 20s) ? 0 : 1;
}
