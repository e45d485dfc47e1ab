#include "storage/posix_disk.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <cerrno>

#include "base/error.h"
#include "storage/partial_page.h"
#include "storage/runtime_directory.h"

namespace fenceline::storage {

Result<std::unique_ptr<PosixDisk>> PosixDisk::open(const std::filesystem::path& data_directory,
                                                   std::filesystem::path runtime_directory) {
  Result<PosixDirectory> directory = PosixDirectory::open_exclusive(data_directory);
  FENCELINE_RETURN_IF_ERROR(directory);
  FileDescriptor completion_event(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!completion_event.is_open()) {
    return make_system_error("create an eventfd");
  }
  return std::make_unique<PosixDisk>(std::move(*directory), std::move(runtime_directory),
                                     std::move(completion_event));
}

PosixDisk::PosixDisk(PosixDirectory directory, std::filesystem::path runtime_directory,
                     FileDescriptor completion_event)
    : directory_(std::move(directory)),
      runtime_directory_(std::move(runtime_directory)),
      completion_event_(std::move(completion_event)) {
  for (size_t index = 0; index < kDiskQueueCount; ++index) {
    workers_.emplace_back(directory_, completion_event_);
  }
  async_writer_.emplace(directory_, completion_event_,
                        workers_[static_cast<size_t>(DiskQueue::kCommit)]);
}

PosixDisk::~PosixDisk() { unmap_runtime_file(); }

Result<MutableByteView> PosixDisk::map_runtime_file(size_t size) {
  if (runtime_directory_.empty()) {
    return map_anonymous_memory(size);
  }
  unmap_runtime_file();
  const Result<std::filesystem::path> path = prepare_mark_path(runtime_directory_);
  FENCELINE_RETURN_IF_ERROR(path);
  const FileDescriptor file(::open(path->c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_system_error("open " + path->string());
  }
  // Allocating now turns a full file system into an error instead of a later SIGBUS.
  errno = ::posix_fallocate(file.get(), 0, size);
  if (errno != 0) {
    return make_system_error(fmt::format(
        "allocate {} bytes for {} (runtime_directory in cluster.toml)", size, path->string()));
  }
  void* address =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("map " + path->string());
  }
  runtime_file_ = {static_cast<uint8_t*>(address), size};
  return runtime_file_;
}

void PosixDisk::submit(DiskQueue queue, DiskRequest request, DiskCallback callback) {
  if (queue == DiskQueue::kCommit && request.is_urgent) {
    async_writer_->submit(std::move(request), std::move(callback));
  } else {
    workers_[static_cast<size_t>(queue)].submit(std::move(request), std::move(callback));
  }
}

void PosixDisk::run_callbacks() {
  async_writer_->run_callback();
  for (DiskWorker& worker : workers_) {
    worker.run_callbacks();
  }
}

void PosixDisk::cancel_requests() {
  async_writer_->cancel_request();
  for (DiskWorker& worker : workers_) {
    worker.cancel_requests();
  }
}

std::vector<std::string> PosixDisk::list_fallbacks(bool has_urgent_writes) {
  std::vector<std::string> messages;
  if (const Result<> direct_io = directory_.probe_direct_io(kPartialPageFileName); !direct_io) {
    messages.push_back(direct_io.error().message +
                       "; falling back to buffered I/O, which is slower; use ext4 or XFS");
  }
  if (const Result<> context = has_urgent_writes ? async_writer_->ensure_context() : Result<>();
      !context) {
    messages.push_back(context.error().message +
                       "; falling back to writes on a worker thread, which are slower; allow "
                       "io_setup, or raise fs.aio-max-nr");
  }
  return messages;
}

Result<MutableByteView> PosixDisk::map_anonymous_memory(size_t size) {
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return make_system_error(fmt::format("allocate {} bytes of memory", size));
  }
  std::copy_n(runtime_file_.begin(), std::min(size, runtime_file_.size()),
              static_cast<uint8_t*>(address));
  unmap_runtime_file();
  runtime_file_ = {static_cast<uint8_t*>(address), size};
  return runtime_file_;
}

void PosixDisk::unmap_runtime_file() {
  if (!runtime_file_.empty()) {
    ::munmap(runtime_file_.data(), runtime_file_.size());
    runtime_file_ = {};
  }
}

}  // namespace fenceline::storage
