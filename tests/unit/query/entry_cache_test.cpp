#include "query/entry_cache.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace fenceline::query {
namespace {

RC_GTEST_PROP(EntryCacheTest, CacheReturnsIntactRecordsAfterAnyEviction, ()) {
  const auto generate_size = [](size_t max_size) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<size_t>(2, max_size + 1));
  };
  const size_t max_size = generate_size(session::kMaxEntryPayloadBytes);
  EntryCache cache(
      {32, 8 * session::kMaxEntryPayloadBytes},
      [](const session::EntryRecord& record) { return record.entry.position.number % 8 != 0; });
  std::vector<Bytes> payloads;
  std::vector<session::EntryRecord> records;
  for (uint64_t number = 1; number <= 60; ++number) {
    records.push_back({.entry = {.position = {number, 2 * number}},
                       .order_count = 2,
                       .payload = payloads.emplace_back(generate_size(max_size), number)});
    cache.append_record(records.back());
  }
  size_t cached_bytes = 0;
  for (session::EntryRecord record : records) {
    const uint64_t number = record.entry.position.number;
    const session::EntryRecord* cached = cache.find_by_number(number);
    if (cached == nullptr || !cache.has_payload(number)) {
      RC_ASSERT(number + (number % 8 == 0 ? 7 : 23) <= records.size());
      record.payload = {};
    }
    cached_bytes += record.payload.size();
    RC_ASSERT((cached != nullptr) == (number + 32 > records.size()));
    RC_ASSERT((cached == cache.find_by_slot(record.get_first_slot())));
    RC_ASSERT((cached == nullptr || wire::encode(*cached) == wire::encode(record)));
  }
  RC_ASSERT(cached_bytes <= 24 * session::kMaxEntryPayloadBytes);
}

}  // namespace
}  // namespace fenceline::query
