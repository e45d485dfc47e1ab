#include <thread>

#include "host_fixture.h"

namespace fenceline::net {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// Longer than the silence that closes a node link.
constexpr Duration kObservationTime = 2500ms;

// A host on its own loop, so that a test can stall it while its sockets stay open.
struct StallableNode {
  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  std::unique_ptr<Dialer> dialer = Dialer::create(*loop).value();
  RecordingNode node{*loop, *dialer, crypto::PrivateKey::generate(), {}};
};

class HeartbeatTest : public HostTest {
 protected:
  void connect_nodes(RecordingNode& client, RecordingNode& server) {
    server.listen();
    client.connect_to(server);
    ASSERT_TRUE(run_both_until([&] { return !client.opened_links.empty(); }));
  }

  [[nodiscard]] bool run_both_until(const std::function<bool()>& condition) {
    return run_until([&] {
      remote.loop->run_once({});
      return condition();
    });
  }

  [[nodiscard]] std::function<bool()> make_timeout_condition(Duration timeout) {
    return [this, deadline = loop->get_time() + timeout] { return loop->get_time() > deadline; };
  }

  void expect_link_stays_open(Duration duration) {
    ASSERT_TRUE(run_both_until(make_timeout_condition(duration)));
    EXPECT_THAT(local->closed_links, IsEmpty());
    EXPECT_THAT(remote.node.closed_links, IsEmpty());
  }

  std::unique_ptr<RecordingNode> local = create_node();
  StallableNode remote;
};

TEST_F(HeartbeatTest, DialerReplacesALinkThatCarriesNothing) {
  connect_nodes(*local, remote.node);
  ASSERT_TRUE(run_until([&] { return local->get_close_count(CloseCause::kTimeout) == 1; }));
  EXPECT_TRUE(run_both_until([&] { return local->opened_links.size() == 2; }));
}

TEST_F(HeartbeatTest, IdleLinkStaysOpenWithoutPollingItsEndpoints) {
  connect_nodes(*local, remote.node);
  const size_t poll_count = local->poll_count + remote.node.poll_count;
  expect_link_stays_open(kObservationTime);
  EXPECT_EQ(local->poll_count + remote.node.poll_count, poll_count);
  EXPECT_EQ(local->frames.size() + remote.node.frames.size(), 0U);
}

TEST_F(HeartbeatTest, PausedDialerKeepsItsLink) {
  connect_nodes(remote.node, *local);
  ASSERT_TRUE(run_until(make_timeout_condition(kObservationTime)));
  expect_link_stays_open(500ms);
}

TEST_F(HeartbeatTest, PauseOfBothNodesClosesNothing) {
  connect_nodes(*local, remote.node);
  std::this_thread::sleep_for(kObservationTime);
  expect_link_stays_open(500ms);
}

TEST_F(HeartbeatTest, BackPressureFromTheAcceptorClosesNothing) {
  connect_nodes(remote.node, *local);
  local->host.set_reading(local->opened_links[0], false);
  expect_link_stays_open(kObservationTime);
}

TEST_F(HeartbeatTest, BackPressureFromTheDialerClosesNothing) {
  connect_nodes(*local, remote.node);
  local->host.set_reading(local->opened_links[0], false);
  expect_link_stays_open(kObservationTime);
}

TEST_F(HeartbeatTest, TrafficInOneDirectionClosesNothing) {
  connect_nodes(remote.node, *local);
  local->handle_poll = [&] {
    local->host.allocate_frame(local->opened_links[0], 1)[0] = 10;
    return loop->get_time() + 10ms;
  };
  local->host.request_poll();
  expect_link_stays_open(kObservationTime);
}

}  // namespace
}  // namespace fenceline::net
