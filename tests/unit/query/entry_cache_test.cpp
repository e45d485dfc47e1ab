#include "query/entry_cache.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "../session/log_fixture.h"

namespace fenceline::query {
namespace {

using namespace session::log_fixture;

RC_GTEST_PROP(EntryCacheTest, CacheReturnsIntactRecordsAfterAnyEviction, ()) {
  const auto generate_size = [](size_t max_size) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<size_t>(2, max_size + 1));
  };
  const size_t max_size = generate_size(session::kMaxEntryPayloadBytes);
  EntryCache cache(
      {32, 8 * session::kMaxEntryPayloadBytes},
      {[](const session::EntryRecord& record) { return record.entry.position.number % 8 != 0; }});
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
    const std::optional<session::EntryRecord> cached = cache.find_by_number(number);
    if (!cached || !cache.has_payload(*cached)) {
      RC_ASSERT(number + (number % 8 == 0 ? 7 : 23) <= records.size());
      record.payload = {};
    }
    cached_bytes += record.payload.size();
    // A chunk holds three of these records.
    RC_ASSERT((cached ? number + 32 + 6 > records.size() : number + 32 <= records.size()));
    RC_ASSERT(wire::encode(cached) == wire::encode(cache.find_by_slot(record.get_first_slot())));
    RC_ASSERT((!cached || wire::encode(*cached) == wire::encode(record)));
  }
  RC_ASSERT(cached_bytes <= 24 * session::kMaxEntryPayloadBytes);
}

RC_GTEST_PROP(EntryCacheTest, CompactRecordsAreRebuiltAcrossMovesSessionsAndResets, ()) {
  LogFixture log;
  std::array<std::optional<SessionWriter>, 2> writers;
  std::array<uint64_t, 2> sessions{};
  const auto generate_below = [](uint32_t limit) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint32_t>(0, limit));
  };
  while (log.records.size() < 100) {
    const ClientId client{generate_below(2)};
    std::optional<SessionWriter>& writer = writers[client.value];
    const uint32_t action = generate_below(30);
    if (!writer || action == 0) {
      const uint64_t session = ++sessions[client.value];
      writer.emplace(client, session, static_cast<session::Numbering>(generate_below(3)), session);
    }
    if (log.state.get_clients()[client.value].last_entry.session < sessions[client.value] ||
        action < 4) {
      log.apply_entries({writer->make_move()});
    } else if (action == 4) {
      log.apply_entries({writer->make_statement(session::EntryKind::kOrderNumberGap, 500)});
    } else {
      log.apply_entries({writer->make_orders(1 + generate_below(3), 3 + generate_below(270))});
    }
  }
  EntryCache cache({32, 8 * session::kMaxEntryPayloadBytes});
  const size_t first_index = generate_below(50);
  cache.reset(first_index);
  for (size_t end_index = first_index + 1; end_index <= log.records.size(); ++end_index) {
    cache.append_record(log.records[end_index - 1]);
    for (size_t index = std::max(first_index + 32, end_index) - 32; index < end_index; ++index) {
      const session::EntryRecord& record = log.records[index];
      const Bytes expected = wire::encode(std::optional(record));
      RC_ASSERT(wire::encode(cache.find_by_number(index + 1)) == expected);
      RC_ASSERT(record.order_count == 0 ||
                wire::encode(cache.find_by_slot(record.get_first_slot())) == expected);
    }
  }
}

class CacheAgeTest : public testing::TestWithParam<size_t> {
 protected:
  static constexpr size_t kMaxBytes = 4 * kMiB;

  // Appends `record_count` entries of one session at the log's time `time`.
  void append_records(size_t record_count, Duration time) {
    while (record_count-- > 0) {
      const session::EntryPosition previous{last_number, last_number};
      ++last_number;
      cache.append_record({.entry = {.position = {last_number, last_number}},
                           .order_count = 1,
                           .timestamp = kStartTime + time,
                           .previous = {.position = previous},
                           .series = {previous},
                           .binding = {.move_number = 1},
                           .payload = payload});
    }
  }
  [[nodiscard]] bool is_cached(uint64_t number) const {
    const std::optional<session::EntryRecord> record = cache.find_by_number(number);
    return record && cache.has_payload(*record);
  }

  const Bytes payload = Bytes(GetParam());
  EntryCache cache{{32, 8 * session::kMaxEntryPayloadBytes, 10s, kMaxBytes}};
  uint64_t last_number = 0;
};

TEST_P(CacheAgeTest, KeepsYoungEntriesAndThenShrinks) {
  append_records(1000, 0s);
  append_records(1000, 9s);
  EXPECT_TRUE(is_cached(1));
  append_records(1000, 10s);
  EXPECT_FALSE(is_cached(1));
  EXPECT_TRUE(is_cached(1100));
  append_records(4000, 30s);
  EXPECT_FALSE(is_cached(2900));
}

TEST_P(CacheAgeTest, EvictsYoungEntriesAtItsSizeLimit) {
  append_records(50'000, 0s);
  EXPECT_FALSE(is_cached(1));
  EXPECT_TRUE(is_cached(last_number - 31));
  EXPECT_NEAR(cache.get_size_bytes(), kMaxBytes, 8 * kKiB);
}

INSTANTIATE_TEST_SUITE_P(PayloadSizes, CacheAgeTest, testing::Values(50, 500));

}  // namespace
}  // namespace fenceline::query
