#include "bench/order_generator.h"

#include "base/check.h"
#include "base/error.h"

namespace fenceline::bench {
namespace {

using Clock = std::chrono::steady_clock;

// A generator that is behind its schedule still polls after this many orders.
constexpr size_t kMaxArrivalsPerRound = 2048;
constexpr uint64_t kSlotReadsPerLatestRead = 10;
constexpr Duration kConnectPollInterval = std::chrono::milliseconds(10);

}  // namespace

OrderGenerator::OrderGenerator(const Workload& workload, std::function<void(ClientBatch)> on_batch)
    : workload_(workload),
      on_batch_(std::move(on_batch)),
      schedule_(workload),
      payloads_(workload),
      read_random_(make_random_stream(workload.seed, SeedPurpose::kReads)),
      client_indexes_(workload.client_count) {}

Result<uint64_t> OrderGenerator::connect_clients(const TransportFactory& create_transport,
                                                 TransportOptions options, Duration timeout) {
  for (const uint32_t id : options.client_ids) {
    client_indexes_[id] = clients_.size();
    clients_.push_back({.id = id});
  }
  options.max_pending_orders = workload_.max_in_flight_per_client;
  options.should_share_links = workload_.should_share_links;
  options.on_outcome = std::bind_front(&OrderGenerator::handle_outcome, this);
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
    clients_[index].first_order_number = transport_->get_first_order_number(index);
  }
  return *latest_slot;
}

void OrderGenerator::start_arrivals(TimePoint start_time) {
  start_time_ = start_time;
  draw_next_arrival();
}

void OrderGenerator::stop_arrivals() {
  stop_time_ = std::min<TimePoint>(stop_time_, Clock::now());
  if (next_arrival_ && start_time_ + next_arrival_->offset > stop_time_) {
    next_arrival_.reset();
  }
}

void OrderGenerator::draw_next_arrival() {
  next_arrival_ = schedule_.draw_arrival();
  if (next_arrival_ && start_time_ + next_arrival_->offset > stop_time_) {
    next_arrival_.reset();
  }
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
  for (size_t count = 0; next_arrival_ && count < kMaxArrivalsPerRound; draw_next_arrival()) {
    if (const std::optional<uint32_t> index = client_indexes_[next_arrival_->client]) {
      const TimePoint scheduled_time = start_time_ + next_arrival_->offset;
      if (scheduled_time > now) {
        break;
      }
      ClientState& client = clients_[*index];
      client.orders.push_back({scheduled_time});
      submit_waiting_orders(*index);
      client.orders.back().was_held = client.submitted_count < client.orders.size();
      ++outstanding_count_;
      ++count;
    }
  }
  const Duration idle_time = next_arrival_ ? start_time_ + next_arrival_->offset - now : max_sleep;
  transport_->poll(std::clamp(idle_time, Duration::zero(), max_sleep));
}

void OrderGenerator::submit_waiting_orders(uint32_t client_index) {
  ClientState& client = clients_[client_index];
  const size_t window = std::min(client.orders.size(), workload_.max_in_flight_per_client);
  while (client.submitted_count < window) {
    const uint64_t order_number = client.first_order_number + client.submitted_count;
    const std::string_view payload = payloads_.generate_payload(client.id, order_number);
    const TimePoint submit_time = Clock::now();
    if (!transport_->submit_order(client_index, payload)) {
      return;
    }
    PendingOrder& order = client.orders[client.submitted_count++];
    order.submit_time = submit_time;
    order.preceding_slot = highest_acknowledged_slot_;
  }
}

void OrderGenerator::handle_outcome(uint32_t client_index, const OrderOutcome& outcome) {
  ClientState& client = clients_[client_index];
  FENCELINE_CHECK(outcome.order_number - client.first_order_number < client.submitted_count);
  const bool is_committed = outcome.status == OrderStatus::kCommitted;
  record_order(client, {.result = is_committed ? OrderResult::kAcknowledged : OrderResult::kRefused,
                        .message_delays = outcome.message_delays,
                        .memory_round_trips = outcome.memory_round_trips,
                        .order_number = outcome.order_number,
                        .slot = outcome.slot});
  while (!client.orders.empty() && client.orders.front().is_recorded) {
    client.orders.pop_front();
    ++client.first_order_number;
    --client.submitted_count;
  }
  highest_acknowledged_slot_ = std::max(highest_acknowledged_slot_, outcome.slot);
  acknowledged_count_ += is_committed ? 1 : 0;
  if (is_committed && workload_.read_fraction > 0) {
    issue_reads(client_index, outcome);
  }
  submit_waiting_orders(client_index);
}

void OrderGenerator::record_order(ClientState& client, OrderRecord record) {
  PendingOrder& order = client.orders[record.order_number - client.first_order_number];
  FENCELINE_CHECK(!order.is_recorded);
  order.is_recorded = true;
  --outstanding_count_;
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
  // Orders that were due, and that an overloaded generator did not reach, count as well.
  stop_arrivals();
  for (; next_arrival_; draw_next_arrival()) {
    if (const std::optional<uint32_t> index = client_indexes_[next_arrival_->client]) {
      clients_[*index].orders.push_back({start_time_ + next_arrival_->offset});
      ++outstanding_count_;
    }
  }
  for (ClientState& client : clients_) {
    for (size_t index = 0; index < client.orders.size(); ++index) {
      if (!client.orders[index].is_recorded) {
        record_order(client, {.result = index < client.submitted_count ? OrderResult::kUnresolved
                                                                       : OrderResult::kNotSubmitted,
                              .order_number = client.first_order_number + index});
      }
    }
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
