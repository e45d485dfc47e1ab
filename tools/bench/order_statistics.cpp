#include "bench/order_statistics.h"

#include <algorithm>

namespace fenceline::bench {

OrderStatistics::OrderStatistics(const Workload& workload, TimePoint start_time)
    : start_time(start_time),
      acks(start_time),
      phases(workload.phases.size()),
      clients(workload.client_count),
      first_quiet_client_(workload.client_count / 2) {
  TimePoint end_time = start_time;
  for (const Phase& phase : workload.phases) {
    phase_end_times_.push_back(end_time += phase.duration);
  }
}

void OrderStatistics::add_batch(const ClientBatch& batch) {
  for (const OrderRecord& order : batch.orders) {
    add_order(order);
  }
  for (const Wait& wait : batch.read_waits) {
    waits.add_wait(wait);
  }
  issued_read_count += batch.read_waits.size();
  answered_read_count += batch.slot_reads.size() + batch.latest_reads.size();
}

void OrderStatistics::add_order(const OrderRecord& order) {
  const uint64_t latency_ns = (order.end_time - order.scheduled_time).count();
  latency.add_value(latency_ns);
  generator_delay.add_value((order.submit_time - order.scheduled_time).count());
  if (order.client >= first_quiet_client_) {
    quiet_client_latency.add_value(latency_ns);
  }
  PhaseStatistics& scheduled_phase = *find_phase(order.scheduled_time);
  if (!order.has_client_reconnected) {
    connected_client_latency.add_value(latency_ns);
    scheduled_phase.connected_client_latency.add_value(latency_ns);
  }
  scheduled_phase.add_scheduled_order(latency_ns);
  get_interval(order.scheduled_time).add_scheduled_order(latency_ns);
  ++clients[order.client].offered_count;
  acks.add_order(order);
  refused_count += order.result == OrderResult::kRefused ? 1 : 0;
  held_count += order.was_held ? 1 : 0;
  const Wait wait{Operation::kOrder, order.client, order.submit_time, order.end_time};
  if (order.result != OrderResult::kAcknowledged) {
    waits.add_wait(wait);
    return;
  }
  waits.add_commit(wait);
  ++acknowledged_count;
  last_ack_time = std::max(last_ack_time, order.end_time);
  memory_round_trips.add_value(order.memory_round_trips);
  message_delays.add_value(order.message_delays);
  ++get_interval(order.end_time).acknowledged_count;
  if (IntervalStatistics* phase = find_phase(order.end_time)) {
    ++phase->acknowledged_count;
    ++clients[order.client].served_count;
  }
}

PhaseStatistics* OrderStatistics::find_phase(TimePoint time) {
  const size_t index = std::upper_bound(phase_end_times_.begin(), phase_end_times_.end(), time) -
                       phase_end_times_.begin();
  return index < phases.size() ? &phases[index] : nullptr;
}

IntervalStatistics& OrderStatistics::get_interval(TimePoint time) {
  const size_t index = (time - start_time) / kTimelineInterval;
  if (index >= timeline.size()) {
    timeline.resize(index + 1);
  }
  return timeline[index];
}

}  // namespace fenceline::bench
