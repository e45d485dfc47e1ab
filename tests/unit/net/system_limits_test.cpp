#include "net/system_limits.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "harness/files.h"

namespace fenceline::net {
namespace {

TEST(SystemLimitsTest, CpuQuotaIsTheLowestOfTheUnitAndItsAncestors) {
  const auto root = harness::TemporaryDirectory::create().value();
  const auto write_and_read_quota = [&](const char* path, const char* contents) {
    EXPECT_TRUE(write_file(root.get_path() / path, contents, FileAccess::kPublic));
    return read_cpu_quota_cores(root.get_path());
  };
  EXPECT_EQ(write_and_read_quota("proc/self/cgroup", "1:cpu:/\n0::/a.slice/b.service\n"), SIZE_MAX);
  EXPECT_EQ(write_and_read_quota("sys/fs/cgroup/a.slice/cpu.max", "max 100000\n"), SIZE_MAX);
  EXPECT_EQ(write_and_read_quota("sys/fs/cgroup/a.slice/b.service/cpu.max", "450000 100000\n"), 4);
  EXPECT_EQ(write_and_read_quota("sys/fs/cgroup/a.slice/cpu.max", "300000 100000\n"), 3);
  EXPECT_EQ(write_and_read_quota("sys/fs/cgroup/cpu.max", "200000 100000\n"), 2);
}

}  // namespace
}  // namespace fenceline::net
