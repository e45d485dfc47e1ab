// Cancel-on-disconnect, and the example engine's execution reports, on real processes.
#include <csignal>

#include <gmock/gmock.h>

#include "base/files.h"
#include "command_fixture.h"
#include "fenceline/client.h"
#include "fenceline/subscriber.h"

namespace fenceline {
namespace {

using harness::kDefaultTimeout;
using testing::ElementsAre;
using testing::HasSubstr;

class LeaseClusterTest : public CommandTest {
 protected:
  static constexpr uint32_t kEngineId = 7;

  void SetUp() override { start_cluster(); }

  Cluster load_cluster() { return require_value(Cluster::load(get_cluster().get_directory())); }

  Client connect_client(uint32_t client_id) {
    Client client =
        require_value(Client::connect(poller, load_cluster(), client_id, {.has_lease = true}));
    poll_until([&] { return client.is_ready(); });
    return client;
  }

  void poll_until(const std::function<bool()>& condition) {
    if (!poller.poll_until(condition, kDefaultTimeout)) {
      throw std::runtime_error("the condition did not hold within kDefaultTimeout");
    }
  }

  harness::Process start_engine(const std::string& name) {
    const std::filesystem::path& directory = get_cluster().get_directory();
    return require_value(harness::Process::start(
        {.arguments = {harness::get_program_path("matching-engine"), "--cluster", directory,
                       "--client", std::to_string(kEngineId), "--snapshot",
                       directory / (name + ".snapshot"), "--snapshot-interval", "7"},
         .error_path = directory / (name + ".log")}));
  }

  std::string read_engine_log(const std::string& name) {
    return require_value(
        read_file(get_cluster().get_directory() / (name + ".log"), FileAccess::kPublic));
  }

  Poller poller = require_value(Poller::create());
};

TEST_F(LeaseClusterTest, TailShowsMessagesAndTheCauseOfEachClose) {
  std::vector<SessionEvent> events;
  const Subscriber subscriber = require_value(Subscriber::connect(
      poller, load_cluster(),
      {.on_session_event = [&](const SessionEvent& event) { events.push_back(event); }}));
  {
    Client client = connect_client(0);
    require_value(client.submit_message(1, "fill"));
    connect_client(1);
    poll_until([&] { return events.size() == 3 && client.get_pending_count() == 0; });
  }
  poll_until([&] { return events.size() == 4; });

  std::vector<std::string> printed_events;
  for (const Json& line :
       parse_json_lines(run_successfully({"tail", "--no-follow", "--json", "--events"}))) {
    if (line.contains("event")) {
      printed_events.push_back(Json{line.at("event"), line.at("client"), line.at("cause")}.dump());
    }
  }
  EXPECT_THAT(printed_events,
              ElementsAre(R"(["opened",0,null])", R"(["opened",1,null])",
                          R"(["closed",1,"abandoned"])", R"(["closed",0,"lease_expired"])"));
  const std::vector<Json> slots = read_stream();
  ASSERT_EQ(slots.size(), 1);
  EXPECT_EQ(slots[0].at("void"), true);
  EXPECT_EQ(slots[0].at("message"), (Json{{"recipient", 1}, {"payload", "fill"}}));
  EXPECT_THAT(run_successfully({"tail", "--no-follow", "--events"}),
              AllOf(HasSubstr("1\tclient-0>client-1\tfill\n"),
                    HasSubstr("closed\tclient-0\tlease_expired\n")));
}

TEST_F(LeaseClusterTest, EnginesSendEachReportOnceThroughAKillAndAPause) {
  std::vector<std::string> reports;
  uint64_t engine_session = 0;
  const auto record_report = [&](const DeliveredOrder& order) {
    if (order.message) {
      reports.push_back(fmt::format("{}: {}", order.message->recipient_id, order.message->payload));
    }
  };
  const auto record_session = [&](const SessionEvent& event) {
    engine_session = event.client_id == kEngineId ? event.session_number : engine_session;
  };
  const Subscriber subscriber = require_value(Subscriber::connect(
      poller, load_cluster(), {.on_order = record_report, .on_session_event = record_session}));
  Client buyer = connect_client(0);
  Client seller = connect_client(1);
  std::vector<std::string> expected_reports;
  // Returns with reports in flight.
  const auto trade_until = [&](const std::function<bool()>& condition) {
    return harness::wait_until([&] {
      expected_reports.push_back(
          fmt::format("0: FILL {} 5 100", require_value(buyer.submit("BUY 5 100"))));
      expected_reports.push_back(
          fmt::format("1: FILL {} 5 100", require_value(seller.submit("SELL 5 100"))));
      poll_until([&] { return buyer.get_pending_count() + seller.get_pending_count() == 0; });
      return condition();
    });
  };
  // Only one copy runs during each call. A slow publisher can lose its session at any other time.
  const auto trade_until_published = [&] {
    const size_t report_count = expected_reports.size();
    return trade_until([&] { return reports.size() > report_count + 20; });
  };

  harness::Process first_engine = start_engine("first");
  ASSERT_TRUE(trade_until_published());
  first_engine.kill();
  harness::Process second_engine = start_engine("second");
  ASSERT_TRUE(trade_until_published());
  EXPECT_EQ(engine_session, 2);
  second_engine.pause();
  first_engine = start_engine("first");
  get_cluster().kill_nodes({find_leader()});
  ASSERT_TRUE(trade_until_published());
  EXPECT_EQ(engine_session, 3);
  second_engine.resume();
  ASSERT_TRUE(trade_until(
      [&] { return testing::Value(read_engine_log("second"), HasSubstr("stopped publishing")); }));
  first_engine.send_signal(SIGTERM);
  EXPECT_EQ(first_engine.wait_for_exit(kDefaultTimeout), 0);
  ASSERT_TRUE(trade_until_published());

  expected_reports.push_back(
      fmt::format("0: CANCELLED {}", require_value(buyer.submit("BUY 1 1"))));
  buyer.close_session();
  poll_until([&] { return reports.back() == expected_reports.back(); });
  EXPECT_EQ(reports, expected_reports);
  EXPECT_GE(engine_session, 4);
}

}  // namespace
}  // namespace fenceline
