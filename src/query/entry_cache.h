// The most recent records of a consecutive run of applied entries, with copies of their payloads.
//
// Limits: a number of records and of payload bytes. Appending evicts the oldest of each. A record
// outlives its payload, which only its own client's reads need. An evicted payload that the owner
// selects moves to a second FIFO queue, of twice the size.
// Thread: the core thread.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "config/cluster_config.h"
#include "session/entry_record.h"

namespace fenceline::query {

struct CacheCapacity {
  // A power of two.
  size_t record_count = 0;
  // At least 8 * kMaxEntryPayloadBytes.
  size_t payload_bytes = 0;
};

// About one checkpoint interval of the log, and at most 262,144 records and 32 MiB.
[[nodiscard]] CacheCapacity compute_cache_capacity(const config::Tuning& tuning);

class EntryCache {
 public:
  using RecordPredicate = std::function<bool(const session::EntryRecord&)>;

  explicit EntryCache(CacheCapacity capacity, RecordPredicate should_retain_payload = {});

  // Empties the cache. The next record has the number `entry_count` + 1.
  void reset(uint64_t entry_count);
  void append_record(const session::EntryRecord& record);

  // These return nullptr on a miss. The pointer is valid until the next append_record.
  [[nodiscard]] const session::EntryRecord* find_by_number(uint64_t number) const;
  [[nodiscard]] const session::EntryRecord* find_by_slot(uint64_t slot) const;
  // `number` is that of a cached record. An evicted payload appears empty.
  [[nodiscard]] bool has_payload(uint64_t number) const {
    return number >= first_payload_number_ || !records_[get_index(number)].payload.empty();
  }

 private:
  struct RetainedPayload {
    uint64_t number = 0;
    Bytes bytes;
  };

  void evict_oldest_payload();
  void trim_retained_payloads();
  [[nodiscard]] size_t get_index(uint64_t number) const {
    return (number - base_number_) & (capacity_.record_count - 1);
  }

  CacheCapacity capacity_;
  RecordPredicate should_retain_payload_;
  std::vector<session::EntryRecord> records_;
  // For each record, the value of payload_position_ at the start of its payload.
  std::vector<uint64_t> payload_positions_;
  std::unique_ptr<uint8_t[]> payloads_;
  // Counts the bytes that the payload ring has used or skipped; payload_offset_ is its remainder.
  uint64_t payload_position_ = 0;
  size_t payload_offset_ = 0;
  // The number of the record that the last reset put at index 0.
  uint64_t base_number_ = 1;
  uint64_t first_number_ = 1;
  uint64_t first_payload_number_ = 1;
  uint64_t end_number_ = 1;
  // Ascending, and below first_payload_number_.
  std::deque<RetainedPayload> retained_payloads_;
  size_t retained_bytes_ = 0;
};

}  // namespace fenceline::query
