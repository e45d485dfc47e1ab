// Listen addresses and stalled links, on real processes.
#include <thread>

#include <gmock/gmock.h>

#include "cluster_fixture.h"
#include "fenceline/subscriber.h"
#include "net/socket.h"
#include "net/status_query.h"

namespace fenceline {
namespace {

using harness::kDefaultTimeout;
using harness::make_replica;

using NodeLinksTest = ClusterTest;

bool is_listening(const wire::Address& address) {
  const Result<FileDescriptor> socket = net::start_connect(address, net::LinkClass::kNode);
  return socket && harness::wait_until([&] { return net::has_connect_result(socket->get()); }) &&
         net::get_connect_result(socket->get());
}

TEST_F(NodeLinksTest, ListenHostReplacesTheAdvertisedHostOnEveryPort) {
  create_cluster();
  const config::NodeConfig& node = get_cluster().get_config().replicas[0];
  const harness::Process replica = require_value(harness::Process::start(
      {.arguments = {harness::get_program_path("fenceline"), "replica", "--cluster",
                     get_cluster().get_directory(), "--id", "0", "--listen-host", "127.0.0.77"}}));
  for (const uint16_t port : {node.port, node.client_port, node.metrics_port}) {
    ASSERT_TRUE(harness::wait_until([&] { return is_listening({"127.0.0.77", port}); }));
    EXPECT_FALSE(is_listening({node.host, port}));
  }
}

TEST_F(NodeLinksTest, DefaultClusterListensOnOneLoopbackAddress) {
  start_cluster();
  const config::NodeConfig& node = get_cluster().get_config().replicas[0];
  for (const uint16_t port : {node.port, node.client_port, node.metrics_port}) {
    EXPECT_TRUE(is_listening({"127.0.0.1", port}));
    EXPECT_FALSE(is_listening({"127.0.0.77", port}));
  }
}

TEST_F(NodeLinksTest, StallOfTheCallerDoesNotCountTowardsTheTimeoutOfAQuery) {
  start_cluster();
  net::NodeQuery query{{make_replica(3), make_replica(4)},
                       wire::encode_message(wire::StatusRequest{}),
                       wire::StatusReply::kType,
                       std::chrono::seconds(2)};
  Duration min_duration = query.timeout;
  query.completes_quorum = [&](ByteView /*reply*/) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    min_duration += std::chrono::milliseconds(800);
    return false;
  };
  get_cluster().pause_node(make_replica(4));
  const TimePoint start_time = std::chrono::steady_clock::now();
  EXPECT_FALSE(net::query_nodes(get_cluster().get_config(), get_cluster().get_observer().get_key(),
                                query)[1]);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, min_duration);
}

TEST_F(NodeLinksTest, SubscriberAndReplicaRedialThroughAStalledProxy) {
  start_cluster({.proxy_scope = harness::ProxyScope::kNodePorts});
  Poller poller = require_value(Poller::create());
  Subscriber subscriber = require_value(
      Subscriber::connect(poller, require_value(Cluster::load(get_cluster().get_directory())), {}));
  const auto catch_up = [&] {
    bool has_caught_up = false;
    subscriber.catch_up([&](uint64_t /*last_slot*/) { has_caught_up = true; });
    return poller.poll_until([&] { return has_caught_up; }, kDefaultTimeout);
  };
  ASSERT_TRUE(catch_up());

  get_network().cut_links(list_nodes(Role::kMemoryNode),
                          {harness::kExternalPeers, make_replica(4)});
  // Only a redial can fail, and so set the connection error.
  ASSERT_TRUE(poller.poll_until([&] { return subscriber.get_connection_error().has_value(); },
                                kDefaultTimeout));
  wait_for_metric(make_replica(4), "closed_links_total", 1, "timeout");
  get_network().heal_links();
  EXPECT_TRUE(catch_up());
}

}  // namespace
}  // namespace fenceline
