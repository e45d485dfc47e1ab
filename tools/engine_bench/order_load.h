// An open-loop load for the example engine: evenly busy clients on shared links, which take turns.
// A trading order crosses that of the neighbouring client, so it gets one fill at once. The other
// orders alternately rest and cancel, and get no report.
#pragma once

#include <future>

#include "base/time.h"
#include "fenceline/cluster.h"

namespace fenceline::engine_bench {

inline constexpr std::string_view kTradingPrice = " 100";

struct LoadOptions {
  uint32_t client_count = 2000;
  uint64_t orders_per_second = 300'000;
  // One in this many orders trades.
  uint32_t trade_interval = 1;
  // Each client sends this many orders.
  uint64_t round_count = 0;

  // The time from the start of the load at which the order is due.
  [[nodiscard]] Duration get_send_delay(uint32_t client_id, uint64_t order_number) const {
    return Duration(((order_number - 1) * client_count + client_id) * std::nano::den /
                    orders_per_second);
  }
};

class OrderLoad {
 public:
  // Returns once all sessions are open. The load starts shortly afterwards.
  OrderLoad(const Cluster& cluster, const LoadOptions& options);

  [[nodiscard]] TimePoint get_start_time() const { return start_time_.get(); }
  // Waits until every order is committed.
  [[nodiscard]] Result<> wait_for_end();

 private:
  std::shared_future<TimePoint> start_time_;
  std::vector<std::future<Result<>>> threads_;
};

}  // namespace fenceline::engine_bench
