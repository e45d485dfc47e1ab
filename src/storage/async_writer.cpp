#include "storage/async_writer.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/check.h"
#include "base/error.h"

namespace fenceline::storage {
namespace {

// Writes through an open descriptor succeed after the file is deleted. Reopening reports that.
constexpr Duration kReopenInterval = std::chrono::milliseconds(100);

// An AIO context is the address of its completion ring, which starts with these fields (fs/aio.c).
struct CompletionRingHeader {
  uint32_t id;
  uint32_t capacity;
  std::atomic<uint32_t> head;
  std::atomic<uint32_t> tail;
  uint32_t magic;
};
constexpr uint32_t kCompletionRingMagic = 0xa10a10a1;

// The test with which libaio saves a call of io_getevents.
bool is_completion_ring_empty(aio_context_t context) {
  const auto* ring = std::bit_cast<const CompletionRingHeader*>(context);
  return ring->magic == kCompletionRingMagic && ring->head == ring->tail;
}

}  // namespace

AsyncWriter::AsyncWriter(const PosixDirectory& directory, const FileDescriptor& completion_event,
                         DiskWorker& fallback_worker)
    : directory_(directory),
      completion_event_(completion_event),
      fallback_worker_(fallback_worker) {}

AsyncWriter::~AsyncWriter() { cancel_request(); }

Result<> AsyncWriter::ensure_context() {
  if (context_ == 0 && ::syscall(SYS_io_setup, 1, &context_) != 0) {
    return make_system_error("create a Linux AIO context");
  }
  return {};
}

void AsyncWriter::submit(DiskRequest request, DiskCallback callback) {
  FENCELINE_CHECK(!write_in_flight_);
  if (start_write(request)) {
    write_in_flight_ = {std::move(request), std::move(callback)};
  } else {
    fallback_worker_.submit(std::move(request), std::move(callback));
  }
}

void AsyncWriter::run_callback() {
  io_event event{};
  if (!write_in_flight_ || is_completion_ring_empty(context_) ||
      ::syscall(SYS_io_getevents, context_, 0L, 1L, &event, nullptr) != 1) {
    return;
  }
  Write write = *std::exchange(write_in_flight_, std::nullopt);
  if (event.res == std::ssize(write.request.data)) {
    write.callback(Bytes());
  } else {
    fallback_worker_.submit(std::move(write.request), std::move(write.callback));
  }
}

void AsyncWriter::cancel_request() {
  if (context_ != 0) {
    ::syscall(SYS_io_destroy, std::exchange(context_, 0));
  }
  write_in_flight_.reset();
  // The recovery of the next store can replace the files.
  open_files_.clear();
}

bool AsyncWriter::start_write(const DiskRequest& request) {
  const MutableByteView buffer = buffer_.get_bytes();
  if (request.data.size() > buffer.size() || !ensure_context()) {
    return false;
  }
  std::copy(request.data.begin(), request.data.end(), buffer.begin());
  iocb control{.aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<uint32_t>(get_descriptor(request.file_name)),
               .aio_buf = reinterpret_cast<uintptr_t>(buffer.data()),
               .aio_nbytes = request.data.size(),
               .aio_offset = static_cast<int64_t>(request.offset),
               .aio_flags = IOCB_FLAG_RESFD,
               .aio_resfd = static_cast<uint32_t>(completion_event_.get())};
  iocb* controls = &control;
  return ::syscall(SYS_io_submit, context_, 1L, &controls) == 1;
}

int AsyncWriter::get_descriptor(const std::string& file_name) {
  if (const TimePoint now = std::chrono::steady_clock::now(); now >= reopen_time_) {
    open_files_.clear();
    reopen_time_ = now + kReopenInterval;
  }
  const auto [file, is_new] = open_files_.try_emplace(file_name);
  if (is_new) {
    file->second = directory_.open_file(file_name, O_WRONLY | O_DSYNC | O_DIRECT);
  }
  return file->second.get();
}

}  // namespace fenceline::storage
