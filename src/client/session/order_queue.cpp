#include "client/session/order_queue.h"

#include "base/error.h"
#include "client/deadline.h"
#include "client/timeouts.h"
#include "config/cluster_config.h"

namespace fenceline::client {
namespace {

constexpr size_t kMaxRunBytes = 32 * kKiB;
// A smaller backlog leaves in one round trip, so its age causes no back-pressure.
constexpr size_t kMinBacklogOrders = session::kMaxOrdersPerEntry;
constexpr size_t kMinBacklogBytes = 256 * kKiB;
static_assert(sizeof(uint16_t) + sizeof(ClientId) + kMaxOrderBytes <= kMaxRunBytes);
static_assert(sizeof(uint64_t) + kMaxRunBytes + crypto::kAeadTagBytes <=
              session::kMaxEntryPayloadBytes);
static_assert(sizeof(uint64_t) + crypto::kAeadTagBytes == session::kEntryOverheadBytes);

}  // namespace

void OrderQueue::set_last_committed_number(uint64_t order_number, TimePoint now) {
  last_committed_number_ = order_number;
  if (options_.first_order_number) {
    max_repeated_number_ = order_number;
    release_time_ = now;
  } else {
    FENCELINE_CHECK(orders_.is_empty());
    next_number_ = order_number + 1;
  }
  unseal_orders();
}

Result<uint64_t> OrderQueue::add_order(const OrderContent& order, TimePoint now, Duration timeout) {
  const std::string_view payload = order.payload;
  if (payload.empty() || payload.size() > kMaxOrderBytes) {
    return make_error(ErrorCode::kInvalidArgument, "payload has {} bytes; an order has 1 to {}",
                      payload.size(), kMaxOrderBytes);
  }
  if (order.recipient && order.recipient->value >= config::kMaxClientCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "recipient_id is {}; a client identifier is below {}", order.recipient->value,
                      config::kMaxClientCount);
  }
  const size_t size = order.get_encoded_size();
  if (pending_count_ > 0 && (pending_count_ >= options_.max_pending_orders ||
                             pending_bytes_ + size > options_.max_pending_bytes)) {
    return make_error(
        ErrorCode::kBackPressure,
        "max_pending_orders or max_pending_bytes is reached; poll, then submit again");
  }
  if ((pending_count_ >= kMinBacklogOrders || pending_bytes_ >= kMinBacklogBytes) &&
      now - timeouts::kMaxBacklogAge > get_request_time(0)) {
    return make_error(ErrorCode::kBackPressure,
                      "the oldest of {} pending orders has waited for over {} s; poll, then submit "
                      "again",
                      pending_count_, timeouts::kMaxBacklogAge / std::chrono::seconds(1));
  }
  if (pacing_) {
    FENCELINE_RETURN_IF_ERROR(validate_backlog(timeout));
  }
  const uint64_t order_number = next_number_++;
  const TimePoint deadline = compute_deadline(now, timeout);
  orders_.emplace_back(order_number, now, deadline, encoded_orders_.get_end_index(),
                       static_cast<uint16_t>(size));
  encode_order(order, encoded_orders_.append_elements(size));
  first_unsealed_ += order_number <= max_repeated_number_ ? 1 : 0;
  ++pending_count_;
  pending_bytes_ += size;
  expiry_time_ = std::min(expiry_time_, deadline);
  seal_deadline_ = std::min(seal_deadline_, compute_deadline(now, timeout / 2));
  return order_number;
}

Result<> OrderQueue::validate_backlog(Duration timeout) const {
  if (!has_unsealed_orders()) {
    return {};
  }
  // Refused orders count until they leave the buffers.
  const uint64_t order_count = orders_.get_end_index() - first_unsealed_;
  const uint64_t encoded_bytes = encoded_orders_.get_end_index() - orders_[first_unsealed_].offset;
  const session::OrderVolume backlog{order_count, encoded_bytes - order_count * sizeof(uint16_t)};
  if (pacing_->allowance.compute_duration(backlog) <= timeout / 2 + session::kClientBurst) {
    return {};
  }
  return make_error(ErrorCode::kBackPressure,
                    "{} orders wait for the operator's limit of {}, so another would spend half of "
                    "its timeout waiting; poll, then submit again",
                    order_count, config::describe_limit(pacing_->allowance.get_limit()));
}

void OrderQueue::set_limit(const config::RateLimit& limit, TimePoint now) {
  if (std::exchange(pacing_, nullptr)) {
    release_time_ = now;
  }
  if (!limit.is_unlimited()) {
    // The ingress grants a client that has just traded nothing for the time before.
    const TimePoint start_time = sealed_bound_ > 0 ? now : now - session::kMaxAllowanceAge;
    pacing_ = std::make_unique<Pacing>(
        Pacing{session::RateAllowance(limit, session::kClientBurst, start_time), start_time});
  }
}

void OrderQueue::discard_allowance() {
  if (pacing_) {
    pacing_->allowance.discard_before(pacing_->last_commit_time);
  }
}

bool OrderQueue::charge_order(Order& order, TimePoint now) {
  const TimePoint ready_time = pacing_->allowance.get_ready_time(get_cost(order));
  if (ready_time > now) {
    return false;
  }
  pacing_->allowance.charge_volume(get_cost(order), now);
  if (ready_time > order.acceptance_time) {
    order.acceptance_time = ready_time;
    ++delayed_count_;
  }
  return true;
}

OrderRun OrderQueue::take_run(TimePoint max_acceptance_time, TimePoint now) {
  OrderRun run{.first_order_number = orders_[first_unsealed_].number};
  const uint64_t run_offset = orders_[first_unsealed_].offset;
  size_t run_bytes = 0;
  for (; has_unsealed_orders(max_acceptance_time) && run.order_count < session::kMaxOrdersPerEntry;
       ++first_unsealed_, ++run.order_count) {
    Order& order = orders_[first_unsealed_];
    if (order.state == State::kRefused ||
        order.number != run.first_order_number + run.order_count ||
        run_bytes + order.size > kMaxRunBytes || (pacing_ && !charge_order(order, now))) {
      break;
    }
    run_bytes += order.size;
  }
  sealed_bound_ += run.order_count;
  skip_refused_orders();
  run.encoded_orders = encoded_orders_.get_span(run_offset, run_bytes);
  return run;
}

std::optional<uint64_t> OrderQueue::take_gap_bound() {
  if (!needs_gap()) {
    return std::nullopt;
  }
  sealed_bound_ = next_number_ - 1;
  for (uint64_t index = first_unsealed_; index < orders_.get_end_index(); ++index) {
    sealed_bound_ -= orders_[index].state == State::kRefused ? 0 : 1;
  }
  return sealed_bound_;
}

void OrderQueue::unseal_orders() {
  first_unsealed_ = orders_.get_begin_index();
  while (has_unsealed_orders() && get_number(first_unsealed_) <= max_repeated_number_) {
    ++first_unsealed_;
  }
  sealed_bound_ = last_committed_number_;
}

Result<> OrderQueue::skip_repeated_orders(DeliveredOrders& delivered, TimePoint now) {
  // An order that a callback adds waits for the next call.
  for (size_t count = orders_.get_size(); count > 0 && has_repeated_orders(); --count) {
    const Order order = orders_[orders_.get_begin_index()];
    const Result<uint64_t> slot =
        delivered.take_slot(order.number, encoded_orders_.get_span(order.offset, order.size));
    if (!slot) {
      refuse_order(orders_.get_begin_index(), slot.error());
      skip_refused_orders();
      return tl::make_unexpected(slot.error());
    }
    remove_oldest_order();
    release_time_ = now;
    report_outcome({.order_number = order.number,
                    .status = OrderStatus::kCommitted,
                    .slot = *slot,
                    .was_unknown = order.state == State::kUnknown,
                    .was_skipped = true});
  }
  return {};
}

void OrderQueue::commit_run(size_t order_count, uint64_t first_slot, wire::CausalPath path,
                            TimePoint now) {
  if (pacing_) {
    pacing_->last_commit_time = now;
  }
  FENCELINE_CHECK(orders_.get_begin_index() + order_count <= first_unsealed_);
  for (size_t index = 0; index < order_count; ++index) {
    const uint64_t order_number = get_oldest_number();
    const bool was_unknown = orders_[orders_.get_begin_index()].state == State::kUnknown;
    remove_oldest_order();
    last_committed_number_ = order_number;
    report_outcome({.order_number = order_number,
                    .status = OrderStatus::kCommitted,
                    .slot = first_slot + index,
                    .was_unknown = was_unknown,
                    .message_delays = path.message_delays,
                    .memory_round_trips = path.memory_round_trips});
  }
  skip_refused_orders();
}

void OrderQueue::expire_orders(TimePoint now, const Error& error) {
  expiry_time_ = kNoDeadline;
  const uint64_t end_index = orders_.get_end_index();
  for (uint64_t index = orders_.get_begin_index(); index < end_index; ++index) {
    Order& order = orders_[index];
    if (order.state != State::kPending) {
      continue;
    }
    if (order.deadline > now) {
      expiry_time_ =
          std::min(expiry_time_, std::max(order.deadline, now + timeouts::kMinExpiryInterval));
    } else if (index >= first_unsealed_ && !options_.first_order_number) {
      refuse_order(index, error);
    } else {
      order.state = State::kUnknown;
      report_outcome(
          {.order_number = order.number, .status = OrderStatus::kUnknown, .error = &error});
    }
  }
  skip_refused_orders();
  if (orders_.get_size() > 2 * pending_count_ || encoded_orders_.get_size() > 2 * pending_bytes_) {
    remove_refused_orders();
  }
}

void OrderQueue::refuse_unsealed_orders(const Error& error, uint64_t end_number) {
  for (skip_refused_orders(); has_unsealed_orders() && get_number(first_unsealed_) < end_number;
       skip_refused_orders()) {
    refuse_order(first_unsealed_, error);
  }
}

void OrderQueue::abandon_orders(const Error& error) {
  while (!orders_.is_empty()) {
    const uint64_t index = orders_.get_begin_index();
    if (index >= first_unsealed_) {
      refuse_order(index, error);
    } else {
      const Order order = orders_[index];
      remove_oldest_order();
      if (order.state == State::kPending) {
        report_outcome(
            {.order_number = order.number, .status = OrderStatus::kUnknown, .error = &error});
      }
    }
    skip_refused_orders();
  }
}

void OrderQueue::refuse_order(uint64_t index, const Error& error) {
  Order& order = orders_[index];
  const State previous_state = std::exchange(order.state, State::kRefused);
  --pending_count_;
  pending_bytes_ -= order.size;
  report_outcome({.order_number = order.number,
                  .status = OrderStatus::kRefused,
                  .was_unknown = previous_state == State::kUnknown,
                  .error = &error});
}

void OrderQueue::remove_oldest_order() {
  const Order& order = orders_[orders_.get_begin_index()];
  if (order.state != State::kRefused) {
    --pending_count_;
    pending_bytes_ -= order.size;
  }
  encoded_orders_.pop_front(order.size);
  orders_.pop_front();
}

void OrderQueue::skip_refused_orders() {
  while (has_unsealed_orders() && orders_[first_unsealed_].state == State::kRefused) {
    ++first_unsealed_;
  }
  if (!has_unsealed_orders()) {
    seal_deadline_ = kNoDeadline;
  }
  while (!orders_.is_empty() && orders_[orders_.get_begin_index()].state == State::kRefused) {
    remove_oldest_order();
  }
}

void OrderQueue::remove_refused_orders() {
  const uint64_t first_unsealed_number = get_number(first_unsealed_);
  const FifoBuffer<Order> orders = std::exchange(orders_, FifoBuffer<Order>());
  const FifoBuffer<uint8_t> encoded_orders = std::exchange(encoded_orders_, FifoBuffer<uint8_t>());
  first_unsealed_ = 0;
  for (uint64_t index = orders.get_begin_index(); index < orders.get_end_index(); ++index) {
    if (Order order = orders[index]; order.state != State::kRefused) {
      const uint64_t offset = std::exchange(order.offset, encoded_orders_.get_end_index());
      std::ranges::copy(encoded_orders.get_span(offset, order.size),
                        encoded_orders_.append_elements(order.size).begin());
      orders_.push_back(order);
      first_unsealed_ += order.number < first_unsealed_number ? 1 : 0;
    }
  }
}

void OrderQueue::report_outcome(const OrderOutcome& outcome) const {
  if (options_.on_outcome) {
    options_.on_outcome(outcome);
  }
}

}  // namespace fenceline::client
