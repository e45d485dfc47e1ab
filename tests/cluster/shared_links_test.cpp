// ClientOptions::should_share_links on real processes.
#include <gmock/gmock.h>

#include "command_fixture.h"
#include "fenceline/client.h"

namespace fenceline {
namespace {

using harness::kDefaultTimeout;

class SharedLinksTest : public CommandTest {
 protected:
  void connect_clients() {
    const Cluster cluster = require_value(Cluster::load(get_cluster().get_directory()));
    for (uint32_t id = 0; id < kClientCount; ++id) {
      const ClientOptions options{
          .on_ready = [this](uint64_t /*last_order_number*/) { ++ready_count; },
          .on_outcome =
              [this](const OrderOutcome& outcome) {
                EXPECT_EQ(outcome.status, OrderStatus::kCommitted);
                slots.insert(outcome.slot);
              },
          .on_closed = [this, id](const Error& error) { close_codes[id] = error.code; },
          .should_share_links = true};
      clients.emplace(id, require_value(Client::connect(poller, cluster, id, options)));
    }
  }

  // Submits `order_count` orders per client, and returns whether all of them got a slot.
  [[nodiscard]] bool commit_orders(size_t order_count, size_t payload_bytes = 32) {
    const size_t expected_count = slots.size() + order_count * clients.size();
    for (auto& [id, client] : clients) {
      for (size_t index = 0; index < order_count; ++index) {
        require_value(client.submit(std::string(payload_bytes, 'x')));
      }
    }
    return poller.poll_until([&] { return slots.size() == expected_count; }, kDefaultTimeout);
  }

  // More than one round polls.
  static constexpr uint32_t kClientCount = 300;
  Poller poller = require_value(Poller::create());
  size_t ready_count = 0;
  std::set<uint64_t> slots;
  std::map<uint32_t, ErrorCode> close_codes;
  std::map<uint32_t, Client> clients;
};

TEST_F(SharedLinksTest, OneLinkPerReplicaSurvivesARevocationADestructionAndALeaderKill) {
  start_cluster({.cluster = {.client_count = kClientCount}});
  connect_clients();
  ASSERT_TRUE(poller.poll_until([&] { return ready_count == kClientCount; }, kDefaultTimeout));
  ASSERT_TRUE(commit_orders(1));
  for (const Principal replica : list_nodes(Role::kReplica)) {
    EXPECT_LE(query_metric(replica, "shared_links"), 1);
    EXPECT_LT(query_metric(replica, "open_links"), 25);
  }

  // These two clients dialed a link each.
  run_successfully({"admin", "revoke-client", "--client", "0"});
  ASSERT_TRUE(poller.poll_until([&] { return !close_codes.empty(); }, kDefaultTimeout));
  clients.erase(0);
  clients.erase(1);
  ASSERT_TRUE(commit_orders(1));

  get_cluster().kill_nodes({find_leader()});
  ASSERT_TRUE(commit_orders(1));
  // Together, these orders exceed the backlog limit of a link.
  ASSERT_TRUE(commit_orders(100, 1000));
  EXPECT_EQ(*slots.rbegin(), slots.size());
  EXPECT_THAT(close_codes, testing::ElementsAre(testing::Pair(0, ErrorCode::kUnauthorized)));
}

}  // namespace
}  // namespace fenceline
