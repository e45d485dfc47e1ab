// Open-loop load on the clients of one thread. An order is due at its scheduled time whatever
// happened to earlier ones; beyond its client's window it waits here, in 8 bytes.
//
// Limit: while `max_waiting_count` orders wait, the later ones of all clients stay in the schedule.
// Their latency still runs from their scheduled time. Thread: one at a time.
#pragma once

#include <deque>
#include <map>

#include "base/fifo_buffer.h"
#include "bench/arrival_schedule.h"
#include "bench/history.h"
#include "bench/payload_generator.h"
#include "bench/transport.h"

namespace fenceline::bench {

using TransportFactory = std::function<Result<std::unique_ptr<Transport>>(const TransportOptions&)>;

class OrderGenerator {
 public:
  static constexpr uint64_t kDefaultMaxWaitingCount = uint64_t{1} << 25;

  // `on_batch` receives the records.
  OrderGenerator(const Workload& workload, std::function<void(ClientBatch)> on_batch,
                 uint64_t max_waiting_count = kDefaultMaxWaitingCount);
  OrderGenerator(const OrderGenerator&) = delete;
  OrderGenerator& operator=(const OrderGenerator&) = delete;

  // Opens the sessions, and returns the latest slot after that. Blocks for at most `timeout`.
  [[nodiscard]] Result<uint64_t> connect_clients(const TransportFactory& create_transport,
                                                 TransportOptions options, Duration timeout);
  void start_arrivals(TimePoint start_time);
  // Drops the rest of the schedule, except for the orders that are already due.
  void stop_arrivals();
  // Submits the orders that are due and handles one round of events. Sleeps at most `max_sleep`.
  void run_round(Duration max_sleep);
  // Reconnects each client with the probability `fraction`, drawn from `random`.
  void reconnect_clients(const RandomStream& random, double fraction);
  // Records every order that has no outcome. No round may follow.
  void finish_records();
  // No round may follow.
  void disconnect_clients() { transport_.reset(); }

  // True if no order is scheduled or outstanding, and no read is outstanding.
  [[nodiscard]] bool is_drained() const {
    return arrivals_.is_empty() && outstanding_count_ == 0 && pending_reads_.empty();
  }
  [[nodiscard]] uint64_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  struct PendingOrder {
    TimePoint scheduled_time;
    TimePoint submit_time;
    uint64_t preceding_slot = 0;
    bool was_held = false;
    bool is_recorded = false;
  };

  struct alignas(64) ClientState {
    uint32_t id = 0;
    bool has_reconnected = false;
    // The orders in flight, indexed by order number.
    FifoBuffer<PendingOrder> orders;
    // The scheduled times of the orders that wait. Null if there is none.
    std::unique_ptr<std::deque<TimePoint>> waiting_times;
  };

  struct OwnArrival {
    TimePoint scheduled_time;
    uint32_t client_index = 0;
  };

  // Refills arrivals_ from the schedule.
  void draw_arrivals();
  [[nodiscard]] OwnArrival take_arrival();
  void add_order(const OwnArrival& arrival);
  // Returns false if the window is full, or the transport accepts no order.
  [[nodiscard]] bool submit_order(uint32_t client_index, TimePoint scheduled_time, bool was_held);
  void submit_waiting_orders(uint32_t client_index);
  void handle_outcome(uint32_t client_index, const OrderOutcome& outcome);
  // Completes `record`, which has its order number and outcome.
  void record_order(const ClientState& client, const PendingOrder& order, OrderRecord record);
  void record_unsubmitted_order(const ClientState& client, uint64_t order_number,
                                TimePoint scheduled_time);
  void issue_reads(uint32_t client_index, const OrderOutcome& outcome);
  // Returns the identifier that finish_read takes.
  [[nodiscard]] uint64_t start_read(uint32_t client);
  void finish_read(uint64_t read_id);
  void record_slot_read(uint64_t read_id, uint32_t client, uint64_t order_number, uint64_t slot,
                        const Result<SlotContent>& content);
  void flush_records();

  const Workload& workload_;
  std::function<void(ClientBatch)> on_batch_;
  // Set by connect_clients.
  std::unique_ptr<ArrivalSchedule> schedule_;
  PayloadGenerator payloads_;
  RandomStream read_random_;
  std::vector<ClientState> clients_;
  std::vector<uint32_t> reconnecting_indexes_;
  TimePoint start_time_;
  TimePoint stop_time_ = kNoDeadline;
  // The next orders of this generator. It is empty only before the start and at the end.
  FifoBuffer<OwnArrival> arrivals_;
  bool has_schedule_ended_ = false;
  uint64_t max_waiting_count_;
  uint64_t waiting_count_ = 0;
  uint64_t outstanding_count_ = 0;
  uint64_t acknowledged_count_ = 0;
  uint64_t highest_acknowledged_slot_ = 0;
  uint64_t last_read_id_ = 0;
  std::map<uint64_t, Wait> pending_reads_;
  ClientBatch batch_;
  std::unique_ptr<Transport> transport_;
};

}  // namespace fenceline::bench
