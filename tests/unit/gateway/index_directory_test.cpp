// What is kept of an unusable index, and what copy_index does with a damaged one.
#include "gateway/index_directory.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "gateway/stream_table.h"
#include "harness/files.h"

namespace fenceline::gateway {
namespace {

class IndexDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(input_directory);
    IndexFile file(path, UINT64_MAX);
    StreamTable table({}, file.read_summary().value());
    table.add_slot({.slot = 1, .client_id = 7, .order_number = 1, .is_permanent_number = true});
    ASSERT_TRUE(file.start_update(table.take_update()));
    ASSERT_TRUE(file.continue_update(kNoDeadline));
  }

  harness::TemporaryDirectory directory = harness::TemporaryDirectory::create().value();
  std::filesystem::path input_directory = directory.get_path() / "input";
  std::filesystem::path output_directory = directory.get_path() / "output";
  std::filesystem::path path = input_directory / "index-1-0.sqlite";
};

TEST_F(IndexDirectoryTest, CopyCountsDamagedChunks) {
  EXPECT_EQ(copy_index(input_directory, output_directory).value(), 0);
  Database(path).run_statement("UPDATE chunks SET checksum = 1");
  EXPECT_EQ(copy_index(input_directory, output_directory).value(), 1);
}

TEST_F(IndexDirectoryTest, CopyWithDamagedCountsReplacesNoFile) {
  ASSERT_TRUE(copy_index(input_directory, output_directory));
  Database(path).run_statement("UPDATE streams SET end_number = 5");
  const Result<uint64_t> result = copy_index(input_directory, output_directory);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kCorrupt);
  IndexFile copy(output_directory / path.filename(), UINT64_MAX);
  EXPECT_EQ(copy.read_summary().value().streams.at(0).end_number, 2);
}

TEST_F(IndexDirectoryTest, FailedRebuildDoesNotReplaceTheUnusableFile) {
  const std::string content = harness::read_file_or_empty(path);
  const std::string unusable_path = path.string() + ".unusable";
  IndexPaths::set_aside(path);
  ASSERT_TRUE(write_file(path, "rebuild", FileAccess::kOwnerOnly));
  IndexPaths::set_aside(path);
  EXPECT_FALSE(std::filesystem::exists(path));
  EXPECT_EQ(harness::read_file_or_empty(unusable_path), content);
  IndexPaths(path).remove_replaced_files();
  EXPECT_TRUE(std::filesystem::is_empty(input_directory));
}

}  // namespace
}  // namespace fenceline::gateway
