// A StreamTable and its IndexFile, driven as the StreamIndex drives them.
#include <gmock/gmock.h>
#include <sqlite3.h>
#include <unistd.h>

#include <fstream>
#include <numeric>

#include "base/error.h"
#include "base/files.h"
#include "gateway/messages.h"
#include "gateway/soupbintcp.h"
#include "gateway/stream_table.h"
#include "harness/files.h"

namespace fenceline::gateway {
namespace {

using testing::ElementsAre;

constexpr uint32_t kClientId = 7;
constexpr StreamId kStreamId = make_stream_id(kClientId, StreamKind::kAnswers);
constexpr uint64_t kRefused = 0;

class StreamStorageTest : public testing::Test {
 protected:
  void SetUp() override { reopen_file(); }

  void reopen_file(uint64_t max_bytes = 1024 * kMiB) {
    file.reset();
    file = std::make_unique<IndexFile>(path, max_bytes);
    table = StreamTable({}, file->read_summary().value());
  }

  void add_orders(uint64_t first_number, uint64_t order_count) {
    for (uint64_t index = 0; index < order_count; ++index) {
      table.add_slot({.slot = table.get_state().next_slot,
                      .client_id = kClientId,
                      .order_number = first_number + index,
                      .is_permanent_number = true});
    }
  }

  void store_update() {
    ASSERT_TRUE(file->start_update(table.take_update()));
    ASSERT_TRUE(file->continue_update(kNoDeadline));
  }

  // Returns the slot of each answer from `first_number` on.
  Result<std::vector<uint64_t>> read_from(uint64_t first_number) {
    reader = std::make_shared<StreamReader>(kClientId, StreamKind::kAnswers, [] {});
    reader->set_start({first_number});
    reader->set_suspended();
    return continue_reading();
  }

  Result<std::vector<uint64_t>> continue_reading() {
    std::vector<uint64_t> slots;
    while (true) {
      const StreamReader::Output output = reader->take_output();
      EXPECT_LE(output.packets.size(), 2 * StreamReader::kMaxBufferedBytes);
      for (std::string_view packets = output.packets; const auto packet = parse_packet(packets);
           packets = skip_packets(packets, 1)) {
        slots.push_back(parse_accepted_slot(packet->payload).value_or(kRefused));
      }
      if (output.error) {
        return tl::make_unexpected(*output.error);
      }
      if (!output.is_suspended) {
        return slots;
      }
      if (!table.attach_reader(reader)) {
        FENCELINE_RETURN_IF_ERROR(file->fill_reader(*reader));
      }
    }
  }

  void expect_read_error(uint64_t first_number, ErrorCode expected_code) {
    const Result<std::vector<uint64_t>> slots = read_from(first_number);
    ASSERT_FALSE(slots);
    EXPECT_EQ(slots.error().code, expected_code);
  }

  // Returns the error code, if there is one.
  std::optional<ErrorCode> truncate_history(uint64_t last_slot) {
    const Result<> result = file->truncate_history(last_slot, /*batch_count=*/1);
    reopen_file();
    return result ? std::nullopt : std::optional(result.error().code);
  }

  harness::TemporaryDirectory directory = harness::TemporaryDirectory::create().value();
  std::filesystem::path path = directory.get_path() / "index.sqlite";
  std::unique_ptr<IndexFile> file;
  StreamTable table{{}, {}};
  std::shared_ptr<StreamReader> reader;
};

std::vector<uint64_t> list_slots(uint64_t first_slot, uint64_t last_slot) {
  std::vector<uint64_t> slots(last_slot + 1 - first_slot);
  std::iota(slots.begin(), slots.end(), first_slot);
  return slots;
}

TEST_F(StreamStorageTest, ReaderStartsAnywhereInTheFileOrInMemory) {
  add_orders(1, 20'000);
  store_update();
  reopen_file();
  add_orders(20'001, 20'000);
  for (const uint64_t first_number : {1, 1366, 1367, 20'000, 20'001, 39'999, 40'001}) {
    EXPECT_EQ(read_from(first_number).value(), list_slots(first_number, 40'000));
  }
}

TEST_F(StreamStorageTest, UpdateThatEndsAfterSeveralTransactionsLeavesNothing) {
  for (const uint64_t first_number : {1, 100'001}) {
    add_orders(first_number, 100'000);
    IndexUpdate update = table.take_update();
    std::vector<Chunk>& chunks = update.streams.at(0).chunks;
    chunks.push_back(chunks.back());
    ASSERT_TRUE(file->start_update(update));
    ASSERT_FALSE(file->continue_update(kNoDeadline));

    reopen_file();
    EXPECT_EQ(table.get_state().next_slot, first_number);
    EXPECT_EQ(read_from(1).value(), list_slots(1, first_number - 1));
    add_orders(first_number, 100'000);
    store_update();
  }
  EXPECT_EQ(read_from(1).value(), list_slots(1, 200'000));
}

TEST_F(StreamStorageTest, ReaderDoesNotWaitForAnIncompleteUpdate) {
  for (const uint64_t first_number : {1, 50'001}) {
    add_orders(first_number, 50'000);
    ASSERT_TRUE(file->start_update(table.take_update()));
  }
  ASSERT_TRUE(file->continue_update(TimePoint::min()));
  add_orders(100'001, 10);
  for (const uint64_t first_number : {1, 99'000}) {
    EXPECT_EQ(read_from(first_number).value(), list_slots(first_number, 100'010));
  }
  EXPECT_TRUE(file->has_incomplete_update());
  reopen_file();
  EXPECT_EQ(read_from(1).value(), list_slots(1, 50'000));
}

// While it exists, SQLite's writes after the first `write_count` fail with `error_number`.
class FullDisk {
 public:
  explicit FullDisk(int write_count, int error_number = ENOSPC) {
    write_error_number = error_number;
    remaining_write_count = write_count;
    replace_write_call(reinterpret_cast<sqlite3_syscall_ptr>(&write_or_fail));
  }
  FullDisk(const FullDisk&) = delete;
  FullDisk& operator=(const FullDisk&) = delete;
  ~FullDisk() { replace_write_call(nullptr); }

 private:
  static void replace_write_call(sqlite3_syscall_ptr call) {
    sqlite3_vfs* file_system = sqlite3_vfs_find(nullptr);
    EXPECT_EQ(file_system->xSetSystemCall(file_system, "pwrite64", call), SQLITE_OK);
  }

  static ssize_t write_or_fail(int descriptor, const void* data, size_t size, off_t offset) {
    errno = write_error_number;
    return --remaining_write_count < 0 ? -1 : ::pwrite(descriptor, data, size, offset);
  }

  static inline int remaining_write_count = 0;
  static inline int write_error_number = 0;
};

TEST_F(StreamStorageTest, UpdateStaysReadableOnAFullDiskAndCompletesLater) {
  uint64_t order_count = 0;
  for (const int write_count : {0, 1, 20, 60, 120, 200}) {
    add_orders(order_count + 1, 50'000);
    order_count += 50'000;
    {
      const FullDisk disk(write_count);
      store_update();
      ASSERT_TRUE(file->is_disk_full());
      EXPECT_EQ(read_from(1).value(), list_slots(1, order_count));
    }
    ASSERT_TRUE(file->continue_update(kNoDeadline));
    EXPECT_FALSE(file->is_disk_full());
    reopen_file();
    EXPECT_EQ(read_from(1).value(), list_slots(1, order_count));
  }
}

TEST_F(StreamStorageTest, QuotaAndFileSizeLimitCountAsAFullDisk) {
  uint64_t order_count = 0;
  for (const int error_number : {EDQUOT, EFBIG}) {
    for (const int write_count : {0, 20, 120}) {
      add_orders(order_count + 1, 50'000);
      order_count += 50'000;
      {
        const FullDisk disk(write_count, error_number);
        store_update();
        ASSERT_TRUE(file->is_disk_full());
      }
      ASSERT_TRUE(file->continue_update(kNoDeadline));
      EXPECT_EQ(read_from(1).value(), list_slots(1, order_count));
    }
  }
}

TEST_F(StreamStorageTest, RestartFreesTheFileInsteadOfWritingIt) {
  add_orders(1, 500'000);
  store_update();
  table = StreamTable({}, {.state = {600'000, 600'000}, .is_restarted = true});
  add_orders(1, 10);
  {
    const FullDisk disk(/*write_count=*/200);
    store_update();
    ASSERT_FALSE(file->is_disk_full());
  }
  uintmax_t directory_bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    directory_bytes += entry.file_size();
  }
  EXPECT_LT(directory_bytes, kMiB);
  reopen_file();
  EXPECT_EQ(read_from(1).value(), list_slots(600'000, 600'009));
}

TEST_F(StreamStorageTest, RestartOnAFullDiskCompletesLater) {
  for (const int write_count : {0, 1, 5, 10, 20, 40}) {
    table = StreamTable({}, {.state = {100, 100}, .is_restarted = true});
    add_orders(1, 50'000);
    {
      const FullDisk disk(write_count);
      store_update();
      ASSERT_TRUE(file->is_disk_full());
    }
    ASSERT_TRUE(file->continue_update(kNoDeadline));
    reopen_file();
    EXPECT_EQ(read_from(1).value(), list_slots(100, 50'099));
  }
}

// While it exists, it counts the instructions that SQLite runs on new connections.
class InstructionCounter {
 public:
  InstructionCounter() {
    count = 0;
    sqlite3_auto_extension(reinterpret_cast<void (*)()>(&observe_connection));
  }
  InstructionCounter(const InstructionCounter&) = delete;
  InstructionCounter& operator=(const InstructionCounter&) = delete;
  ~InstructionCounter() { sqlite3_reset_auto_extension(); }

  static inline uint64_t count = 0;

 private:
  static int observe_connection(sqlite3* connection, char** /*error*/, const void* /*api*/) {
    sqlite3_progress_handler(
        connection, 1, [](void* /*context*/) { return ++count, 0; }, nullptr);
    return SQLITE_OK;
  }
};

// A trading day gives each stream thousands of chunks, so no statement may depend on their number.
TEST_F(StreamStorageTest, WorkDoesNotGrowWithTheStoredChunks) {
  constexpr uint32_t kClientCount = 50;
  uint64_t order_number = 0;
  const auto store_one_chunk_per_client = [&] {
    ++order_number;
    for (uint32_t client_id = 0; client_id < kClientCount; ++client_id) {
      table.add_slot({.slot = table.get_state().next_slot,
                      .client_id = client_id,
                      .order_number = order_number,
                      .is_permanent_number = true});
    }
    store_update();
  };
  // Runs each statement: the upgrade from 0.2.0, a start, an update, a read and the size limit.
  const auto count_instructions = [&](uint64_t chunks_per_stream) {
    while (order_number < chunks_per_stream) {
      store_one_chunk_per_client();
    }
    file.reset();
    {
      Database database(path);
      database.run_statement("DROP TABLE summary");
      database.run_statement("DROP TABLE starts");
      database.run_statement("DROP TABLE truncation_limit");
      database.run_statement("ALTER TABLE chunks DROP COLUMN positions");
      database.run_statement("PRAGMA user_version = 0");
      EXPECT_TRUE(database.get_status());
    }
    const InstructionCounter counter;
    reopen_file();
    store_one_chunk_per_client();
    EXPECT_EQ(read_from(order_number).value().size(), 1);
    reopen_file(/*max_bytes=*/0);
    EXPECT_TRUE(file->start_update(table.take_update()));
    reopen_file();
    return InstructionCounter::count;
  };
  const uint64_t small_count = count_instructions(10);
  EXPECT_LT(count_instructions(400), small_count + small_count / 10);
}

TEST_F(StreamStorageTest, RestartOnAFullDiskServesNoReplacedChunk) {
  add_orders(1, 10);
  store_update();
  table = StreamTable({}, {.state = {100, 100}, .is_restarted = true});
  add_orders(1, 10);
  const FullDisk disk(0);
  store_update();
  expect_read_error(1, ErrorCode::kSystem);
}

TEST_F(StreamStorageTest, SlowLiveReaderContinuesFromTheFile) {
  EXPECT_THAT(read_from(1).value(), ElementsAre());
  add_orders(1, 50'000);
  store_update();
  EXPECT_EQ(continue_reading().value(), list_slots(1, 50'000));
  add_orders(50'001, 1);
  EXPECT_THAT(continue_reading().value(), ElementsAre(50'001));
}

TEST_F(StreamStorageTest, GapIsRefusedAndTakesNoSpace) {
  add_orders(2, 1);
  EXPECT_THAT(read_from(1).value(), ElementsAre(kRefused, 1));
  add_orders(5, 1);
  EXPECT_THAT(continue_reading().value(), ElementsAre(kRefused, kRefused, 2));
  constexpr uint64_t kLargeNumber = uint64_t{1} << 60;
  add_orders(kLargeNumber, 1);
  EXPECT_LT(table.get_unstored_bytes(), kKiB);
  store_update();
  EXPECT_THAT(read_from(kLargeNumber - 1).value(), ElementsAre(kRefused, 3));
}

TEST_F(StreamStorageTest, OrdersBeforeTheFirstIndexedSlotAreAnErrorAndNotRefused) {
  table = StreamTable({}, {.state = {.first_slot = 100, .next_slot = 100}});
  add_orders(10, 1);
  expect_read_error(9, ErrorCode::kOutOfRetention);
  store_update();
  expect_read_error(9, ErrorCode::kOutOfRetention);
  EXPECT_THAT(read_from(10).value(), ElementsAre(100));
}

TEST_F(StreamStorageTest, RestartedNumbersReplaceTheEarlierSeries) {
  add_orders(1, 3);
  store_update();
  add_orders(1, 4);
  store_update();
  EXPECT_THAT(read_from(1).value(), ElementsAre(4, 5, 6, 7));
}

TEST_F(StreamStorageTest, SizeLimitDeletesTheOldestChunksAndKeepsTheNumbering) {
  reopen_file(2 * kMiB);
  for (uint64_t number = 1; number <= 500'000; number += 10'000) {
    add_orders(number, 10'000);
    store_update();
  }
  reopen_file();
  EXPECT_LT(std::filesystem::file_size(path), 3 * kMiB);
  EXPECT_EQ(table.get_end_number(kStreamId), 500'001);
  expect_read_error(1, ErrorCode::kOutOfRetention);
  EXPECT_EQ(read_from(450'000).value(), list_slots(450'000, 500'000));
}

TEST_F(StreamStorageTest, TruncationCannotPassAMessageThatTheSizeLimitHasDeleted) {
  reopen_file(2 * kMiB);
  for (uint64_t number = 1; number <= 300'000; number += 10'000) {
    add_orders(number, 10'000);
    store_update();
  }
  uint64_t first_number = 1;
  while (!read_from(first_number)) {
    first_number += 1366;
  }
  ASSERT_GT(first_number, 1);
  EXPECT_EQ(truncate_history(first_number - 10'000), ErrorCode::kHistoryChanged);
  EXPECT_EQ(truncate_history(first_number), std::nullopt);
  EXPECT_THAT(read_from(first_number).value(), ElementsAre(first_number));
}

TEST_F(StreamStorageTest, TruncationCannotPassARestartOfTheNumbers) {
  add_orders(1, 3);
  add_orders(1, 4);
  store_update();
  EXPECT_EQ(truncate_history(3), ErrorCode::kHistoryChanged);
  EXPECT_EQ(truncate_history(4), std::nullopt);
  EXPECT_THAT(read_from(1).value(), ElementsAre(4));
}

TEST_F(StreamStorageTest, TruncationForgetsTheCountThatAnAbandonedOrderImplied) {
  table = StreamTable({}, {.state = {.first_slot = 100, .next_slot = 100}, .is_restarted = true});
  add_orders(10, 1);
  store_update();
  EXPECT_EQ(truncate_history(98), ErrorCode::kHistoryChanged);
  EXPECT_EQ(truncate_history(99), std::nullopt);
  EXPECT_EQ(table.get_end_number(kStreamId), 1);
  add_orders(8, 1);
  store_update();
  expect_read_error(7, ErrorCode::kOutOfRetention);
  EXPECT_THAT(read_from(8).value(), ElementsAre(100));
}

TEST_F(StreamStorageTest, TruncationDropsAnIncompleteUpdate) {
  add_orders(1, 100);
  store_update();
  add_orders(101, 100'000);
  ASSERT_TRUE(file->start_update(table.take_update()));
  ASSERT_TRUE(file->has_incomplete_update());
  EXPECT_EQ(truncate_history(50), std::nullopt);
  add_orders(51, 100'000);
  store_update();
  EXPECT_EQ(read_from(1).value(), list_slots(1, 100'050));
}

TEST_F(StreamStorageTest, TruncationOnAFullDiskChangesNothing) {
  add_orders(1, 50'000);
  store_update();
  {
    const FullDisk disk(/*write_count=*/2);
    EXPECT_EQ(file->truncate_history(10, /*batch_count=*/1).error().code, ErrorCode::kSystem);
  }
  reopen_file();
  EXPECT_EQ(read_from(1).value(), list_slots(1, 50'000));
}

TEST_F(StreamStorageTest, TruncationDetectsAMissingChunk) {
  add_orders(1, 5000);
  store_update();
  Database(path).run_statement("DELETE FROM chunks WHERE rowid = 1");
  EXPECT_EQ(truncate_history(10), ErrorCode::kCorrupt);
}

TEST_F(StreamStorageTest, DamagedChunkIsDetected) {
  add_orders(1, 100);
  store_update();
  file.reset();
  std::string bytes = harness::read_file_or_empty(path);
  bytes.at(bytes.find(view_message(AcceptedMessage(50)))) = 'J';
  ASSERT_TRUE(write_file(path, bytes, FileAccess::kOwnerOnly));
  reopen_file();
  expect_read_error(1, ErrorCode::kCorrupt);
}

TEST_F(StreamStorageTest, FileWithoutChecksumTablesOpensWhole) {
  file.reset();
  std::filesystem::copy_file(FENCELINE_SOURCE_DIRECTORY
                             "/tests/fixtures/gateway-index-0.2.0.sqlite",
                             path, std::filesystem::copy_options::overwrite_existing);
  reopen_file();
  EXPECT_EQ(table.get_end_number(make_stream_id(kClientId, StreamKind::kCombined)), 101);
  add_orders(101, 5);
  store_update();
  reopen_file();
  EXPECT_EQ(read_from(1).value(), list_slots(1, 105));
  // The release's chunks have no positions.
  EXPECT_EQ(truncate_history(99), ErrorCode::kHistoryChanged);
  EXPECT_EQ(truncate_history(100), std::nullopt);
  EXPECT_EQ(read_from(1).value(), list_slots(1, 100));
}

TEST_F(StreamStorageTest, FlippedBitIsHarmlessOrDetected) {
  for (const uint64_t first_number : {1, 3, 5}) {
    add_orders(first_number, 2);
    store_update();
  }
  file.reset();
  const std::string original = harness::read_file_or_empty(path);
  const auto read_all_answers = [&]() -> Result<std::vector<uint64_t>> {
    file = std::make_unique<IndexFile>(path, kMiB);
    const Result<IndexUpdate> summary = file->read_summary();
    FENCELINE_RETURN_IF_ERROR(summary);
    EXPECT_EQ(summary->state.first_slot, 1);
    EXPECT_EQ(summary->state.next_slot, 7);
    EXPECT_EQ(summary->state.generation, 0);
    table = StreamTable({}, *summary);
    return read_from(1);
  };
  size_t detected_count = 0;
  for (size_t bit = 0; bit < 8 * original.size(); ++bit) {
    if (original[bit / 8] == 0) {
      continue;
    }
    SCOPED_TRACE(bit);
    std::string bytes = original;
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << bit % 8);
    file.reset();
    std::ofstream(path, std::ios::in | std::ios::binary) << bytes;
    if (const Result<std::vector<uint64_t>> slots = read_all_answers()) {
      ASSERT_EQ(*slots, list_slots(1, 6));
    } else {
      ASSERT_EQ(slots.error().code, ErrorCode::kCorrupt) << slots.error().message;
      ++detected_count;
    }
  }
  EXPECT_GT(detected_count, 0);
}

}  // namespace
}  // namespace fenceline::gateway
