#include "query/entry_cache.h"

#include <algorithm>
#include <bit>

#include "migration/format_1_entries.h"
#include "sequencer/per_client.h"
#include "session/session_crypto.h"

namespace fenceline::query {
namespace {

using session::EntryRecord;

// The start of every stored record. An EntryRecord follows if `payload_size` is 0, and otherwise a
// CompactRecord and its payload.
struct [[gnu::packed]] RecordHeader {
  uint64_t last_slot;
  uint16_t payload_size;
};

struct [[gnu::packed]] CompactRecord {
  crypto::Digest previous_digest;
  uint64_t sequence;
  uint64_t previous_order_number;
  Duration::rep timestamp;
  // From the client's previous entry.
  uint32_t number_distance;
  uint32_t slot_distance;
  uint16_t client;
  uint16_t order_count;
};

using Offset = uint32_t;

constexpr size_t kTypicalEntryBytes = 128;
// About 20 orders, which share an entry when the cluster is saturated.
constexpr size_t kMaxCompactPayloadBytes = kKiB;
// A store to a line that is not cached would stall the following ones.
constexpr size_t kPrefetchBytes = 1024;

template <typename T>
T load_value(const uint8_t* source) {
  T value;
  std::memcpy(static_cast<void*>(&value), source, sizeof(T));
  return value;
}

// Returns the end of the stored value.
template <typename T>
uint8_t* store_value(uint8_t* destination, const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  std::memcpy(destination, &value, sizeof(T));
  return destination + sizeof(T);
}

}  // namespace

CacheCapacity compute_cache_capacity(const config::Tuning& tuning) {
  constexpr size_t kMinRecordCount = 256;
  const size_t log_bytes = std::min<size_t>(tuning.checkpoint_interval_bytes, 32 * kMiB);
  return {.record_count = std::bit_ceil(std::max(log_bytes / kTypicalEntryBytes, kMinRecordCount)),
          .payload_bytes = std::max(log_bytes, 8 * session::kMaxEntryPayloadBytes)};
}

void EntryCache::PayloadQueue::push_payload(Payload payload) {
  size_bytes += payload.bytes.size();
  payloads.push_back(std::move(payload));
}

EntryCache::Payload EntryCache::PayloadQueue::pop_payload() {
  Payload payload = std::move(payloads.front());
  payloads.pop_front();
  size_bytes -= payload.bytes.size();
  return payload;
}

ByteView EntryCache::PayloadQueue::find_payload(uint64_t number) const {
  const auto found = std::ranges::lower_bound(payloads, number, {}, &Payload::number);
  return found != payloads.end() && found->number == number ? ByteView(found->bytes) : ByteView();
}

EntryCache::EntryCache(CacheCapacity capacity, EvictionHooks hooks)
    : capacity_(capacity),
      hooks_(std::move(hooks)),
      chunk_bytes_(std::max(capacity.record_count * kTypicalEntryBytes / 32, kKiB)) {}

void EntryCache::reset(uint64_t entry_count) {
  base_number_ = first_payload_number_ = end_number_ = entry_count + 1;
  chunks_.clear();
  payloads_ = {};
  retained_payloads_ = {};
  current_contexts_.clear();
  earlier_contexts_.clear();
  context_keys_.clear();
}

size_t EntryCache::get_size_bytes() const {
  // These include the containers' and the allocator's overhead.
  constexpr size_t kPayloadOverheadBytes = 64;
  constexpr size_t kContextBytes = 176;
  return chunks_.size() * chunk_bytes_ + payloads_.size_bytes +
         payloads_.payloads.size() * kPayloadOverheadBytes + context_keys_.size() * kContextBytes;
}

void EntryCache::append_record(const EntryRecord& record) {
  FENCELINE_CHECK(record.entry.position.number == end_number_);
  if (can_compact(record)) {
    append_compact_record(record);
  } else {
    append_whole_record(record);
  }
}

bool EntryCache::can_compact(const EntryRecord& record) const {
  const session::EntryPosition& previous = record.previous.position;
  // This cache has seen the previous entry, so it has the context.
  return record.kind == session::EntryKind::kOrders && previous.number >= base_number_ &&
         !migration::is_format_1_entry(record) && record.series.last_entry == previous &&
         record.payload.size() <= std::min(kMaxCompactPayloadBytes, chunk_bytes_ / 4) &&
         end_number_ - previous.number <= UINT32_MAX &&
         record.get_last_slot() - previous.last_slot <= UINT32_MAX;
}

inline uint8_t* EntryCache::allocate_record(const EntryRecord& record, size_t size_bytes) {
  const auto get_free_bytes = [this](const Chunk& chunk) {
    return chunk_bytes_ - chunk.used_bytes - chunk.record_count * sizeof(Offset);
  };
  if (chunks_.empty() || get_free_bytes(chunks_.back()) < size_bytes + sizeof(Offset)) {
    start_chunk(record.timestamp);
  }
  Chunk& chunk = chunks_.back();
  const Offset offset = chunk.used_bytes;
  uint8_t* bytes = chunk.bytes.get();
  ++end_number_;
  chunk.used_bytes += size_bytes;
  chunk.last_slot = record.get_last_slot();
  chunk.timestamp = record.timestamp;
  const size_t index_offset = chunk_bytes_ - ++chunk.record_count * sizeof(Offset);
  store_value(bytes + index_offset, offset);
  if (offset + 2 * kPrefetchBytes < index_offset) {
    for (const size_t line_offset : {0, 64, 128}) {
      __builtin_prefetch(bytes + offset + kPrefetchBytes + line_offset, /*is_write=*/1);
    }
    __builtin_prefetch(bytes + index_offset - 64, /*is_write=*/1);
  }
  return bytes + offset;
}

void EntryCache::append_compact_record(const EntryRecord& record) {
  const session::EntryPosition& previous = record.previous.position;
  uint8_t* output =
      allocate_record(record, sizeof(RecordHeader) + sizeof(CompactRecord) + record.payload.size());
  // An entry has at least as many bytes as orders, and at least one order.
  output = store_value(
      output, RecordHeader{record.get_last_slot(), static_cast<uint16_t>(record.payload.size())});
  new (output) CompactRecord{
      .previous_digest = record.previous_digest,
      .sequence = record.entry.sequence,
      .previous_order_number = record.series.bound.max_value,
      .timestamp = record.timestamp.time_since_epoch().count(),
      .number_distance = static_cast<uint32_t>(record.entry.position.number - previous.number),
      .slot_distance = static_cast<uint32_t>(record.get_last_slot() - previous.last_slot),
      .client = static_cast<uint16_t>(record.client.value),
      .order_count = record.order_count};
  std::memcpy(output + sizeof(CompactRecord), record.payload.data(), record.payload.size());
}

void EntryCache::append_whole_record(const EntryRecord& record) {
  uint8_t* output = allocate_record(record, sizeof(RecordHeader) + sizeof(EntryRecord));
  store_value(store_value(output, RecordHeader{record.get_last_slot(), 0}), record);
  update_context(record);
  payloads_.push_payload(
      {record.entry.position.number, record.timestamp, copy_bytes(record.payload)});
  evict_payloads(record.timestamp);
}

void EntryCache::update_context(const EntryRecord& record) {
  std::optional<SessionContext>& context =
      sequencer::get_or_create(current_contexts_, record.client);
  if (context && record.kind != session::EntryKind::kMove) {
    return;
  }
  if (context) {
    earlier_contexts_.emplace(context_keys_.emplace_back(record.client, end_number_ - 1), *context);
  }
  context = {record.entry.session, record.binding, record.client_key};
}

void EntryCache::start_chunk(WallTime time) {
  std::unique_ptr<uint8_t[]> bytes;
  // Two at most, so that the first entry after a quiet period does not free hundreds.
  for (int eviction_count = 0; eviction_count < 2 && chunks_.size() > 1; ++eviction_count) {
    const uint64_t end_number = chunks_[1].first_number;
    if (end_number_ - end_number < capacity_.record_count ||
        !is_expired(chunks_.front().timestamp, time)) {
      break;
    }
    if (hooks_.on_records_evicted) {
      hooks_.on_records_evicted(get_first_number(), end_number);
    }
    bytes = std::move(chunks_.front().bytes);
    chunks_.pop_front();
  }
  for (; !context_keys_.empty() && context_keys_.front().second <= get_first_number();
       context_keys_.pop_front()) {
    earlier_contexts_.erase(context_keys_.front());
  }
  chunks_.push_back({.first_number = end_number_,
                     .bytes = bytes ? std::move(bytes)
                                    : std::make_unique_for_overwrite<uint8_t[]>(chunk_bytes_)});
  evict_payloads(time);
}

bool EntryCache::is_expired(WallTime timestamp, WallTime time) const {
  return time - timestamp >= capacity_.min_age || get_size_bytes() >= capacity_.max_bytes;
}

void EntryCache::evict_payloads(WallTime time) {
  const uint64_t first_number = get_first_number();
  // Beyond those that the limits require, this many at most.
  size_t expiry_budget = 4;
  while (!payloads_.payloads.empty()) {
    const Payload& oldest = payloads_.payloads.front();
    if (oldest.number < first_number) {
      payloads_.pop_payload();
      continue;
    }
    if (payloads_.size_bytes <= capacity_.payload_bytes || !is_expired(oldest.timestamp, time) ||
        (get_size_bytes() < capacity_.max_bytes && expiry_budget-- == 0)) {
      break;
    }
    const std::optional<EntryRecord> record = find_by_number(oldest.number);
    const bool should_retain =
        record && hooks_.should_retain_payload && hooks_.should_retain_payload(*record);
    first_payload_number_ = oldest.number + 1;
    Payload payload = payloads_.pop_payload();
    if (should_retain) {
      retained_payloads_.push_payload(std::move(payload));
    }
  }
  while (!retained_payloads_.payloads.empty() &&
         (retained_payloads_.payloads.front().number < first_number ||
          retained_payloads_.size_bytes > 2 * capacity_.payload_bytes)) {
    retained_payloads_.pop_payload();
  }
}

const uint8_t* EntryCache::locate_record(const Chunk& chunk, size_t index) const {
  const uint8_t* bytes = chunk.bytes.get();
  return bytes + load_value<Offset>(bytes + chunk_bytes_ - (index + 1) * sizeof(Offset));
}

EntryRecord EntryCache::load_record(const Chunk& chunk, size_t index) const {
  const uint64_t number = chunk.first_number + index;
  const uint8_t* source = locate_record(chunk, index);
  const auto header = load_value<RecordHeader>(source);
  source += sizeof(header);
  if (header.payload_size == 0) {
    auto record = load_value<EntryRecord>(source);
    record.payload =
        (number >= first_payload_number_ ? payloads_ : retained_payloads_).find_payload(number);
    return record;
  }
  const auto compact = load_value<CompactRecord>(source);
  const session::Entry entry{.client = ClientId{compact.client},
                             .order_count = compact.order_count,
                             .payload = {source + sizeof(compact), header.payload_size}};
  const auto earlier = earlier_contexts_.upper_bound({entry.client, number});
  const std::optional<SessionContext>& current = current_contexts_[entry.client.value];
  FENCELINE_CHECK(current.has_value());
  const SessionContext& context =
      earlier != earlier_contexts_.end() && earlier->first.first == entry.client ? earlier->second
                                                                                 : *current;
  const session::EntryPosition previous{number - compact.number_distance,
                                        header.last_slot - compact.slot_distance};
  const crypto::Digest previous_digest = compact.previous_digest;
  return {.entry = {context.session, compact.sequence, {number, header.last_slot}},
          .client = entry.client,
          .order_count = entry.order_count,
          .timestamp = WallTime(Duration(Duration::rep{compact.timestamp})),
          .previous_digest = previous_digest,
          .digest = session::extend_session_digest(previous_digest, entry),
          .previous = {context.session, compact.sequence - 1, previous},
          .series = {previous, {compact.previous_order_number, /*is_exact=*/false}},
          .binding = context.binding,
          .client_key = context.client_key,
          .payload = entry.payload};
}

std::optional<EntryRecord> EntryCache::find_by_number(uint64_t number) const {
  if (number < get_first_number() || number >= end_number_) {
    return std::nullopt;
  }
  const Chunk& chunk =
      *std::prev(std::ranges::upper_bound(chunks_, number, {}, &Chunk::first_number));
  return load_record(chunk, number - chunk.first_number);
}

std::optional<EntryRecord> EntryCache::find_by_slot(uint64_t slot) const {
  const auto chunk = std::ranges::lower_bound(chunks_, slot, {}, &Chunk::last_slot);
  if (chunk == chunks_.end()) {
    return std::nullopt;
  }
  // Binary search for the first record whose last slot is at least `slot`.
  size_t low = 0;
  for (size_t high = chunk->record_count - 1; low < high;) {
    const size_t middle = low + (high - low) / 2;
    if (load_value<RecordHeader>(locate_record(*chunk, middle)).last_slot < slot) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  const EntryRecord record = load_record(*chunk, low);
  return record.contains_slot(slot) ? std::optional(record) : std::nullopt;
}

}  // namespace fenceline::query
