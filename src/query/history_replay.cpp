#include "query/history_replay.h"

namespace fenceline::query {

std::optional<session::EntryRecord> EntryLocation::find_record(
    const EntryCache& cache, std::optional<ClientId> payload_client) const {
  std::optional<session::EntryRecord> record =
      number != 0 ? cache.find_by_number(number) : cache.find_by_slot(slot);
  const bool lacks_payload =
      record && record->client == payload_client && !cache.has_payload(*record);
  return lacks_payload ? std::nullopt : record;
}

void HistoryReplay::set_target(EntryLocation target, uint64_t last_number) {
  target_ = target;
  last_number_ = last_number;
  if (std::exchange(has_reached_target_, false)) {
    max_replayed_bytes_ = replayed_bytes_ + tuning_.checkpoint_interval_bytes;
  }
  remaining_ = compute_cache_capacity(tuning_);
  remaining_.record_count /= 2;
  remaining_.payload_bytes /= 2;
}

bool HistoryReplay::is_close_behind(EntryLocation target) const {
  const uint64_t slot = state_.get_last_slot();
  if (is_finished_ || target.is_reached_at({state_.get_entry_count(), slot})) {
    return false;
  }
  // A new replay starts half of an interval before its target, on average.
  const uint64_t bytes_per_slot = replayed_bytes_ / (slot - start_slot_ + 1) + 1;
  return target.slot - slot <= tuning_.checkpoint_interval_bytes / 2 / bytes_per_slot;
}

bool HistoryReplay::should_read_ahead() const {
  const CacheCapacity capacity = compute_cache_capacity(tuning_);
  return can_advance() && remaining_.record_count > capacity.record_count / 4 &&
         remaining_.payload_bytes > capacity.payload_bytes / 4;
}

void HistoryReplay::on_restore(uint64_t /*batch_count*/, ByteView state) {
  is_finished_ = !state_.restore_checkpoint(state) || state_.get_entry_count() >= last_number_;
  cache_.reset(state_.get_entry_count());
  start_slot_ = state_.get_last_slot();
}

void HistoryReplay::on_batch(const learner::DecidedBatch& batch) {
  if (!is_finished_) {
    state_.apply_batch(batch.term, batch.payload, *this);
    replayed_bytes_ += batch.payload.size();
    is_finished_ |= !has_reached_target_ && replayed_bytes_ > max_replayed_bytes_;
  }
}

void HistoryReplay::on_learner_error(const Error& /*error*/) {
  is_finished_ = true;
  is_out_of_retention_ = true;
}

void HistoryReplay::on_entry(const session::EntryRecord& record) {
  if (is_finished_) {
    return;
  }
  cache_.append_record(record);
  const session::EntryPosition& entry = record.entry.position;
  has_reached_target_ |= target_.is_reached_at(entry) || entry.number >= last_number_;
  if (has_reached_target_) {
    --remaining_.record_count;
    remaining_.payload_bytes -= record.payload.size();
  }
  is_finished_ =
      remaining_.record_count == 0 || remaining_.payload_bytes < session::kMaxEntryPayloadBytes;
}

}  // namespace fenceline::query
