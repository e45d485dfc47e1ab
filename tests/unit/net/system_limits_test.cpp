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
    return read_cpu_quota(root.get_path()).core_count;
  };
  EXPECT_EQ(write_and_read_quota("proc/self/cgroup", "1:cpu:/\n0::/a.slice/b.service\n"), SIZE_MAX);
  EXPECT_EQ(write_and_read_quota("sys/fs/cgroup/a.slice/cpu.max", "max 100000\n"), SIZE_MAX);
  EXPECT_EQ(write_and_read_quota("sys/fs/cgroup/a.slice/b.service/cpu.max", "450000 100000\n"), 4);
  EXPECT_EQ(write_and_read_quota("sys/fs/cgroup/a.slice/cpu.max", "300000 100000\n"), 3);
  EXPECT_EQ(write_and_read_quota("sys/fs/cgroup/cpu.max", "200000 100000\n"), 2);
}

TEST(SystemLimitsTest, CpuQuotaOfControlGroupVersion1IsRead) {
  const auto root = harness::TemporaryDirectory::create().value();
  const auto write_and_read_quota = [&](const char* group, const char* quota) {
    const std::filesystem::path directory = root.get_path() / "sys/fs/cgroup/cpu" / group;
    EXPECT_TRUE(write_file(directory / "cpu.cfs_quota_us", quota, FileAccess::kPublic));
    EXPECT_TRUE(write_file(directory / "cpu.cfs_period_us", "100000\n", FileAccess::kPublic));
    return read_cpu_quota(root.get_path()).core_count;
  };
  ASSERT_TRUE(write_file(root.get_path() / "proc/self/cgroup",
                         "3:cpuset:/other\n2:cpu,cpuacct:/a.slice/b:c.service\n0::/other\n",
                         FileAccess::kPublic));
  EXPECT_EQ(write_and_read_quota("other", "100000\n"), SIZE_MAX);
  EXPECT_EQ(write_and_read_quota("a.slice", "-1\n"), SIZE_MAX);
  EXPECT_EQ(write_and_read_quota("a.slice/b:c.service", "450000\n"), 4);
  EXPECT_EQ(write_and_read_quota("a.slice", "300000\n"), 3);
  EXPECT_EQ(write_and_read_quota("", "50000\n"), 0);
}

TEST(SystemLimitsTest, ProcessesUnderOneCpuQuotaHaveTheSameGroup) {
  const auto root = harness::TemporaryDirectory::create().value();
  const auto write_contents = [&](const char* path, const char* contents) {
    EXPECT_TRUE(write_file(root.get_path() / path, contents, FileAccess::kPublic));
  };
  const auto read_group_id = [&](const char* membership) {
    write_contents("proc/self/cgroup", membership);
    return read_cpu_quota(root.get_path()).group_id;
  };
  write_contents("sys/fs/cgroup/a.slice/cpu.max", "600000 100000\n");
  write_contents("sys/fs/cgroup/a.slice/d.service/cpu.max", "400000 100000\n");
  EXPECT_EQ(read_group_id("0::/a.slice/b.service\n"), read_group_id("0::/a.slice/c.service\n"));
  EXPECT_NE(read_group_id("0::/a.slice/b.service\n"), read_group_id("0::/a.slice/d.service\n"));
}

}  // namespace
}  // namespace fenceline::net
