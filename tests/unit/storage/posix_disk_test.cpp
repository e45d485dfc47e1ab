#include "storage/posix_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/store.h"

namespace fenceline::storage {
namespace {

class PosixDiskTest : public testing::Test {
 protected:
  ~PosixDiskTest() override { std::filesystem::remove_all(root); }

  Result<std::unique_ptr<PosixDisk>> open_disk() {
    return PosixDisk::open(root / "data", root / "runtime");
  }

  static bool poll_until(Store& store, const std::function<bool()>& is_done) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
    while (std::chrono::steady_clock::now() < deadline) {
      store.poll(std::chrono::steady_clock::now());
      if (is_done()) {
        return true;
      }
      std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
    return false;
  }

  // Formats a store and commits `records` to it, across several segments.
  void write_store() {
    const auto disk = open_disk().value();
    ASSERT_TRUE(format_store(*disk, options));
    const auto store = open_store(*disk, options).value();
    const MetadataVersion version = store->renew_mark(1);
    ASSERT_TRUE(
        poll_until(*store, [&] { return store->get_durable_metadata_version() == version; }));
    for (size_t index = 0; index < 200; ++index) {
      const Bytes& record =
          records.emplace_back(index % 50 == 0 ? kMiB + index : index * 331, index);
      ASSERT_TRUE(poll_until(
          *store, [&] { return store->append({record}, AppendPriority::kNormal).has_value(); }));
    }
    ASSERT_TRUE(poll_until(
        *store, [&] { return store->get_committed_position() == store->get_append_position(); }));
  }

  void expect_current_store(Disk& disk) {
    const auto store = open_store(disk, options).value();
    EXPECT_EQ(store->get_condition(), DiskCondition::kCurrent);
    std::vector<Bytes> replayed;
    EXPECT_TRUE(store->replay(
        [&](const Record& record) { replayed.push_back(copy_bytes(record.payload)); }));
    EXPECT_TRUE(replayed == records);
  }

  const std::filesystem::path root = std::filesystem::temp_directory_path() /
                                     ("fenceline-storage-test-" + std::to_string(::getpid()));
  StoreOptions options{.segment_bytes = 5 * kMiB};
  std::vector<Bytes> records;
};

TEST_F(PosixDiskTest, CommittedRecordsSurviveARestartWithDiskDurability) {
  ASSERT_NO_FATAL_FAILURE(write_store());
  expect_current_store(*open_disk().value());
}

TEST_F(PosixDiskTest, CommittedRecordsSurviveARestartWithMemoryDurability) {
  options.durability = config::Durability::kMemory;
  ASSERT_NO_FATAL_FAILURE(write_store());
  expect_current_store(*open_disk().value());
}

TEST_F(PosixDiskTest, MarkThatSurvivesARebootProvesNothing) {
  options.durability = config::Durability::kMemory;
  ASSERT_NO_FATAL_FAILURE(write_store());
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  const std::string path = std::filesystem::directory_iterator(root / "runtime")->path();
  const std::string earlier_path =
      path.ends_with(boot_id) ? path.substr(0, path.rfind(boot_id)) + "earlier-boot" : path;
  std::filesystem::rename(path, earlier_path);

  const auto disk = open_disk().value();
  EXPECT_EQ(open_store(*disk, options).value()->get_condition(), DiskCondition::kMarkMissing);
  EXPECT_FALSE(std::filesystem::exists(earlier_path));
}

TEST_F(PosixDiskTest, ReadsAreUnalignedAndStopAtTheEndOfTheFile) {
  const auto disk = open_disk().value();
  const Bytes data(kPageBytes, 5);
  ASSERT_TRUE(disk->execute({DiskOperation::kCreate, "file", 0, 2 * kPageBytes, data}));
  std::filesystem::resize_file(root / "data" / "file", kPageBytes + 1);
  EXPECT_EQ(disk->execute({DiskOperation::kRead, "file", kPageBytes - 2, 100}), (Bytes{5, 5, 0}));
  EXPECT_EQ(disk->execute({DiskOperation::kRead, "file", 3 * kPageBytes, 100}), Bytes());
  EXPECT_EQ(disk->execute({DiskOperation::kRead, "other", 0, 1}).error().code,
            ErrorCode::kNotFound);
}

TEST_F(PosixDiskTest, UrgentWritesSignalTheirCompletionAndReportErrors) {
  const auto disk = open_disk().value();
  ASSERT_TRUE(disk->execute({DiskOperation::kCreate, "file", 0, kMiB, Bytes(kMiB)}));
  const auto write_urgently = [&](const char* file_name, const Bytes& data) {
    std::optional<Result<Bytes>> result;
    disk->submit(DiskQueue::kCommit,
                 {DiskOperation::kWrite, file_name, 0, 0, data, /*is_urgent=*/true},
                 [&](Result<Bytes> completed) { result = std::move(completed); });
    pollfd request{.fd = disk->get_completion_descriptor(), .events = POLLIN};
    for (eventfd_t count = 0; !result && ::poll(&request, 1, /*timeout=*/60'000) == 1;) {
      ::eventfd_read(request.fd, &count);
      disk->run_callbacks();
    }
    return result.value();
  };
  // Whether the kernel accepts a write or a worker repeats it, the result is the same.
  for (uint8_t value = 1; value <= 50; ++value) {
    const Bytes data(value % 10 == 0 ? kMiB : kPageBytes, value);
    ASSERT_TRUE(write_urgently("file", data));
    ASSERT_EQ(disk->execute({DiskOperation::kRead, "file", 0, data.size()}), data);
  }
  EXPECT_EQ(write_urgently("other", Bytes(kPageBytes)).error().code, ErrorCode::kNotFound);

  ASSERT_TRUE(write_urgently("file", Bytes(kPageBytes)));
  std::filesystem::remove(root / "data" / "file");
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_FALSE(write_urgently("file", Bytes(kPageBytes)));
}

TEST_F(PosixDiskTest, DataDirectoryHasOneUser) {
  const auto disk = open_disk().value();
  EXPECT_THAT(open_disk().error().message, testing::HasSubstr("another process"));
}

// A page whose write has failed is clean, as the one that cache_clean_page leaves.
class PageCacheTest : public PosixDiskTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(open_disk().value()->execute({DiskOperation::kCreate, "file", 0, kPageBytes}));
    file = FileDescriptor(::open((root / "data/file").c_str(), O_RDWR | O_DSYNC | O_CLOEXEC));
    struct statfs status {};
    ASSERT_EQ(::fstatfs(file.get(), &status), 0);
    if (status.f_type == TMPFS_MAGIC) {
      GTEST_SKIP() << "tmpfs has no device; set TMPDIR to a directory on a disk";
    }
  }

  void cache_clean_page() {
    const Bytes page(kPageBytes, 1);
    ASSERT_EQ(::pwrite(file.get(), page.data(), page.size(), 0), std::ssize(page));
    ASSERT_TRUE(is_page_cached());
  }

  bool is_page_cached() {
    void* address = ::mmap(nullptr, kPageBytes, PROT_READ, MAP_SHARED, file.get(), 0);
    unsigned char residency = 0;
    EXPECT_EQ(::mincore(address, kPageBytes, &residency), 0);
    ::munmap(address, kPageBytes);
    return (residency & 1) != 0;
  }

  FileDescriptor file;
};

TEST_F(PageCacheTest, StartEvictsCleanPages) {
  ASSERT_NO_FATAL_FAILURE(cache_clean_page());
  ASSERT_TRUE(open_disk());
  EXPECT_FALSE(is_page_cached());
}

TEST_F(PageCacheTest, FailedWriteEvictsCleanPages) {
  constexpr uint64_t kInvalidOffset = uint64_t{1} << 63;
  const auto disk = open_disk().value();
  ASSERT_NO_FATAL_FAILURE(cache_clean_page());
  const Bytes page(kPageBytes);
  ASSERT_FALSE(disk->execute({DiskOperation::kWrite, "file", kInvalidOffset, 0, page}));
  EXPECT_FALSE(is_page_cached());
}

}  // namespace
}  // namespace fenceline::storage
