// The durability of write_file. This program replaces fsync to record its calls.
#include "base/files.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <gmock/gmock.h>

#include "harness/files.h"

namespace {

// The files that existed when their directory was synced.
std::vector<std::filesystem::path>& get_durable_entries() {
  static std::vector<std::filesystem::path> entries;
  return entries;
}

}  // namespace

extern "C" int fsync(int fd) {
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd));
  if (std::filesystem::is_directory(path)) {
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      get_durable_entries().push_back(entry.path());
    }
  }
  return static_cast<int>(::syscall(SYS_fsync, fd));
}

namespace fenceline {
namespace {

TEST(FilesTest, WriteFileSyncsTheEntryOfEachNewDirectory) {
  const auto directory = harness::TemporaryDirectory::create();
  const std::filesystem::path root = std::filesystem::canonical(directory.value().get_path());
  ASSERT_TRUE(write_file(root / "pending/keys/client-1.key", "key", FileAccess::kOwnerOnly));
  EXPECT_THAT(get_durable_entries(), testing::IsSupersetOf({root / "pending", root / "pending/keys",
                                                            root / "pending/keys/client-1.key"}));
}

}  // namespace
}  // namespace fenceline
