// Copies the retained history. A backup is a memory node's data directory. It holds
// encrypted orders and no key.
//
// Thread: any. The functions block.
#pragma once

#include "config/lost_history.h"
#include "history/node_source.h"

namespace fenceline::history {

struct BackupSummary {
  uint64_t first_slot = 0;
  uint64_t batch_count = 0;
  // As ClusterSnapshot::is_complete: it holds every order acknowledged before the backup started.
  bool is_complete = false;
  // Those after the backup's first checkpoint.
  std::vector<config::LostRange> lost_ranges;
};

// Copies the history from the checkpoint before `from_slot` on, or with 0 all that is retained when
// the copy starts. `output_directory` must not exist. It appears only once the backup is whole and
// synced.
[[nodiscard]] Result<BackupSummary> create_backup(const SourceOptions& options, uint64_t from_slot,
                                                  const std::filesystem::path& output_directory);

}  // namespace fenceline::history
