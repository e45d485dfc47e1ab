#include "sequencer/history_replay.h"

namespace fenceline::sequencer {

const EntryRecord* EntryLocation::find_record(const EntryCache& cache,
                                              std::optional<ClientId> payload_client) const {
  const EntryRecord* record = number != 0 ? cache.find_by_number(number) : cache.find_by_slot(slot);
  const bool lacks_payload = record != nullptr && record->client == payload_client &&
                             !cache.has_payload(record->entry.position.number);
  return lacks_payload ? nullptr : record;
}

HistoryReplay::HistoryReplay(const config::ClusterConfig& config, EntryCache& cache,
                             EntryLocation target, uint64_t last_number)
    : state_(config),
      cache_(cache),
      target_(target),
      last_number_(last_number),
      remaining_(compute_cache_capacity(config.tuning)) {
  remaining_.record_count /= 2;
  remaining_.payload_bytes /= 2;
}

void HistoryReplay::on_restore(uint64_t /*batch_count*/, ByteView state) {
  is_finished_ = !state_.restore_checkpoint(state) || state_.get_entry_count() >= last_number_;
  cache_.reset(state_.get_entry_count());
}

void HistoryReplay::on_batch(const consensus::DecidedBatch& batch) {
  if (!is_finished_) {
    state_.apply_batch(batch.term, batch.payload, *this);
  }
}

void HistoryReplay::on_learner_error(const Error& /*error*/) {
  is_finished_ = true;
  is_out_of_retention_ = true;
}

void HistoryReplay::on_entry(const EntryRecord& record) {
  if (is_finished_) {
    return;
  }
  cache_.append_record(record);
  const EntryPosition& entry = record.entry.position;
  // Comparing slots too bounds the replay when a client names a number that does not fit its slot.
  const bool has_reached_target =
      target_.number == 0 ? entry.last_slot >= target_.slot
                          : entry.number >= target_.number || entry.last_slot > target_.slot;
  if (has_reached_target) {
    --remaining_.record_count;
    remaining_.payload_bytes -= record.payload.size();
  }
  is_finished_ = entry.number >= last_number_ || remaining_.record_count == 0 ||
                 remaining_.payload_bytes < kMaxEntryPayloadBytes;
}

}  // namespace fenceline::sequencer
