#include "query/entry_cache.h"

#include <algorithm>
#include <bit>

namespace fenceline::query {

CacheCapacity compute_cache_capacity(const config::Tuning& tuning) {
  constexpr size_t kTypicalEntryBytes = 128;
  constexpr size_t kMinRecordCount = 256;
  const size_t log_bytes = std::min<size_t>(tuning.checkpoint_interval_bytes, 32 * kMiB);
  return {.record_count = std::bit_ceil(std::max(log_bytes / kTypicalEntryBytes, kMinRecordCount)),
          .payload_bytes = std::max(log_bytes, 8 * session::kMaxEntryPayloadBytes)};
}

EntryCache::EntryCache(CacheCapacity capacity, RecordPredicate should_retain_payload)
    : capacity_(capacity),
      should_retain_payload_(std::move(should_retain_payload)),
      payloads_(std::make_unique_for_overwrite<uint8_t[]>(capacity.payload_bytes)) {
  FENCELINE_CHECK(std::has_single_bit(capacity.record_count));
  records_.reserve(capacity.record_count);
  payload_positions_.reserve(capacity.record_count);
}

void EntryCache::reset(uint64_t entry_count) {
  base_number_ = first_number_ = first_payload_number_ = end_number_ = entry_count + 1;
  retained_payloads_.clear();
  retained_bytes_ = 0;
}

void EntryCache::append_record(const session::EntryRecord& record) {
  FENCELINE_CHECK(record.entry.position.number == end_number_);
  const size_t size = record.payload.size();
  if (payload_offset_ + size > capacity_.payload_bytes) {
    payload_position_ += capacity_.payload_bytes - payload_offset_;
    payload_offset_ = 0;
  }
  if (end_number_ - first_number_ == capacity_.record_count) {
    first_payload_number_ = std::max(first_payload_number_, ++first_number_);
  }
  while (first_payload_number_ < end_number_ &&
         payload_position_ + size - payload_positions_[get_index(first_payload_number_)] >
             capacity_.payload_bytes) {
    evict_oldest_payload();
  }
  trim_retained_payloads();

  const size_t index = get_index(end_number_++);
  if (index == records_.size()) {
    records_.emplace_back();
    payload_positions_.emplace_back();
  }
  uint8_t* payload = payloads_.get() + payload_offset_;
  std::copy(record.payload.begin(), record.payload.end(), payload);
  records_[index] = record;
  records_[index].payload = {payload, size};
  payload_positions_[index] = payload_position_;
  payload_position_ += size;
  payload_offset_ += size;
}

void EntryCache::evict_oldest_payload() {
  const uint64_t number = first_payload_number_++;
  session::EntryRecord& record = records_[get_index(number)];
  if (should_retain_payload_ && should_retain_payload_(record)) {
    retained_payloads_.push_back({number, copy_bytes(record.payload)});
    retained_bytes_ += record.payload.size();
    record.payload = retained_payloads_.back().bytes;
  } else {
    record.payload = {};
  }
}

void EntryCache::trim_retained_payloads() {
  for (; !retained_payloads_.empty(); retained_payloads_.pop_front()) {
    const RetainedPayload& oldest = retained_payloads_.front();
    if (oldest.number >= first_number_ && retained_bytes_ <= 2 * capacity_.payload_bytes) {
      return;
    }
    records_[get_index(oldest.number)].payload = {};
    retained_bytes_ -= oldest.bytes.size();
  }
}

const session::EntryRecord* EntryCache::find_by_number(uint64_t number) const {
  return number >= first_number_ && number < end_number_ ? &records_[get_index(number)] : nullptr;
}

const session::EntryRecord* EntryCache::find_by_slot(uint64_t slot) const {
  // Binary search for the first record whose last slot is at least `slot`.
  uint64_t low = first_number_;
  uint64_t high = end_number_;
  while (low < high) {
    const uint64_t middle = low + (high - low) / 2;
    if (records_[get_index(middle)].entry.position.last_slot < slot) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  const session::EntryRecord* record = find_by_number(low);
  return record != nullptr && record->contains_slot(slot) ? record : nullptr;
}

}  // namespace fenceline::query
