// Each client's rate of orders in the log, through any ingress. It counts in whole seconds of the
// log's time, so correct replicas agree, and catching up shows no false peak.
//
// Thread: the core thread.
#pragma once

#include "base/metrics.h"
#include "session/rate_allowance.h"
#include "session/state_machine.h"

namespace fenceline::ingress {

class RateMeter {
 public:
  // In one second.
  struct Rate {
    uint32_t order_count = 0;
    uint32_t byte_count = 0;
  };

  // The metrics name this many clients for each of the two rates.
  static constexpr size_t kBusiestClientCount = 3;
  // A peak stays in the metrics for this long, so that a scrape does not miss a short flood.
  static constexpr Duration kPeakLifetime = std::chrono::minutes(1);

  explicit RateMeter(const session::StateMachine& state) : state_(state) {}

  void prefetch_client(ClientId client) const {
    if (client.value < counters_.size()) {
      __builtin_prefetch(&counters_[client.value]);
    }
  }
  void record_entry(const session::EntryRecord& record) {
    if (record.order_count == 0) {
      return;
    }
    if (record.timestamp >= end_time_ || record.client.value >= counters_.size()) {
      prepare_counter(record);
    }
    Counter& counter = counters_[record.client.value];
    if (counter.last_order_time < end_time_ - std::chrono::seconds(1)) {
      start_second(record.client);
    }
    counter.last_order_time = record.timestamp;
    counter.current.order_count += record.order_count;
    counter.current.byte_count +=
        session::get_order_volume(record.order_count, record.payload.size()).byte_count;
  }
  // The state has been replaced by a checkpoint, before which any client may have traded.
  void on_restore() { restore_time_ = state_.get_timestamp(); }

  // In the last whole second.
  [[nodiscard]] Rate get_rate(ClientId client) const;
  // Since the client's last order, and at most session::kMaxAllowanceAge.
  [[nodiscard]] Duration get_idle_duration(ClientId client) const;
  // The busiest clients, and the numbers of limited and suspended ones.
  void collect_metrics(Metrics& metrics) const;

 private:
  struct Peak {
    uint32_t value = 0;
    // Of the log's time.
    uint32_t second = 0;
  };

  struct alignas(16) Counter {
    WallTime last_order_time;
    // In the second of `last_order_time`.
    Rate current;
  };

  struct History {
    // In the last second with orders before that of the Counter.
    Rate previous;
    uint32_t previous_second = 0;
    Peak orders;
    Peak bytes;

    void add_second(const Counter& counter);
  };

  // Extends the tables to the client of `record`, and `end_time_` beyond its timestamp.
  void prepare_counter(const session::EntryRecord& record);
  void start_second(ClientId client);
  void add_peak_metrics(const char* name, Peak History::*peak, Metrics& metrics) const;

  const session::StateMachine& state_;
  // Both are indexed by client. Every entry changes the first, so it stays compact.
  std::vector<Counter> counters_;
  std::vector<History> histories_;
  // The end of the second of the last entry.
  WallTime end_time_;
  WallTime restore_time_;
};

}  // namespace fenceline::ingress
