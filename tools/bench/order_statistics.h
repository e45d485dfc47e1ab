// Rates and latencies of the recorded orders. Latencies are nanoseconds from the scheduled time; an
// order without an acknowledgment counts with the time until its refusal or the end of the run.
//
// Thread: one.
#pragma once

#include "bench/ack_timeline.h"
#include "bench/fair_share.h"
#include "bench/history.h"
#include "bench/workload.h"

namespace fenceline::bench {

inline constexpr Duration kTimelineInterval = std::chrono::milliseconds(100);

struct IntervalStatistics {
  void add_scheduled_order(uint64_t latency_ns) {
    ++scheduled_count;
    latency.add_value(latency_ns);
  }

  uint64_t scheduled_count = 0;
  uint64_t acknowledged_count = 0;
  // Of the orders that were scheduled in the interval.
  Histogram latency;
};

struct PhaseStatistics : IntervalStatistics {
  Histogram connected_client_latency;
};

struct OrderStatistics {
  OrderStatistics(const Workload& workload, TimePoint start_time);

  void add_batch(const ClientBatch& batch);

  TimePoint start_time;
  uint64_t acknowledged_count = 0;
  uint64_t refused_count = 0;
  // Orders that back-pressure delayed.
  uint64_t held_count = 0;
  uint64_t issued_read_count = 0;
  uint64_t answered_read_count = 0;
  TimePoint last_ack_time;
  // Its count is the number of offered orders.
  Histogram latency;
  // The part of the latency before the library accepted the order.
  Histogram generator_delay;
  // Of the half of the clients with the lowest weights.
  Histogram quiet_client_latency;
  // Of the clients that no reconnect_clients fault has selected.
  Histogram connected_client_latency;
  Histogram memory_round_trips;
  Histogram message_delays;
  AckTimeline acks;
  checker::WaitLog waits;
  std::vector<PhaseStatistics> phases;
  // One element per kTimelineInterval.
  std::vector<IntervalStatistics> timeline;
  // By client identifier. An order counts as served if it was acknowledged within the phases.
  std::vector<ClientCounts> clients;

 private:
  void add_order(const OrderRecord& order);
  // Null after the last phase.
  PhaseStatistics* find_phase(TimePoint time);
  IntervalStatistics& get_interval(TimePoint time);

  uint32_t first_quiet_client_;
  std::vector<TimePoint> phase_end_times_;
};

}  // namespace fenceline::bench
