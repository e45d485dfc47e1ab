// Fills a memory node's data directory from an archive or a backup.
//
// Invariant: the directory has a manifest only once it is complete, and no file that another
// command or a node wrote is changed. So an interrupted call can be repeated.
// Thread: any. The function blocks.
#pragma once

#include <filesystem>

#include "history/archive_walk.h"

namespace fenceline::history {

struct RestoreOptions {
  std::filesystem::path cluster_directory;
  ArchiveOptions input;
  MemoryNodeId id;
  // As in find_archive_start.
  uint64_t from_slot = 0;
  // The history ends with the batch that holds this slot.
  std::optional<uint64_t> to_slot;
  // The history ends with the last batch of this time or an earlier one.
  std::optional<WallTime> until_time;
  // Accepts checkpoints whose signers neither the input nor the cluster directory names.
  bool can_skip_signatures = false;
};

// The decided history that was restored.
struct RestoreSummary {
  uint64_t first_slot = 0;
  uint64_t last_slot = 0;
  // The last slot before the last batch.
  uint64_t previous_slot = 0;
  WallTime last_time;
  // The first slot after each lost range. A call that finds the store complete lists none.
  std::vector<uint64_t> slots_after_gaps;
  // As RestoredKeys::read_status.
  Result<> key_status;
};

// The data directory must be empty, or hold only what the same call wrote. The result is nullopt
// for a backup of a release before 0.4.0.
[[nodiscard]] Result<std::optional<RestoreSummary>> restore_history(const RestoreOptions& options);

}  // namespace fenceline::history
