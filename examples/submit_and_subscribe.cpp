// The smallest use of the library: submit one order, then read it back from the stream.
// The order has a number, so running the program again with that number delivers no second order.
//
//   submit-and-subscribe CLUSTER_DIRECTORY [ORDER_NUMBER]
#include <cstdlib>
#include <iostream>

#include "fenceline/client.h"
#include "fenceline/subscriber.h"

namespace {

constexpr std::chrono::seconds kTimeout{30};

[[noreturn]] void exit_with_error(std::string_view message) {
  std::cerr << "error: " << message << '\n';
  std::exit(EXIT_FAILURE);
}

template <typename T>
T get_value_or_exit(fenceline::Result<T> result) {
  if (!result) {
    exit_with_error(result.error().message);
  }
  return *std::move(result);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2 && argc != 3) {
    exit_with_error("usage: submit-and-subscribe CLUSTER_DIRECTORY [ORDER_NUMBER]");
  }
  const auto cluster = get_value_or_exit(fenceline::Cluster::load(argv[1]));
  auto poller = get_value_or_exit(fenceline::Poller::create());

  uint64_t slot = 0;
  const fenceline::ClientOptions options{
      .on_outcome = [&](const fenceline::OrderOutcome& outcome) { slot = outcome.slot; },
      .on_closed = [](const fenceline::Error& error) { exit_with_error(error.message); },
      .first_order_number = argc == 3 ? std::strtoull(argv[2], nullptr, 10) : 1};
  auto client =
      get_value_or_exit(fenceline::Client::connect(poller, cluster, /*client_id=*/0, options));
  get_value_or_exit(client.submit("BUY 100 23647"));
  if (!poller.poll_until([&] { return slot != 0; }, kTimeout)) {
    exit_with_error("the order was not committed; check the cluster with `fenceline status`");
  }

  const auto print_order = [](const fenceline::DeliveredOrder& order) {
    std::cout << "slot " << order.slot << ": " << order.payload << '\n';
  };
  const auto subscriber = get_value_or_exit(fenceline::Subscriber::connect(
      poller, cluster, {.from_slot = slot, .on_order = print_order}));
  if (!poller.poll_until([&] { return subscriber.get_next_slot() > slot; }, kTimeout)) {
    exit_with_error("the order was not delivered; check the cluster with `fenceline status`");
  }
}
