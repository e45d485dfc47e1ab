#include "base/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cstdlib>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace fenceline {
namespace {

// A new directory survives a power cut only once its parent is synced.
Result<> create_synced_directories(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::is_directory(directory, error)) {
    return {};
  }
  FENCELINE_RETURN_IF_ERROR(create_synced_directories(directory.parent_path()));
  const FileDescriptor parent(
      ::open(directory.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!parent.is_open() || (::mkdir(directory.c_str(), ACCESSPERMS) != 0 && errno != EEXIST) ||
      ::fsync(parent.get()) != 0) {
    return make_system_error("cannot create " + directory.string());
  }
  return {};
}

}  // namespace

Result<std::string> read_file(const std::filesystem::path& path, FileAccess access) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0) {
    return make_system_error("cannot open " + path.string());
  }
  if (access == FileAccess::kOwnerOnly && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{0} holds a secret but has mode {1:o}; run `chmod 600 {0}`", path.string(),
                      status.st_mode & ACCESSPERMS);
  }
  std::string contents;
  std::array<char, 16384> buffer;
  while (const ssize_t size = ::read(file.get(), buffer.data(), buffer.size())) {
    if (size < 0) {
      return make_system_error("cannot read " + path.string());
    }
    contents.append(buffer.data(), size);
  }
  return contents;
}

Result<> write_file(const std::filesystem::path& path, std::string_view contents,
                    FileAccess access) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  FENCELINE_RETURN_IF_ERROR(create_synced_directories(directory));
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  const FileDescriptor parent(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const auto report_failure = [&] {
    auto failure = make_system_error("cannot write " + path.string());
    ::unlink(temporary_path.c_str());
    return failure;
  };
  if (!file.is_open() || !parent.is_open()) {
    return report_failure();
  }
  // Writing a large file back at once would stall a memory node on the same disk for milliseconds.
  constexpr size_t kMaxWriteBytes = size_t{128} << 10;
  while (!contents.empty()) {
    const ssize_t size =
        ::write(file.get(), contents.data(), std::min(contents.size(), kMaxWriteBytes));
    if (size < 0) {
      return report_failure();
    }
    contents.remove_prefix(size);
    // It reports an I/O error in place of the later fsync.
    if (!contents.empty() &&
        ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0 &&
        errno != ENOSYS) {
      return report_failure();
    }
  }
  if (::fchmod(file.get(), access == FileAccess::kOwnerOnly ? 0600 : 0644) != 0 ||
      ::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0 ||
      ::fsync(parent.get()) != 0) {
    return report_failure();
  }
  return {};
}

}  // namespace fenceline
