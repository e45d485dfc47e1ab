// The boundary between the store and a device: one flat directory of files, and one runtime file
// that survives a process crash but not a reboot. PosixDisk and the simulator implement it.
//
// Thread: all calls and callbacks run on the thread that owns the store.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/bytes.h"
#include "base/fields.h"
#include "fenceline/result.h"

namespace fenceline::storage {

// A power cut during a write leaves each sector with either its old or its new contents.
inline constexpr size_t kSectorBytes = 512;
// The unit of every write and file size: the physical sector of 512e and 4Kn drives. Such a drive
// rewrites the whole of it for a smaller write, so a power cut could destroy the neighbouring data.
inline constexpr size_t kPageBytes = 4096;

constexpr uint64_t align_down(uint64_t value, uint64_t alignment) {
  return value - value % alignment;
}
constexpr uint64_t align_up(uint64_t value, uint64_t alignment) {
  return align_down(value + alignment - 1, alignment);
}

// The effect of an operation is durable when it completes. kPrewrite has none.
enum class DiskOperation : uint8_t {
  // Writes `data` at `offset` of an existing file. Both are multiples of kPageBytes.
  kWrite,
  // The same without a sync, for `data` of zeros where the log has not written yet.
  kPrewrite,
  // Atomically creates or replaces the file: `data`, then allocated zeros up to `size`.
  kCreate,
  // Reads `size` bytes at `offset`, or fewer at the end of the file.
  kRead,
  // Removes the file if it exists.
  kRemove,
  // Atomically renames the file to `new_file_name`, and replaces any file of that name.
  kRename,
  // Shortens the file to `size`, if it is longer.
  kTruncate,
  // Makes durable what an earlier process wrote to the file.
  kSync,
  // Returns the encoded DiskSpace of the file system that holds the file.
  kQuerySpace,
};

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  FENCELINE_FIELDS(capacity_bytes, available_bytes)
};

struct DiskRequest {
  DiskOperation operation = DiskOperation::kRead;
  std::string file_name;
  uint64_t offset = 0;
  uint64_t size = 0;
  // Must stay valid until the request completes.
  ByteView data;
  // A hint for DiskQueue::kCommit: a reply waits for this write.
  bool is_urgent = false;
  std::string new_file_name;
};

// Each queue runs its requests in submission order, and never waits for another queue. Callers
// bound the requests they submit.
enum class DiskQueue : uint8_t {
  kCommit,      // Log writes, one at a time.
  kManifest,    // Manifest writes.
  kAllocation,  // Segment creation and recycling, prewrites and sector tables.
  kRemoval,     // File truncation and removal.
  kRead,        // Record reads and space queries.
  kCopy,        // Creation of copy files.
};
inline constexpr size_t kDiskQueueCount = 6;

// Receives the bytes of a kRead or kQuerySpace, or no bytes for the other operations.
using DiskCallback = std::function<void(Result<Bytes>)>;
using FileSizes = std::map<std::string, uint64_t>;

// Only this failure of a kRead proves that data is lost. After any other, it may be intact.
inline bool is_missing_file(const Error& error) { return error.code == ErrorCode::kNotFound; }

class Disk {
 public:
  virtual ~Disk() = default;

  [[nodiscard]] virtual Result<FileSizes> list_files() = 0;
  // Maps `size` bytes of the runtime file, extended with zeros if necessary. Ends earlier mappings.
  [[nodiscard]] virtual Result<MutableByteView> map_runtime_file(size_t size) = 0;

  // Runs `request` and blocks until it completes.
  [[nodiscard]] virtual Result<Bytes> execute(const DiskRequest& request) = 0;
  // Starts `request`. A later call to run_callbacks runs `callback`.
  virtual void submit(DiskQueue queue, DiskRequest request, DiskCallback callback) = 0;
  virtual void run_callbacks() = 0;
  // Discards all callbacks and returns once no request uses its `data` any more.
  virtual void cancel_requests() = 0;
};

}  // namespace fenceline::storage
