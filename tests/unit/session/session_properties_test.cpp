#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "log_fixture.h"

namespace fenceline::session::log_fixture {
namespace {

uint32_t generate_below(uint32_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0U, limit));
}

Bytes generate_entry(SessionWriter& writer) {
  switch (generate_below(12)) {
    case 0:
      return writer.make_statement(EntryKind::kCloseSession);
    case 1:
      return writer.make_statement(EntryKind::kOrderNumberGap, generate_below(100));
    case 2:
    case 3:
    case 4:
      return writer.make_move(ReplicaId{generate_below(2)});
    default:
      return writer.make_orders(1 + generate_below(5));
  }
}

// Few sessions and ingresses make duplicates, gaps and stale sessions frequent.
void apply_generated_log(LogFixture& fixture) {
  std::array writers{SessionWriter(kAlice, 1), SessionWriter(kAlice, 2, Numbering::kRestart),
                     SessionWriter(kBob, 1)};
  std::vector<Bytes> entries{writers[0].make_move()};
  fixture.apply_entries(entries);
  for (uint32_t count = generate_below(60); count > 0; --count) {
    entries.push_back(generate_entry(writers[generate_below(writers.size())]));
    fixture.apply_entries({entries.back(), entries[generate_below(entries.size())]},
                          ReplicaId{generate_below(2)});
  }
}

RC_GTEST_PROP(SessionPropertiesTest, AnyLogYieldsDenseSlotsAndChainedSessions, ()) {
  LogFixture fixture;
  apply_generated_log(fixture);
  uint64_t last_slot = 0;
  std::map<ClientId, EntryRecord> last_records;
  for (const EntryRecord& record : fixture.records) {
    const EntryRecord previous = std::exchange(last_records[record.client], record);
    RC_ASSERT(record.get_first_slot() == std::exchange(last_slot, record.get_last_slot()) + 1);
    RC_ASSERT(record.previous == previous.entry);
    RC_ASSERT(record.previous_digest == previous.digest);
    if (record.is_opening()) {
      RC_ASSERT(record.kind == EntryKind::kMove);
      RC_ASSERT(record.entry.session == previous.entry.session + 1);
    } else {
      RC_ASSERT(record.entry.session == previous.entry.session);
      RC_ASSERT(record.entry.sequence == previous.entry.sequence + 1);
      RC_ASSERT((record.binding.move_number > previous.binding.move_number) ==
                (record.kind == EntryKind::kMove));
    }
  }
}

RC_GTEST_PROP(SessionPropertiesTest, RestoringACheckpointAtAnyPositionGivesTheSameState, ()) {
  LogFixture fixture;
  apply_generated_log(fixture);
  Bytes checkpoint;
  for (const Bytes& batch : fixture.batches) {
    LogFixture restarted;
    RC_ASSERT(restarted.state.restore_checkpoint(checkpoint));
    restarted.apply_batch(batch);
    checkpoint = restarted.state.encode_checkpoint();
  }
  RC_ASSERT(checkpoint == fixture.state.encode_checkpoint());
}

RC_GTEST_PROP(SessionPropertiesTest, MutatedEntryIsRejectedOrHasOneEncoding, ()) {
  SessionWriter writer(kAlice, 1);
  Bytes encoded = generate_entry(writer);
  encoded[generate_below(encoded.size())] ^= 1U << generate_below(8);
  std::vector<Entry> entries;
  const bool is_accepted = decode_entries(encoded, entries);
  Bytes encoded_again;
  for (const Entry& entry : entries) {
    append_entry(encoded_again, entry);
  }
  RC_ASSERT(encoded_again == (is_accepted ? encoded : Bytes{}));
}

}  // namespace
}  // namespace fenceline::session::log_fixture
