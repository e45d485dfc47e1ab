#include "net/system_limits.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <fstream>
#include <thread>

namespace fenceline::net {
namespace {

constexpr std::string_view kDescriptorRemedy =
    "raise the descriptor limit with `ulimit -n` or LimitNOFILE= in the systemd unit";
constexpr rlim_t kMaxPreallocatedDescriptors = 65536;
constexpr int kHighDescriptorCount = 128;

std::atomic<int> first_high_descriptor = 0;

// The CPU quota of the control group in `directory`, in whole cores; SIZE_MAX if it has none.
size_t read_group_quota_cores(const std::filesystem::path& directory, bool is_version_1) {
  int64_t quota = 0;
  int64_t period = 0;
  if (is_version_1) {
    // Without a quota, the first file holds -1.
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  } else {
    // The file holds "<quota> <period>", or "max <period>" without a quota.
    std::ifstream(directory / "cpu.max") >> quota >> period;
  }
  return quota > 0 && period > 0 ? static_cast<size_t>(quota / period) : SIZE_MAX;
}

void apply_group_quota(const std::filesystem::path& directory, bool is_version_1, CpuQuota& quota) {
  const size_t core_count = read_group_quota_cores(directory, is_version_1);
  if (struct stat status{};
      core_count < quota.core_count && ::stat(directory.c_str(), &status) == 0) {
    quota = {core_count, status.st_ino};
  }
}

}  // namespace

Result<> raise_descriptor_limit(size_t required_count) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) {
    return make_system_error("cannot read RLIMIT_NOFILE");
  }
  limit.rlim_cur = limit.rlim_max;
  if (::setrlimit(RLIMIT_NOFILE, &limit) != 0) {
    return make_system_error("cannot raise RLIMIT_NOFILE");
  }
  if (limit.rlim_max < required_count) {
    return make_error(ErrorCode::kSystem, "{} descriptors are needed but the hard limit is {}; {}",
                      required_count, limit.rlim_max, kDescriptorRemedy);
  }
  // Grows the descriptor table now: once threads exist, each doubling waits for an RCU grace
  // period.
  const int highest_descriptor = std::min(limit.rlim_max, kMaxPreallocatedDescriptors) - 1;
  const FileDescriptor duplicate(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, highest_descriptor));
  first_high_descriptor = highest_descriptor + 1 - kHighDescriptorCount;
  return {};
}

FileDescriptor move_to_high_descriptor(FileDescriptor descriptor) {
  const int lowest_number = first_high_descriptor;
  if (lowest_number <= 0) {
    return descriptor;
  }
  FileDescriptor duplicate(::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, lowest_number));
  return std::move(duplicate.is_open() ? duplicate : descriptor);
}

tl::unexpected<Error> make_descriptor_error(std::string_view operation) {
  const bool is_at_limit = errno == EMFILE;
  tl::unexpected<Error> error = make_system_error(operation);
  if (is_at_limit) {
    error.value().message += fmt::format("; {}", kDescriptorRemedy);
  }
  return error;
}

CpuQuota read_cpu_quota(const std::filesystem::path& root) {
  CpuQuota quota;
  std::ifstream memberships(root / "proc/self/cgroup");
  // Each line is "<hierarchy>:<controllers>:<group>". Version 2 lists no controllers.
  for (std::string hierarchy, controllers, group; std::getline(memberships, hierarchy, ':') &&
                                                  std::getline(memberships, controllers, ':') &&
                                                  std::getline(memberships, group);) {
    const bool is_version_1 = fmt::format(",{},", controllers).find(",cpu,") != std::string::npos;
    if (!is_version_1 && !controllers.empty()) {
      continue;
    }
    // A container can have its own group at the mount point, whatever `group` is.
    std::filesystem::path directory = root / "sys/fs/cgroup" / (is_version_1 ? "cpu" : "");
    apply_group_quota(directory, is_version_1, quota);
    for (const std::filesystem::path& name : std::filesystem::path(group).relative_path()) {
      directory /= name;
      apply_group_quota(directory, is_version_1, quota);
    }
  }
  return quota;
}

size_t get_usable_core_count() {
  cpu_set_t affinity;
  const size_t core_count = ::sched_getaffinity(0, sizeof(affinity), &affinity) == 0
                                ? CPU_COUNT(&affinity)
                                : std::thread::hardware_concurrency();
  return std::max<size_t>(std::min(core_count, read_cpu_quota("/").core_count), 1);
}

}  // namespace fenceline::net
