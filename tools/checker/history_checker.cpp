#include "checker/history_checker.h"

#include <absl/hash/hash.h>
#include <fmt/core.h>

namespace fenceline::checker {
namespace {

constexpr size_t kMaxViolationsPerPromise = 10;

template <typename Record>
std::string describe_order(const Record& record) {
  return fmt::format("order {} of client {}", record.order_number, record.client);
}

std::string describe_delivery(uint32_t stream_index, const DeliveryRecord& delivery) {
  return fmt::format("subscriber {} got {} at slot {}", stream_index,
                     delivery.is_void ? "a void entry" : describe_order(delivery), delivery.slot);
}

}  // namespace

HistoryChecker::HistoryChecker(const CheckerOptions& options) : options_(options) {}

HistoryChecker::Stream& HistoryChecker::get_stream(uint32_t index) {
  while (streams_.size() <= index) {
    streams_.push_back({.index = static_cast<uint32_t>(streams_.size())});
  }
  return streams_[index];
}

void HistoryChecker::add_batch(const ClientBatch& batch) {
  for (const OrderRecord& order : batch.orders) {
    if (order.result == OrderResult::kAcknowledged) {
      highest_acknowledged_slot_ = std::max(highest_acknowledged_slot_, order.slot);
      if (is_in_partition(order.client)) {
        check_acknowledgment(order);
      }
    }
  }
  for (uint32_t index = 0; index < options_.matched_stream_count; ++index) {
    Stream& stream = get_stream(index);
    for (const OrderRecord& order : batch.orders) {
      if (is_in_partition(order.client)) {
        match_order(stream, order);
      }
    }
  }
  if (is_first_partition()) {
    check_reads(batch);
  }
}

void HistoryChecker::match_order(Stream& stream, const OrderRecord& order) {
  const OrderKey key(order.client, order.order_number);
  if (const auto delivery = stream.unmatched_deliveries.extract(key)) {
    check_match(stream, order, delivery.mapped());
  } else if (order.result != OrderResult::kNotSubmitted) {
    stream.unmatched_orders.emplace(key, order);
  }
}

void HistoryChecker::check_reads(const ClientBatch& batch) {
  for (const SlotReadRecord& read : batch.slot_reads) {
    if (read.result != ReadResult::kExpectedOrder) {
      report_violation(
          "P4",
          fmt::format("client {} read its acknowledged slot {} and got {}", read.client, read.slot,
                      read.result == ReadResult::kNoSuchSlot ? "no slot" : "other content"));
    }
  }
  for (const LatestReadRecord& read : batch.latest_reads) {
    if (read.latest_slot < read.acknowledged_slot) {
      report_violation(
          "P4", fmt::format("reader {} got the latest slot {} after slot {} was acknowledged",
                            read.client, read.latest_slot, read.acknowledged_slot));
    }
  }
}

void HistoryChecker::check_acknowledgment(const OrderRecord& order) {
  LastAcknowledgment& last = last_acknowledgments_[order.client];
  const uint64_t preceding_slot = std::max(order.preceding_slot, options_.first_slot - 1);
  if (order.order_number <= last.order_number || order.slot <= last.slot) {
    report_violation("P6",
                     fmt::format("{} was acknowledged at slot {}, after its order {} at slot {}",
                                 describe_order(order), order.slot, last.order_number, last.slot));
  }
  if (order.slot <= preceding_slot) {
    report_violation(
        "P4", fmt::format("{} took slot {}, but was submitted after slot {} was acknowledged",
                          describe_order(order), order.slot, preceding_slot));
  }
  last = {order.order_number, order.slot};
}

void HistoryChecker::add_batch(const StreamBatch& batch) {
  Stream& stream = get_stream(batch.stream_index);
  if (stream.from_slot != batch.from_slot) {
    stream.from_slot = stream.next_slot = batch.from_slot;
    stream.timestamp_ns = 0;
    stream.last_order_numbers.clear();
  }
  stream.is_complete |= batch.is_complete;
  for (const DeliveryRecord& delivery : batch.deliveries) {
    if (is_first_partition()) {
      check_stream_order(stream, delivery);
      check_agreement(stream, delivery);
    }
    stream.next_slot = delivery.slot + 1;
    if (!delivery.is_void && delivery.client < options_.client_count &&
        options_.shard.contains(delivery.client) && is_in_partition(delivery.client)) {
      check_delivered_order(stream, delivery);
    }
  }
}

void HistoryChecker::check_stream_order(Stream& stream, const DeliveryRecord& delivery) {
  if (delivery.slot != stream.next_slot) {
    report_violation(
        "P4", fmt::format("{}, but slot {} was next", describe_delivery(stream.index, delivery),
                          stream.next_slot));
  }
  if (delivery.timestamp_ns < stream.timestamp_ns) {
    report_violation("P4", fmt::format("{} with timestamp {} after timestamp {}",
                                       describe_delivery(stream.index, delivery),
                                       delivery.timestamp_ns, stream.timestamp_ns));
  }
  stream.timestamp_ns = delivery.timestamp_ns;
}

void HistoryChecker::check_agreement(const Stream& stream, const DeliveryRecord& delivery) {
  const uint32_t fingerprint =
      std::max<uint32_t>(1, absl::HashOf(delivery.client, delivery.order_number, delivery.is_void,
                                         delivery.is_payload_expected, delivery.timestamp_ns));
  const uint64_t index = delivery.slot - options_.first_slot;
  // A stream may start ahead of all others. Any other gap is reported by check_stream_order.
  if (delivery.slot < options_.first_slot ||
      (index > slot_fingerprints_.size() && delivery.slot != stream.from_slot)) {
    return;
  }
  while (slot_fingerprints_.size() <= index) {
    slot_fingerprints_.push_back(0);
  }
  if (slot_fingerprints_[index] == 0) {
    slot_fingerprints_[index] = fingerprint;
  } else if (slot_fingerprints_[index] != fingerprint) {
    report_violation("P2", fmt::format("{}, and another subscriber got other content",
                                       describe_delivery(stream.index, delivery)));
  }
}

void HistoryChecker::check_delivered_order(Stream& stream, const DeliveryRecord& delivery) {
  if (!delivery.is_payload_expected) {
    report_violation(
        "P7", fmt::format("{} with an altered payload", describe_delivery(stream.index, delivery)));
  }
  uint64_t& last_order_number = stream.last_order_numbers[delivery.client];
  if (delivery.order_number <= last_order_number) {
    report_violation("P6",
                     fmt::format("{}, after that client's order {}",
                                 describe_delivery(stream.index, delivery), last_order_number));
    return;
  }
  last_order_number = delivery.order_number;
  if (stream.index < options_.matched_stream_count) {
    const OrderKey key(delivery.client, delivery.order_number);
    if (const auto order = stream.unmatched_orders.extract(key)) {
      check_match(stream, order.mapped(), delivery);
    } else {
      stream.unmatched_deliveries.emplace(key, delivery);
    }
  }
}

void HistoryChecker::check_match(const Stream& stream, const OrderRecord& order,
                                 const DeliveryRecord& delivery) {
  if (order.result == OrderResult::kNotSubmitted || delivery.time < order.scheduled_time) {
    report_violation(
        "P7", fmt::format("{} before it was submitted", describe_delivery(stream.index, delivery)));
    return;
  }
  delivery_latency_.add_value((delivery.time - order.scheduled_time).count());
  if (order.result == OrderResult::kRefused) {
    report_violation(
        "P6", fmt::format("{}, but it was refused", describe_delivery(stream.index, delivery)));
  } else if (order.result == OrderResult::kAcknowledged && order.slot != delivery.slot) {
    report_violation("P1", fmt::format("{}, but it was acknowledged at slot {}",
                                       describe_delivery(stream.index, delivery), order.slot));
  }
}

void HistoryChecker::check_stream_end(const Stream& stream) {
  if (is_first_partition() && stream.is_complete &&
      stream.next_slot <= highest_acknowledged_slot_) {
    report_violation("P1",
                     fmt::format("subscriber {} caught up at slot {}, but slot {} was acknowledged",
                                 stream.index, stream.next_slot - 1, highest_acknowledged_slot_));
  }
  for (const auto& [key, order] : stream.unmatched_orders) {
    if (order.result == OrderResult::kAcknowledged && order.slot >= stream.from_slot &&
        order.slot < stream.next_slot) {
      report_violation("P1",
                       fmt::format("{} was acknowledged at slot {}, and subscriber {} never got it",
                                   describe_order(order), order.slot, stream.index));
    }
  }
  for (const auto& [key, delivery] : stream.unmatched_deliveries) {
    report_violation("P7", fmt::format("{}, but it was never submitted",
                                       describe_delivery(stream.index, delivery)));
  }
}

std::vector<Violation> HistoryChecker::finish_check() {
  for (const Stream& stream : streams_) {
    check_stream_end(stream);
  }
  return take_violations();
}

void HistoryChecker::report_violation(const std::string& promise, std::string evidence) {
  if (++violation_counts_[promise] <= kMaxViolationsPerPromise) {
    violations_.push_back({promise, std::move(evidence)});
  }
}

}  // namespace fenceline::checker
