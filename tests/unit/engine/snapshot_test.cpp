// The format of snapshots, their files, and the text of a position.
#include <gmock/gmock.h>

#include "base/files.h"
#include "crypto/text_encoding.h"
#include "engine/api/snapshot_files.h"
#include "harness/files.h"

namespace fenceline::engine {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Snapshot make_snapshot() {
  return {.position = {2, 3, 4, 5, 6},
          .header = {"id", 7, 8, {{9, 10}}, {11, true}, 12, {{13, "fill"}}},
          .state = "state"};
}

TEST(SnapshotTest, FormatIsStable) {
  const std::string bytes = encode_snapshot(make_snapshot()).bytes;
  EXPECT_EQ(crypto::encode_hex(to_byte_view(bytes)),
            "66656e63656c696e6520656e67696e6520736e617073686f740a2c4f36930bc0adc896ee6565f071"
            "f3034c3a85a7211946aff61463eb0cd1242901020000000000000003000000000000000104000000"
            "00000000050000000000000006000000000000000200000069640107000000080000000000000001"
            "00000009000000000000000a00000000000000010b00000000000000010c00000000000000010000"
            "000d0000000400000066696c6c7374617465");
  EXPECT_EQ(encode_snapshot(decode_snapshot(bytes, 7).value()).bytes, bytes);
}

TEST(SnapshotTest, EveryTruncationAndBitFlipIsDetected) {
  const std::string bytes = encode_snapshot(make_snapshot()).bytes;
  for (size_t index = 0; index < bytes.size(); ++index) {
    EXPECT_FALSE(decode_snapshot(bytes.substr(0, index), 7)) << index;
    std::string damaged_bytes = bytes;
    damaged_bytes[index] ^= 1;
    const Result<Snapshot> snapshot = decode_snapshot(damaged_bytes, 7);
    ASSERT_FALSE(snapshot) << index;
    EXPECT_EQ(snapshot.error().code, ErrorCode::kCorrupt) << index;
  }
}

TEST(SnapshotTest, ExampleSnapshotWithoutABatchCountLosesItsTrailingCancellations) {
  const Snapshot snapshot =
      decode_snapshot(
          R"({"last_slot":4,"orders":[],"cancelled":[{"slot":1}]})"
          "\n"
          R"({"delivered_count":2,"is_session_open":true,"undelivered_reports":)"
          R"([{"recipient_id":1,"text":"FILL"},{"recipient_id":1,"text":"CANCELLED"}]})",
          9)
          .value();
  EXPECT_EQ(snapshot.position, (StreamPosition{.next_slot = 5, .generation = 0}));
  EXPECT_THAT(snapshot.state, HasSubstr(R"("orders":[{"slot":1}])"));
  EXPECT_THAT(snapshot.header.unpublished_messages,
              ElementsAre(testing::Field(&StoredMessage::payload, "FILL")));
  EXPECT_EQ(snapshot.header.published_count, 2);
  EXPECT_EQ(snapshot.header.publisher.last_order_number, std::nullopt);
  EXPECT_FALSE(decode_snapshot(R"({"last_slot":)", 9));
}

TEST(StreamPositionTest, TextRoundTripsAndMalformedTextIsRejected) {
  for (const StreamPosition& position : {StreamPosition{}, StreamPosition{2, 3, 4, 5, 6}}) {
    EXPECT_EQ(parse_position(format_position(position)).value(), position);
  }
  EXPECT_EQ(parse_position("2:0:445:29").value(), (StreamPosition{2, 0, 445, 29, 0}));
  for (const char* text : {"", "2", "0:0:1:1:0", "2:0:x:1:0", "2:0:1:1:-1", "2:0:1:1:0:0"}) {
    EXPECT_FALSE(parse_position(text)) << text;
  }
}

class SnapshotFilesTest : public testing::Test {
 protected:
  Result<std::string> write_slot(uint64_t slot) {
    files_->start_write({.position = {slot}, .encode_state = [] { return "state"; }});
    return files_->finish_write();
  }

  std::vector<uint64_t> list_slots() {
    std::vector<uint64_t> slots;
    const std::vector<std::string> names = files_->list_snapshots().value();
    slots.reserve(names.size());
    for (const std::string& name : names) {
      slots.push_back(
          decode_snapshot(files_->read_snapshot(name).value(), {}).value().position.next_slot);
    }
    return slots;
  }

  harness::TemporaryDirectory directory_ = harness::TemporaryDirectory::create().value();
  std::filesystem::path path_ = directory_.get_path() / "engine" / "book";
  std::unique_ptr<SnapshotFiles> files_ = SnapshotFiles::open_path(path_).value();
};

TEST_F(SnapshotFilesTest, OlderSnapshotsThinOutWithTheirAge) {
  for (uint64_t slot = 1; slot <= 41; ++slot) {
    ASSERT_TRUE(write_slot(slot));
  }
  EXPECT_THAT(list_slots(), ElementsAre(41, 40, 39, 38, 37, 36, 34, 32, 28, 24, 16));
}

TEST_F(SnapshotFilesTest, AbandonedSnapshotIsKeptButNotListed) {
  ASSERT_TRUE(write_slot(1) && write_slot(2));
  ASSERT_TRUE(files_->abandon_snapshot(path_));
  EXPECT_THAT(list_slots(), ElementsAre(1));
  ASSERT_TRUE(write_slot(3));
  EXPECT_THAT(list_slots(), ElementsAre(3, 1));
  EXPECT_TRUE(std::filesystem::exists(path_.string() + ".abandoned-1"));
}

TEST_F(SnapshotFilesTest, FailedOrInterruptedWriteKeepsTheNewestSnapshot) {
  ASSERT_TRUE(write_slot(1));
  const std::filesystem::path incomplete_path = path_.string() + ".incomplete";
  std::filesystem::create_directory(incomplete_path);
  EXPECT_FALSE(write_slot(2));
  ASSERT_TRUE(write_file(incomplete_path.string() + ".abcdef", "x", FileAccess::kPublic));
  files_.reset();
  files_ = SnapshotFiles::open_path(path_).value();
  EXPECT_THAT(list_slots(), ElementsAre(1));
  EXPECT_FALSE(std::filesystem::exists(incomplete_path.string() + ".abcdef"));
}

TEST_F(SnapshotFilesTest, WriteDoesNotBlockItsCaller) {
  std::promise<void> release;
  files_->start_write({.encode_state = [&] {
    release.get_future().wait();
    return "state";
  }});
  EXPECT_FALSE(files_->is_write_complete());
  release.set_value();
  EXPECT_EQ(files_->finish_write().value(), compute_state_digest({}, "state"));
}

TEST_F(SnapshotFilesTest, SecondEngineAndADirectoryAreRefused) {
  EXPECT_THAT(SnapshotFiles::open_path(path_).error().message, HasSubstr("another engine"));
  EXPECT_THAT(SnapshotFiles::open_path(path_.parent_path()).error().message,
              HasSubstr("is a directory"));
}

}  // namespace
}  // namespace fenceline::engine
