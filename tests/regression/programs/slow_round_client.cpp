// Usage: slow_round_client CLUSTER_DIRECTORY SLEEP_MODE
// Resumes client 0 and commits one order. It sleeps for 400 ms per poll: in a descriptor callback
// if SLEEP_MODE is "callback", and otherwise between the polls.
#include <sys/eventfd.h>

#include <iostream>
#include <thread>

#include "fenceline/client.h"

int main(int /*argc*/, char** argv) {
  using namespace std::chrono_literals;
  const bool should_sleep_in_callback = std::string_view(argv[2]) == "callback";
  const auto cluster = fenceline::Cluster::load(argv[1]).value();
  auto poller = fenceline::Poller::create().value();
  std::ignore = poller.watch_descriptor(::eventfd(1, 0), {.is_readable = true}, [&](auto) {
    std::this_thread::sleep_for(should_sleep_in_callback ? 400ms : 0ms);
  });
  bool is_finished = false;
  std::optional<fenceline::Client> client;
  fenceline::ClientOptions options{
      .on_ready = [&](uint64_t) { std::ignore = client->submit("BUY 1 100"); },
      .on_outcome = [&](const auto&) { is_finished = true; },
      .on_closed = [&](const auto&) { is_finished = true; },
      .should_resume = true,
      .has_waiting_orders = true};
  client = fenceline::Client::connect(poller, cluster, 0, std::move(options)).value();
  std::cout << "connected" << std::endl;
  while (!is_finished) {
    poller.poll(0ms);
    std::this_thread::sleep_for(should_sleep_in_callback ? 0ms : 400ms);
  }
}
