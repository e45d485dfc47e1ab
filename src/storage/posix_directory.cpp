#include "storage/posix_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>
#include <thread>

#include "base/error.h"
#include "storage/transfer_buffer.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";
constexpr mode_t kFileMode = 0600;
// A killed predecessor holds the lock until its last write has returned.
constexpr int kLockAttemptCount = 100;
constexpr std::chrono::milliseconds kLockRetryDelay(10);

// Copying through this buffer on the I/O thread keeps alignment out of the Disk interface.
MutableByteView get_transfer_buffer() {
  thread_local const TransferBuffer buffer;
  return buffer.get_bytes();
}

// A file system without direct I/O refuses the flag, and the file stays buffered.
bool request_direct_io(const FileDescriptor& file) {
  return ::fcntl(file.get(), F_SETFL, O_DIRECT) == 0;
}

// Makes later reads of `file` come from the device. This does not depend on request_direct_io,
// because some file systems accept the flag and still buffer. Returns false, with errno set, on
// failure.
bool evict_pages(const FileDescriptor& file) {
  // Only clean pages can be evicted. A page whose writeback fails here becomes clean too.
  ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  errno = ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return errno == 0;
}

// Returns false, with errno set, on failure.
bool write_all(const FileDescriptor& file, uint64_t offset, ByteView data) {
  request_direct_io(file);
  const MutableByteView buffer = get_transfer_buffer();
  while (!data.empty()) {
    const size_t size = std::min(data.size(), buffer.size());
    std::copy_n(data.begin(), size, buffer.begin());
    const ssize_t written = TEMP_FAILURE_RETRY(::pwrite(file.get(), buffer.data(), size, offset));
    if (written < 0) {
      return false;
    }
    offset += written;
    data = data.subspan(written);
  }
  return true;
}

// Returns false, with errno set, on failure.
bool allocate_blocks(const FileDescriptor& file, uint64_t size) {
  errno = ::posix_fallocate(file.get(), 0, size);
  return errno == 0;
}

// Creates `path` and its missing ancestors so that they survive a power cut.
Result<> create_durable_directory(const std::filesystem::path& path) {
  if (::access(path.c_str(), F_OK) == 0) {
    return {};
  }
  FENCELINE_RETURN_IF_ERROR(create_durable_directory(path.parent_path()));
  const FileDescriptor parent(::open(path.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!parent.is_open() || (::mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) ||
      ::fsync(parent.get()) != 0) {
    return make_system_error("create directory " + path.string());
  }
  return {};
}

}  // namespace

Result<PosixDirectory> PosixDirectory::open_exclusive(const std::filesystem::path& path) {
  FENCELINE_RETURN_IF_ERROR(create_durable_directory(std::filesystem::absolute(path)));
  Result<PosixDirectory> directory = open_read_only(path);
  FENCELINE_RETURN_IF_ERROR(directory);
  FENCELINE_RETURN_IF_ERROR(directory->acquire_lock());
  // A killed process can leave a rename that is visible but not synced.
  FENCELINE_RETURN_IF_ERROR(directory->sync_file("."));
  const Result<FileSizes> files = directory->list_files();
  FENCELINE_RETURN_IF_ERROR(files);
  for (const auto& [file_name, size] : *files) {
    FENCELINE_RETURN_IF_ERROR(file_name.ends_with(kTemporarySuffix)
                                  ? directory->remove_file(file_name)
                                  : directory->evict_file(file_name));
  }
  return directory;
}

Result<PosixDirectory> PosixDirectory::open_read_only(const std::filesystem::path& path) {
  FileDescriptor descriptor(::open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open()) {
    return make_system_error("open directory " + path.string());
  }
  return PosixDirectory(path, std::move(descriptor));
}

Result<FileSizes> PosixDirectory::list_files() const {
  FileSizes files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
       entry.increment(error)) {
    struct stat status {};
    if (::stat(entry->path().c_str(), &status) != 0 && errno != ENOENT) {
      return make_file_error("stat", entry->path().filename());
    }
    if (S_ISREG(status.st_mode)) {
      files[entry->path().filename()] = status.st_size;
    }
  }
  if (error) {
    return make_error(ErrorCode::kSystem, "list {}: {}", path_.string(), error.message());
  }
  return files;
}

Result<Bytes> PosixDirectory::execute(const DiskRequest& request) const {
  Result<> result;
  switch (request.operation) {
    case DiskOperation::kRead:
      return read_file(request);
    case DiskOperation::kQuerySpace:
      return query_space(request.file_name);
    case DiskOperation::kWrite:
    case DiskOperation::kPrewrite:
      result = write_file(request);
      break;
    case DiskOperation::kCreate:
      result = create_file(request);
      break;
    case DiskOperation::kRemove:
      result = remove_file(request.file_name);
      break;
    case DiskOperation::kRename:
      result = rename_file(request);
      break;
    case DiskOperation::kTruncate:
      result = truncate_file(request);
      break;
    case DiskOperation::kSync:
      result = sync_file(request.file_name);
      break;
  }
  return result.map([] { return Bytes(); });
}

Result<> PosixDirectory::acquire_lock() const {
  for (int attempt = 0; attempt < kLockAttemptCount; ++attempt) {
    if (::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0) {
      return {};
    }
    if (errno != EWOULDBLOCK) {
      return make_file_error("lock", "");
    }
    std::this_thread::sleep_for(kLockRetryDelay);
  }
  return make_error(ErrorCode::kUnavailable,
                    "another process is using {}; stop that memory node first", path_.string());
}

Result<Bytes> PosixDirectory::query_space(const std::string& file_name) const {
  const FileDescriptor file = open_file(file_name, O_RDONLY);
  struct statvfs status {};
  if (!file.is_open() || ::fstatvfs(file.get(), &status) != 0) {
    return make_file_error("query the file system of", file_name);
  }
  return wire::encode(DiskSpace{.capacity_bytes = status.f_blocks * status.f_frsize,
                                .available_bytes = status.f_bavail * status.f_frsize});
}

FileDescriptor PosixDirectory::open_file(const std::string& file_name, int flags) const {
  return FileDescriptor(
      ::openat(descriptor_.get(), file_name.c_str(), flags | O_CLOEXEC, kFileMode));
}

Result<> PosixDirectory::probe_direct_io(const std::string& file_name) const {
  const FileDescriptor file = open_file(file_name, O_RDONLY);
  if (!file.is_open() || !request_direct_io(file)) {
    return make_file_error("enable O_DIRECT for", file_name);
  }
  return {};
}

bool PosixDirectory::is_copy_on_write() const {
  // Btrfs, ZFS and bcachefs.
  constexpr std::array<uint32_t, 3> kTypes{0x9123683e, 0x2fc12fc1, 0xca451a4e};
  struct statfs status {};
  return ::fstatfs(descriptor_.get(), &status) == 0 &&
         std::ranges::count(kTypes, static_cast<uint32_t>(status.f_type)) > 0;
}

Result<Bytes> PosixDirectory::read_file(const DiskRequest& request) const {
  const FileDescriptor file = open_file(request.file_name, O_RDONLY);
  struct stat status {};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0) {
    return make_file_error("open", request.file_name);
  }
  request_direct_io(file);
  const uint64_t file_size = status.st_size;
  const uint64_t size = std::min(request.size, file_size - std::min(file_size, request.offset));
  const MutableByteView buffer = get_transfer_buffer();
  Bytes bytes;
  bytes.reserve(size);
  while (bytes.size() < size) {
    const uint64_t offset = request.offset + bytes.size();
    const size_t skipped_size = offset % kPageBytes;
    const size_t needed_size = std::min(skipped_size + size - bytes.size(), buffer.size());
    const ssize_t read_size = TEMP_FAILURE_RETRY(::pread(
        file.get(), buffer.data(), align_up(needed_size, kPageBytes), offset - skipped_size));
    if (read_size < 0) {
      return make_file_error(fmt::format("read offset {} of", offset), request.file_name);
    }
    const size_t valid_size = std::min<size_t>(read_size, needed_size);
    if (valid_size <= skipped_size) {
      break;
    }
    append_bytes(bytes, buffer.first(valid_size).subspan(skipped_size));
  }
  return bytes;
}

Result<> PosixDirectory::write_file(const DiskRequest& request) const {
  const int sync_flag = request.operation == DiskOperation::kPrewrite ? 0 : O_DSYNC;
  const FileDescriptor file = open_file(request.file_name, O_WRONLY | sync_flag);
  if (!file.is_open() || !write_all(file, request.offset, request.data)) {
    const auto error = make_file_error("write", request.file_name);
    evict_pages(file);
    return error;
  }
  return {};
}

Result<> PosixDirectory::create_file(const DiskRequest& request) const {
  const std::string temporary_name = request.file_name + std::string(kTemporarySuffix);
  const int directory = descriptor_.get();
  const FileDescriptor file = open_file(temporary_name, O_WRONLY | O_CREAT | O_TRUNC);
  if (!file.is_open() || !allocate_blocks(file, request.size) ||
      !write_all(file, 0, request.data) || ::fsync(file.get()) != 0 ||
      ::renameat(directory, temporary_name.c_str(), directory, request.file_name.c_str()) != 0) {
    const auto error = make_file_error("create", request.file_name);
    ::unlinkat(directory, temporary_name.c_str(), 0);
    return error;
  }
  return sync_file(".");
}

Result<> PosixDirectory::remove_file(const std::string& file_name) const {
  if (::unlinkat(descriptor_.get(), file_name.c_str(), 0) != 0 && errno != ENOENT) {
    return make_file_error("remove", file_name);
  }
  return sync_file(".");
}

Result<> PosixDirectory::rename_file(const DiskRequest& request) const {
  const int directory = descriptor_.get();
  if (::renameat(directory, request.file_name.c_str(), directory, request.new_file_name.c_str()) !=
      0) {
    return make_file_error("rename", request.file_name);
  }
  return sync_file(".");
}

// The sync makes a journaling file system discard the blocks now, and not with those of later
// steps.
Result<> PosixDirectory::truncate_file(const DiskRequest& request) const {
  const FileDescriptor file = open_file(request.file_name, O_WRONLY);
  const auto new_size = static_cast<off_t>(request.size);
  struct stat status {};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0 ||
      (status.st_size > new_size &&
       (::ftruncate(file.get(), new_size) != 0 || ::fsync(file.get()) != 0))) {
    return make_file_error("truncate", request.file_name);
  }
  return {};
}

Result<> PosixDirectory::sync_file(const std::string& file_name) const {
  const FileDescriptor file = open_file(file_name, O_RDONLY);
  if (!file.is_open() || ::fsync(file.get()) != 0) {
    const auto error = make_file_error("sync", file_name);
    evict_pages(file);
    return error;
  }
  return {};
}

Result<> PosixDirectory::evict_file(const std::string& file_name) const {
  // A file that cannot be opened cannot be read either, and its reader reports that.
  const FileDescriptor file = open_file(file_name, O_RDONLY);
  if (file.is_open() && !evict_pages(file)) {
    return make_file_error("evict the cached pages of", file_name);
  }
  return {};
}

tl::unexpected<Error> PosixDirectory::make_file_error(std::string_view operation,
                                                      const std::string& file_name) const {
  return make_system_error(fmt::format("{} {}", operation, (path_ / file_name).string()));
}

}  // namespace fenceline::storage
