// Copies the retained history. A backup has the format of an archive. It holds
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
  // Only for an offline source, which can be an old copy: where its history ends.
  uint64_t last_slot = 0;
  WallTime last_time;
  // Only for an offline source: why no running node showed whether it is current.
  std::optional<Error> comparison_error;
};

struct BackupOptions {
  SourceOptions source;
  // The copy starts at the checkpoint before this slot, or with 0 at the oldest retained one.
  uint64_t from_slot = 0;
  // It must not exist, and appears only once the backup is whole and synced.
  std::filesystem::path output_directory;
  // Whether to write a backup without BackupSummary::is_complete.
  bool can_be_incomplete = false;
};

[[nodiscard]] Result<BackupSummary> create_backup(const BackupOptions& options);

}  // namespace fenceline::history
