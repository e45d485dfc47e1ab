// The Disk of a real memory node: a locked data directory, a worker thread for each queue, and a
// memory-mapped file in the runtime directory.
//
// Thread: the store's.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "storage/async_writer.h"
#include "storage/disk_worker.h"

namespace fenceline::storage {

class PosixDisk final : public Disk {
 public:
  // Creates both directories if necessary. With an empty `runtime_directory`, the runtime file is
  // anonymous memory, which ends with this object.
  [[nodiscard]] static Result<std::unique_ptr<PosixDisk>> open(
      const std::filesystem::path& data_directory, std::filesystem::path runtime_directory);

  PosixDisk(PosixDirectory directory, std::filesystem::path runtime_directory,
            FileDescriptor completion_event);
  ~PosixDisk() override;

  Result<FileSizes> list_files() override { return directory_.list_files(); }
  Result<MutableByteView> map_runtime_file(size_t size) override;
  Result<Bytes> execute(const DiskRequest& request) override { return directory_.execute(request); }
  void submit(DiskQueue queue, DiskRequest request, DiskCallback callback) override;
  void run_callbacks() override;
  void cancel_requests() override;

  // Receives an edge-triggered EPOLLIN whenever run_callbacks has new work. Nobody reads it.
  [[nodiscard]] int get_completion_descriptor() const { return completion_event_.get(); }
  [[nodiscard]] bool is_copy_on_write() const { return directory_.is_copy_on_write(); }
  // Returns one log message for each slower I/O path that the store has to use. The directory must
  // hold a store. Linux AIO is probed only if `has_urgent_writes`.
  [[nodiscard]] std::vector<std::string> list_fallbacks(bool has_urgent_writes);

 private:
  [[nodiscard]] Result<MutableByteView> map_anonymous_memory(size_t size);
  void unmap_runtime_file();

  const PosixDirectory directory_;
  const std::filesystem::path runtime_directory_;
  MutableByteView runtime_file_;
  const FileDescriptor completion_event_;
  // Indexed by DiskQueue.
  std::deque<DiskWorker> workers_;
  // Serves the urgent requests of DiskQueue::kCommit.
  std::optional<AsyncWriter> async_writer_;
};

}  // namespace fenceline::storage
