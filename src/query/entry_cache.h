// The most recent records of a consecutive run of applied entries, with copies of their payloads.
//
// An entry of small orders that directly follows another entry of orders is stored in a *compact*
// form with its payload, and its record is rebuilt on a hit. Any other record is stored whole, and
// outlives its payload, which only its own client's reads need. An evicted payload that the owner
// selects moves to a second FIFO queue. See journal/apply-path.md.
//
// Limits: see CacheCapacity. Records are evicted oldest first, a chunk at a time.
// Thread: the core thread.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "config/cluster_config.h"
#include "session/entry_record.h"

namespace fenceline::query {

struct CacheCapacity {
  // The cache holds at least the last `record_count` records, and `payload_bytes` of payloads. The
  // selected payloads take twice as much.
  size_t record_count = 0;
  // At least 8 * kMaxEntryPayloadBytes.
  size_t payload_bytes = 0;
  // It also holds all that is younger than `min_age` in the log's time, up to `max_bytes` in all.
  Duration min_age{};
  size_t max_bytes = 0;
};

// About one checkpoint interval of the log, and at most 262,144 records and 32 MiB. It has no
// `min_age`.
[[nodiscard]] CacheCapacity compute_cache_capacity(const config::Tuning& tuning);

struct EvictionHooks {
  // The record still has its payload.
  std::function<bool(const session::EntryRecord&)> should_retain_payload;
  // The records from `first_number` to before `end_number` are evicted after this returns.
  std::function<void(uint64_t first_number, uint64_t end_number)> on_records_evicted;
};

class EntryCache {
 public:
  explicit EntryCache(CacheCapacity capacity, EvictionHooks hooks = {});

  // Empties the cache. The next record has the number `entry_count` + 1.
  void reset(uint64_t entry_count);
  void append_record(const session::EntryRecord& record);

  // These return nullopt on a miss. The payload is valid until the next append_record, and empty if
  // it was evicted.
  [[nodiscard]] std::optional<session::EntryRecord> find_by_number(uint64_t number) const;
  [[nodiscard]] std::optional<session::EntryRecord> find_by_slot(uint64_t slot) const;
  // `record` is the result of a hit.
  [[nodiscard]] bool has_payload(const session::EntryRecord& record) const {
    return record.entry.position.number >= first_payload_number_ || !record.payload.empty();
  }
  // Without the selected payloads.
  [[nodiscard]] size_t get_size_bytes() const;

 private:
  // Records fill `bytes` from the start, and their uint32 offsets fill it from the end.
  struct Chunk {
    uint64_t first_number = 0;
    uint32_t record_count = 0;
    uint32_t used_bytes = 0;
    // Of its last record.
    uint64_t last_slot = 0;
    WallTime timestamp;
    std::unique_ptr<uint8_t[]> bytes;
  };

  struct Payload {
    uint64_t number = 0;
    WallTime timestamp;
    Bytes bytes;
  };

  struct PayloadQueue {
    // In ascending number.
    std::deque<Payload> payloads;
    size_t size_bytes = 0;

    void push_payload(Payload payload);
    Payload pop_payload();
    // Returns no bytes on a miss.
    [[nodiscard]] ByteView find_payload(uint64_t number) const;
  };

  // What a compact record shares with the other entries between two moves of its session.
  struct SessionContext {
    uint64_t session = 0;
    session::SessionBinding binding;
    crypto::PublicKey client_key{};
  };
  // A client, and the number of its first entry in a later context.
  using ContextKey = std::pair<ClientId, uint64_t>;

  [[nodiscard]] bool can_compact(const session::EntryRecord& record) const;
  // Returns the `size_bytes` that store `record`.
  [[nodiscard]] uint8_t* allocate_record(const session::EntryRecord& record, size_t size_bytes);
  void append_compact_record(const session::EntryRecord& record);
  void append_whole_record(const session::EntryRecord& record);
  void update_context(const session::EntryRecord& record);
  void start_chunk(WallTime time);
  // Whether something of `timestamp` beyond the minimum capacity must go at `time`.
  [[nodiscard]] bool is_expired(WallTime timestamp, WallTime time) const;
  void evict_payloads(WallTime time);
  [[nodiscard]] uint64_t get_first_number() const {
    return chunks_.empty() ? end_number_ : chunks_.front().first_number;
  }
  [[nodiscard]] const uint8_t* locate_record(const Chunk& chunk, size_t index) const;
  [[nodiscard]] session::EntryRecord load_record(const Chunk& chunk, size_t index) const;

  CacheCapacity capacity_;
  EvictionHooks hooks_;
  size_t chunk_bytes_;
  std::deque<Chunk> chunks_;
  // Of the first record after the last reset.
  uint64_t base_number_ = 1;
  uint64_t end_number_ = 1;
  // No payload from this number on has left `payloads_`.
  uint64_t first_payload_number_ = 1;
  PayloadQueue payloads_;
  PayloadQueue retained_payloads_;
  // Indexed by client.
  std::vector<std::optional<SessionContext>> current_contexts_;
  std::map<ContextKey, SessionContext> earlier_contexts_;
  // The keys of `earlier_contexts_`, oldest first.
  std::deque<ContextKey> context_keys_;
};

}  // namespace fenceline::query
