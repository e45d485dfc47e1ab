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
  filter_start_batch_ = UINT64_MAX;
  reset_remaining();
}

void HistoryReplay::reset_remaining() {
  remaining_ = is_filtered_ ? filtered_cache_.get_capacity() : compute_cache_capacity(tuning_);
  remaining_.record_count /= 2;
  remaining_.payload_bytes /= 2;
}

void HistoryReplay::request_filter(const session::ClientFilter& clients) {
  if (!is_filtered_) {
    filter_ = clients;
    filter_start_batch_ = indexer_.get_index().find_run_start(target_.slot).value_or(UINT64_MAX);
  }
}

bool HistoryReplay::is_close_behind(EntryLocation target, std::optional<ClientId> owner) const {
  const uint64_t slot = state_.get_last_slot();
  if (is_finished_ || target.is_reached_at({state_.get_entry_count(), slot}) ||
      (is_filtered_ && !(owner && filter_.test(owner->value)))) {
    return false;
  }
  // A new replay starts half of an interval before its target, on average.
  const uint64_t bytes_per_slot = replayed_bytes_ / (slot - start_slot_ + 1) + 1;
  return target.slot - slot <= tuning_.checkpoint_interval_bytes / 2 / bytes_per_slot;
}

bool HistoryReplay::should_read_ahead() const {
  const CacheCapacity capacity = compute_cache_capacity(tuning_);
  return can_advance() && !is_filtered_ && remaining_.record_count > capacity.record_count / 4 &&
         remaining_.payload_bytes > capacity.payload_bytes / 4;
}

void HistoryReplay::on_restore(uint64_t batch_count, ByteView state) {
  is_finished_ = !state_.restore_checkpoint(state) || state_.get_entry_count() >= last_number_;
  cache_.reset(state_.get_entry_count());
  start_slot_ = state_.get_last_slot();
  indexer_.on_restore(batch_count);
}

void HistoryReplay::on_batch(const learner::DecidedBatch& batch) {
  if (is_finished_) {
    return;
  }
  if (!is_filtered_ && !has_reached_target_ && batch.number >= filter_start_batch_ &&
      indexer_.get_index().find_by_batch(batch.number) != nullptr) {
    is_filtered_ = true;
    reset_remaining();
  }
  if (is_filtered_) {
    replay_filtered(batch);
  } else {
    state_.apply_batch(batch.term, batch.payload, *this);
    indexer_.on_batch(batch);
  }
  replayed_bytes_ += batch.payload.size();
  is_finished_ |= !has_reached_target_ && replayed_bytes_ > max_replayed_bytes_;
}

void HistoryReplay::replay_filtered(const learner::DecidedBatch& batch) {
  const IndexBlock* block = indexer_.get_index().find_by_batch(batch.number);
  // A gap follows the first target, or the index has dropped the block.
  is_finished_ = block == nullptr;
  if (block != nullptr) {
    state_.replay_batch(batch.term, batch.payload,
                        block->get_outcome(batch, state_.get_timestamp()), filter_, *this);
    has_reached_target_ |= state_.get_last_slot() >= target_.slot;
  }
}

void HistoryReplay::on_learner_error(const Error& /*error*/) {
  is_finished_ = true;
  is_out_of_retention_ = true;
}

void HistoryReplay::on_entry(const session::EntryRecord& record) {
  if (is_finished_ || (is_filtered_ && record.order_count == 0)) {
    return;
  }
  if (is_filtered_) {
    filtered_cache_.add_record(record);
  } else {
    cache_.append_record(record);
  }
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
