#include "node/node_runtime.h"

#include <fcntl.h>

#include <csignal>
#include <future>

#include <gmock/gmock.h>

#include "harness/http.h"
#include "harness/port_range.h"
#include "net/socket.h"

namespace fenceline::node {
namespace {

using testing::HasSubstr;

constexpr Principal kSelf{Role::kMemoryNode, 0};

struct GaugeEndpoint final : wire::Endpoint {
  void on_link_up(wire::LinkId /*link*/, Principal /*peer*/, bool /*is_outgoing*/) override {}
  void on_link_down(wire::LinkId /*link*/) override {}
  void on_frame(wire::LinkId /*link*/, ByteView /*frame*/) override {}
  TimePoint poll() override { return kNoDeadline; }
  void collect_metrics(Metrics& metrics) const override {
    metrics.add_gauge("committing", is_committing);
  }

  std::atomic<bool> is_committing = false;
};

class NodeRuntimeTest : public testing::Test {
 protected:
  NodeRuntimeTest() {
    config.memory_nodes = {{.host = harness::kLoopbackHost,
                            .port = ports.get_base_port(),
                            .metrics_port = metrics_address.port,
                            .key = key.get_public_key()}};
  }

  std::unique_ptr<NodeRuntime> create_runtime() {
    auto runtime = NodeRuntime::create(config, kSelf, key);
    EXPECT_TRUE(runtime) << runtime.error().message;
    return std::move(runtime).value();
  }

  crypto::PrivateKey key = crypto::PrivateKey::generate();
  harness::PortRange ports = harness::PortRange::reserve().value();
  wire::Address metrics_address{harness::kLoopbackHost, ports.get_spare_port(0)};
  config::ClusterConfig config;
  GaugeEndpoint endpoint;
};

TEST_F(NodeRuntimeTest, HealthMeansCommitting) {
  const std::unique_ptr<NodeRuntime> runtime = create_runtime();
  const auto fetch_page = [&](const char* path) {
    return harness::fetch_page(metrics_address, path);
  };
  const std::future<void> scraper = std::async(std::launch::async, [&] {
    EXPECT_EQ(fetch_page("/health").status, 503);
    endpoint.is_committing = true;
    EXPECT_EQ(fetch_page("/health").status, 200);
    EXPECT_THAT(fetch_page("/metrics").body, HasSubstr("fenceline_committing 1"));
    runtime->get_loop().stop();
  });
  runtime->run(endpoint);
}

TEST_F(NodeRuntimeTest, SigtermRunsTheShutdownHooks) {
  const std::unique_ptr<NodeRuntime> runtime = create_runtime();
  bool is_complete = false;
  net::Timer completion_timer(runtime->get_loop(), [&] { is_complete = true; });
  const auto begin_shutdown = [&] {
    completion_timer.set_deadline(runtime->get_loop().get_time() + std::chrono::milliseconds(5));
  };
  std::raise(SIGTERM);
  runtime->run(endpoint, {begin_shutdown, [&] { return is_complete; }});
  EXPECT_TRUE(is_complete);
}

TEST_F(NodeRuntimeTest, SigtermClosesTheLinksBeforeTheTeardown) {
  struct SelfDialingEndpoint final : wire::Endpoint {
    std::optional<Principal> identify_peer(const crypto::PublicKey& /*key*/) const override {
      return kSelf;
    }
    void on_link_up(wire::LinkId /*link*/, Principal /*peer*/, bool /*is_outgoing*/) override {
      if (++link_count == 2) {
        std::raise(SIGTERM);
      }
    }
    void on_link_down(wire::LinkId /*link*/) override { --link_count; }
    void on_frame(wire::LinkId /*link*/, ByteView /*frame*/) override {}
    TimePoint poll() override { return kNoDeadline; }

    int link_count = 0;
  } linked_endpoint;
  const std::unique_ptr<NodeRuntime> runtime = create_runtime();
  runtime->get_host().connect(kSelf, config.get_node(kSelf).get_address(), key.get_public_key());
  runtime->run(linked_endpoint);
  EXPECT_EQ(linked_endpoint.link_count, 0);
}

TEST_F(NodeRuntimeTest, BusyMetricsPortIsNamed) {
  const FileDescriptor listener =
      net::open_listener(metrics_address, net::LinkClass::kNode).value();
  const auto runtime = NodeRuntime::create(config, kSelf, key);
  ASSERT_FALSE(runtime);
  EXPECT_THAT(runtime.error().message, HasSubstr("stop the process that uses the port"));
}

TEST_F(NodeRuntimeTest, WrongKeyFileIsNamed) {
  const auto runtime = NodeRuntime::create(config, kSelf, crypto::PrivateKey::generate());
  ASSERT_FALSE(runtime);
  EXPECT_THAT(runtime.error().message, HasSubstr("key file of memory-0 does not match"));
}

void write_log_to_unread_pipe() {
  std::array<int, 2> pipe_ends{};
  FENCELINE_CHECK(::pipe(pipe_ends.data()) == 0 && ::dup2(pipe_ends[1], STDERR_FILENO) >= 0);
  NodeLog log(kSelf);
  for (int count = 0; count < 10000; ++count) {
    log.write(wire::LogLevel::kWarning, std::string(1000, 'x'));
  }
}

TEST(NodeLogDeathTest, UnreadStandardErrorBlocksNeitherWritingNorExit) {
  EXPECT_EXIT((write_log_to_unread_pipe(), ::_exit(0)), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace fenceline::node
