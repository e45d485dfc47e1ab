#include "bench/order_generator.h"

#include "base/check.h"
#include "base/error.h"

namespace fenceline::bench {
namespace {

using Clock = std::chrono::steady_clock;

// A generator that is behind its schedule still polls after this many orders. The more a round
// takes, the more of a client's orders share an entry, which is how a saturated thread keeps up.
constexpr size_t kMaxArrivalsPerRound = 65536;
// How many orders ahead a client's state is prefetched.
constexpr size_t kPrefetchDistance = 8;
constexpr uint64_t kSlotReadsPerLatestRead = 10;
constexpr Duration kConnectPollInterval = std::chrono::milliseconds(10);

}  // namespace

OrderGenerator::OrderGenerator(const Workload& workload, std::function<void(ClientBatch)> on_batch,
                               uint64_t max_waiting_count)
    : workload_(workload),
      on_batch_(std::move(on_batch)),
      payloads_(workload),
      read_random_(make_random_stream(workload.seed, SeedPurpose::kReads)),
      max_waiting_count_(max_waiting_count) {}

Result<uint64_t> OrderGenerator::connect_clients(const TransportFactory& create_transport,
                                                 TransportOptions options, Duration timeout) {
  for (const uint32_t id : options.client_ids) {
    clients_.emplace_back().id = id;
  }
  schedule_ = std::make_unique<ArrivalSchedule>(workload_, options.client_ids);
  options.max_pending_orders = workload_.max_in_flight_per_client;
  options.should_share_links = workload_.should_share_links;
  options.on_outcome = [this](uint32_t client_index, const OrderOutcome& outcome) {
    handle_outcome(client_index, outcome);
  };
  auto transport = create_transport(options);
  FENCELINE_RETURN_IF_ERROR(transport);

  const TimePoint deadline = Clock::now() + timeout;
  while (!(*transport)->check_readiness() && Clock::now() < deadline) {
    (*transport)->poll(kConnectPollInterval);
  }
  FENCELINE_RETURN_IF_ERROR((*transport)->check_readiness());
  std::optional<Result<uint64_t>> latest_slot;
  (*transport)->read_latest_slot(0, [&](const Result<uint64_t>& slot) { latest_slot = slot; });
  while (!latest_slot && Clock::now() < deadline) {
    (*transport)->poll(kConnectPollInterval);
  }
  if (!latest_slot) {
    return make_error(ErrorCode::kTimeout, "the latest slot is unreadable; run `fenceline status`");
  }
  transport_ = std::move(*transport);
  for (uint32_t index = 0; index < clients_.size(); ++index) {
    clients_[index].orders = FifoBuffer<PendingOrder>(transport_->get_first_order_number(index));
  }
  return *latest_slot;
}

void OrderGenerator::start_arrivals(TimePoint start_time) {
  start_time_ = start_time;
  draw_arrivals();
}

void OrderGenerator::stop_arrivals() {
  stop_time_ = std::min<TimePoint>(stop_time_, Clock::now());
  for (FifoBuffer<OwnArrival> drawn = std::exchange(arrivals_, FifoBuffer<OwnArrival>());
       !drawn.is_empty(); drawn.pop_front()) {
    if (const OwnArrival arrival = drawn[drawn.get_begin_index()];
        arrival.scheduled_time <= stop_time_) {
      arrivals_.push_back(arrival);
    }
  }
}

void OrderGenerator::draw_arrivals() {
  while (!has_schedule_ended_ && arrivals_.get_size() <= kPrefetchDistance) {
    const std::optional<Arrival> arrival = schedule_->draw_arrival();
    if (!arrival || start_time_ + arrival->offset > stop_time_) {
      has_schedule_ended_ = true;
    } else {
      arrivals_.emplace_back(start_time_ + arrival->offset, arrival->client_index);
    }
  }
}

OrderGenerator::OwnArrival OrderGenerator::take_arrival() {
  const uint64_t index = arrivals_.get_begin_index();
  const OwnArrival arrival = arrivals_[index];
  if (arrivals_.get_size() > kPrefetchDistance) {
    prefetch_object(clients_[arrivals_[index + kPrefetchDistance].client_index]);
    const uint32_t client_index = arrivals_[index + kPrefetchDistance / 2].client_index;
    clients_[client_index].orders.prefetch_front();
    transport_->prefetch_client(client_index);
  }
  arrivals_.pop_front();
  draw_arrivals();
  return arrival;
}

void OrderGenerator::run_round(Duration max_sleep) {
  // One per round, since closing them all would stall this thread's other clients.
  if (!reconnecting_indexes_.empty()) {
    const uint32_t index = reconnecting_indexes_.back();
    reconnecting_indexes_.pop_back();
    clients_[index].has_reconnected = true;
    transport_->reconnect_client(index);
    max_sleep = Duration::zero();
  }
  const TimePoint now = Clock::now();
  Duration idle_time = max_sleep;
  for (size_t count = 0; !arrivals_.is_empty() && waiting_count_ < max_waiting_count_; ++count) {
    idle_time = arrivals_[arrivals_.get_begin_index()].scheduled_time - now;
    if (idle_time > Duration::zero() || count == kMaxArrivalsPerRound) {
      break;
    }
    add_order(take_arrival());
  }
  transport_->poll(std::clamp(idle_time, Duration::zero(), max_sleep));
}

void OrderGenerator::add_order(const OwnArrival& arrival) {
  ++outstanding_count_;
  std::unique_ptr<std::deque<TimePoint>>& waiting_times =
      clients_[arrival.client_index].waiting_times;
  if (waiting_times) {
    submit_waiting_orders(arrival.client_index);
  }
  if (!waiting_times) {
    if (submit_order(arrival.client_index, arrival.scheduled_time, /*was_held=*/false)) {
      return;
    }
    waiting_times = std::make_unique<std::deque<TimePoint>>();
  }
  waiting_times->push_back(arrival.scheduled_time);
  ++waiting_count_;
}

bool OrderGenerator::submit_order(uint32_t client_index, TimePoint scheduled_time, bool was_held) {
  ClientState& client = clients_[client_index];
  if (client.orders.get_size() >= workload_.max_in_flight_per_client) {
    return false;
  }
  const std::string_view payload =
      payloads_.generate_payload(client.id, client.orders.get_end_index());
  const TimePoint submit_time = Clock::now();
  if (!transport_->submit_order(client_index, payload)) {
    return false;
  }
  client.orders.emplace_back(scheduled_time, submit_time, highest_acknowledged_slot_, was_held);
  return true;
}

void OrderGenerator::submit_waiting_orders(uint32_t client_index) {
  std::unique_ptr<std::deque<TimePoint>>& waiting_times = clients_[client_index].waiting_times;
  while (waiting_times && submit_order(client_index, waiting_times->front(), /*was_held=*/true)) {
    --waiting_count_;
    waiting_times->pop_front();
    if (waiting_times->empty()) {
      waiting_times.reset();
    }
  }
}

void OrderGenerator::handle_outcome(uint32_t client_index, const OrderOutcome& outcome) {
  ClientState& client = clients_[client_index];
  PendingOrder& order = client.orders[outcome.order_number];
  FENCELINE_CHECK(!order.is_recorded);
  order.is_recorded = true;
  --outstanding_count_;
  const bool is_committed = outcome.status == OrderStatus::kCommitted;
  record_order(client, order,
               {.result = is_committed ? OrderResult::kAcknowledged : OrderResult::kRefused,
                .message_delays = outcome.message_delays,
                .memory_round_trips = outcome.memory_round_trips,
                .order_number = outcome.order_number,
                .slot = outcome.slot});
  while (!client.orders.is_empty() && client.orders[client.orders.get_begin_index()].is_recorded) {
    client.orders.pop_front();
  }
  highest_acknowledged_slot_ = std::max(highest_acknowledged_slot_, outcome.slot);
  acknowledged_count_ += is_committed ? 1 : 0;
  if (is_committed && workload_.read_fraction > 0) {
    issue_reads(client_index, outcome);
  }
  submit_waiting_orders(client_index);
}

void OrderGenerator::record_order(const ClientState& client, const PendingOrder& order,
                                  OrderRecord record) {
  record.client = client.id;
  record.has_client_reconnected = client.has_reconnected;
  record.was_held = order.was_held;
  record.preceding_slot = order.preceding_slot;
  record.scheduled_time = order.scheduled_time;
  record.end_time = Clock::now();
  record.submit_time = std::min(order.submit_time, record.end_time);
  batch_.orders.push_back(record);
  if (batch_.orders.size() == kRecordsPerBatch) {
    flush_records();
  }
}

void OrderGenerator::record_unsubmitted_order(const ClientState& client, uint64_t order_number,
                                              TimePoint scheduled_time) {
  record_order(client,
               {.scheduled_time = scheduled_time, .submit_time = kNoDeadline, .was_held = true},
               {.result = OrderResult::kNotSubmitted, .order_number = order_number});
}

void OrderGenerator::issue_reads(uint32_t client_index, const OrderOutcome& outcome) {
  const uint32_t client = clients_[client_index].id;
  RandomStream random = read_random_.derive_stream(client).derive_stream(outcome.order_number);
  if (random.draw_fraction() >= workload_.read_fraction) {
    return;
  }
  const bool has_latest_read = random.draw_integer() % kSlotReadsPerLatestRead == 0;
  transport_->read_slot(client_index, outcome.slot,
                        std::bind_front(&OrderGenerator::record_slot_read, this, start_read(client),
                                        client, outcome.order_number, outcome.slot));
  if (has_latest_read) {
    const uint32_t reader_index = (client_index + 1) % clients_.size();
    const uint64_t read_id = start_read(clients_[reader_index].id);
    transport_->read_latest_slot(reader_index, [this, reader_index, read_id, slot = outcome.slot](
                                                   const Result<uint64_t>& latest_slot) {
      finish_read(read_id);
      if (latest_slot) {
        batch_.latest_reads.push_back({clients_[reader_index].id, slot, *latest_slot});
      }
    });
  }
}

uint64_t OrderGenerator::start_read(uint32_t client) {
  pending_reads_[++last_read_id_] = {Operation::kRead, client, Clock::now()};
  return last_read_id_;
}

void OrderGenerator::finish_read(uint64_t read_id) {
  batch_.read_waits.emplace_back(pending_reads_.at(read_id)).end_time = Clock::now();
  pending_reads_.erase(read_id);
}

void OrderGenerator::record_slot_read(uint64_t read_id, uint32_t client, uint64_t order_number,
                                      uint64_t slot, const Result<SlotContent>& content) {
  finish_read(read_id);
  if (content) {
    const std::optional<OwnOrder>& order = content->own_order;
    const bool is_expected = content->slot == slot && content->client_id == client && order &&
                             order->order_number == order_number &&
                             order->payload == payloads_.generate_payload(client, order_number);
    batch_.slot_reads.push_back(
        {client, slot, is_expected ? ReadResult::kExpectedOrder : ReadResult::kOtherContent});
  } else if (content.error().code == ErrorCode::kNotFound) {
    batch_.slot_reads.push_back({client, slot, ReadResult::kNoSuchSlot});
  }
}

void OrderGenerator::reconnect_clients(const RandomStream& random, double fraction) {
  for (uint32_t index = 0; index < clients_.size(); ++index) {
    if (random.derive_stream(clients_[index].id).draw_fraction() < fraction) {
      reconnecting_indexes_.push_back(index);
    }
  }
}

void OrderGenerator::finish_records() {
  std::vector<uint64_t> next_numbers;
  for (const ClientState& client : clients_) {
    uint64_t number = client.orders.get_begin_index();
    for (; number < client.orders.get_end_index(); ++number) {
      if (const PendingOrder& order = client.orders[number]; !order.is_recorded) {
        record_order(client, order, {.result = OrderResult::kUnresolved, .order_number = number});
      }
    }
    for (size_t index = 0; client.waiting_times && index < client.waiting_times->size(); ++index) {
      record_unsubmitted_order(client, number++, (*client.waiting_times)[index]);
    }
    next_numbers.push_back(number);
  }
  // Orders that were due, and that an overloaded generator did not reach, count as well.
  for (stop_arrivals(); !arrivals_.is_empty();) {
    const auto [scheduled_time, index] = take_arrival();
    record_unsubmitted_order(clients_[index], next_numbers[index]++, scheduled_time);
  }
  while (!pending_reads_.empty()) {
    finish_read(pending_reads_.begin()->first);
  }
  flush_records();
}

void OrderGenerator::flush_records() {
  on_batch_(std::exchange(batch_, {}));
  batch_.orders.reserve(kRecordsPerBatch);
}

}  // namespace fenceline::bench
