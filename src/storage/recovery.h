// Opens a store after any shutdown: finds the end of the log, tells a torn write from damage,
// compares the disk with the mark, and prepares the log for appends.
//
// Invariant: a crash during recovery never makes the next one report a less severe condition.
// A failed read ends the recovery before it has discarded anything.
// Thread: the store's. Everything here blocks.
#pragma once

#include "storage/high_water_mark.h"
#include "storage/manifest.h"

namespace fenceline::storage {

struct RecoveredStore {
  // Durable in both copies.
  Manifest manifest;
  // Active if the condition is kCurrent.
  HighWaterMark mark;
  FileSizes files;
  // A page boundary after which the segments hold only zeros and stale sectors.
  Position log_end = 0;
  bool has_found_damage = false;
  bool has_erased_torn_write = false;
  // Committed log bytes that only the runtime file held.
  uint64_t restored_bytes = 0;
};

[[nodiscard]] Result<RecoveredStore> recover_store(Disk& disk, const StoreOptions& options);

}  // namespace fenceline::storage
