#include "read_checker.h"

#include <algorithm>

namespace fenceline::black_box {

void ReadChecker::add_request(const Event& event, int64_t acknowledged_slot) {
  requests_[event.read_id] = {event.client_id, event.time_ms, acknowledged_slot};
  if (event.client_id == kSubscriberId) {
    catch_up_slot_ = acknowledged_slot;
  }
}

void ReadChecker::cancel_requests(const Event& event) {
  for (auto iterator = requests_.begin(); iterator != requests_.end();) {
    if (iterator->second.client_id == event.client_id) {
      add_stall(iterator->second, event.time_ms);
      iterator = requests_.erase(iterator);
    } else {
      ++iterator;
    }
  }
}

void ReadChecker::add_stall(const Request& request, int64_t end_ms) {
  // A subscriber that catches up makes progress with each slot that was acknowledged before.
  const int64_t start_ms = request.client_id == kSubscriberId
                               ? std::max(request.time_ms, catch_up_progress_ms_)
                               : request.time_ms;
  add_wait(summary_.waits, Operation::kRead, request.client_id, start_ms, end_ms);
}

void ReadChecker::check_reply(const Event& event) {
  const auto node = requests_.extract(event.read_id);
  if (node.empty()) {
    summary_.violations.add_violation("P4", "read {} was answered while not pending",
                                      event.read_id);
    return;
  }
  const Request& request = node.mapped();
  add_stall(request, event.time_ms);
  if (event.kind == EventKind::kReadFailed) {
    return;
  }
  if ((event.kind == EventKind::kLatestSlotRead && event.slot < request.acknowledged_slot) ||
      (event.kind == EventKind::kSlotNotFound && event.slot <= request.acknowledged_slot)) {
    summary_.violations.add_violation(
        "P4", "read {} of client {} saw the log end at slot {} after slot {} was acknowledged",
        event.read_id, request.client_id, event.slot, request.acknowledged_slot);
  }
  if (event.kind != EventKind::kSlotNotFound) {
    highest_read_slot_ = std::max(highest_read_slot_, event.slot);
  }
  if (event.kind == EventKind::kSlotRead) {
    check_slot_reply({request.client_id, event});
  }
}

void ReadChecker::check_slot_reply(const SlotReply& reply) {
  const Event& content = reply.content;
  if (content.slot > get_last_slot()) {
    early_replies_.emplace(content.slot, reply);
    return;
  }
  const size_t distance = get_last_slot() - content.slot;
  if (distance >= deliveries_.size()) {
    summary_.violations.add_violation("record", "slot {} of read {} is too old to check",
                                      content.slot, content.read_id);
    return;
  }
  const Event& expected = deliveries_[deliveries_.size() - 1 - distance];
  const bool is_own_order = reply.reader_id == expected.client_id;
  if (!is_own_order && (content.order_number != 0 || content.client_id != kUndisclosedClientId)) {
    summary_.violations.add_violation(
        "P7", "client {} read the order or identifier of client {} at slot {}", reply.reader_id,
        expected.client_id, content.slot);
  }
  if (content.timestamp_ns != expected.timestamp_ns ||
      (is_own_order &&
       (content.client_id != expected.client_id || content.order_number != expected.order_number ||
        content.payload_hash != expected.payload_hash))) {
    summary_.violations.add_violation(
        "P4", "client {} read slot {} as order {} of client {}, unlike the stream's {} of {}",
        reply.reader_id, content.slot, content.order_number, content.client_id,
        expected.order_number, expected.client_id);
  }
}

void ReadChecker::check_delivery(const Event& event) {
  if (event.slot <= catch_up_slot_) {
    catch_up_progress_ms_ = event.time_ms;
  }
  deliveries_.push_back(event);
  if (deliveries_.size() > kMaxDeliveryCount) {
    deliveries_.pop_front();
  }
  while (!early_replies_.empty() && early_replies_.begin()->first <= event.slot) {
    check_slot_reply(early_replies_.extract(early_replies_.begin()).mapped());
  }
}

void ReadChecker::check_completion() {
  if (highest_read_slot_ > get_last_slot() && !summary_.has_seen_restore) {
    summary_.violations.add_violation("P4", "a read reported slot {}, but the stream ends at {}",
                                      highest_read_slot_, get_last_slot());
  }
  for (const auto& [read_id, request] : requests_) {
    summary_.violations.add_violation("P5", "read {} of client {} has waited since {} ms", read_id,
                                      request.client_id, request.time_ms);
  }
}

}  // namespace fenceline::black_box
