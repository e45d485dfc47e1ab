// L1: a leader is paused for 2 s with 50,000 writes in flight to each memory node, and resumes
// after it has lost its permission.
#include <gmock/gmock.h>

#include "client/client_core.h"
#include "cluster_fixture.h"
#include "config/cluster_directory.h"
#include "net/tls_host.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kClientCount = 250;
#ifdef FENCELINE_HAS_SANITIZERS
// The leader must send all writes within the 2 s after which it closes a silent link.
constexpr uint64_t kWriteCount = 5'000;
#else
constexpr uint64_t kWriteCount = 50'000;
#endif

struct HostedClient {
  HostedClient(net::EventLoop& loop, net::Dialer& dialer, const config::ClusterConfig& config,
               ClientId id, const crypto::PrivateKey& client_key, const ClientOptions& options)
      : key(client_key),
        host(loop, dialer, key, {config.id, net::LinkClass::kClient}),
        core(host, config, id, key, options) {
    host.start(core);
  }

  crypto::PrivateKey key;
  net::TlsHost host;
  client::ClientCore core;
};

class GhostWritesTest : public ClusterTest {
 protected:
  void SetUp() override {
    config::Tuning tuning{.leader_timeout = 2s, .abort_timeout = 2s, .ingress_timeout = 60s};
    tuning.max_batch_entries = 1;
    tuning.max_batches_in_flight = kWriteCount;
    // A client that is moving to the leader sends no orders until its move is decided.
    tuning.leader_ingress_commit_time = {};
    start_cluster({.cluster = {.client_count = kClientCount, .tuning = tuning},
                   .proxy_scope = harness::ProxyScope::kNodePorts});

    const ClientOptions options{
        .on_outcome = [this](const OrderOutcome& outcome) { slots.push_back(outcome.slot); },
        .timeout = 1h};
    for (uint32_t id = 0; id < kClientCount; ++id) {
      const crypto::PrivateKey key =
          require_value(config::load_key(get_cluster().get_directory(), {Role::kClient, id}));
      clients.emplace_back(*loop, *dialer, get_cluster().get_config(), ClientId{id}, key, options);
    }
    for (const HostedClient& client : clients) {
      ASSERT_TRUE(poll_until([&] { return client.core.is_ready(); }));
    }
  }

  bool poll_until(const std::function<bool()>& is_satisfied) {
    const TimePoint deadline = loop->get_time() + 5 * harness::kDefaultTimeout;
    while (!is_satisfied() && loop->get_time() < deadline) {
      loop->run_once(deadline);
    }
    return is_satisfied();
  }

  // A poll of the core after each order makes it an entry, and so a write, of its own. The loop's
  // time is constant within one task, so the cores see no latency that would make them batch.
  void submit_orders() {
    net::Task task(*loop, [this] {
      for (HostedClient& client : clients) {
        for (uint64_t count = 0; count < kWriteCount / kClientCount; ++count) {
          EXPECT_TRUE(client.core.submit("order"));
          client.core.poll();
        }
        client.host.request_poll();
      }
    });
    task.schedule();
    // A host that the first round has already polled sends its frames in the second.
    loop->run_once({});
    loop->run_once({});
  }

  // Waits until the bytes of `leader` in the proxies stop growing.
  void wait_until_writes_are_held(Principal leader) {
    uint64_t held_bytes = 0;
    uint64_t previous_bytes = 0;
    do {
      std::this_thread::sleep_for(500ms);
      previous_bytes = std::exchange(held_bytes, 0);
      for (const Principal node : list_nodes(Role::kMemoryNode)) {
        held_bytes += get_network().get_held_bytes(leader, node);
      }
    } while (held_bytes > previous_bytes);
  }

  // The length and digest of each log of `term`, on every memory node.
  std::vector<memory::LogPrefix> query_logs(uint64_t term) {
    std::vector<memory::LogPrefix> logs;
    for (const auto& [node, summary] :
         get_cluster().get_observer().query_summaries(list_nodes(Role::kMemoryNode))) {
      for (const memory::EpochSummary& epoch : summary.epochs) {
        if (epoch.log.epoch.term == term) {
          logs.push_back(epoch.log);
        }
      }
    }
    return logs;
  }

  std::unique_ptr<net::EventLoop> loop = require_value(net::EventLoop::create());
  std::unique_ptr<net::Dialer> dialer = require_value(net::Dialer::create(*loop));
  std::deque<HostedClient> clients;
  std::vector<uint64_t> slots;
};

TEST_F(GhostWritesTest, AllAreRefusedAndSealedLogsAreUnchanged) {
  const std::vector<Principal> replicas = list_nodes(Role::kReplica);
  const std::vector<Principal> memory_nodes = list_nodes(Role::kMemoryNode);
  const Principal leader = find_leader();
  const uint64_t term = query_metric(leader, "term");

  // A cluster may start on the backup path. A leader that returns from it with its links cut cannot
  // open the epoch, and writes nothing. The gauge is set before the opening, so decisions must
  // follow.
  wait_for_metric(leader, "fast_path", 1);
  wait_for_metric(leader, "delivered_batches", query_metric(leader, "delivered_batches") + 3);

  // No timeout runs while the orders queue up in the sockets of the paused replicas.
  for (const Principal replica : replicas) {
    get_cluster().pause_node(replica);
  }
  submit_orders();
  // Nor does one run without memory nodes, while the followers pass their orders to the leader.
  get_network().cut_links(replicas, memory_nodes);
  for (const Principal replica : replicas) {
    get_cluster().resume_node(replica);
  }
  wait_for_metric(leader, "batches_in_flight", kWriteCount);
  wait_until_writes_are_held(leader);
  get_cluster().pause_node(leader);

  // The followers fence the leader. They cannot certify an opening, whose trim would remove the
  // sealed logs, until the links between them heal.
  get_network().cut_links(replicas, replicas);
  for (const Principal replica : replicas) {
    for (const Principal node : memory_nodes) {
      if (replica != leader) {
        get_network().heal_link(replica, node);
      }
    }
  }
  std::this_thread::sleep_for(2s);
  for (const Principal node : memory_nodes) {
    wait_for_metric(node, "term", term + 1);
  }
  const std::vector<memory::LogPrefix> sealed_logs = query_logs(term);
  ASSERT_GE(sealed_logs.size(), memory_nodes.size());

  get_cluster().resume_node(leader);
  for (const Principal node : memory_nodes) {
    const uint64_t fenced_count = query_metric(node, "fenced_writes_total");
    get_network().heal_link(leader, node);
    wait_for_metric(node, "fenced_writes_total", fenced_count + kWriteCount);
  }
  EXPECT_EQ(query_logs(term), sealed_logs);

  get_network().heal_links();
  ASSERT_TRUE(poll_until([&] { return slots.size() == kWriteCount; }));
  std::sort(slots.begin(), slots.end());
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    ASSERT_EQ(slots[index], index + 1);
  }
}

}  // namespace
}  // namespace fenceline
