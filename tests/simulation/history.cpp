#include "simulation/history.h"

#include <algorithm>
#include <charconv>

namespace fenceline::simulation {
namespace {

// One defect tends to break every later order too.
constexpr size_t kMaxViolationCount = 8;

}  // namespace

size_t History::count_void_slots() const {
  return std::count_if(slots_.begin(), slots_.end(),
                       [](const auto& slot) { return !slot.second.order_index; });
}

Duration History::get_max_latency(size_t first_order_index, std::optional<uint32_t> client) const {
  Duration latency{};
  for (size_t index = first_order_index; index < orders_.size(); ++index) {
    if (!client || orders_[index].client == *client) {
      latency = std::max(latency, orders_[index].latency);
    }
  }
  return latency;
}

std::string History::make_payload(size_t size) const {
  return fmt::format("{:.<{}}", fmt::format("{}{}", kPayloadPrefix, orders_.size()), size);
}

size_t History::record_submission(uint32_t client, uint32_t incarnation, uint64_t order_number,
                                  std::string payload) {
  orders_.push_back({.client = client,
                     .incarnation = incarnation,
                     .order_number = order_number,
                     .payload = std::move(payload),
                     .submit_time = scheduler_.get_time(),
                     .known_slot = known_slot_,
                     .was_suspended = controls_.is_suspended({client})});
  return orders_.size() - 1;
}

void History::record_outcome(size_t order_index, const OrderOutcome& outcome) {
  OrderRecord& order = orders_[order_index];
  order.status = outcome.status;
  order.latency = scheduler_.get_time() - order.submit_time;
  if (outcome.status == OrderStatus::kCommitted) {
    order.acknowledged_slot = outcome.slot;
    order.message_delays = outcome.message_delays;
    order.memory_round_trips = outcome.memory_round_trips;
    ++acknowledged_count_;
    stream_keys_.record_acknowledgment(order_index);
    known_slot_ = std::max(known_slot_, outcome.slot);
  }
  if (outcome.status != OrderStatus::kUnknown) {
    check_batch(checker::ClientBatch{.orders = {make_order_record(order_index)}});
  }
}

void History::record_control(const decltype(config::RegistryChange::action)& action) {
  if (const auto* suspension = std::get_if<config::SetSuspension>(&action)) {
    controls_.set_suspension(*suspension);
  }
}

uint32_t History::add_stream(uint64_t from_slot) {
  stream_start_slots_.push_back(from_slot);
  return stream_start_slots_.size() - 1;
}

void History::record_delivery(uint32_t stream_index, const DeliveredOrder& order) {
  const SlotRecord record{order.client_id, order.timestamp_ns, find_order(order)};
  checker::DeliveryRecord delivery = make_delivery_record(order.slot, record);
  stream_next_slots_[stream_index] = order.slot + 1;
  delivery.is_void = order.is_void;
  delivery.is_payload_expected = order.is_void || record.order_index;
  check_batch(checker::StreamBatch{stream_index, stream_start_slots_[stream_index], {delivery}});
  if (slots_.emplace(order.slot, record).second && record.order_index) {
    orders_[*record.order_index].delivered_slot = order.slot;
    if (orders_[*record.order_index].was_suspended) {
      report_violation("P7: slot {} holds an order that client {} submitted while suspended",
                       order.slot, order.client_id);
    }
  }
}

void History::record_latest_slot(uint32_t reader, uint64_t known_slot, uint64_t slot) {
  ++completed_read_count_;
  check_batch(checker::ClientBatch{.latest_reads = {{reader, known_slot, slot}}});
  max_read_slot_ = std::max(max_read_slot_, slot);
}

void History::record_slot_read(uint32_t reader, uint64_t known_slot, uint64_t slot,
                               const Result<SlotContent>& content) {
  if (!content && content.error().code != ErrorCode::kNotFound) {
    return;
  }
  ++completed_read_count_;
  if (content) {
    slot_reads_.emplace_back(reader, *content).second.slot = slot;
    if (content->client_id.value_or(reader) != reader) {
      report_violation("P7: client {} read that client {} holds slot {}", reader,
                       *content->client_id, slot);
    }
  } else if (slot <= known_slot) {
    report_violation("P4: slot {} was not found after slot {} was acknowledged", slot, known_slot);
  }
}

void History::record_decision(std::string_view replica, uint64_t entry_count,
                              const crypto::Digest& digest) {
  if (decisions_.emplace(entry_count, digest).first->second != digest) {
    report_violation("P2: {} disagrees with an earlier decision after {} entries", replica,
                     entry_count);
  }
}

void History::record_checkpoint(std::string_view node, const memory::Checkpoint& checkpoint) {
  if (checkpoint.prefix.epoch.term < generation_.first_term) {
    return;
  }
  const memory::Checkpoint& first =
      checkpoints_.try_emplace(checkpoint.batch_count, checkpoint).first->second;
  if (first.history_digest != checkpoint.history_digest ||
      first.state_digest != checkpoint.state_digest || first.seek_key != checkpoint.seek_key) {
    report_violation("P2: {} disagrees with an earlier checkpoint after {} batches", node,
                     checkpoint.batch_count);
  }
  record_decided_length(checkpoint.prefix.epoch, checkpoint.batch_count);
}

void History::record_decided_length(Epoch epoch, uint64_t batch_count) {
  auto& decision = *longest_decisions_.try_emplace(epoch).first;
  if (batch_count > decision.second) {
    decision.second = batch_count;
    std::for_each(shortest_bases_.upper_bound(epoch), shortest_bases_.end(),
                  [&](const auto& base) { check_base(base, decision); });
  }
}

void History::record_signed_base(Epoch epoch, uint64_t batch_count) {
  auto& base = *shortest_bases_.try_emplace(epoch, UINT64_MAX).first;
  if (batch_count < base.second) {
    base.second = batch_count;
    std::for_each(longest_decisions_.begin(), longest_decisions_.lower_bound(epoch),
                  [&](const auto& decision) { check_base(base, decision); });
  }
}

void History::report_violations(const std::vector<checker::Violation>& violations) {
  for (const auto& [promise, evidence] : violations) {
    report_violation("{}: {}", promise, evidence);
  }
}

void History::record_generation(const config::Generation& generation, uint64_t last_slot) {
  final_orders_[generation_.number] = orders_;
  generation_ = generation;
  for (OrderRecord& order : orders_) {
    if (std::max(order.acknowledged_slot, order.delivered_slot) > last_slot) {
      order.status = OrderStatus::kUnknown;
      order.acknowledged_slot = 0;
      order.delivered_slot = 0;
    }
  }
  slots_.erase(slots_.upper_bound(last_slot), slots_.end());
  std::erase_if(slot_reads_, [&](const auto& read) { return read.second.slot > last_slot; });
  known_slot_ = std::min(known_slot_, last_slot);
  max_read_slot_ = std::min(max_read_slot_, last_slot);
  // The operator's log may lack the last change.
  controls_ = {};
  decisions_.clear();
  checkpoints_.clear();
  expired_slots_.clear();
  restart_checker();
}

void History::restart_checker() {
  checker_ = checker::HistoryChecker(checker::CheckerOptions{});
  for (size_t index = 0; index < orders_.size(); ++index) {
    if (orders_[index].status != OrderStatus::kUnknown) {
      check_batch(checker::ClientBatch{.orders = {make_order_record(index)}});
    }
  }
  const uint32_t stream_index = add_stream(1);
  for (const auto& [slot, record] : slots_) {
    check_batch(checker::StreamBatch{stream_index, slot, {make_delivery_record(slot, record)}});
  }
  for (const auto& [index, next_slot] : stream_next_slots_) {
    stream_start_slots_[index] = next_slot;
  }
}

void History::check_complete_stream() {
  const uint64_t last_slot = slots_.empty() ? 0 : slots_.rbegin()->first;
  if (max_read_slot_ > last_slot) {
    report_violation("P4: a read returned slot {}, but the stream ends at slot {}", max_read_slot_,
                     last_slot);
  }
  check_outcomes();
  check_skipped_orders();
  check_slot_reads();
  for (const ResumptionRecord& resumption : resumptions_) {
    check_resumption(resumption);
  }
}

void History::add_violation(std::string violation) {
  if (violations_.size() < kMaxViolationCount) {
    scheduler_.write_trace("VIOLATION", violation);
    violations_.push_back(std::move(violation));
  }
}

void History::check_base(const BatchCounts::value_type& base,
                         const BatchCounts::value_type& decision) {
  if (base.second < decision.second && decision.first.term >= generation_.first_term) {
    report_violation("P2: a signed base of epoch {} has {} batches, but epoch {} decided {}",
                     to_string(base.first), base.second, to_string(decision.first),
                     decision.second);
  }
}

std::optional<size_t> History::find_order(const DeliveredOrder& order) const {
  if (!order.payload.starts_with(kPayloadPrefix)) {
    return std::nullopt;
  }
  const std::string_view digits = order.payload.substr(kPayloadPrefix.size());
  size_t index = orders_.size();
  std::from_chars(digits.data(), digits.data() + digits.size(), index);
  if (index >= orders_.size() || orders_[index].payload != order.payload ||
      orders_[index].client != order.client_id ||
      orders_[index].order_number != order.order_number) {
    return std::nullopt;
  }
  return index;
}

// A restarted client reuses order numbers, so the checker gets each order's index, counted from 1.
checker::OrderRecord History::make_order_record(size_t index) const {
  using enum checker::OrderResult;
  const OrderRecord& order = orders_[index];
  const checker::OrderResult final_result =
      order.status == OrderStatus::kCommitted ? kAcknowledged : kRefused;
  return {.client = order.client,
          .result = order.status == OrderStatus::kUnknown ? kUnresolved : final_result,
          .order_number = index + 1,
          .slot = order.acknowledged_slot,
          .preceding_slot = order.known_slot,
          .scheduled_time = order.submit_time};
}

checker::DeliveryRecord History::make_delivery_record(uint64_t slot,
                                                      const SlotRecord& record) const {
  return {.client = record.client,
          .is_void = !record.order_index,
          .order_number = record.order_index ? *record.order_index + 1 : 0,
          .slot = slot,
          .timestamp_ns = record.timestamp_ns,
          .time = scheduler_.get_time()};
}

// Finishes a copy of the checker, since the simulation may continue.
void History::check_outcomes() {
  checker::ClientBatch unresolved;
  for (size_t index = 0; index < orders_.size(); ++index) {
    if (orders_[index].status == OrderStatus::kUnknown) {
      unresolved.orders.push_back(make_order_record(index));
    }
  }
  checker::StreamBatch stream{.is_complete = true};
  std::map<uint64_t, SlotRecord> slots = slots_;
  for (const uint64_t slot : expired_slots_) {
    const auto previous = slots.find(slot - 1);
    slots.emplace(
        slot,
        SlotRecord{.timestamp_ns = previous == slots.end() ? 0 : previous->second.timestamp_ns});
  }
  for (const auto& [slot, record] : slots) {
    stream.deliveries.push_back(make_delivery_record(slot, record));
  }
  checker::HistoryChecker final_checker = checker_;
  final_checker.add_batch(unresolved);
  final_checker.add_batch(stream);
  report_violations(final_checker.finish_check());
}

size_t History::count_expired_slots(uint64_t lower_slot, uint64_t upper_slot) const {
  return std::ranges::count_if(
      expired_slots_, [&](uint64_t slot) { return slot > lower_slot && slot < upper_slot; });
}

// An order that is neither refused nor delivered blocks the later ones of its process, unless an
// expired slot between its neighbours can hold it.
void History::check_skipped_orders() {
  struct ClientState {
    uint64_t last_slot = 0;
    // By incarnation, since `last_slot`.
    std::map<uint32_t, size_t> skipped_counts;
  };
  std::map<uint32_t, ClientState> clients;
  for (const OrderRecord& order : orders_) {
    ClientState& client = clients[order.client];
    size_t& skipped_count = client.skipped_counts[order.incarnation];
    if (order.delivered_slot == 0) {
      skipped_count += order.status == OrderStatus::kRefused ? 0 : 1;
      continue;
    }
    if (skipped_count > count_expired_slots(client.last_slot, order.delivered_slot)) {
      report_violation("P6: the order at slot {} overtook an undelivered order of client {}",
                       order.delivered_slot, order.client);
    }
    skipped_count = 0;
    client.last_slot = order.delivered_slot;
  }
}

void History::check_slot_reads() {
  // By expired slot: an earlier read, with the client and payload if any earlier read had them.
  std::map<uint64_t, SlotContent> expired_slot_reads;
  // By expired slot and reader: whether the first read reported the slot as the reader's own.
  std::map<std::pair<uint64_t, uint32_t>, bool> is_own_slot;
  for (const auto& [reader, content] : slot_reads_) {
    const bool is_own = content.client_id.has_value();
    if (expired_slots_.contains(content.slot)) {
      SlotContent& earlier = expired_slot_reads.try_emplace(content.slot, content).first->second;
      if (is_own_slot.try_emplace({content.slot, reader}, is_own).first->second != is_own ||
          (is_own && earlier.client_id && earlier.client_id != content.client_id) ||
          earlier.timestamp_ns != content.timestamp_ns ||
          (earlier.own_order && content.own_order &&
           earlier.own_order->payload != content.own_order->payload)) {
        report_violation("P4: two reads of expired slot {} differ", content.slot);
      } else if (content.own_order || (is_own && !earlier.client_id)) {
        earlier = content;
      }
      continue;
    }
    const auto slot = slots_.find(content.slot);
    bool is_equal = slot != slots_.end() && (slot->second.client == reader) == is_own &&
                    slot->second.timestamp_ns == content.timestamp_ns;
    if (is_equal && content.own_order) {
      const std::optional<size_t> index = slot->second.order_index;
      is_equal = index && orders_[*index].payload == content.own_order->payload;
    }
    if (!is_equal) {
      report_violation("P4: a read of slot {} differs from the stream", content.slot);
    }
  }
}

void History::check_resumption(const ResumptionRecord& resumption) {
  const bool has_generation_ended = resumption.generation != generation_.number;
  uint64_t last_slot = 0;
  uint64_t expected_number = 0;
  bool is_unknown_order = false;
  for (const OrderRecord& order :
       has_generation_ended ? final_orders_.at(resumption.generation) : orders_) {
    if (order.client != resumption.client || order.incarnation >= resumption.incarnation) {
      continue;
    }
    if (const uint64_t slot = std::max(order.delivered_slot, order.acknowledged_slot); slot != 0) {
      last_slot = slot;
      expected_number = order.order_number;
      is_unknown_order = false;
    } else if (order.status == OrderStatus::kUnknown) {
      is_unknown_order |= order.order_number == resumption.last_order_number;
    }
  }
  // The loss that ends a generation can precede the delivery of its last slots.
  if (is_unknown_order &&
      (has_generation_ended || count_expired_slots(last_slot, UINT64_MAX) > 0)) {
    return;
  }
  if (resumption.is_upper_bound ? resumption.last_order_number < expected_number
                                : resumption.last_order_number != expected_number) {
    report_violation("P6: client {} resumed after order number {}, but {} was delivered last",
                     resumption.client, resumption.last_order_number, expected_number);
  }
}

}  // namespace fenceline::simulation
