#include "query/recent_entries.h"

#include "../sequencer/sequencer_fixture.h"

namespace fenceline::query {
namespace {

using namespace session::log_fixture;

class RecentEntriesTest : public sequencer::SequencerTest {
 protected:
  RecentEntriesTest() {
    // The cache holds 256 records and 320 KiB of payloads.
    config.tuning.checkpoint_interval_bytes = 16 * kKiB;
    entries = std::make_unique<RecentEntries>(config.tuning, state);
  }

  void on_entry(const session::EntryRecord& record) override {
    sequencer::SequencerTest::on_entry(record);
    session::EntryRecord enlarged = record;
    enlarged.payload = record.client == kBob ? ByteView(large_payload) : record.payload;
    entries->append_record(enlarged);
  }

  const Bytes large_payload = Bytes(session::kMaxEntryPayloadBytes);
  std::unique_ptr<RecentEntries> entries;
};

TEST_F(RecentEntriesTest, LastOrderOutlivesTheLargeOrdersOfAnotherClient) {
  apply_entries({alice.make_move(), bob.make_move(), alice.make_orders()});
  const Bytes expected = wire::encode(records.back());
  for (int entry_count = 1; entry_count <= 300; ++entry_count) {
    apply_entries({bob.make_orders()});
    const session::EntryRecord* record = entries->find_record({3, 1}, kAlice);
    ASSERT_NE(record, nullptr) << "after " << entry_count << " large entries";
    ASSERT_EQ(wire::encode(*record), expected);
  }
}

}  // namespace
}  // namespace fenceline::query
