// The records of orders that filtered replays have rebuilt, by slot. Unlike an EntryCache, it holds
// any subset of the log.
//
// Limit: its CacheCapacity; the records that were added first are evicted first.
// Thread: the core thread.
#pragma once

#include "query/entry_cache.h"

namespace fenceline::query {

// A record with a copy of its payload.
class OwnedRecord {
 public:
  explicit OwnedRecord(const session::EntryRecord& record)
      : record_(record), payload_(copy_bytes(record.payload)) {
    record_.payload = payload_;
  }
  OwnedRecord(const OwnedRecord&) = delete;
  OwnedRecord& operator=(const OwnedRecord&) = delete;

  [[nodiscard]] const session::EntryRecord& get_record() const { return record_; }

 private:
  session::EntryRecord record_;
  Bytes payload_;
};

class RecordCache {
 public:
  explicit RecordCache(const config::Tuning& tuning);

  [[nodiscard]] CacheCapacity get_capacity() const { return capacity_; }
  // `record` has orders.
  void add_record(const session::EntryRecord& record);
  // Returns nullopt on a miss. The payload is valid until the next add_record.
  [[nodiscard]] std::optional<session::EntryRecord> find_by_slot(uint64_t slot) const;

 private:
  CacheCapacity capacity_;
  // By last slot.
  std::map<uint64_t, OwnedRecord> records_;
  // The keys of `records_`, in the order of their addition.
  std::deque<uint64_t> slots_;
  size_t payload_bytes_ = 0;
};

}  // namespace fenceline::query
