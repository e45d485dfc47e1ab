#include "query/recent_entries.h"

namespace fenceline::query {
namespace {

// Covers the moves that follow a session's last orders while it waits.
constexpr uint64_t kSessionTailEntryCount = 16;

// A resumption reads the end of the previous session, and a client reads its latest orders. Under
// overload, one round over all clients' backlogs exceeds the cache, and replays for these reads
// would take the bandwidth that drains the backlogs.
bool is_session_tail(const session::StateMachine& state, const session::EntryRecord& record) {
  const session::EntryReference& last_entry = state.get_clients()[record.client.value].last_entry;
  return record.entry.session != last_entry.session ||
         last_entry.sequence - record.entry.sequence < kSessionTailEntryCount;
}

// Reads wait for up to 8 s in a partition, and a client for 1 s or less before it moves. A shorter
// checkpoint interval makes replays cheaper, and the cache smaller in proportion.
CacheCapacity compute_recent_capacity(const config::Tuning& tuning) {
  constexpr std::chrono::seconds kDefaultAge(10);
  constexpr size_t kMaxIntervalCount = 14;
  const uint64_t default_interval = config::Tuning().checkpoint_interval_bytes;
  const uint64_t interval = std::min(tuning.checkpoint_interval_bytes, default_interval);
  CacheCapacity capacity = compute_cache_capacity(tuning);
  capacity.min_age = kDefaultAge * interval / default_interval;
  capacity.max_bytes = kMaxIntervalCount * interval;
  return capacity;
}

}  // namespace

RecentEntries::RecentEntries(const config::Tuning& tuning, const session::StateMachine& state)
    : state_(state),
      capacity_(compute_recent_capacity(tuning)),
      cache_(capacity_,
             {.should_retain_payload =
                  [this](const session::EntryRecord& record) {
                    // Beside large orders, a payload is evicted long before its record.
                    retain_if_last(record);
                    return is_session_tail(state_, record);
                  },
              .on_records_evicted = std::bind_front(&RecentEntries::retain_last_records, this)}) {}

void RecentEntries::append_record(const session::EntryRecord& record) {
  cache_.append_record(record);
  EntryNumbers& numbers = sequencer::get_or_create(last_numbers_, record.client);
  (record.kind == session::EntryKind::kOrders ? numbers.orders_entry : numbers.other_entry) =
      record.entry.position.number;
}

void RecentEntries::retain_last_records(uint64_t first_number, uint64_t end_number) {
  for (const EntryNumbers& numbers : last_numbers_) {
    for (const uint64_t number : {numbers.orders_entry, numbers.other_entry}) {
      if (number - first_number >= end_number - first_number) {
        continue;
      }
      if (const std::optional<session::EntryRecord> record = cache_.find_by_number(number)) {
        retain_if_last(*record);
      }
    }
  }
}

void RecentEntries::retain_if_last(const session::EntryRecord& record) {
  const session::ClientState& client = state_.get_clients()[record.client.value];
  const uint64_t number = record.entry.position.number;
  const bool has_orders = record.kind == session::EntryKind::kOrders;
  if (number != (has_orders ? client.series.last_entry : client.last_entry.position).number ||
      retained_records_.contains(number)) {
    return;
  }
  EntryNumbers& numbers = sequencer::get_or_create(retained_numbers_, record.client);
  if (const auto previous = retained_records_.extract(
          std::exchange(has_orders ? numbers.orders_entry : numbers.other_entry, number))) {
    retained_bytes_ -= previous.mapped().payload.size();
  }
  if (cache_.has_payload(record) &&
      retained_bytes_ + record.payload.size() <= 2 * capacity_.payload_bytes) {
    retained_bytes_ += record.payload.size();
    RetainedRecord& retained = retained_records_[number] = {record, copy_bytes(record.payload)};
    retained.record.payload = retained.payload;
  }
}

void RecentEntries::on_restore() {
  cache_.reset(state_.get_entry_count());
  retained_records_.clear();
  last_numbers_.clear();
  retained_numbers_.clear();
  retained_bytes_ = 0;
}

std::optional<session::EntryRecord> RecentEntries::find_record(
    EntryLocation location, std::optional<ClientId> payload_client) const {
  if (std::optional<session::EntryRecord> record = location.find_record(cache_, payload_client)) {
    return record;
  }
  if (const auto retained = retained_records_.find(location.number);
      retained != retained_records_.end()) {
    return retained->second.record;
  }
  const session::ClientState* client =
      payload_client ? state_.find_client(*payload_client) : nullptr;
  const std::optional<session::KeptOrders> kept =
      client != nullptr ? session::find_kept_orders(*payload_client, *client) : std::nullopt;
  return kept && !kept->batch_count && location.names_record(kept->record)
             ? std::optional(kept->record)
             : std::nullopt;
}

}  // namespace fenceline::query
