// Backup and restore of the retained history. A backup is a memory node's data directory. It holds
// encrypted orders and no key.
//
// Thread: any. The functions block.
#pragma once

#include "history/node_source.h"

namespace fenceline::history {

struct BackupSummary {
  uint64_t first_slot = 0;
  uint64_t batch_count = 0;
  // As ClusterSnapshot::is_complete: it holds every order acknowledged before the backup started.
  bool is_complete = false;
};

// Copies the retained history from the checkpoint before `from_slot` on. If `from_slot` is 1, it
// omits the oldest intervals when retention removes them during the copy. `output_directory` must
// not exist. It appears only once the backup is whole and synced.
[[nodiscard]] Result<BackupSummary> create_backup(const SourceOptions& options, uint64_t from_slot,
                                                  const std::filesystem::path& output_directory);

// Fills the empty data directory of node `id`.
[[nodiscard]] Result<> restore_backup(const std::filesystem::path& backup_directory,
                                      const std::filesystem::path& cluster_directory,
                                      MemoryNodeId id);

}  // namespace fenceline::history
