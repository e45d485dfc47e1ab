// An application of the public library, for the scenarios of library_host_test.cpp that need a
// process of their own. Usage: library-host SCENARIO CLUSTER_DIRECTORY. It prints the first
// unexpected result and exits with code 1.
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <iostream>
#include <map>
#include <thread>

#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>

#include "fenceline/client.h"
#include "fenceline/subscriber.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 30s;

const char* cluster_directory = nullptr;
uint64_t hidden_processor_features = 0;

void require_condition(bool condition, std::string_view failure) {
  if (!condition) {
    std::cerr << failure << '\n';
    std::_Exit(1);
  }
}

template <typename T>
T require_value(Result<T> result) {
  require_condition(result.has_value(), result ? "" : result.error().message);
  return *std::move(result);
}

bool is_fork_error(const Error& error) { return error.message.find("fork()") != std::string::npos; }

template <typename T>
bool is_fork_error(const Result<T>& result) {
  return !result && is_fork_error(result.error());
}

void require_child_success(pid_t child) {
  int status = 0;
  require_condition(::waitpid(child, &status, 0) == child && status == 0, "the child failed");
}

void run_in_child(const std::function<void()>& run_child) {
  const pid_t child = ::fork();
  if (child == 0) {
    ::alarm(2 * kTimeout / 1s);
    run_child();
    std::_Exit(0);
  }
  require_child_success(child);
}

// A client and a subscriber on one poller.
struct Trader {
  explicit Trader(uint32_t client_id)
      : client(require_value(Client::connect(
            poller, cluster, client_id,
            {.on_outcome = [this](const OrderOutcome& outcome) { record_outcome(outcome); },
             .on_closed = [this](const Error& error) { errors.push_back(error); }}))),
        subscriber(require_value(Subscriber::connect(
            poller, cluster,
            {.on_order =
                 [this](const DeliveredOrder& order) { payloads[order.slot] = order.payload; },
             .on_error = [this](const Error& error) { errors.push_back(error); }}))) {}

  void record_outcome(const OrderOutcome& outcome) {
    acknowledged_slot = outcome.slot;
    if (on_next_outcome) {
      std::exchange(on_next_outcome, nullptr)();
    }
  }

  void commit_order(const std::string& payload) {
    acknowledged_slot = 0;
    require_value(client.submit(payload));
    require_condition(
        poller.poll_until([&] { return payloads[acknowledged_slot] == payload; }, kTimeout),
        "the order \"" + payload + "\" was not acknowledged and delivered");
  }

  std::function<void()> on_next_outcome;
  uint64_t acknowledged_slot = 0;
  std::map<uint64_t, std::string> payloads;
  std::vector<Error> errors;
  Cluster cluster = require_value(Cluster::load(cluster_directory));
  Poller poller = require_value(Poller::create());
  Client client;
  Subscriber subscriber;
};

// Keeps the background thread of a poller busy with handshakes.
std::vector<Subscriber> start_handshakes() {
  const Cluster cluster = require_value(Cluster::load(cluster_directory));
  Poller poller = require_value(Poller::create());
  std::vector<Subscriber> subscribers;
  while (subscribers.size() < 20) {
    subscribers.push_back(require_value(Subscriber::connect(poller, cluster, {})));
  }
  std::this_thread::sleep_for(5ms);
  return subscribers;
}

void require_fork_errors(Trader& trader) {
  require_condition(is_fork_error(trader.client.submit("child")), "submit did not fail");
  bool has_read_failed = false;
  trader.client.read_latest_slot(
      [&](const Result<uint64_t>& slot) { has_read_failed = is_fork_error(slot); });
  trader.client.reconnect();
  trader.client.close_session();
  require_condition(is_fork_error(trader.poller.poll(kTimeout)), "poll did not fail");
  require_condition(!trader.poller.poll_until([] { return false; }, 1h), "poll_until did not fail");
  require_condition(has_read_failed, "read_latest_slot did not fail");
  require_condition(trader.errors.size() == 2 && is_fork_error(trader.errors[0]) &&
                        is_fork_error(trader.errors[1]),
                    "on_closed and on_error did not run once each");
  require_condition(is_fork_error(Client::connect(trader.poller, trader.cluster, 1, {})) &&
                        is_fork_error(Subscriber::connect(trader.poller, trader.cluster, {})),
                    "connect did not fail");
}

void use_inherited_objects() {
  Trader trader(0);
  trader.commit_order("before");
  require_value(trader.client.submit("pending"));
  run_in_child([&] { require_fork_errors(trader); });
  trader.commit_order("after");
}

void destroy_inherited_objects() {
  auto trader = std::make_unique<Trader>(0);
  trader->commit_order("before");
  run_in_child([&] { trader.reset(); });
  trader->commit_order("after");
}

void fork_in_callback() {
  Trader trader(0);
  trader.commit_order("before");
  pid_t child = -1;
  trader.on_next_outcome = [&] {
    // The rest of the round sends this order, and the child runs it first.
    require_value(trader.client.submit("pending"));
    child = ::fork();
    if (child != 0) {
      require_child_success(child);
    }
  };
  require_value(trader.client.submit("trigger"));
  require_condition(trader.poller.poll_until([&] { return child >= 0; }, kTimeout), "no outcome");
  if (child == 0) {
    std::_Exit(0);
  }
  trader.commit_order("after");
}

void fork_during_handshakes() {
  for (int count = 0; count < 10; ++count) {
    const std::vector<Subscriber> subscribers = start_handshakes();
    run_in_child([] { Trader(1).commit_order("child"); });
  }
}

void exit_during_handshakes() {
  // Both are registered before OpenSSL's exit handler, so they run after it.
  static std::vector<Subscriber> subscribers;
  std::atexit([] { std::this_thread::sleep_for(20ms); });
  OPENSSL_init_ssl(0, nullptr);
  subscribers = start_handshakes();
}

void trade_in_exit_handler() {
  static Trader trader(0);
  trader.commit_order("before");
  std::atexit([] { trader.commit_order("during exit"); });
}

void wait_for_signal() {
  Trader trader(0);
  trader.commit_order("before");
  sigset_t signals{};
  ::sigaddset(&signals, SIGTERM);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  ::kill(::getpid(), SIGTERM);
  require_condition(::sigwaitinfo(&signals, nullptr) == SIGTERM, "SIGTERM is not pending");
}

void poll_in_callback() {
  Trader trader(0);
  trader.on_next_outcome = [&] {
    require_condition(!trader.poller.poll_until([] { return false; }, 1h),
                      "poll_until did not fail");
  };
  trader.commit_order("first");
  trader.commit_order("second");
}

void commit_order() { Trader(0).commit_order("order"); }

void trade_without_aes_instructions() {
  hidden_processor_features = IMB_FEATURE_AESNI;
  commit_order();
}

void trade_without_threads() {
  // No address space holds such a stack, so pthread_create fails as it does at the thread limit.
  pthread_attr_t attributes{};
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, size_t{1} << 60U);
  ::pthread_setattr_default_np(&attributes);
  commit_order();
}

void run_scenario(std::string_view name) {
  const std::map<std::string_view, void (*)()> scenarios{
      {"commit_order", commit_order},
      {"destroy_inherited_objects", destroy_inherited_objects},
      {"exit_during_handshakes", exit_during_handshakes},
      {"fork_during_handshakes", fork_during_handshakes},
      {"fork_in_callback", fork_in_callback},
      {"poll_in_callback", poll_in_callback},
      {"trade_in_exit_handler", trade_in_exit_handler},
      {"trade_without_aes_instructions", trade_without_aes_instructions},
      {"trade_without_threads", trade_without_threads},
      {"use_inherited_objects", use_inherited_objects},
      {"wait_for_signal", wait_for_signal}};
  scenarios.at(name)();
}

}  // namespace
}  // namespace fenceline

// Interposes the function of intel-ipsec-mb that detects the processor's features.
IMB_MGR* alloc_mb_mgr(uint64_t flags) {
  IMB_MGR* manager =
      reinterpret_cast<decltype(&alloc_mb_mgr)>(::dlsym(RTLD_NEXT, "alloc_mb_mgr"))(flags);
  manager->features &= ~fenceline::hidden_processor_features;
  return manager;
}

int main(int argument_count, char** arguments) {
  fenceline::require_condition(argument_count == 3,
                               "usage: library-host SCENARIO CLUSTER_DIRECTORY");
  fenceline::cluster_directory = arguments[2];
  fenceline::run_scenario(arguments[1]);
}
