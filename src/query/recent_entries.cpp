#include "query/recent_entries.h"

#include "sequencer/per_client.h"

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

}  // namespace

RecentEntries::RecentEntries(const config::Tuning& tuning, const session::StateMachine& state)
    : state_(state),
      capacity_(compute_cache_capacity(tuning)),
      cache_(capacity_, [this](const session::EntryRecord& record) {
        // Beside large orders, a payload leaves the cache long before its record.
        retain_if_last(record);
        return is_session_tail(state_, record);
      }) {}

void RecentEntries::append_record(const session::EntryRecord& record) {
  if (const session::EntryRecord* evicted =
          cache_.find_by_number(record.entry.position.number - capacity_.record_count)) {
    retain_if_last(*evicted);
  }
  cache_.append_record(record);
}

void RecentEntries::retain_if_last(const session::EntryRecord& record) {
  const session::ClientState& client = state_.get_clients()[record.client.value];
  const uint64_t number = record.entry.position.number;
  const bool has_orders = record.kind == session::EntryKind::kOrders;
  if (number != (has_orders ? client.series.last_entry : client.last_entry.position).number ||
      retained_records_.contains(number)) {
    return;
  }
  RetainedNumbers& numbers = sequencer::get_or_create(retained_numbers_, record.client);
  if (const auto previous = retained_records_.extract(
          std::exchange(has_orders ? numbers.orders_entry : numbers.other_entry, number))) {
    retained_bytes_ -= previous.mapped().payload.size();
  }
  if (cache_.has_payload(number) &&
      retained_bytes_ + record.payload.size() <= 2 * capacity_.payload_bytes) {
    retained_bytes_ += record.payload.size();
    RetainedRecord& retained = retained_records_[number] = {record, copy_bytes(record.payload)};
    retained.record.payload = retained.payload;
  }
}

void RecentEntries::on_restore() {
  cache_.reset(state_.get_entry_count());
  retained_records_.clear();
  retained_numbers_.clear();
  retained_bytes_ = 0;
}

const session::EntryRecord* RecentEntries::find_record(
    EntryLocation location, std::optional<ClientId> payload_client) const {
  if (const session::EntryRecord* record = location.find_record(cache_, payload_client)) {
    return record;
  }
  const auto retained = retained_records_.find(location.number);
  return retained == retained_records_.end() ? nullptr : &retained->second.record;
}

}  // namespace fenceline::query
