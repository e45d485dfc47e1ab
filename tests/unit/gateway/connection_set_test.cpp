// Which connections a round updates.
#include "gateway/connection_set.h"

#include <gmock/gmock.h>

namespace fenceline::gateway {
namespace {

using testing::ElementsAre;

class ConnectionSetTest : public testing::Test {
 protected:
  struct FakeConnection {
    ConnectionId id;
    std::vector<ConnectionId>& updated_ids;

    bool process_events(TimePoint /*now*/) {
      updated_ids.push_back(id);
      return true;
    }
  };

  static constexpr size_t kConnectionCount = 100;

  void SetUp() override {
    for (size_t index = 0; index < kConnectionCount; ++index) {
      connections_.add_connection([this](ConnectionId id) {
        return std::make_unique<FakeConnection>(FakeConnection{id, updated_ids_});
      });
    }
    run_round(std::chrono::hours(1));
  }

  std::vector<ConnectionId> run_round(Duration elapsed_time, size_t max_count = SIZE_MAX) {
    connections_.update_connections(now_ += elapsed_time, max_count);
    return std::exchange(updated_ids_, {});
  }

  std::vector<ConnectionId> updated_ids_;
  ConnectionSet<FakeConnection> connections_;
  TimePoint now_;
};

TEST_F(ConnectionSetTest, ShortRoundsShareTheTick) {
  for (ConnectionId id = 1; id <= kConnectionCount; ++id) {
    EXPECT_THAT(run_round(Duration(kTickInterval) / kConnectionCount), ElementsAre(id));
  }
  EXPECT_EQ(run_round(10 * kTickInterval).size(), kConnectionCount);
  EXPECT_THAT(run_round({}), ElementsAre());
}

TEST_F(ConnectionSetTest, UpdatesBeyondTheLimitKeepTheirOrder) {
  for (const ConnectionId id : {7, 3, 5}) {
    connections_.schedule_update(id);
  }
  EXPECT_THAT(run_round({}, 2), ElementsAre(7, 3));
  connections_.schedule_update(7);
  EXPECT_THAT(run_round({}, 2), ElementsAre(5, 7));
}

}  // namespace
}  // namespace fenceline::gateway
