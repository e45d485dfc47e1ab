// Starts a synced write from the calling thread with Linux AIO. A commit then needs no hand-off to
// a worker thread, and none of that thread's three wake-ups (journal/disk-writes.md).
//
// It is only a fast path: a worker repeats every write that fails, and reports any error. The
// submission never waits for the data, but can wait for the file system's journal to update the
// modification time. RWF_NOWAIT does not prevent that on ext4, and makes XFS decline such writes.
// Limit: one write at a time. Thread: the store's.
#pragma once

#include <linux/aio_abi.h>

#include <optional>

#include "base/time.h"
#include "storage/disk_worker.h"
#include "storage/transfer_buffer.h"

namespace fenceline::storage {

class AsyncWriter {
 public:
  // The kernel signals `completion_event`, an eventfd, after each write. The arguments must outlive
  // this object.
  AsyncWriter(const PosixDirectory& directory, const FileDescriptor& completion_event,
              DiskWorker& fallback_worker);
  AsyncWriter(const AsyncWriter&) = delete;
  AsyncWriter& operator=(const AsyncWriter&) = delete;
  ~AsyncWriter();

  // Creates the AIO context if necessary. Without one, `fallback_worker` runs all writes.
  [[nodiscard]] Result<> ensure_context();
  void submit(DiskRequest request, DiskCallback callback);
  void run_callback();
  // Discards the callback and waits for the write in flight.
  void cancel_request();

 private:
  struct Write {
    DiskRequest request;
    DiskCallback callback;
  };

  [[nodiscard]] bool start_write(const DiskRequest& request);
  [[nodiscard]] int get_descriptor(const std::string& file_name);

  const PosixDirectory& directory_;
  const FileDescriptor& completion_event_;
  DiskWorker& fallback_worker_;
  // Created on first use, because destroying one takes tens of milliseconds.
  aio_context_t context_ = 0;
  std::map<std::string, FileDescriptor> open_files_;
  TimePoint reopen_time_;
  TransferBuffer buffer_;
  std::optional<Write> write_in_flight_;
};

}  // namespace fenceline::storage
