#include "sequencer/entry_cache.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace fenceline::sequencer {
namespace {

RC_GTEST_PROP(EntryCacheTest, CacheReturnsIntactRecordsAfterAnyEviction, ()) {
  const auto generate_size = [](size_t max_size) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<size_t>(2, max_size + 1));
  };
  const size_t max_size = generate_size(kMaxEntryPayloadBytes);
  EntryCache cache({32, 8 * kMaxEntryPayloadBytes});
  std::vector<Bytes> payloads;
  std::vector<EntryRecord> records;
  for (uint64_t number = 1; number <= 60; ++number) {
    records.push_back({.entry = {.position = {number, 2 * number}},
                       .order_count = 2,
                       .payload = payloads.emplace_back(generate_size(max_size), number)});
    cache.append_record(records.back());
  }
  RC_ASSERT(cache.get_first_payload_number() + 6 <= records.size());
  for (EntryRecord record : records) {
    const uint64_t number = record.entry.position.number;
    if (number < cache.get_first_payload_number()) {
      record.payload = {};
    }
    const EntryRecord* cached = cache.find_by_number(number);
    RC_ASSERT((cached != nullptr) == (number + 32 > records.size()));
    RC_ASSERT((cached == cache.find_by_slot(record.get_first_slot())));
    RC_ASSERT((cached == nullptr || wire::encode(*cached) == wire::encode(record)));
  }
}

}  // namespace
}  // namespace fenceline::sequencer
