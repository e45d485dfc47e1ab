#include "host_fixture.h"

namespace fenceline::net {
namespace {

const Bytes kFillerFrame{10};

class LinkOffloaderTest : public HostTest {
 protected:
  void SetUp() override {
    leader->peer_identity = to_principal(ClientId{0});
    leader->listen({.link_class = LinkClass::kClient, .io_threads = {2}});
    peer->listen();
    leader->connect_to(*peer);
    client->connect_to(*leader);
    ASSERT_TRUE(run_until(
        [&] { return leader->opened_links.size() == 2 && !client->opened_links.empty(); }));
  }

  // Runs `step` in each round, with or without client load, until the links have moved.
  [[nodiscard]] bool run_until_offloaded(bool is_expected, const std::function<void()>& step) {
    return run_until([&] {
      for (size_t count = 0; is_expected && count < LinkOffloader::kOffloadFrameCount; ++count) {
        client->send_frame(kFillerFrame);
      }
      step();
      return (leader->host.collect_metrics().get_value("node_links_offloaded") != 0) == is_expected;
    });
  }

  std::unique_ptr<RecordingNode> leader = create_node();
  std::unique_ptr<RecordingNode> peer = create_node();
  std::unique_ptr<RecordingNode> client = create_node();
};

TEST_F(LinkOffloaderTest, MovesKeepEveryFrameInOrder) {
  std::vector<Bytes> expected;
  const auto exchange_frames = [&] {
    Bytes& frame = expected.emplace_back(wire::encode(expected.size()));
    frame.resize(expected.size() % 4 == 0 ? 100 * kKiB : 100);
    wire::Writer(leader->host.allocate_frame(leader->outgoing_link, frame.size())).write_raw(frame);
    leader->host.request_poll();
    peer->send_frame(frame);
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  };
  for (int cycle = 0; cycle < 4; ++cycle) {
    ASSERT_TRUE(run_until_offloaded(true, exchange_frames));
    ASSERT_TRUE(run_until_offloaded(false, exchange_frames));
  }
  ASSERT_TRUE(run_until([&] {
    std::erase(leader->frames, kFillerFrame);
    return leader->frames.size() == expected.size() && peer->frames.size() == expected.size();
  }));
  EXPECT_TRUE(leader->frames == expected);
  EXPECT_TRUE(peer->frames == expected);
  EXPECT_THAT(leader->closed_links, testing::IsEmpty());
}

TEST_F(LinkOffloaderTest, OffloadedLinkClosesAndIsRedialled) {
  ASSERT_TRUE(run_until_offloaded(true, [] {}));
  leader->host.close_link(leader->outgoing_link);
  ASSERT_TRUE(
      run_until([&] { return peer->closed_links.size() == 1 && peer->opened_links.size() == 2; }));
  peer->send_frame(Bytes{42});
  EXPECT_TRUE(run_until(
      [&] { return std::count(leader->frames.begin(), leader->frames.end(), Bytes{42}) == 1; }));
}

}  // namespace
}  // namespace fenceline::net
