// After a restore, a truncated index must equal one that has only ever read the new history.
#include <gtest/gtest.h>

#include <random>

#include <fmt/core.h>

#include "gateway/stream_table.h"
#include "harness/files.h"

namespace fenceline::gateway {
namespace {

constexpr uint32_t kClientCount = 3;
constexpr uint32_t kEngineId = 9;

// An index and the state of the log that it has read.
class Index {
 public:
  explicit Index(MessageRule rule) : rule_(std::move(rule)) { reopen_file(); }

  // Appends batches with orders, refused numbers, engine messages and session events. Their content
  // depends only on `seed`, the batch's number and the earlier batches.
  void add_batches(uint64_t batch_count, uint64_t seed) {
    for (const uint64_t end = log_.batch_count + batch_count; log_.batch_count < end;) {
      std::mt19937_64 random(seed << 32 | ++log_.batch_count);
      for (uint64_t count = random() % 4; count > 0; --count) {
        add_entry(random);
      }
      if (rule_.is_drop_copy()) {
        table_.update_batch_count(log_.batch_count);
      }
      if (random() % 16 == 0) {
        store_update();
      }
    }
    store_update();
  }

  void restore_history(const Index& restored) {
    const Result<> result = file_->truncate_history(restored.table_.get_state().next_slot - 1,
                                                    restored.log_.batch_count);
    ASSERT_TRUE(result) << result.error().message;
    log_ = restored.log_;
    reopen_file();
  }

  // The packets of every stream, by its identifier.
  std::map<StreamId, std::string> read_streams() {
    std::map<StreamId, std::string> streams;
    for (uint32_t client_id = 0; client_id < kClientCount; ++client_id) {
      for (const StreamKind kind : {StreamKind::kAnswers, StreamKind::kMessages,
                                    StreamKind::kCombined, StreamKind::kDropCopy}) {
        StreamReader reader(client_id, kind, [] {});
        reader.set_start({.sequence_number = 1});
        std::string& packets = streams[reader.get_stream_id()];
        while (reader.get_next_number() < table_.get_end_number(reader.get_stream_id())) {
          EXPECT_TRUE(file_->fill_reader(reader));
          const StreamReader::Output output = reader.take_output();
          packets += output.packets;
          if (output.error || output.packets.empty()) {
            ADD_FAILURE() << "cannot read message " << reader.get_next_number();
            break;
          }
        }
      }
    }
    return streams;
  }

 private:
  struct LogState {
    uint64_t batch_count = 0;
    std::array<uint64_t, kClientCount> order_numbers{};
  };

  void add_entry(std::mt19937_64& random) {
    const auto client_id = static_cast<uint32_t>(random() % kClientCount);
    const uint64_t slot = table_.get_state().next_slot;
    const std::string payload = fmt::format("{:{}}", random(), 1 + random() % 8000);
    if (const uint64_t choice = random() % 3; choice == 0) {
      table_.add_slot({.slot = slot,
                       .client_id = client_id,
                       .order_number = log_.order_numbers[client_id] += 1 + random() % 2,
                       .payload = payload,
                       .is_permanent_number = true});
    } else if (choice == 1) {
      table_.add_slot({.slot = slot,
                       .client_id = kEngineId,
                       .is_void = true,
                       .message = AddressedMessage{.recipient_id = client_id, .payload = payload}});
    } else if (rule_.is_drop_copy()) {
      table_.add_session_event(
          {.client_id = client_id, .session_number = random(), .next_slot = slot},
          log_.batch_count);
    }
  }

  void store_update() {
    EXPECT_TRUE(file_->start_update(table_.take_update()));
    EXPECT_TRUE(file_->continue_update(kNoDeadline));
  }

  void reopen_file() {
    file_.reset();
    file_ = std::make_unique<IndexFile>(directory_.get_path() / "index.sqlite", 1024 * kMiB,
                                        rule_.is_drop_copy());
    table_ = StreamTable(rule_, file_->read_summary().value());
  }

  MessageRule rule_;
  harness::TemporaryDirectory directory_ = harness::TemporaryDirectory::create().value();
  std::unique_ptr<IndexFile> file_;
  StreamTable table_{{}, {}};
  LogState log_;
};

// The first restore keeps `kept_batch_count` batches, and a second one half as many.
void compare_with_new_history(const MessageRule& rule, uint64_t kept_batch_count) {
  Index index(rule);
  index.add_batches(100, /*seed=*/0);
  for (const uint64_t seed : {1, 2}) {
    Index expected(rule);
    expected.add_batches(kept_batch_count / seed, /*seed=*/0);
    index.restore_history(expected);
    ASSERT_TRUE(index.read_streams() == expected.read_streams());
    index.add_batches(20, seed);
    expected.add_batches(20, seed);
    ASSERT_TRUE(index.read_streams() == expected.read_streams());
  }
}

class IndexTruncationTest : public testing::TestWithParam<int> {};

TEST_P(IndexTruncationTest, ClientStreamsEqualThoseOfTheNewHistory) {
  compare_with_new_history({.engine_ids = {kEngineId}}, GetParam());
}

TEST_P(IndexTruncationTest, DropCopyEqualsThatOfTheNewHistory) {
  compare_with_new_history({.engine_ids = {kEngineId}, .copied_client_ids = {0, 1}}, GetParam());
}

INSTANTIATE_TEST_SUITE_P(KeptBatches, IndexTruncationTest, testing::Range(0, 100, 11));

}  // namespace
}  // namespace fenceline::gateway
