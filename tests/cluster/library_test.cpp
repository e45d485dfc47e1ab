// The public C++ library and its examples, on real processes.
#include <random>

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "cluster_fixture.h"
#include "fenceline/client.h"
#include "fenceline/subscriber.h"

namespace fenceline {
namespace {

using harness::kDefaultTimeout;

class LibraryTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster(); }

  Cluster load_cluster() { return require_value(Cluster::load(get_cluster().get_directory())); }

  Client connect_client(uint32_t client_id, ClientOptions options = {}) {
    return require_value(Client::connect(poller, load_cluster(), client_id, std::move(options)));
  }

  void submit_random_orders(Client& client, size_t order_count) {
    for (size_t index = 0; index < order_count; ++index) {
      require_value(client.submit(fmt::format("{} {} {}", index % 2 == 0 ? "BUY" : "SELL",
                                              1 + random() % 50, 90 + random() % 20)));
    }
  }

  [[nodiscard]] bool flush_orders(const Client& client) {
    return poller.poll_until([&] { return client.get_pending_count() == 0; }, kDefaultTimeout);
  }

  harness::Process start_engine(const std::string& name, uint64_t last_slot) {
    const std::filesystem::path& directory = get_cluster().get_directory();
    return require_value(harness::Process::start(
        {.arguments = {harness::get_program_path("matching-engine"), "--cluster", directory,
                       "--snapshot", directory / (name + ".snapshot"), "--snapshot-interval", "700",
                       "--snapshot-period-ms", "86400000", "--last-slot",
                       std::to_string(last_slot)},
         .output_path = directory / (name + ".output")}));
  }

  nlohmann::json read_engine_summary(const std::string& name) {
    const auto output = require_value(
        read_file(get_cluster().get_directory() / (name + ".output"), FileAccess::kPublic));
    return nlohmann::json::parse(output.substr(output.rfind('{')));
  }

  Poller poller = require_value(Poller::create());
  std::mt19937 random{1};
};

TEST_F(LibraryTest, TwoEnginesAgreeAcrossAFailoverAndARestart) {
  constexpr uint64_t kLastSlot = 3000;
  harness::Process steady_engine = start_engine("steady", kLastSlot);
  harness::Process restarted_engine = start_engine("restarted", kLastSlot);
  Client departing_client = connect_client(0);
  Client client = connect_client(1);
  submit_random_orders(departing_client, 1000);
  ASSERT_TRUE(flush_orders(departing_client));
  ASSERT_TRUE(harness::wait_until([&] {
    return std::filesystem::exists(get_cluster().get_directory() / "restarted.snapshot");
  }));
  restarted_engine.kill();

  const Principal leader = find_leader();
  submit_random_orders(client, 1000);
  departing_client.close_session();
  poller.poll({});
  get_cluster().kill_nodes({leader});
  submit_random_orders(client, 1000);
  restarted_engine = start_engine("restarted", kLastSlot);
  ASSERT_TRUE(flush_orders(client));

  ASSERT_EQ(steady_engine.wait_for_exit(kDefaultTimeout), 0);
  ASSERT_EQ(restarted_engine.wait_for_exit(kDefaultTimeout), 0);
  const nlohmann::json summary = read_engine_summary("restarted");
  EXPECT_EQ(summary["first_slot"], 701);
  EXPECT_GT(summary["trade_count"], 0);
  EXPECT_EQ(summary["digest"], read_engine_summary("steady")["digest"]);
}

TEST_F(LibraryTest, MinimalExamplePrintsItsOrderAndRepeatsNone) {
  for (int run = 0; run < 2; ++run) {
    const harness::CommandResult result = require_value(harness::run_command(
        {harness::get_program_path("submit-and-subscribe"), get_cluster().get_directory()}));
    EXPECT_EQ(result.output, "slot 1: BUY 100 23647\n") << result.error_output;
  }
}

TEST_F(LibraryTest, CallbackMayDestroyItsClientOrSubscriber) {
  size_t callback_count = 0;
  const auto make_destroying_callback = [&](auto& owner) {
    return [&](const auto& /*event*/) {
      owner.reset();
      ++callback_count;
    };
  };
  std::optional<Client> client;
  client = connect_client(0, {.on_outcome = make_destroying_callback(client)});
  std::optional<Subscriber> subscriber;
  subscriber = require_value(Subscriber::connect(
      poller, load_cluster(), {.on_order = make_destroying_callback(subscriber)}));
  submit_random_orders(*client, 10);
  ASSERT_TRUE(poller.poll_until([&] { return !client && !subscriber; }, kDefaultTimeout));
  EXPECT_EQ(callback_count, 2);
}

TEST_F(LibraryTest, SubscriberRejectsABatchCountThatIncludesItsFirstSlot) {
  Client client = connect_client(0, {});
  submit_random_orders(client, 1);
  std::optional<ErrorCode> code;
  const Subscriber subscriber =
      require_value(Subscriber::connect(poller, load_cluster(),
                                        {.on_error = [&](const Error& error) { code = error.code; },
                                         .delivered_batch_count = UINT64_MAX}));
  ASSERT_TRUE(poller.poll_until([&] { return code.has_value(); }, kDefaultTimeout));
  EXPECT_EQ(code, ErrorCode::kInvalidArgument);
}

TEST_F(LibraryTest, OneThreadDrivesHundredsOfClientsThroughAReconnect) {
  constexpr uint32_t kClientCount = 200;
  start_cluster({.cluster = {.client_count = kClientCount}});
  std::set<uint64_t> slots;
  const auto record_slot = [&](const OrderOutcome& outcome) { slots.insert(outcome.slot); };
  std::vector<Client> clients;
  for (uint32_t id = 0; id < kClientCount; ++id) {
    clients.push_back(
        connect_client(id, {.on_outcome = record_slot, .has_standby_connections = id % 2 == 0}));
    submit_random_orders(clients.back(), 5);
  }
  ASSERT_TRUE(poller.poll_until([&] { return slots.size() > kClientCount; }, kDefaultTimeout));
  for (Client& client : clients) {
    client.reconnect();
  }
  ASSERT_TRUE(poller.poll_until([&] { return slots.size() == 5 * kClientCount; }, kDefaultTimeout));
  EXPECT_EQ(*slots.rbegin(), slots.size());
}

}  // namespace
}  // namespace fenceline
