// Excludes a second engine from a snapshot path, in this process and in others. A forked child does
// not inherit the lock, so it cannot block the next start.
//
// Thread: any.
#pragma once

#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "fenceline/result.h"

namespace fenceline::engine {

class SnapshotLock {
 public:
  // Locks PATH.lock, whose directory must exist.
  [[nodiscard]] static Result<std::unique_ptr<SnapshotLock>> acquire(
      const std::filesystem::path& path);

  SnapshotLock(const SnapshotLock&) = delete;
  SnapshotLock& operator=(const SnapshotLock&) = delete;
  ~SnapshotLock();

 private:
  explicit SnapshotLock(std::string key) : key_(std::move(key)) {}

  // Its entry among the locks of this process.
  std::string key_;
  FileDescriptor file_;
};

}  // namespace fenceline::engine
