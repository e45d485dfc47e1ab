#include "client/reads/slot_reader.h"

#include "base/error.h"
#include "client/deadline.h"

namespace fenceline::client {
namespace {

// Leaves room for a query of the latest slot.
constexpr size_t kMaxActiveQueries = session::kMaxPendingQueries - 1;
// Equal to the window of orders, so a client can read its entries as fast as it submits them.
constexpr size_t kMaxWindowBytes = 256 * kKiB;
// For each answer. Smaller answers double the window in each round trip.
constexpr size_t kMaxGrowthBytes = session::kMaxEntryPayloadBytes / 8;
// The smallest cache of a replica holds this many entries.
constexpr uint64_t kRecentSlotCount = 256;

}  // namespace

void SlotReader::read_slot(uint64_t slot, TimePoint deadline, SlotCallback callback) {
  const ReadKey key{slot, read_count_++};
  reads_.emplace(key, Read{deadline, std::move(callback)});
  deadlines_.emplace(deadline, key);
  // An application typically reads an order when it gets the outcome.
  const auto [first_slot, last_slot] = context_.log.last_confirmed_slots;
  const bool is_recent = slot + kRecentSlotCount > context_.log.assigned_slot ||
                         (slot >= first_slot && slot <= last_slot);
  Queries& queue = is_recent && !sweep_.empty() ? recent_queries_ : next_sweep_;
  if (slot >= first_slot && slot <= last_slot) {
    queue[last_slot] = first_slot;
  } else {
    queue.emplace(slot, slot);
  }
}

void SlotReader::start_queries() {
  while (active_query_count_ < kMaxActiveQueries &&
         active_query_count_ * expected_payload_bytes_ < window_bytes_ &&
         !(sweep_.empty() && next_sweep_.empty() && recent_queries_.empty())) {
    if (sweep_.empty()) {
      sweep_.swap(next_sweep_);
    }
    was_last_query_recent_ =
        sweep_.empty() || (!was_last_query_recent_ && !recent_queries_.empty());
    Queries& queue = was_last_query_recent_ ? recent_queries_ : sweep_;
    const auto query = queue.extract(queue.begin());
    const uint64_t first_slot = query.mapped();
    const uint64_t slot = query.key();
    if (reads_.lower_bound({first_slot, 0}) == reads_.upper_bound({slot, UINT64_MAX})) {
      continue;
    }
    ++active_query_count_;
    queries_.start_slot_query(
        slot, compute_deadline(context_.get_call_time(), timeout_),
        [this, first_slot, slot,
         start_time = context_.host.get_time()](const Result<session::Answer>& answer) {
          --active_query_count_;
          if (answer) {
            handle_answer(slot, *answer, context_.host.get_time() - start_time);
          } else if (answer.error().code == ErrorCode::kOutOfRetention) {
            finish_reads(first_slot, slot,
                         [&](uint64_t /*slot*/) { return tl::make_unexpected(answer.error()); });
          } else {
            // No poll of the owner follows a timeout.
            start_queries();
          }
        });
  }
}

void SlotReader::grow_window(size_t payload_bytes, Duration latency) {
  const bool would_second_answer_time_out =
      payload_bytes >= window_bytes_ && 2 * latency > context_.config->tuning.ingress_timeout;
  if (!would_second_answer_time_out) {
    window_bytes_ =
        std::min(window_bytes_ + std::min(payload_bytes, kMaxGrowthBytes), kMaxWindowBytes);
  }
}

void SlotReader::handle_answer(uint64_t slot, const session::Answer& answer, Duration latency) {
  const auto* record = std::get_if<session::EntryRecord>(&answer);
  const size_t payload_bytes = record != nullptr ? record->payload.size() : 0;
  grow_window(payload_bytes, latency);
  if (!std::exchange(has_answer_, true)) {
    expected_payload_bytes_ = payload_bytes;
  }
  expected_payload_bytes_ = (3 * expected_payload_bytes_ + payload_bytes) / 4;
  if (record != nullptr) {
    handle_own_record(*record);
    return;
  }
  const WallTime timestamp = std::get<session::ForeignSlot>(answer).timestamp;
  finish_reads(slot, slot, [&](uint64_t /*slot*/) {
    return SlotContent{slot, timestamp.time_since_epoch().count()};
  });
}

void SlotReader::handle_own_record(const session::EntryRecord& record) {
  const Result<const OrderDecryptor*> decrypted = decryptor_.decrypt_entry(record);
  const auto make_content = [&](uint64_t slot) -> Result<SlotContent> {
    FENCELINE_RETURN_IF_ERROR(decrypted);
    SlotContent content{slot, record.timestamp.time_since_epoch().count(), record.client.value};
    if (const OrderDecryptor* orders = *decrypted) {
      const size_t index = slot - record.get_first_slot();
      const uint64_t order_number = orders->get_first_order_number() + index;
      std::string payload(orders->get_payload(index));
      if (const std::optional<ClientId> recipient = orders->get_recipient(index)) {
        content.own_message = OwnMessage{order_number, recipient->value, std::move(payload)};
      } else {
        content.own_order = OwnOrder{order_number, std::move(payload)};
      }
    }
    return content;
  };
  finish_reads(record.get_first_slot(), record.get_last_slot(), make_content);
}

void SlotReader::finish_reads(uint64_t first_slot, uint64_t last_slot,
                              const std::function<Result<SlotContent>(uint64_t slot)>& get_result) {
  // A callback can add reads.
  std::vector<ReadKey> keys;
  for (auto read = reads_.lower_bound({first_slot, 0});
       read != reads_.end() && read->first.first <= last_slot; ++read) {
    keys.push_back(read->first);
  }
  for (const ReadKey& key : keys) {
    take_callback(key)(get_result(key.first));
  }
}

void SlotReader::expire_reads(TimePoint time, const Error& error) {
  // A read that a callback adds waits for the next poll.
  for (size_t count = reads_.size(); count > 0 && get_expiry_time() <= time; --count) {
    take_callback(deadlines_.begin()->second)(tl::make_unexpected(error));
  }
}

SlotCallback SlotReader::take_callback(ReadKey key) {
  Read read = std::move(reads_.extract(key).mapped());
  deadlines_.erase({read.deadline, key});
  return std::move(read.callback);
}

}  // namespace fenceline::client
