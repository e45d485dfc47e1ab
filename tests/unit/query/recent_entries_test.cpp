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
    const auto record = entries->find_record({3, 1}, kAlice);
    ASSERT_TRUE(record) << "after " << entry_count << " large entries";
    ASSERT_EQ(wire::encode(*record), expected);
  }
}

TEST_F(RecentEntriesTest, LastSmallOrderOutlivesItsChunk) {
  apply_entries({alice.make_move(), alice.make_orders(1, 50), alice.make_orders(1, 50)});
  const Bytes expected = wire::encode(records.back());
  apply_entries({bob.make_move(), make_run(bob, 300)});
  EXPECT_FALSE(entries->find_record({2, 1}, kAlice));
  EXPECT_EQ(wire::encode(entries->find_record({3, 2}, kAlice).value()), expected);
}

}  // namespace
}  // namespace fenceline::query
