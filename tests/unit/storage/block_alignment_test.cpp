// A power cut can destroy the whole physical sector under a write, so no write may share a 4 KiB
// block with a committed record.
#include "store_fixture.h"

namespace fenceline::storage {
namespace {

using testing::ElementsAre;

class BlockAlignmentTest : public testing::Test, public StoreFixture {
 protected:
  BlockAlignmentTest() { open_and_renew_mark(); }

  // Cuts the power and leaves one commit for each text, padded to 512 bytes as release 0.1 did.
  void write_version_1_log(const std::vector<std::string>& texts) {
    cut_power();
    Bytes& log = get_segment_file(0).contents;
    for (const std::string& text : texts) {
      const Position begin = log.size();
      append_record(log, {to_byte_view(text)}, begin, options.salt);
      append_trailer(log, begin, log.size(), align_up(log.size() + kMinTrailerBytes, kSectorBytes),
                     options.salt);
    }
  }

  Bytes read_first_block() {
    return disk.execute({DiskOperation::kRead, get_segment_file_name(0), 0, kPageBytes}).value();
  }

  void expect_log(const std::vector<std::string>& expected) {
    EXPECT_EQ(open_disk(), DiskCondition::kCurrent);
    EXPECT_EQ(replay_texts(), expected);
    wait_for_version(store->save_metadata({}, store->get_append_position()));
    for (const size_t max_bytes : {size_t{0}, kMiB}) {
      EXPECT_EQ(read_texts(0, store->get_append_position(), max_bytes).value(), expected);
    }
  }
};

TEST_F(BlockAlignmentTest, CommitsShareNoPhysicalSector) {
  append_and_sync("first");
  const Bytes block = read_first_block();
  EXPECT_EQ(append_and_sync("second"), kPageBytes);
  EXPECT_EQ(read_first_block(), block);
}

TEST_F(BlockAlignmentTest, Version1LogContinuesWithoutRewritingItsLastPhysicalSector) {
  write_version_1_log({"first", "second"});
  const Bytes block = read_first_block();
  EXPECT_EQ(open_disk(), DiskCondition::kMarkMissing);
  EXPECT_EQ(get_metric("storage_torn_writes_total"), 0);
  open_and_renew_mark();
  append_and_sync("third");
  EXPECT_EQ(read_first_block(), block);
  expect_log({"first", "second", "third"});
  EXPECT_THAT(read_texts(2 * kSectorBytes, store->get_append_position(), kMiB).value(),
              ElementsAre("third"));
}

TEST_F(BlockAlignmentTest, TornVersion1CommitIsDroppedWithoutRewritingItsPhysicalSector) {
  write_version_1_log({"first", std::string(2 * kPageBytes, 'x')});
  std::fill_n(get_segment_file(0).contents.begin() + 2 * kSectorBytes, kSectorBytes, 0);
  const Bytes block = read_first_block();
  EXPECT_EQ(open_disk(), DiskCondition::kMarkMissing);
  EXPECT_EQ(get_metric("storage_torn_writes_total"), 1);
  open_and_renew_mark();
  append_and_sync("second");
  EXPECT_EQ(read_first_block(), block);
  expect_log({"first", "second"});
}

TEST_F(BlockAlignmentTest, BitFlipInTheLastVersion1CommitIsDamage) {
  write_version_1_log({"first", "second"});
  flip_log_bit(kSectorBytes + kRecordHeaderBytes);
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
}

TEST_F(BlockAlignmentTest, ZerosOfADamagedTrailerAreNoTornWrite) {
  const Position trailer_position = append_and_sync("last") + kRecordHeaderBytes + 4;
  cut_power();
  const auto snapshot = disk.take_snapshot();
  for (size_t bit_index = 0; bit_index < kMinTrailerBytes * 8; ++bit_index) {
    disk.restore_snapshot(snapshot);
    flip_log_bit(trailer_position + bit_index / 8, bit_index % 8);
    EXPECT_EQ(open_disk(), DiskCondition::kDamaged) << "bit_index " << bit_index;
  }
}

}  // namespace
}  // namespace fenceline::storage
